package dev.convoy.protocol.controller.catalog;

import dev.convoy.model.CatalogSize;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.settings.IndexSettings;

/**
 * Refuses commands that grow the catalog past its share of the heap. Resources may take half of
 * {@code limitBytes}, so templates alone never stop writes that need a new index or field.
 *
 * <p>The copies that an average data node hosts have a limit of their own, which refuses only new
 * shards. It admits every catalog of one-shard generations that fits {@code limitBytes}.
 *
 * <p>Rollovers, changes of a credential, changes from another cluster and the creation of the
 * conflict stream are never refused, because availability, revocation and convergence depend on
 * them.
 */
public record CatalogBudget(long limitBytes) {
  public static final CatalogBudget UNLIMITED = new CatalogBudget(Long.MAX_VALUE);

  private static final int HOSTED_COPIES_LIMIT_FACTOR = 4;

  /** Throws a 429 unless {@code command} may turn {@code before} into {@code after}. */
  public void checkGrowth(Command command, ClusterState before, ClusterState after) {
    if (isRefusable(command, before)) {
      CatalogSize oldSize = before.catalogSize();
      CatalogSize newSize = after.catalogSize();
      checkLimit(
          "catalog_documents", oldSize.resourceBytes(), newSize.resourceBytes(), limitBytes / 2);
      checkLimit("catalog", oldSize.getTotalBytes(), newSize.getTotalBytes(), limitBytes);
      checkHostedCopies(after, before.shards().size(), after.shards().size());
    } else if (command.getSnapshot().hasStartRestore()) {
      Projection oldSize = projectSize(before);
      Projection newSize = projectSize(after);
      checkLimit("catalog", oldSize.byteCount, newSize.byteCount, limitBytes);
      checkHostedCopies(after, oldSize.shardCount, newSize.shardCount);
    }
  }

  private record Projection(long byteCount, long shardCount) {}

  private void checkHostedCopies(ClusterState state, long oldShardCount, long newShardCount) {
    if (newShardCount > oldShardCount) {
      checkLimit(
          "hosted_copies",
          estimateCopyBytes(state, oldShardCount),
          estimateCopyBytes(state, newShardCount),
          getMaxCopyBytes());
    }
  }

  private long getMaxCopyBytes() {
    return Math.min(limitBytes, Long.MAX_VALUE / HOSTED_COPIES_LIMIT_FACTOR)
        * HOSTED_COPIES_LIMIT_FACTOR;
  }

  /** Returns the heap of one data node's copies, with the default number of replicas. */
  private static long estimateCopyBytes(ClusterState state, long shardCount) {
    long dataNodeCount = state.nodes().values().stream().filter(NodeInfo::getHoldsData).count();
    int voterCount = IndexSettings.getReplicaCount(state, IndexInfo.getDefaultInstance()) + 1;
    return CatalogSize.HOSTED_COPY_BYTES * shardCount * voterCount / Math.max(1, dataNodeCount);
  }

  /**
   * Returns the size of the catalog once the running restores have published their indices. It
   * omits the deleted indices whose copies are retained, so that none prevents its own restore.
   */
  private static Projection projectSize(ClusterState state) {
    long shardCount = state.shards().size();
    CatalogSize size = state.catalogSize();
    for (IndexInfo index : state.indices().values()) {
      if (ClusterState.isDeleted(index)) {
        size = size.countIndex(index, -1);
        shardCount -= index.getShardCount();
      }
    }
    for (DetachedIndex detached : state.detachedIndices().values()) {
      if (ClusterState.isRestoring(detached)) {
        size = size.countIndex(detached.getIndex(), 1);
        shardCount += detached.getIndex().getShardCount();
      }
    }
    return new Projection(size.getTotalBytes(), shardCount);
  }

  /** Returns whether {@code command} is refusable, and has left {@code after} above a limit. */
  public boolean isExceeded(Command command, ClusterState before, ClusterState after) {
    return isRefusable(command, after)
        && (after.catalogSize().getTotalBytes() > limitBytes
            || (after.shards().size() > before.shards().size()
                && estimateCopyBytes(after, after.shards().size()) > getMaxCopyBytes()));
  }

  private static boolean isRefusable(Command command, ClusterState state) {
    return switch (command.getKindCase()) {
      case CREATE_INDEX, CREATE_STREAM, UPDATE_INDEX_SETTINGS, UPDATE_ALIASES -> true;
      case PUT_MAPPING -> !command.getPutMapping().getForMerge();
      case AUTO_CREATE -> !command.getAutoCreate().equals(ConflictStreamName.NAME);
      case PUT_RESOURCE -> isRefusable(command.getPutResource(), state);
      default -> false;
    };
  }

  private static boolean isRefusable(Resource resource, ClusterState state) {
    return resource.getKind() == Resource.Kind.CREDENTIAL
        ? state.findResource(Resource.Kind.CREDENTIAL, resource.getName()) == null
        : !resource.equals(ConflictStreamName.DEFAULT_TEMPLATE);
  }

  private static void checkLimit(String name, long oldBytes, long newBytes, long maxBytes) {
    if (newBytes > Math.max(oldBytes, maxBytes)) {
      throw new ConvoyException(
          ErrorCode.CATALOG_FULL,
          "the [%s] budget holds %d of %d bytes and this request needs %d more; delete unused indices or templates, or give the nodes more heap"
              .formatted(name, oldBytes, maxBytes, newBytes - oldBytes));
    }
  }
}
