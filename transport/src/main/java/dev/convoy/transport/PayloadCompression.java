package dev.convoy.transport;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import dev.convoy.model.CorruptDataException;
import io.netty.util.concurrent.FastThreadLocal;

/** Stateless zstd. Contexts belong to I/O threads, so memory does not grow with connections. */
final class PayloadCompression {
  private static final int LEVEL = 1;

  private record Contexts(ZstdCompressCtx compressor, ZstdDecompressCtx decompressor) {}

  private static final FastThreadLocal<Contexts> CONTEXTS =
      new FastThreadLocal<>() {
        @Override
        protected Contexts initialValue() {
          return new Contexts(new ZstdCompressCtx().setLevel(LEVEL), new ZstdDecompressCtx());
        }

        @Override
        protected void onRemoval(Contexts contexts) {
          contexts.compressor().close();
          contexts.decompressor().close();
        }
      };

  private PayloadCompression() {}

  static byte[] compress(byte[] payload) {
    return CONTEXTS.get().compressor().compress(payload);
  }

  static byte[] decompress(byte[] compressed, int maxBytes) {
    long size = Zstd.getFrameContentSize(compressed);
    if (size < 0 || size > maxBytes) {
      throw new CorruptDataException("decompressed size " + size + " is outside 0.." + maxBytes);
    }
    return CONTEXTS.get().decompressor().decompress(compressed, (int) size);
  }
}
