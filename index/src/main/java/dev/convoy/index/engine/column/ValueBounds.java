package dev.convoy.index.engine.column;

/**
 * The minimum and maximum of a column, and of each block of {@code 1 << blockShift} documents.
 *
 * @param blockDocumentCounts the number of documents with a value in each block
 */
public record ValueBounds(
    long minimum,
    long maximum,
    int blockShift,
    LongArray blockMinimums,
    LongArray blockMaximums,
    LongArray blockDocumentCounts) {
  /** The block number that stands for the whole column. */
  public static final int ALL_BLOCKS = -1;

  /** Returns bounds with one block for all documents. */
  public static ValueBounds ofSingleBlock(long minimum, long maximum, int documentCount) {
    return new ValueBounds(
        minimum,
        maximum,
        Integer.SIZE - 1,
        new LongArray.OfLongs(new long[] {minimum}),
        new LongArray.OfLongs(new long[] {maximum}),
        new LongArray.OfLongs(new long[] {documentCount}));
  }

  public long getMinimum(int block) {
    return block == ALL_BLOCKS ? minimum : blockMinimums.get(block);
  }

  public long getMaximum(int block) {
    return block == ALL_BLOCKS ? maximum : blockMaximums.get(block);
  }
}
