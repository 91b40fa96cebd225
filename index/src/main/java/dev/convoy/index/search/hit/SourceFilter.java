package dev.convoy.index.search.hit;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ByteOrderMark;
import dev.convoy.model.Json;
import dev.convoy.model.Wildcards;
import java.util.Arrays;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;

/** The {@code _source} option: which parts of a stored source a response shows. */
public record SourceFilter(boolean enabled, List<String> includes, List<String> excludes) {
  private static final SourceFilter ALL = new SourceFilter(true, List.of(), List.of());
  private static final SourceFilter NONE = new SourceFilter(false, List.of(), List.of());

  private static final int INITIAL_OUTPUT_BYTES = 1_024;

  public SourceFilter {
    SearchLimits.checkLimit(
        "the number of [_source] patterns",
        (long) includes.size() + excludes.size(),
        SearchLimits.MAX_CLAUSE_COUNT);
  }

  /** Parses a boolean, one or more patterns, or an object of includes and excludes. */
  public static SourceFilter parse(JsonNode node) {
    if (node.isMissingNode() || node.isBoolean()) {
      return node.isMissingNode() || node.booleanValue() ? ALL : NONE;
    }
    JsonNode body = node.isObject() ? node : Json.MAPPER.createObjectNode().set("includes", node);
    Options options = Options.parse("_source", body, "includes", "excludes", "include", "exclude");
    return new SourceFilter(
        true,
        readPatterns(options, "includes", "include"),
        readPatterns(options, "excludes", "exclude"));
  }

  private static List<String> readPatterns(Options options, String key, String alias) {
    if (options.has(key) && options.has(alias)) {
      throw Options.createError(
          "[_source] does not support [%s] together with [%s]".formatted(key, alias));
    }
    return options.getStrings(options.has(alias) ? alias : key);
  }

  /** Returns {@code document} with the filtered source, which is empty if it is disabled. */
  public StoredDocument apply(StoredDocument document) {
    byte[] source = new byte[0];
    if (keepsEverything()) {
      // Earlier releases stored sources that start with a mark, which is invalid within a response.
      int start = ByteOrderMark.skipMark(document.source(), 0, document.source().length);
      if (start == 0) {
        return document;
      }
      source = Arrays.copyOfRange(document.source(), start, document.source().length);
    } else if (enabled) {
      var output = new JsonOutput(Math.min(document.source().length, INITIAL_OUTPUT_BYTES));
      try (JsonParser parser = Json.MAPPER.createParser(document.source())) {
        parser.nextToken();
        new SourceCopier(this, parser, output.getGenerator()).copyRoot();
      }
      source = output.finish().toByteArray();
    }
    return new StoredDocument(
        document.id(), document.seqNo(), document.primaryTerm(), document.version(), source);
  }

  /** Writes the {@code _source} property of a document that {@link #apply} returned, if enabled. */
  public void render(JsonOutput output, StoredDocument document) {
    if (enabled) {
      output.getGenerator().writeName("_source");
      output.writeRawValue(document.source(), document.source().length);
    }
  }

  boolean includesPath(String path) {
    return includes.isEmpty() || matchesPathOrParent(includes, path);
  }

  boolean excludesPath(String path) {
    return matchesPathOrParent(excludes, path);
  }

  /** Returns whether an exclusion matches some path that starts with {@code path} and a dot. */
  boolean mayExcludeBelow(String path) {
    String prefix = path + ".";
    for (String pattern : excludes) {
      int wildcard = pattern.indexOf('*');
      if (pattern.startsWith(prefix)
          || (wildcard >= 0 && prefix.regionMatches(0, pattern, 0, wildcard))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@link #apply} keeps the whole source. */
  public boolean keepsEverything() {
    return enabled && includes.isEmpty() && excludes.isEmpty();
  }

  /** Parents are checked too because a property name may itself contain dots. */
  private static boolean matchesPathOrParent(List<String> patterns, String path) {
    for (int end = path.length(); end > 0; end = path.lastIndexOf('.', end - 1)) {
      String candidate = path.substring(0, end);
      for (String pattern : patterns) {
        if (Wildcards.matches(pattern, candidate)) {
          return true;
        }
      }
    }
    return false;
  }
}
