package dev.convoy.protocol.replication.message;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.replication.log.TermHistory;

/**
 * A source's acceptance of a subscription.
 *
 * @param fromSeqNo where the subscriber truncates its log and the feed begins
 * @param digest the source's digest before {@code fromSeqNo}
 * @param catchUpEnd the subscriber has caught up once it holds everything below this
 * @param commit the stored commit to rebuild from if the digests differ
 */
public record FeedStart(
    long fromSeqNo, long digest, long catchUpEnd, TermHistory history, StoredCommit commit) {
  public static FeedStart read(ByteReader input) {
    return new FeedStart(
        input.readVarLong(),
        input.readLong(),
        input.readVarLong(),
        TermHistory.read(input),
        Wire.readCommit(input));
  }

  public void write(ByteWriter output) {
    output.writeVarLong(fromSeqNo);
    output.writeLong(digest);
    output.writeVarLong(catchUpEnd);
    history.write(output);
    output.writeByteArray(commit.toByteArray());
  }
}
