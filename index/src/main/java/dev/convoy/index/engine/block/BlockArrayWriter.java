package dev.convoy.index.engine.block;

import static dev.convoy.index.engine.block.BlockArray.BLOCK_SIZE;

import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;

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

  /** Writes concatenated ascending lists of values from 0 to {@code limit}, exclusive. */
  public void writeAscendingLists(long[] values, int count, int limit) throws IOException {
    writeArray(values, count, BlockArray.GAPS, limit);
  }

  private void writeArray(long[] values, int count, int encoding, int modulus) throws IOException {
    header.writeVarLong(count);
    if (IntStream.range(0, count).allMatch(index -> values[index] == index)) {
      header.writeByte(BlockArray.IDENTITY);
      return;
    }
    header.writeByte(encoding);
    if (encoding == BlockArray.GAPS) {
      header.writeVarLong(modulus);
    }
    var blocks = new BlockList.Writer(output);
    var block = new ByteWriter(BLOCK_SIZE);
    for (int from = 0; from < count; from += BLOCK_SIZE) {
      long[] blockValues = Arrays.copyOfRange(values, from, Math.min(count, from + BLOCK_SIZE));
      block.truncate(0);
      if (encoding == BlockArray.GAPS) {
        GapBlocks.writeBlock(blockValues, modulus, block);
      } else {
        IntegerLists.writeList(blockValues, block);
      }
      blocks.addBlock(block.array(), block.length());
    }
    blocks.finishList(header);
  }
}
