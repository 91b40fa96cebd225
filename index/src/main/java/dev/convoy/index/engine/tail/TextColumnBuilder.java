package dev.convoy.index.engine.tail;

import dev.convoy.index.document.WordSequence;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.DocumentIndex;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.mapping.Analyzers;
import dev.convoy.index.mapping.MappedField;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/** Analyzes a text field and builds its column: one norm per document, and the tokens. */
final class TextColumnBuilder extends TermColumnBuilder {
  private final String name;
  private final Analyzer analyzer;
  private final boolean hasStandardAnalyzer;

  private final NarrowArray norms = new NarrowArray(/* isSigned= */ false);
  private int normIndex;
  private final NarrowArray ids = new NarrowArray(/* isSigned= */ false);
  private final TokenRuns.Builder runs = new TokenRuns.Builder();
  private int tokenCount;

  /** By term id: one more than the last document that contains the term. */
  private int[] termDocumentEnds = new int[0];

  private @Nullable WordTerms wordTerms;
  private int sumDocFreq;
  private int documentLength;
  private int position;

  TextColumnBuilder(MappedField field) {
    this.name = field.name();
    this.analyzer = field.getAnalyzer();
    this.hasStandardAnalyzer = field.analyzerName().equals(Analyzers.STANDARD);
  }

  void addValue(int document, byte[] bytes, int offset, int length, TermBatch batch) {
    startValue(document);
    AsciiTokenizer tokenizer = batch.getTokenizer();
    int asciiTokenCount = hasStandardAnalyzer ? tokenizer.tokenize(bytes, offset, length) : -1;
    if (asciiTokenCount < 0) {
      int finalIncrement =
          analyzeText(
              new BytesRef(bytes, offset, length),
              (term, increment) -> {
                position += increment - 1;
                addPositions(document, 1);
                batch.addTerm(this, document, term.bytes, term.offset, term.length);
              });
      position += finalIncrement;
    } else {
      addAsciiTokens(document, asciiTokenCount, batch);
    }
    norms.set(normIndex, SmallFloat.intToByte4(documentLength));
  }

  /** {@code words} holds the inline key of each token. */
  void addInlineTokens(int document, long[] words, int count, TermBatch batch) {
    startValue(document);
    addPositions(document, count);
    for (int token = 0; token < count; token++) {
      batch.addInlineTerm(this, document, words[2 * token], words[2 * token + 1]);
    }
    norms.set(normIndex, SmallFloat.intToByte4(documentLength));
  }

  /** Returns false, and adds nothing, if the analyzer needs the whole text. */
  boolean addWords(int document, WordSequence words, TermBatch batch) {
    if (!hasStandardAnalyzer) {
      return false;
    }
    if (tokenCount < runs.getTokenCount()) {
      batch.resolveTerms();
    }
    wordTerms = wordTerms == null ? new WordTerms() : wordTerms;
    IntsRefBuilder termIds =
        wordTerms.resolveTermIds(
            words, (word, target) -> analyzeWord(word, batch.getTokenizer(), target));
    startValue(document);
    addPositions(document, termIds.length());
    termDocumentEnds = GrowableArrays.ensureIndex(termDocumentEnds, terms.getTermCount());
    int[] values = termIds.ints();
    int newTermCount = 0;
    for (int index = 0; index < termIds.length(); index++) {
      newTermCount += markTerm(document, values[index]);
    }
    sumDocFreq += newTermCount;
    for (int index = 0; index < termIds.length(); index++) {
      ids.set(tokenCount + index, values[index]);
    }
    tokenCount += termIds.length();
    norms.set(normIndex, SmallFloat.intToByte4(documentLength));
    return true;
  }

  private void startValue(int document) {
    if (document == getLastDocument()) {
      position += Analyzers.POSITION_INCREMENT_GAP;
    } else {
      normIndex = allocateValue(document);
      documentLength = 0;
      position = -1;
    }
    // Applying must not fail, so the gaps of a huge array saturate where Lucene would reject it.
    position = Math.min(position, Integer.MAX_VALUE / 2);
  }

  private void addPositions(int document, int count) {
    if (count > 0) {
      runs.addTokens(document, position + 1, count);
      position += count;
      documentLength += count;
    }
  }

  /** The standard analyzer removes no token, so their positions are consecutive. */
  private void analyzeWord(BytesRef word, AsciiTokenizer tokenizer, IntsRefBuilder termIds) {
    int count = tokenizer.tokenize(word.bytes, word.offset, word.length);
    if (count < 0) {
      analyzeText(
          word, (term, _) -> termIds.append(terms.addTerm(term.bytes, term.offset, term.length)));
    }
    for (int token = 0; token < count; token++) {
      termIds.append(
          terms.addTerm(
              tokenizer.getBytes(), tokenizer.getOffset(token), tokenizer.getLength(token)));
    }
  }

  private void addAsciiTokens(int document, int count, TermBatch batch) {
    addPositions(document, count);
    AsciiTokenizer tokenizer = batch.getTokenizer();
    for (int token = 0; token < count; token++) {
      batch.addTerm(
          this,
          document,
          tokenizer.getBytes(),
          tokenizer.getOffset(token),
          tokenizer.getLength(token));
    }
  }

  @Override
  long getHeapBytes() {
    return super.getHeapBytes()
        + norms.getHeapBytes()
        + ids.getHeapBytes()
        + runs.getHeapBytes()
        + (wordTerms == null ? 0 : wordTerms.getHeapBytes())
        + (long) Integer.BYTES * termDocumentEnds.length;
  }

  @Override
  int normalizeValues(int from, int to) {
    throw new IllegalStateException("a document has several norms in field " + name);
  }

  @Override
  Column createColumn(DocumentIndex documentIndex) {
    TermOrder order = terms.getOrder();
    var statistics =
        new InvertedIndex.Statistics(
            order.getTerms().termCount(), runs.getDocumentCount(), sumDocFreq, tokenCount);
    var index = new TailInvertedIndex(order, statistics, ids.createView(), null, runs.createView());
    return new Column(name, ColumnType.TEXT, documentIndex, norms.createView(), null, index);
  }

  /** Passes each term with its position increment, and returns the increment after the last. */
  private int analyzeText(BytesRef text, ObjIntConsumer<BytesRef> consumer) {
    String characters = new String(text.bytes, text.offset, text.length, StandardCharsets.UTF_8);
    try (TokenStream stream = analyzer.tokenStream(name, characters)) {
      TermToBytesRefAttribute term = stream.getAttribute(TermToBytesRefAttribute.class);
      PositionIncrementAttribute increment = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        consumer.accept(term.getBytesRef(), increment.getPositionIncrement());
      }
      stream.end();
      return increment.getPositionIncrement();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  void addTermId(int document, int id) {
    if (id == termDocumentEnds.length) {
      termDocumentEnds = GrowableArrays.ensureIndex(termDocumentEnds, id);
    }
    sumDocFreq += markTerm(document, id);
    ids.set(tokenCount++, id);
  }

  /** Returns 1 for the term's first token in the document, else 0. A branch would mispredict. */
  private int markTerm(int document, int id) {
    int previousEnd = termDocumentEnds[id];
    termDocumentEnds[id] = document + 1;
    return (previousEnd - document - 1) >>> (Integer.SIZE - 1);
  }
}
