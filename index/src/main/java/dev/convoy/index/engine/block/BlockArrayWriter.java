package dev.convoy.index.engine.block;

import static dev.convoy.index.engine.block.BlockArray.BLOCK_SIZE;

import dev.convoy.index.engine.segment.encoding.PooledArray;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.packed.PackedInts;
import org.jspecify.annotations.Nullable;

/**
 * Writes the blocks of {@link BlockArray}s to {@code output} and their offsets to {@code header}.
 */
public record BlockArrayWriter(BlockFileWriter output, ByteWriter header) {
  private static final int SAMPLE_BLOCK_COUNT = 16;

  /** Estimates the bits per value of {@link #writeValues} from evenly spaced blocks. */
  public static double estimateBitsPerValue(long[] values, int count) {
    int stride = Math.ceilDiv(count, BLOCK_SIZE * SAMPLE_BLOCK_COUNT) * BLOCK_SIZE;
    var sample = new ByteWriter(BLOCK_SIZE);
    int sampledCount = 0;
    for (int from = 0; from < count; from += stride) {
      int to = Math.min(count, from + BLOCK_SIZE);
      IntegerLists.writeList(Arrays.copyOfRange(values, from, to), sample);
      sampledCount += to - from;
    }
    return (double) Byte.SIZE * sample.length() / sampledCount;
  }

  /** Writes the first {@code count} of {@code values}. Reading one decodes no others. */
  public void writeValues(long[] values, int count) throws IOException {
    writeArray(values, count, BlockArray.VALUES, 0);
  }

  /**
   * Like {@link #writeValues}, for a short array that searches decode whole. It is not compressed.
   */
  public void writePackedValues(long[] values) throws IOException {
    Appender appender = openValues();
    appender.isPacked = true;
    for (long value : values) {
      appender.addValue(value);
    }
    appender.finishArray();
  }

  /** Writes concatenated ascending lists of values from 0 to {@code limit}, exclusive. */
  public void writeAscendingLists(long[] values, int count, int limit) throws IOException {
    writeArray(values, count, BlockArray.GAPS, limit);
  }

  /** Like {@link #writeAscendingLists}, with faster searches. Requires file version 2. */
  public void writeIndexedLists(long[] values, int count, int limit) throws IOException {
    writeArray(values, count, BlockArray.INDEXED_GAPS, limit);
  }

  /**
   * Streams what {@link #writeAscendingLists} or {@link #writeIndexedLists} writes. Nothing else
   * may use {@link #output} before {@link Appender#finishArray}.
   */
  public Appender openLists(int limit, boolean isIndexed) {
    return new Appender(this, isIndexed ? BlockArray.INDEXED_GAPS : BlockArray.GAPS, limit, false);
  }

  /** Like {@link #openLists}, for what {@link #writeValues} writes. */
  public Appender openValues() {
    return new Appender(this, BlockArray.VALUES, 0, false);
  }

  /** Keeps the encoded blocks in the heap, so that another array can be written meanwhile. */
  public Appender openBufferedValues() {
    return new Appender(this, BlockArray.VALUES, 0, true);
  }

  private void writeArray(long[] values, int count, int encoding, int modulus) throws IOException {
    if (IntStream.range(0, count).allMatch(index -> values[index] == index)) {
      header.writeVarLong(count);
      header.writeByte(BlockArray.IDENTITY);
      return;
    }
    var appender = new Appender(this, encoding, modulus, false);
    for (int index = 0; index < count; index++) {
      appender.addValue(values[index]);
    }
    appender.finishArray();
  }

  /** One array that is being written. */
  public static final class Appender {
    private final BlockArrayWriter arrays;
    private final int encoding;
    private final int modulus;
    private final long[] values = new long[BLOCK_SIZE];
    private final ByteWriter block = new ByteWriter(BLOCK_SIZE);
    private final LongArrayList firstElements = new LongArrayList();
    private final List<byte[]> bufferedBlocks = new ArrayList<>();

    /** Null while the blocks are buffered. */
    private BlockList.@Nullable Writer blocks;

    private int count;
    private long minimum = Long.MAX_VALUE;
    private long maximum = Long.MIN_VALUE;
    private boolean isPacked;

    private Appender(BlockArrayWriter arrays, int encoding, int modulus, boolean isBuffered) {
      this.arrays = arrays;
      this.encoding = encoding;
      this.modulus = modulus;
      blocks = isBuffered ? null : new BlockList.Writer(arrays.output);
    }

    public void addValue(long value) throws IOException {
      values[count++ & (BLOCK_SIZE - 1)] = value;
      if ((count & (BLOCK_SIZE - 1)) == 0) {
        writeBlock(values);
      }
    }

    public void finishArray() throws IOException {
      if (blocks == null) {
        blocks = new BlockList.Writer(arrays.output);
        for (byte[] buffered : bufferedBlocks) {
          blocks.addBlock(buffered, buffered.length);
        }
      }
      if (count % BLOCK_SIZE > 0) {
        writeBlock(Arrays.copyOf(values, count % BLOCK_SIZE));
      }
      // A search within few blocks does not use the index.
      int finalEncoding =
          encoding == BlockArray.INDEXED_GAPS && firstElements.size() <= 2
              ? BlockArray.GAPS
              : encoding;
      arrays.header.writeVarLong(count);
      if (encoding != BlockArray.VALUES) {
        arrays.header.writeByte(finalEncoding);
        arrays.header.writeVarLong(modulus);
      } else if (count < PooledArray.MIN_LENGTH || arrays.output.getVersion() == 1) {
        arrays.header.writeByte(BlockArray.VALUES);
      } else {
        arrays.header.writeByte(BlockArray.BOUNDED_VALUES);
        arrays.header.writeZigZag(minimum);
        arrays.header.writeByte(PackedInts.unsignedBitsRequired(maximum - minimum));
      }
      Objects.requireNonNull(blocks).finishList(arrays.header);
      if (finalEncoding == BlockArray.INDEXED_GAPS) {
        arrays.writeValues(firstElements.buffer, firstElements.size());
      }
    }

    private void writeBlock(long[] blockValues) throws IOException {
      firstElements.add(blockValues[0]);
      for (int index = 0; encoding == BlockArray.VALUES && index < blockValues.length; index++) {
        minimum = Math.min(minimum, blockValues[index]);
        maximum = Math.max(maximum, blockValues[index]);
      }
      block.truncate(0);
      if (isPacked) {
        IntegerLists.writePackedList(blockValues, block);
      } else if (encoding == BlockArray.VALUES) {
        IntegerLists.writeList(blockValues, block);
      } else {
        GapBlocks.writeBlock(blockValues, modulus, block);
      }
      if (blocks == null) {
        bufferedBlocks.add(block.toByteArray());
      } else {
        blocks.addBlock(block.array(), block.length());
      }
    }
  }
}
