package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.segment.encoding.PackedArray;
import dev.convoy.index.engine.segment.encoding.SegmentOutput;
import dev.convoy.index.engine.segment.encoding.TermDictionary;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Objects;

/** Writes the terms and postings of one field, which {@link SegmentInvertedIndex} reads. */
record PostingsWriter(FieldSources field, SegmentOutput output, ByteWriter metadata) {
  /** {@code buffer} holds global term ids by document. They are replaced by ordinals. */
  void writeKeywords(ValueBuffer buffer) throws IOException {
    TermDictionary.Writer dictionary = openDictionary();
    InvertedField inverted = InvertedField.invertKeywords(field, buffer, dictionary::addTerm);
    finishTerms(dictionary, inverted);
    PackedArray.write(inverted.postings(), buffer.count, output, metadata);
  }

  InvertedField writeText(int maxDoc) throws IOException {
    TermDictionary.Writer dictionary = openDictionary();
    InvertedField inverted = InvertedField.invertText(field, maxDoc, dictionary::addTerm);
    finishTerms(dictionary, inverted);
    PackedArray.writeHalves(inverted.postings(), output, metadata);
    long[] docFreqs = Objects.requireNonNull(inverted.docFreqs());
    PackedArray.write(docFreqs, docFreqs.length, output, metadata);
    return inverted;
  }

  private TermDictionary.Writer openDictionary() {
    return new TermDictionary.Writer(
        output, field.countTerms(), field.getName().equals(ColumnSet.ID_FIELD));
  }

  private void finishTerms(TermDictionary.Writer dictionary, InvertedField inverted)
      throws IOException {
    dictionary.finishDictionary(metadata);
    metadata.writeVarLong(inverted.statistics().documentCount());
    metadata.writeVarLong(inverted.statistics().sumDocFreq());
    metadata.writeVarLong(inverted.statistics().sumTotalTermFreq());
    long[] ends = new long[inverted.postingEnds().length];
    new LongArray.OfInts(inverted.postingEnds()).copyTo(ends, 0, ends.length);
    PackedArray.write(ends, ends.length, output, metadata);
  }
}
