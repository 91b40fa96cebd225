package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.SearchBudget;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.packed.PackedInts;

/**
 * A bit-sliced index of the bin that each document's value lies in. Bins are ranges of values with
 * about equal numbers of documents, and a frequent value has its own. A predicate is evaluated on
 * whole words of documents, and reads the column only for the bins that it matches in part.
 * Thread-safe.
 */
final class ColumnSketch {
  /** Building a sketch costs as much as scanning its column this many times. */
  static final int BUILD_COST_PER_DOCUMENT = 16;

  private static final int MAX_BIN_COUNT = 1 << Byte.SIZE;
  private static final int SAMPLES_PER_BIN = 16;

  /** The bin of the documents without a value. */
  private static final int MISSING_BIN = 0;

  /** This many operations on words cost as much as scanning one value. */
  private static final int WORD_COST_DIVISOR = 6;

  /** Testing a document of a partly matched bin, in scanned values. */
  private static final int TEST_COST = 64;

  /** A sealed column's value takes one load from the page pool, without a block header. */
  private static final int SEALED_TEST_COST = 16;

  private static final long[] ALL_CANDIDATES =
      Arrays.stream(Words.createWindow()).map(_ -> -1).toArray();

  /** Plane {@code i} has bit {@code i} of each document's bin. */
  private final long[][] planes;

  // By bin.
  private final long[] minimums;
  private final long[] maximums;
  private final int[] documentCounts;

  /**
   * Reads the whole column. Of a document's values, it uses the largest if {@code usesLargest}, and
   * otherwise the smallest.
   */
  ColumnSketch(LeafReader reader, Column column, boolean usesLargest, SearchBudget budget) {
    long[] starts = selectBinStarts(column);
    int binCount = starts.length + 1;
    int maxDoc = reader.maxDoc();
    planes = new long[PackedInts.bitsRequired(binCount - 1)][Words.countWords(0, maxDoc)];
    minimums = new long[binCount];
    maximums = new long[binCount];
    documentCounts = new int[binCount];
    Arrays.fill(minimums, Long.MAX_VALUE);
    Arrays.fill(maximums, Long.MIN_VALUE);

    var columnValues = new ColumnValues(reader, column.name(), budget);
    var batch = new DocumentBatch();
    byte[] bins = new byte[ColumnValues.BATCH_SIZE];
    for (int firstDoc = 0; firstDoc < maxDoc; firstDoc += batch.getCount()) {
      budget.checkDeadline();
      batch.setRange(firstDoc, Math.min(bins.length, maxDoc - firstDoc));
      int valueCount = columnValues.readBatch(batch);
      long[] values = columnValues.getValues();
      int[] rows = columnValues.getRows();
      Arrays.fill(bins, (byte) MISSING_BIN);
      // A document's values ascend, and the first assignment counts.
      for (int i = 0; i < valueCount; i++) {
        int index = usesLargest ? valueCount - 1 - i : i;
        if (bins[rows[index]] == MISSING_BIN) {
          bins[rows[index]] = (byte) addValue(starts, values[index]);
        }
      }
      writePlanes(bins, firstDoc, batch.getCount());
    }
  }

  static long estimateHeapBytes(int maxDoc) {
    return maxDoc + 4L * Long.BYTES * MAX_BIN_COUNT;
  }

  /** Returns the bins that {@code predicate} matches in whole or in part. */
  Selection selectBins(ValuePredicate predicate) {
    var selection = new Selection();
    for (int bin = MISSING_BIN + 1; bin < documentCounts.length; bin++) {
      if (documentCounts[bin] > 0) {
        boolean mayMatch = predicate.mayMatchBetween(minimums[bin], maximums[bin]);
        boolean isWhole =
            mayMatch
                && (minimums[bin] == maximums[bin]
                    || predicate.matchesAllBetween(minimums[bin], maximums[bin]));
        setMembership(selection.wholeBins, bin, isWhole);
        setMembership(selection.partialBins, bin, mayMatch && !isWhole);
        selection.testedCount += mayMatch && !isWhole ? documentCounts[bin] : 0;
      }
    }
    return selection;
  }

  private static void setMembership(IntArrayList boundaries, int bin, boolean isMember) {
    if (isMember != (boundaries.size() % 2 == 1)) {
      boundaries.add(bin);
    }
  }

  /** Returns the ascending lower bounds of the bins after {@link #MISSING_BIN}, from a sample. */
  private static long[] selectBinStarts(Column column) {
    int quantileCount = MAX_BIN_COUNT - 2;
    int[] indexes =
        new SplittableRandom(0)
            .ints((long) quantileCount * SAMPLES_PER_BIN, 0, column.documents().valueCount())
            .sorted()
            .toArray();
    long[] sample = new long[indexes.length];
    column.values().openScanner().gather(indexes, indexes.length, sample);
    Arrays.sort(sample);

    LongStream.Builder starts = LongStream.builder().add(Long.MIN_VALUE);
    for (int index = SAMPLES_PER_BIN; index < sample.length; index += SAMPLES_PER_BIN) {
      // A value of two quantiles ends its bin too. An overflow repeats the first start.
      boolean isRepeated = sample[index] == sample[index - SAMPLES_PER_BIN];
      starts.add(isRepeated ? sample[index] + 1 : sample[index]);
    }
    return starts.add(sample[0]).build().sorted().distinct().toArray();
  }

