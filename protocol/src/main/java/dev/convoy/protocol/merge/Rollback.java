package dev.convoy.protocol.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.AbandonedBranches;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.ForkRequest;
import dev.convoy.model.proto.ForkResponse;
import dev.convoy.model.proto.UpstreamRecords;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Builds the replacement of a follower's copy whose log has forked from its upstream's. The shared
 * prefix comes from the old copy, so only the difference crosses regions.
 */
public final class Rollback {
  private final ShardContents old;
  private final Upstream upstream;
  private final long sharedEnd;
  private final HighWaterMarks required;

  private Rollback(ShardContents old, Upstream upstream, long sharedEnd, HighWaterMarks required) {
    this.old = old;
    this.upstream = upstream;
    this.sharedEnd = sharedEnd;
    this.required = required;
  }

  /** The primary that the copy follows. */
  @FunctionalInterface
  public interface Upstream {
    ForkResponse sendRequest(ForkRequest.Builder request) throws IOException;
  }

  /** An index that starts with the old copy's compacted prefix. */
  @FunctionalInterface
  public interface Replacement {
    /** Applies the next records and returns the contents after them. */
    ShardContents applyRecords(RecordBatch records) throws IOException;
  }

  public static ForkResponse answerRequest(ShardContents upstream, ForkRequest request)
      throws IOException {
    LogLineage lineage = upstream.getLineage();
    boolean sendsRecords = request.hasFromSeqNo();
    long end =
        sendsRecords
            ? request.getFromSeqNo()
            : lineage.findFork(LogLineage.parse(request.getLineage().toByteArray()));
    var response =
        ForkResponse.newBuilder().setMarks(ByteString.copyFrom(lineage.getMarks().toBytes()));
    if (!sendsRecords && end < Math.max(request.getHistoryStart(), upstream.getHistoryStart())) {
      return response.setEnd(end).setIsCompacted(true).build();
    }
    HistorySlice slice = upstream.readHistory(end, sendsRecords ? TailExport.COPY_PAGE_BYTES : 0);
    if (slice != null) {
      response.setEnd(end).setDigest(slice.digestBefore());
      if (sendsRecords && slice.batch().operationCount() > 0) {
        response
            .addRecordsBuilder()
            .setOperationCount(slice.batch().operationCount())
            .setContent(ByteString.copyFrom(slice.batch().bytes()));
      }
    }
    return response.build();
  }

  /**
   * Returns whether the requester will import the upstream's stored commit, which must then include
   * the merge of the requester's tail.
   */
  public static boolean needsCurrentCommit(ForkRequest request, ForkResponse response) {
    LogLineage requester = LogLineage.parse(request.getLineage().toByteArray());
    return response.getIsCompacted()
        && response.getEnd() < requester.getEnd()
        && HighWaterMarks.parse(response.getMarks().toByteArray()).covers(requester.getMarks());
  }

  /**
   * Returns the rollback of {@code old}, or null if it is a prefix of the upstream's log or the
   * history at the fork is compacted.
   *
   * @throws ConvoyException if the upstream has not merged the old copy's tail
   */
  public static @Nullable Rollback plan(ShardContents old, Upstream upstream) throws IOException {
    return plan(old, upstream, AbandonedBranches.NONE);
  }

  /**
   * As {@link #plan(ShardContents, Upstream)}, but discards the tails of {@code abandonedBranches}.
   */
  public static @Nullable Rollback plan(
      ShardContents old, Upstream upstream, AbandonedBranches abandonedBranches)
      throws IOException {
    LogLineage lineage = old.getLineage();
    if (lineage.getEnd() == 0) {
      return null;
    }
    ForkResponse fork =
        upstream.sendRequest(
            ForkRequest.newBuilder()
                .setHistoryStart(old.getHistoryStart())
                .setLineage(ByteString.copyFrom(lineage.toBytes())));
    long sharedEnd = old.hasPrefix(fork.getEnd(), fork.getDigest()) ? fork.getEnd() : 0;
    if (sharedEnd == lineage.getEnd()) {
      return null;
    }

    HighWaterMarks required = lineage.getMarks().removeBranches(abandonedBranches);
    if (fork.hasMarks() && !HighWaterMarks.parse(fork.getMarks().toByteArray()).covers(required)) {
      throw createUnmergedError();
    }
    boolean keepsNothing =
        sharedEnd == 0 && !abandonedBranches.equals(AbandonedBranches.NONE) && required.isEmpty();
    return keepsNothing || fork.getIsCompacted() || sharedEnd < old.getHistoryStart()
        ? null
        : new Rollback(old, upstream, sharedEnd, required);
  }

  /**
   * Extends {@code replacement}, which ends at {@code prefixEnd}, to a prefix of the upstream's log
   * that covers the old copy.
   */
  public void buildReplacement(long prefixEnd, Replacement replacement) throws IOException {
    ShardContents built = replacement.applyRecords(RecordBatch.empty(prefixEnd));
    if (built.getLineage().getEnd() > sharedEnd) {
      throw ConvoyException.shardUnavailable(
          "the copy was compacted beyond its fork at " + sharedEnd);
    }
    for (long end = built.getLineage().getEnd();
        end < sharedEnd;
        end = built.getLineage().getEnd()) {
      RecordBatch page = old.readPage(end, TailExport.COPY_PAGE_BYTES).batch();
      built = replacement.applyRecords(page.slice(end, Math.min(page.end(), sharedEnd)));
    }
    while (!built.getLineage().getMarks().covers(required)) {
      ForkResponse page =
          upstream.sendRequest(ForkRequest.newBuilder().setFromSeqNo(built.getLineage().getEnd()));
      if (page.getRecordsCount() == 0 || !built.hasPrefix(page.getEnd(), page.getDigest())) {
        throw createUnmergedError();
      }
      for (UpstreamRecords records : page.getRecordsList()) {
        built =
            replacement.applyRecords(
                new RecordBatch(
                    built.getLineage().getEnd(),
                    records.getOperationCount(),
                    records.getContent().toByteArray()));
      }
    }
  }

  private static ConvoyException createUnmergedError() {
    return ConvoyException.shardUnavailable(
        "the copy holds operations that the leader has not merged yet");
  }
}
