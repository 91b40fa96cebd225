package dev.convoy.index.engine;

import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.engine.segment.Segment;
import java.lang.ref.SoftReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds a shard's record decoder. A decoder is the largest part of an idle shard's heap, and the
 * last segment can restore it, so it is only softly reachable while everything is flushed. An open
 * writer refers to it strongly, so {@link #getDecoder} never replaces one that is in use.
 */
final class DecoderReference {
  private volatile SoftReference<@Nullable RecordDecoder> reference;
  private @Nullable RecordDecoder pinnedDecoder;

  DecoderReference() {
    this(new SoftReference<@Nullable RecordDecoder>(null), null);
  }

  private DecoderReference(
      SoftReference<@Nullable RecordDecoder> reference, @Nullable RecordDecoder pinnedDecoder) {
    this.reference = reference;
    this.pinnedDecoder = pinnedDecoder;
  }

  /** Unless the decoder is pinned, {@code segments} must hold every record that it has scanned. */
  RecordDecoder getDecoder(CompactedPrefix prefix, List<Segment> segments) {
    RecordDecoder decoder = pinnedDecoder != null ? pinnedDecoder : reference.get();
    if (decoder == null) {
      decoder =
          segments.isEmpty()
              ? prefix.loadNextDecoder()
              : segments.getLast().readDecoderState().loadNextDecoder();
      reference = new SoftReference<>(decoder);
    }
    return decoder;
  }

  /** Any thread may call it. */
  @Nullable RecordDecoder findLoadedDecoder() {
    return reference.get();
  }

  /** Returns the decoder for scanning records that no segment holds. */
  RecordDecoder pinDecoder(CompactedPrefix prefix, List<Segment> segments) {
    if (pinnedDecoder == null) {
      pinnedDecoder = getDecoder(prefix, segments);
    }
    return pinnedDecoder;
  }

  /** Pins the decoder of the records after a reset. Views keep the one that they have. */
  void replaceDecoder(RecordDecoder successor) {
    pinnedDecoder = successor;
    reference = new SoftReference<>(successor);
  }

  void unpinDecoder() {
    pinnedDecoder = null;
  }

  /** Returns a reference for a view. A decoder that it restores from old segments stays private. */
  DecoderReference copyReference() {
    return new DecoderReference(reference, pinnedDecoder);
  }
}
