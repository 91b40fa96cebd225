package dev.convoy.index.document;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Bytes that are compressed with zstd where that pays. Format, in varints: the remaining length,
 * the original length or 0 if the content is not compressed, then the content.
 */
public final class CompressedBlock {
  private static final int MIN_COMPRESSIBLE_BYTES = 256;
  private static final int COMPRESSION_LEVEL = 1;

  /** A zstd block of 128 KiB takes at least four bytes. */
  private static final int MAX_COMPRESSION_RATIO = 1 << 15;

  // Creating a context costs more than using it. A pool holds at most one per concurrent caller.
  private static final Deque<ZstdCompressCtx> IDLE_COMPRESSORS = new ConcurrentLinkedDeque<>();
  private static final Deque<ZstdDecompressCtx> IDLE_DECOMPRESSORS = new ConcurrentLinkedDeque<>();

  private CompressedBlock() {}

  public static void writeTo(ByteWriter output, byte[] content, int length) {
    if (length >= MIN_COMPRESSIBLE_BYTES) {
      ZstdCompressCtx compressor =
          Objects.requireNonNullElseGet(
              IDLE_COMPRESSORS.poll(), () -> new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL));
      byte[] compressed = compressor.compress(Arrays.copyOf(content, length));
      IDLE_COMPRESSORS.push(compressor);
      // Every copy pays for decompression, so a small saving is not worth it.
      if (compressed.length < length - length / 8) {
        var block = new ByteWriter(compressed.length + 10);
        block.writeVarLong(length);
        block.writeBytes(compressed, 0, compressed.length);
        output.writeByteArray(block.toByteArray());
        return;
      }
    }
    output.writeVarLong(length + 1L);
    output.writeVarLong(0);
    output.writeBytes(content, 0, length);
  }

  /** Returns the size of a block that holds the range. */
  static int measureBytes(byte[] content, int start, int end) {
    var block = new ByteWriter(end - start);
    writeTo(block, Arrays.copyOfRange(content, start, end), end - start);
    return block.length();
  }

  public static ByteReader readFrom(ByteReader input) {
    int blockLength = input.readVarInt();
    var block = new ByteReader(input.array(), input.skip(blockLength), blockLength);
    int originalLength = block.readVarInt();
    if (originalLength == 0) {
      return block;
    }
    if (originalLength > (long) block.remaining() * MAX_COMPRESSION_RATIO
        || originalLength
            != Zstd.getFrameContentSize(block.array(), block.position(), block.remaining())) {
      throw new CorruptDataException(
          "a compressed block does not hold its " + originalLength + " bytes");
    }
    byte[] content = new byte[originalLength];
    ZstdDecompressCtx decompressor =
        Objects.requireNonNullElseGet(IDLE_DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
    try {
      decompressor.decompressByteArray(
          content, 0, originalLength, block.array(), block.position(), block.remaining());
    } catch (ZstdException malformed) {
      throw new CorruptDataException("malformed compressed block: " + malformed.getMessage());
    } finally {
      IDLE_DECOMPRESSORS.push(decompressor);
    }
    return new ByteReader(content);
  }
}
