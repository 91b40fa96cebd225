package dev.convoy.transport;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One zstd stream in each direction of a connection, flushed after each payload, so that a small
 * payload can refer to earlier ones. A compressed payload is its original length as a varint, then
 * the stream's next bytes. Contexts are allocated on first use.
 */
final class PayloadCompression implements AutoCloseable {
  private static final int LEVEL = 1;

  /** Bounds the memory of a context. See journal/transport.md. */
  private static final int WINDOW_LOG = 16;

  /** The streaming functions of zstd-jni accept only direct buffers. */
  private record Buffers(ByteBuffer input, ByteBuffer output, byte[] outputCopy) {}

  private static final int BUFFER_BYTES = 1 << WINDOW_LOG;
  private static final FastThreadLocal<Buffers> BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected Buffers initialValue() {
          return new Buffers(
              ByteBuffer.allocateDirect(BUFFER_BYTES),
              ByteBuffer.allocateDirect(BUFFER_BYTES),
              new byte[BUFFER_BYTES]);
        }
      };

  private @Nullable ZstdCompressCtx compressor;
  private @Nullable ZstdDecompressCtx decompressor;

  byte[] compress(byte[] payload) {
    if (compressor == null) {
      compressor = new ZstdCompressCtx().setLevel(LEVEL).setWindowLog(WINDOW_LOG);
    }
    Buffers buffers = BUFFERS.get();
    ByteWriter compressed = new ByteWriter(payload.length / 4);
    compressed.writeVarLong(payload.length);
    for (int offset = 0; offset < payload.length; offset += BUFFER_BYTES) {
      int length = Math.min(BUFFER_BYTES, payload.length - offset);
      ByteBuffer input = buffers.input().clear().put(payload, offset, length).flip();
      boolean flushed = false;
      while (!flushed) {
        ByteBuffer output = buffers.output().clear();
        flushed = compressor.compressDirectByteBufferStream(output, input, EndDirective.FLUSH);
        output.get(0, buffers.outputCopy(), 0, output.position());
        compressed.writeBytes(buffers.outputCopy(), 0, output.position());
      }
    }
    return compressed.toByteArray();
  }

  byte[] decompress(byte[] compressed, int maxBytes) {
    ByteReader reader = new ByteReader(compressed);
    int size = reader.readVarInt();
    if (size > maxBytes) {
      throw new CorruptDataException("decompressed size " + size + " exceeds " + maxBytes);
    }
    if (decompressor == null) {
      decompressor = new ZstdDecompressCtx();
    }
    Buffers buffers = BUFFERS.get();
    ByteBuffer output = buffers.output();
    ByteBuffer payload = ByteBuffer.wrap(new byte[size]);
    while (reader.remaining() > 0) {
      int length = Math.min(BUFFER_BYTES, reader.remaining());
      ByteBuffer input =
          buffers.input().clear().put(compressed, reader.skip(length), length).flip();
      do {
        decompressor.decompressDirectByteBufferStream(output.clear(), input);
        if (output.flip().remaining() > payload.remaining()) {
          throw new CorruptDataException("payload is longer than its declared size " + size);
        }
        payload.put(output);
      } while (input.hasRemaining() || output.limit() == BUFFER_BYTES);
    }
    if (payload.hasRemaining()) {
      throw new CorruptDataException("payload is shorter than its declared size " + size);
    }
    return payload.array();
  }

  @Override
  public void close() {
    if (compressor != null) {
      compressor.close();
    }
    if (decompressor != null) {
      decompressor.close();
    }
  }
}
