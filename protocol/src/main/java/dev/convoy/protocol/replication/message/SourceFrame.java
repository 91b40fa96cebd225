package dev.convoy.protocol.replication.message;

import dev.convoy.model.RecordCursor;
import dev.convoy.model.ShardId;
import java.util.List;

/**
 * A frame from a source, with the positions of its records.
 *
 * @param sessionId a receiver that misses a frame ends that frame's session
 */
public record SourceFrame(long sessionId, byte[] bytes, List<Span> spans) {
  /** Consecutive records of one shard. */
  public record Span(ShardId shardId, long firstSeqNo, int offset, int length) {
    public int end() {
      return offset + length;
    }

    public Span shift(int byteCount) {
      return new Span(shardId, firstSeqNo, offset + byteCount, length);
    }
  }

  public RecordCursor openCursor(Span span) {
    return new RecordCursor(span.firstSeqNo, bytes, span.offset, span.length);
  }
}
