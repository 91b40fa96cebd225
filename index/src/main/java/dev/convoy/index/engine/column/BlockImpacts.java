package dev.convoy.index.engine.column;

import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.SmallFloat;

/**
 * Bounds the scores of the documents in each block of {@link #BLOCK_SIZE} postings of a text field.
 * Blocks are aligned in the field's postings, so one can span several terms. A block's
 * <i>impact</i> packs three extremes of its documents: the largest frequency, the smallest norm and
 * the smallest length per occurrence.
 */
public final class BlockImpacts {
  public static final int BLOCK_SHIFT = 7;
  public static final int BLOCK_SIZE = 1 << BLOCK_SHIFT;

  /** Stands for this and every higher frequency. */
  public static final int SATURATED_FREQUENCY = 255;

  /** Holds for any documents. */
  public static final int UNBOUNDED = SATURATED_FREQUENCY << 20;

  /** That of a keyword, which Lucene scores with a frequency and a norm of 1. */
  public static final int OF_KEYWORD = 1 << 20 | 1 << 12;

  private static final int BATCH_SIZE = 1024;
  private static final int RATIO_UNITS = 16;
  private static final int MAX_RATIO = 4095;
  private static final int MAX_NORM = 255;

  private final byte[] norms;
  private final LongArrayList impacts = new LongArrayList();
  private int postingCount;
  private int maxFrequency;
  private int minNorm = MAX_NORM;
  private int minRatio = MAX_RATIO;

  /** Starts computing the impacts of a field. {@code norms} is indexed by document. */
  public BlockImpacts(byte[] norms) {
    this.norms = norms;
  }

  public static int getMaxFrequency(int impact) {
    return (impact >>> 20) & SATURATED_FREQUENCY;
  }

  /** Returns the smallest norm that a document with {@code frequency} occurrences can have. */
  public static int computeMinNorm(int impact, int frequency) {
    int minLength =
        Math.ceilDiv(Math.min(frequency, SATURATED_FREQUENCY) * (impact & MAX_RATIO), RATIO_UNITS);
    return Math.max(
        (impact >>> 12) & MAX_NORM, Byte.toUnsignedInt(SmallFloat.intToByte4(minLength)));
  }

  /** Returns an impact that holds for all postings from {@code from} up to {@code to}. */
  public static int mergeImpacts(LongArray impacts, int from, int to) {
    int end = ((to - 1) >>> BLOCK_SHIFT) + 1;
    int[] batch = new int[Math.min(BATCH_SIZE, end - (from >>> BLOCK_SHIFT))];
    int frequencyBits = 0;
    int normBits = MAX_NORM << 12;
    int ratio = MAX_RATIO;
    for (int block = from >>> BLOCK_SHIFT; block < end; block += batch.length) {
      int count = Math.min(batch.length, end - block);
      impacts.copyRange(block, count, batch);
      for (int index = 0; index < count; index++) {
        frequencyBits = Math.max(frequencyBits, batch[index] & UNBOUNDED);
        normBits = Math.min(normBits, batch[index] & MAX_NORM << 12);
        ratio = Math.min(ratio, batch[index] & MAX_RATIO);
      }
    }
    return frequencyBits | normBits | ratio;
  }

  /** Adds the sorted postings of the next term, each with its document in the high half. */
  public void addTerm(long[] postings, int from, int to) {
    for (int index = from; index < to; ) {
      int document = (int) (postings[index] >>> Integer.SIZE);
      int end = index + 1;
      while (end < to && postings[end] >>> Integer.SIZE == document) {
        end++;
      }
      addDocument(end - index, Byte.toUnsignedInt(norms[document]));
      index = end;
    }
  }

  /** Returns the impact of each block. */
  public long[] finishImpacts() {
    if (postingCount > 0) {
      finishBlock();
    }
    return impacts.toArray();
  }

  private void addDocument(int frequency, int norm) {
    long scaledLength = (long) RATIO_UNITS * SmallFloat.byte4ToInt((byte) norm);
    int ratio = (int) Math.min(MAX_RATIO, frequency == 1 ? scaledLength : scaledLength / frequency);
    for (int remaining = frequency; remaining > 0; ) {
      maxFrequency = Math.max(maxFrequency, frequency);
      minNorm = Math.min(minNorm, norm);
      minRatio = Math.min(minRatio, ratio);
      int count = Math.min(remaining, BLOCK_SIZE - postingCount);
      postingCount += count;
      remaining -= count;
      if (postingCount == BLOCK_SIZE) {
        finishBlock();
      }
    }
  }

  private void finishBlock() {
    impacts.add(Math.min(maxFrequency, SATURATED_FREQUENCY) << 20 | minNorm << 12 | minRatio);
    postingCount = 0;
    maxFrequency = 0;
    minNorm = MAX_NORM;
    minRatio = MAX_RATIO;
  }
}
