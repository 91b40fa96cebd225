package dev.convoy.index.engine.tail;

import dev.convoy.index.document.FieldVisitor;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.document.WordSequence;
import dev.convoy.index.mapping.MappedField;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that a tail's columns will take once a search or a flush builds them. The
 * encoded size says little, because the dictionary can reduce a value to no bits. So a sample of
 * the documents is decoded, and each sample stands for those that were skipped. Not thread-safe.
 */
public final class ColumnSizeEstimator implements FieldVisitor {
  /**
   * The least estimate per document, which covers a typical event, spare array capacity included.
   */
  private static final int MIN_DOCUMENT_BYTES = 260;

  /** The least estimate also covers this many terms that are new to the tail. */
  private static final int TYPICAL_NEW_TERM_COUNT = 24;

  private static final int SMALL_SOURCE_BYTES = 768;

  /** One sample is taken per this many bytes of source, or per 64 small documents. */
  private static final int SAMPLE_INTERVAL_BYTES = 64 * SMALL_SOURCE_BYTES;

  private static final int VALUE_BYTES = 10;
  private static final int TOKEN_BYTES = 6;
  private static final int NEW_TERM_BYTES = 44;
  private static final int FINGERPRINT_COUNT = 2048;

  private long estimatedBytes;
  private int documentCount;
  private int maxValueCount = TYPICAL_NEW_TERM_COUNT;

  /** Recently sampled terms of documents with more than the typical number. */
  private short @Nullable [] termFingerprints;

  // The current sample.
  private long sampleBytes;
  private int termCount;
  private int valueCount;

  /** Adds the document of {@code operation}, which {@code decoder} has scanned. */
  public void addDocument(Operation operation, RecordDecoder decoder) {
    long minBytes = MIN_DOCUMENT_BYTES + 2L * operation.largeSourceLength();
    // With many multi-fields, one small document that is skipped can take megabytes.
    long weightedBytes =
        (long) Math.max(SMALL_SOURCE_BYTES, operation.largeSourceLength())
            * Math.max(1, decoder.getMapping().getMaxMultiFieldCount());
    long interval = Math.max(1, SAMPLE_INTERVAL_BYTES / weightedBytes);
    estimatedBytes += minBytes;
    // Unlike a counter, the hash does not coincide with a period in the input.
    boolean isSample =
        (Integer.toUnsignedLong((int) BitMixer.mix64(operation.seqNo() + 1)) * interval)
                >>> Integer.SIZE
            == 0;
    boolean isFirst = documentCount++ == 0;
    if (isSample || isFirst) {
      valueCount = 0;
      sampleBytes = 0;
      termCount = 0;
      decoder.visitValues(operation, this);
      maxValueCount = Math.max(maxValueCount, valueCount);
      estimatedBytes += isSample ? interval * Math.max(0, sampleBytes - minBytes) : 0;
    }
  }

  /**
   * Returns how many columns the documents have if each is like the largest sample and shares none.
   */
  public long estimateMaxColumnCount() {
    return (long) maxValueCount * documentCount;
  }

  public long getEstimatedBytes() {
    return estimatedBytes;
  }

  @Override
  public void visitKeyword(MappedField field, byte[] bytes, int offset, int length) {
    addTerm(field, bytes, offset, length);
  }

  /**
   * Counts each run of letters and digits, and each character of three or more bytes, as a token.
   */
  @Override
  public void visitText(MappedField field, byte[] bytes, int offset, int length) {
    int start = offset;
    for (int index = offset; index <= offset + length; index++) {
      boolean isSeparator =
          index == offset + length
              || (bytes[index] >= 0 && !Character.isLetterOrDigit(bytes[index]));
      if (isSeparator || (bytes[index] & 0xE0) == 0xE0) {
        if (index > start) {
          addTerm(field, bytes, start, index - start);
        }
        start = isSeparator ? index + 1 : index;
      }
    }
  }

  /** A word of the vocabulary has occurred before. */
  @Override
  public boolean visitWords(MappedField field, WordSequence words) {
    for (int index = 0; index < words.getWordCount(); index++) {
      if (words.getId(index) >= 0) {
        sampleBytes += TOKEN_BYTES;
        valueCount++;
      } else {
        BytesRef word = words.readWord(index);
        visitText(field, word.bytes, word.offset, word.length);
      }
    }
    return true;
  }

  @Override
  public void visitLong(MappedField field, long value) {
    sampleBytes += VALUE_BYTES;
    valueCount++;
  }

  @Override
  public void visitGeoPoint(MappedField field, int latitude, int longitude) {
    sampleBytes += VALUE_BYTES;
    valueCount++;
  }

  private void addTerm(MappedField field, byte[] bytes, int offset, int length) {
    sampleBytes += TOKEN_BYTES;
    valueCount++;
    if (++termCount > TYPICAL_NEW_TERM_COUNT) {
      if (termFingerprints == null) {
        termFingerprints = new short[FINGERPRINT_COUNT];
      }
      int hash = StringHelper.murmurhash3_x86_32(bytes, offset, length, field.ordinal());
      int slot = hash & (FINGERPRINT_COUNT - 1);
      short fingerprint = (short) (hash >>> Short.SIZE);
      sampleBytes += termFingerprints[slot] == fingerprint ? 0 : NEW_TERM_BYTES + length;
      termFingerprints[slot] = fingerprint;
    }
  }
}
