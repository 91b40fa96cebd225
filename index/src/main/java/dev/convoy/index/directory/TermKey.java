package dev.convoy.index.directory;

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

  static TermKey computeKey(BytesRef field, BytesRef term) {
    byte[] content =
        ByteBuffer.allocate(Integer.BYTES + field.length + term.length)
            .putInt(field.length)
            .put(field.bytes, field.offset, field.length)
            .put(term.bytes, term.offset, term.length)
            .array();
    ByteBuffer hash = ByteBuffer.wrap(Sha256.computeHash(content));
    return new TermKey(hash.getLong() >>> 1, hash.getLong());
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
