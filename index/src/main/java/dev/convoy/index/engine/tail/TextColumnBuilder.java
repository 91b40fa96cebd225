package dev.convoy.index.engine.tail;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.DocumentIndex;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.mapping.Analyzers;
import dev.convoy.index.mapping.MappedField;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.SmallFloat;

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

  private int sumDocFreq;
  private int documentLength;
  private int position;

  TextColumnBuilder(MappedField field) {
    this.name = field.name();
    this.analyzer = field.getAnalyzer();
    this.hasStandardAnalyzer = field.analyzerName().equals(Analyzers.STANDARD);
  }

  void addValue(int document, byte[] bytes, int offset, int length, TermBatch batch) {
    if (document == getLastDocument()) {
      position += Analyzers.POSITION_INCREMENT_GAP;
    } else {
      normIndex = allocateValue(document);
      documentLength = 0;
      position = -1;
    }
    // Applying must not fail, so the gaps of a huge array saturate where Lucene would reject it.
    position = Math.min(position, Integer.MAX_VALUE / 2);
    AsciiTokenizer tokenizer = batch.getTokenizer();
    int asciiTokenCount = hasStandardAnalyzer ? tokenizer.tokenize(bytes, offset, length) : -1;
    if (asciiTokenCount < 0) {
      analyzeText(new String(bytes, offset, length, StandardCharsets.UTF_8), batch);
    } else if (asciiTokenCount > 0) {
      addAsciiTokens(document, asciiTokenCount, batch);
    }
    norms.set(normIndex, SmallFloat.intToByte4(documentLength));
  }

  private void addAsciiTokens(int document, int count, TermBatch batch) {
    runs.addTokens(document, position + 1, count);
    position += count;
    documentLength += count;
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
    return new Column(
        name, ColumnType.TEXT, documentIndex, norms.createView(), null, index, null, null);
  }

  private void analyzeText(String text, TermBatch batch) {
    try (TokenStream stream = analyzer.tokenStream(name, text)) {
      TermToBytesRefAttribute term = stream.getAttribute(TermToBytesRefAttribute.class);
      PositionIncrementAttribute increment = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        position += increment.getPositionIncrement();
        BytesRef bytes = term.getBytesRef();
        documentLength++;
        runs.addTokens(getLastDocument(), position, 1);
        batch.addTerm(this, getLastDocument(), bytes.bytes, bytes.offset, bytes.length);
      }
      stream.end();
      position += increment.getPositionIncrement();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  void addTermId(int document, int id) {
    if (id == termDocumentEnds.length) {
      termDocumentEnds = GrowableArrays.ensureIndex(termDocumentEnds, id);
    }
    sumDocFreq += termDocumentEnds[id] <= document ? 1 : 0;
    termDocumentEnds[id] = document + 1;
    ids.set(tokenCount++, id);
  }
}
