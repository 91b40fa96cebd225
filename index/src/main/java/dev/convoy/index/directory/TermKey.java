package dev.convoy.index.directory;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.Sha256;
import java.nio.ByteBuffer;
import org.apache.lucene.util.BytesRef;

/**
 * 127 bits of the SHA-256 of a field and a term, which identify the term. A <em>fingerprint</em>
 * has only the prefix of those bits, so other terms may share it.
 */
record TermKey(long high, long low) {
  /** The bits of {@code high} that follow the prefix. */
  static final int SUFFIX_BITS = 16;

  /** Computes the keys of one field's terms in reused buffers. Not thread-safe. */
  static final class Hasher {
    private final ByteWriter content = new ByteWriter(64);
    private final ByteBuffer hash = ByteBuffer.allocate(Sha256.HASH_BYTES);
    private final int fieldEnd;

    Hasher(String field) {
      var name = new BytesRef(field);
      for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
        content.writeByte(name.length >>> shift);
      }
      content.writeBytes(name.bytes, name.offset, name.length);
      fieldEnd = content.length();
    }

    TermKey computeKey(BytesRef term) {
      content.truncate(fieldEnd);
      content.writeBytes(term.bytes, term.offset, term.length);
      Sha256.computeHash(content.array(), content.length(), hash.array());
      return new TermKey(hash.getLong(0) >>> 1, hash.getLong(Long.BYTES));
    }
  }

  long getPrefix() {
    return high >>> SUFFIX_BITS;
  }

  TermKey toFingerprint() {
    return new TermKey(getPrefix() << SUFFIX_BITS, 0);
  }

  boolean isFingerprint() {
    return low == 0 && high == getPrefix() << SUFFIX_BITS;
  }
}
