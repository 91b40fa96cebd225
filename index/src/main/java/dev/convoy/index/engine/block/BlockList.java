package dev.convoy.index.engine.block;

import dev.convoy.index.rows.IntegerColumn;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.BytesRefBuilder;

/** Adjacent blocks of one section. Their offsets stay encoded in the section's header. */
public record BlockList(BlockFile file, int blockCount, IntegerColumn offsets) {
  public static BlockList read(BlockFile file, ByteReader header) {
    int blockCount =
        (int) Objects.checkIndex(header.readVarInt(), file.getSizeBytes() / Integer.BYTES);
    return new BlockList(file, blockCount, IntegerLists.readList(header, blockCount + 1));
  }

  /** Reads and verifies a block, bypassing the cache. */
  public ByteReader readBlock(int index) {
    return file.readBlock(getOffset(index), offsets.getValue(index + 1));
  }

  /**
   * Reads and verifies up to {@code maxCount} blocks from {@code first} on, in one read. They are
   * valid until {@code buffer} is used again.
   */
  public List<ByteReader> readBlocks(int first, int maxCount, BytesRefBuilder buffer) {
    int count = Math.min(maxCount, blockCount - Objects.checkIndex(first, blockCount));
    long[] boundaries = new long[count + 1];
    Arrays.setAll(boundaries, index -> offsets.getValue(first + index));
    return file.readBlocks(boundaries, buffer);
  }

  long getOffset(int index) {
    return offsets.getValue(Objects.checkIndex(index, blockCount));
  }

  /** Nothing else may use {@code output} before {@link #finishList}. */
  public static final class Writer {
    private final BlockFileWriter output;
    private final LongArrayList offsets = new LongArrayList();

    public Writer(BlockFileWriter output) {
      this.output = output;
      offsets.add(output.getPosition());
    }

    public void addBlock(byte[] content, int length) throws IOException {
      output.writeBlock(content, length);
      offsets.add(output.getPosition());
    }

    public void finishList(ByteWriter header) {
      header.writeVarLong(offsets.size() - 1L);
      IntegerLists.writeList(offsets.toArray(), header);
    }
  }
}
