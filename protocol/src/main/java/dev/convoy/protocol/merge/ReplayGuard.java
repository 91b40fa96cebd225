package dev.convoy.protocol.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Origin;
import dev.convoy.model.format.Capability;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.Lifetime;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Protects the source of a replayed create while one page is joined. The replay needs it if another
 * tail deletes the version that replaces it. The join therefore first reads the id's last delete
 * from each former leader that can have one. Where it cannot wait for that, the record keeps both
 * sources.
 *
 * <p>It waits for that leader's answer and not for its proof, because two holders of one version
 * would wait for each other's proofs.
 */
final class ReplayGuard {
  private final TailTask task;
  private final Set<String> queriedClusters = new HashSet<>();
  private final Map<String, List<DocumentOrigins>> deletesById = new HashMap<>();

  ReplayGuard(TailTask task) {
    this.task = task;
  }

  /** Returns a source to pass to {@link #fetchDeletes} before the records are joined, or null. */
  @Nullable RemoteShard findAwaitedSource(
      ClusterState state, DocumentRecord own, DocumentRecord offered) {
    Origin write = Origin.max(findReplacingWrite(own, offered), findReplacingWrite(offered, own));
    if (write.equals(Origin.NONE) || mayBlockReports(state)) {
      return null;
    }
    return state
        .shards()
        .getOrDefault(task.shardId(), ShardPlacement.getDefaultInstance())
        .getTailSourcesList()
        .stream()
        .filter(source -> source.getIndexUuid() == 0 && !source.getJoined())
        .filter(source -> mayHaveLaterDelete(state, source.getCluster(), write))
        .filter(source -> !queriedClusters.contains(source.getCluster()))
        .findFirst()
        .orElse(null);
  }

  /** Throws a 503 while {@code source} cannot answer. {@code ids} are the rest of the page. */
  void fetchDeletes(
      MergeHost host, RemoteShard source, List<String> ids, MergeHost.Continuation next)
      throws IOException {
    if (ids.isEmpty()) {
      queriedClusters.add(source.getCluster());
      next.run();
      return;
    }
    if (source.getTransportAddress().isEmpty()) {
      throw createWaitError(source);
    }
    host.fetchTail(
        source.getTransportAddress(),
        task.createDocumentRequest(ids),
        page -> {
          if (!page.getCorruption().isEmpty()) {
            throw createWaitError(source);
          }
          page.getDocumentsList().stream()
              .map(DocumentRecord::fromMessage)
              .forEach(this::addDelete);
          // An empty log answers with no documents.
          int answeredCount = page.getDocumentsCount() == 0 ? ids.size() : page.getDocumentsCount();
          fetchDeletes(host, source, ids.subList(answeredCount, ids.size()), next);
        });
  }

  /** Returns {@code record} with the fetched deletes that precede the replay of {@code other}. */
  DocumentRecord applyDeletes(
      DocumentRecord record, DocumentRecord other, SeparateDeletes separateDeletes) {
    Origin write = findReplacingWrite(record, other);
    DocumentRecord result = record;
    for (DocumentOrigins delete : deletesById.getOrDefault(record.id(), List.of())) {
      if (!write.equals(Origin.NONE)
          && delete.base().isAfter(write)
          && other.origins().lifetime().replay().isAfter(delete.base())
          && !separateDeletes.isSeparate(delete.base())) {
        result = RecordJoin.applyDelete(result, delete);
      }
    }
    return result;
  }

  /**
   * Returns {@code joined} without its replayed source, unless a delete that this guard could not
   * await may yet restore that source. Erasure would otherwise miss a replaced version.
   */
  DocumentRecord limitReplayedSource(ClusterState state, DocumentRecord joined) {
    if (joined.origins().lifetime().replayedSource().isEmpty()) {
      return joined;
    }
    boolean mayMissDelete =
        (mayBlockReports(state) && !EpochProofs.listUnproven(state.cluster()).isEmpty())
            || state.cluster().getLeadership().getEpochsList().stream()
                .anyMatch(
                    epoch ->
                        epoch.getOutcome() == EpochRecord.Outcome.LOSS_ACCEPTED
                            && epoch.getEpoch() >= joined.origins().base().branch().epoch());
    return mayMissDelete && Capability.LATE_TAILS.isActive(state.cluster())
        ? joined
        : joined.withReplayedSource(ByteString.EMPTY);
  }

  private void addDelete(DocumentRecord record) {
    DocumentOrigins origins = record.origins();
    if (!origins.lastDelete().equals(Origin.NONE)) {
      var lifetime = new Lifetime(Origin.NONE, origins.lifetime().firstDelete(), Origin.NONE, 0);
      deletesById
          .computeIfAbsent(record.id(), _ -> new ArrayList<>())
          .add(DocumentOrigins.NONE.applyDelete(origins.lastDelete()).withLifetime(lifetime));
    }
  }

  /**
   * Returns the first write of {@code record} between the version that {@code replayed} has and its
   * replay, or none.
   */
  private static Origin findReplacingWrite(DocumentRecord record, DocumentRecord replayed) {
    DocumentOrigins origins = replayed.origins();
    Origin replay = origins.lifetime().replay();
    if (replay.equals(Origin.NONE) || !replayed.isLive()) {
      return Origin.NONE;
    }
    Origin version = origins.isRevived() ? origins.lastDelete() : origins.base();
    DocumentOrigins written = record.origins();
    return Stream.concat(
            written.isPut() ? Stream.of(written.base()) : Stream.empty(),
            written.fields().values().stream())
        .filter(write -> write.isAfter(version) && replay.isAfter(write))
        .filter(write -> !origins.fields().containsValue(write))
        .min(Comparator.naturalOrder())
        .orElse(Origin.NONE);
  }

  /** A source's address comes with its report, which can wait for the tails of such an index. */
  private boolean mayBlockReports(ClusterState state) {
    IndexInfo index = task.getIndex(state);
    return task.isFromOtherIndex() || !ClusterState.isVisible(index) || index.hasPendingDeletion();
  }

  private boolean mayHaveLaterDelete(ClusterState state, String cluster, Origin write) {
    return !cluster.equals(task.cluster())
        && !cluster.equals(state.cluster().getName())
        && EpochProofs.listUnproven(state.cluster()).stream()
            .anyMatch(
                epoch ->
                    epoch.getLeader().equals(cluster)
                        && epoch.getEpoch() >= write.branch().epoch());
  }

  private static ConvoyException createWaitError(RemoteShard source) {
    return ConvoyException.shardUnavailable(
        "the result of a replayed create depends on the tail of cluster [%s]"
            .formatted(source.getCluster()));
  }
}