  /** Adds {@code value} to the statistics of its bin, and returns that bin. */
  private int addValue(long[] starts, long value) {
    int index = 0;
    for (int length = starts.length; length > 1; length -= length >>> 1) {
      int middle = index + (length >>> 1);
      // The sign of value - start, corrected for overflow. A comparison would branch unpredictably.
      long start = starts[middle];
      long difference = value - start;
      int isBelow = (int) ((difference ^ ((value ^ start) & (difference ^ value))) >> 63);
      index = middle - ((length >>> 1) & isBelow);
    }
    int bin = index + 1;
    minimums[bin] = Math.min(minimums[bin], value);
    maximums[bin] = Math.max(maximums[bin], value);
    documentCounts[bin]++;
    return bin;
  }

  private void writePlanes(byte[] bins, int firstDoc, int count) {
    for (int offset = 0; offset < count; offset += Byte.SIZE) {
      long eightBins = (long) BitUtil.VH_LE_LONG.get(bins, offset);
      int doc = firstDoc + offset;
      for (int plane = 0; plane < planes.length; plane++) {
        planes[plane][doc >>> 6] |= Long.compress(eightBins, 0x0101010101010101L << plane) << doc;
      }
    }
  }

  /** Two sets of bins. Each lists, in ascending order, the bins at which membership changes. */
  final class Selection {
    private final IntArrayList wholeBins = new IntArrayList();
    private final IntArrayList partialBins = new IntArrayList();
    private long testedCount;

    /** Returns the cost of the bits of {@code range}, in scanned values. */
    long estimateCost(SegmentRange range) {
      long passCount = (wholeBins.size() + partialBins.size() + 2L) * planes.length;
      LeafReader reader = range.leaf().reader();
      int testCost = ColumnValues.isSealed(reader) ? SEALED_TEST_COST : TEST_COST;
      return passCount * range.getSize() / (Long.SIZE * WORD_COST_DIVISOR)
          + testCost * testedCount * range.getSize() / reader.maxDoc();
    }

    /** {@code filter} applies the predicate of this selection to the column. */
    DocumentBits openBits(DocumentFilter filter) {
      return new Scan(this, filter);
    }
  }

  private final class Scan implements DocumentBits {
    private final Selection selection;
    private final DocumentFilter filter;

    /** The compiler vectorizes only loops that use one index for all arrays. */
    private final long[][] windows = new long[planes.length][];

    private final long[] compared = Words.createWindow();
    private final long[] matches = Words.createWindow();
    private final int[] docs = new int[ColumnValues.BATCH_SIZE];

    Scan(Selection selection, DocumentFilter filter) {
      this.selection = selection;
      this.filter = filter;
      Arrays.setAll(windows, _ -> Words.createWindow());
    }

    @Override
    public void setBits(int from, int to, long[] words) throws IOException {
      setCandidateBits(from, to, ALL_CANDIDATES, words);
    }

    @Override
    public void setCandidateBits(int from, int to, long[] candidates, long[] words)
        throws IOException {
      int wordCount = Words.countWords(from, to);
      for (int plane = 0; plane < planes.length; plane++) {
        System.arraycopy(planes[plane], from >>> 6, windows[plane], 0, wordCount);
      }
      Arrays.fill(matches, 0, wordCount, 0);
      if (!selection.partialBins.isEmpty()) {
        flipMembers(selection.partialBins, from, to);
        long[] tested = matches;
        for (int word = 0; word < wordCount; word++) {
          tested[word] &= candidates[word];
        }
        Words.applyFilter(filter, Words.getBase(from), matches, wordCount, docs);
      }
      flipMembers(selection.wholeBins, from, to);
      for (int word = 0; word < wordCount; word++) {
        words[word] |= matches[word];
      }
    }

    /** Flips the bit in {@link #matches} of each document of the window that is in these bins. */
    private void flipMembers(IntArrayList boundaries, int from, int to) {
      int wordCount = Words.countWords(from, to);
      for (int index = 0; index < boundaries.size(); index++) {
        flipFromBin(boundaries.get(index), wordCount);
      }
      matches[0] &= -1L << from;
      matches[wordCount - 1] &= -1L >>> -to;
    }

    /** Compares each document's bin with {@code minBin}, from the least significant bit on. */
    private void flipFromBin(int minBin, int wordCount) {
      long[] isAtLeast = compared;
      int firstPlane = Integer.numberOfTrailingZeros(minBin);
      System.arraycopy(windows[firstPlane], 0, isAtLeast, 0, wordCount);
      for (int plane = firstPlane + 1; plane < windows.length; plane++) {
        long[] bits = windows[plane];
        long isClear = ((minBin >>> plane) & 1) - 1L;
        for (int word = 0; word < wordCount; word++) {
          isAtLeast[word] =
              (isAtLeast[word] & bits[word]) | ((isAtLeast[word] | bits[word]) & isClear);
        }
      }
      long[] target = matches;
      for (int word = 0; word < wordCount; word++) {
        target[word] ^= isAtLeast[word];
      }
    }
  }
}
