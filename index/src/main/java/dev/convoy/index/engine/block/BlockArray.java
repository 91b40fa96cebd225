package dev.convoy.index.engine.block;

import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.rows.IntegerColumn;
import dev.convoy.model.ByteReader;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Integers in blocks of 1,024, each with its own encoding. Thread-safe. */
public final class BlockArray implements LongArray {
  public static final int BLOCK_SHIFT = 10;
  static final int BLOCK_SIZE = 1 << BLOCK_SHIFT;

  /** Element {@code i} is {@code i}, and there are no blocks. */
  static final int IDENTITY = 0;

  static final int VALUES = 1;

  /** Each element is stored as its distance from the previous one, modulo a limit. */
  static final int GAPS = 2;

  /** From this many elements of one block on, decoding all of them is faster. */
  private static final int MIN_BULK_COUNT = BLOCK_SIZE / 4;

  private static final ThreadLocal<long[]> SCRATCH =
      ThreadLocal.withInitial(() -> new long[BLOCK_SIZE]);

  private final int length;

  /** Null for {@link #IDENTITY}. */
  private final @Nullable CachedBlocks<IntegerColumn> blocks;

  private BlockArray(int length, @Nullable CachedBlocks<IntegerColumn> blocks) {
    this.length = length;
    this.blocks = blocks;
  }

  /** Opens an array of a {@link BlockArrayWriter}, without reading a block. */
  public static BlockArray read(BlockFile file, ByteReader header) {
    // Each element belongs to a block of this array or of the rows, which takes at least 4 bytes.
    int count =
        (int)
            Objects.checkIndex(
                header.readVarInt(), file.getSizeBytes() * (BLOCK_SIZE / Integer.BYTES));
    int encoding = Objects.checkIndex(header.readByte(), GAPS + 1);
    if (encoding == IDENTITY) {
      return new BlockArray(count, null);
    }
    int modulus = encoding == GAPS ? header.readVarInt() : 0;
    BlockList list = BlockList.read(file, header);
    return new BlockArray(
        count,
        new CachedBlocks<>(
            list,
            0,
            index -> {
              ByteReader block = list.readBlock(index);
              int length = Math.min(BLOCK_SIZE, count - (index << BLOCK_SHIFT));
              return encoding == GAPS
                  ? decodeGaps(block, length, modulus)
                  : new Decoded<>(IntegerLists.readList(block, length), block.array().length);
            }));
  }

  public int getLength() {
    return length;
  }

  /** Returns whether the block of element {@code index} is cached, or continues a scan. */
  public boolean isCachedOrSequential(int index) {
    int block = index >>> BLOCK_SHIFT;
    return blocks == null || blocks.isNearLastBlock(block) || blocks.isCached(block);
  }

  @Override
  public long get(int index) {
    return getBlock(index >>> BLOCK_SHIFT).getValue(index & (BLOCK_SIZE - 1));
  }

  @Override
  public void copyTo(long[] target, int offset, int count) {
    for (int from = 0; from < count; from += BLOCK_SIZE) {
      System.arraycopy(
          decodeBlock(from >>> BLOCK_SHIFT),
          0,
          target,
          offset + from,
          Math.min(BLOCK_SIZE, count - from));
    }
  }

  @Override
  public void copyRange(int from, int count, int[] target) {
    for (int index = 0; index < count; ) {
      IntegerColumn block = getBlock((from + index) >>> BLOCK_SHIFT);
      int blockStart = index - ((from + index) & (BLOCK_SIZE - 1));
      for (int end = Math.min(count, blockStart + BLOCK_SIZE); index < end; index++) {
        target[index] = (int) block.getValue(index - blockStart);
      }
    }
  }

  @Override
  public void gather(int[] indexes, int count, long[] target) {
    for (int index = 0; index < count; ) {
      int blockIndex = indexes[index] >>> BLOCK_SHIFT;
      int end = index + 1;
      while (end < count && indexes[end] >>> BLOCK_SHIFT == blockIndex) {
        end++;
      }
      if (end - index >= MIN_BULK_COUNT) {
        long[] values = decodeBlock(blockIndex);
        for (; index < end; index++) {
          target[index] = values[indexes[index] & (BLOCK_SIZE - 1)];
        }
      } else {
        IntegerColumn block = getBlock(blockIndex);
        for (; index < end; index++) {
          target[index] = block.getValue(indexes[index] & (BLOCK_SIZE - 1));
        }
      }
    }
  }

  /** The result is valid until this thread's next call on any array. */
  private long[] decodeBlock(int blockIndex) {
    IntegerColumn block = getBlock(blockIndex);
    long[] values = SCRATCH.get();
    block.copyTo(values, Math.min(BLOCK_SIZE, length - (blockIndex << BLOCK_SHIFT)));
    return values;
  }

  private IntegerColumn getBlock(int blockIndex) {
    return blocks == null
        ? index -> ((long) blockIndex << BLOCK_SHIFT) + index
        : blocks.getBlock(blockIndex);
  }

  private static Decoded<IntegerColumn> decodeGaps(ByteReader block, int length, int modulus) {
    int[] values = GapBlocks.readBlock(block, length, modulus, SCRATCH.get());
    return new Decoded<>(index -> values[index], (long) Integer.BYTES * length);
  }
}
