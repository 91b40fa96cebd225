package dev.convoy.index.mapping;

import dev.convoy.model.ConvoyException;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.DelegatingAnalyzerWrapper;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.analysis.core.SimpleAnalyzer;
import org.apache.lucene.analysis.core.StopAnalyzer;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;

/** The built-in analyzers. Instances are shared and never closed. */
public final class Analyzers {
  public static final String STANDARD = "standard";
  public static final String KEYWORD = "keyword";

  /** The positions that an indexer inserts between two values of one text field. */
  public static final int POSITION_INCREMENT_GAP = 100;

  private static final Map<String, Analyzer> BY_NAME =
      Map.ofEntries(
          Map.entry(STANDARD, new StandardAnalyzer()),
          Map.entry(KEYWORD, new KeywordAnalyzer()),
          Map.entry("simple", new SimpleAnalyzer()),
          Map.entry("whitespace", new WhitespaceAnalyzer()),
          Map.entry("stop", new StopAnalyzer(EnglishAnalyzer.ENGLISH_STOP_WORDS_SET)),
          Map.entry("english", new EnglishAnalyzer()));

  private static final Map<String, Analyzer> WITH_GAP_BY_NAME =
      BY_NAME.entrySet().stream()
          .collect(Collectors.toMap(Map.Entry::getKey, entry -> new GapAnalyzer(entry.getValue())));

  private Analyzers() {}

  /** Like {@link #getByName} for a valid name, for Lucene code that analyzes several values. */
  public static Analyzer getWithValueGap(String name) {
    return Objects.requireNonNull(WITH_GAP_BY_NAME.get(name));
  }

  /** Returns the analyzer, or throws a 400 that lists the supported names. */
  public static Analyzer getByName(String name) {
    Analyzer analyzer = BY_NAME.get(name);
    if (analyzer == null) {
      throw ConvoyException.illegalArgument(
          "analyzer [" + name + "] is not one of " + new TreeSet<>(BY_NAME.keySet()));
    }
    return analyzer;
  }

  private static final class GapAnalyzer extends DelegatingAnalyzerWrapper {
    private final Analyzer analyzer;

    GapAnalyzer(Analyzer analyzer) {
      super(analyzer.getReuseStrategy());
      this.analyzer = analyzer;
    }

    @Override
    protected Analyzer getWrappedAnalyzer(String fieldName) {
      return analyzer;
    }

    @Override
    public int getPositionIncrementGap(String fieldName) {
      return POSITION_INCREMENT_GAP;
    }
  }
}
