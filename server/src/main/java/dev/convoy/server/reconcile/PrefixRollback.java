package dev.convoy.server.reconcile;

import dev.convoy.index.CommitFiles;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.engine.EngineResources;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.merge.Rollback;
import dev.convoy.protocol.replication.RebuildRequest;
import dev.convoy.server.copy.Corruption;
import dev.convoy.server.store.CommitStore;
import dev.convoy.storage.DurableFiles;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOUtils;

/**
 * Runs a {@link Rollback} on a follower primary, and makes the result the region's stored commit.
 * Every copy then rebuilds from there. Without a store the result replaces the primary's copy only,
 * and the other copies replay its log.
 */
public record PrefixRollback(EngineResources resources, Transport transport) {

  /**
   * Completes with false, having changed nothing, if {@code index} is corrupt or is a prefix of the
   * upstream's log. Fails while the upstream lacks its tail.
   */
  public CompletableFuture<Boolean> storeSharedPrefix(
      ShardId shardId,
      ShardIndex index,
      RebuildRequest request,
      CommitStore store,
      Path scratchDirectory) {
    return runRollback(
        shardId,
        index,
        request,
        rollback -> {
          Path directory = Files.createTempDirectory(scratchDirectory, "rollback");
          try {
            buildReplacement(
                rollback,
                shardId,
                index,
                directory,
                replacement ->
                    store
                        .getPacer()
                        .suspendDuring(store.upload(shardId, request.term(), replacement))
                        .join());
          } finally {
            IOUtils.rm(directory);
          }
        });
  }

  /**
   * Like {@link #storeSharedPrefix}, but leaves the result in {@code directory}, which the caller
   * deletes.
   */
  public CompletableFuture<Boolean> stageSharedPrefix(
      ShardId shardId, ShardIndex index, RebuildRequest request, Path directory) {
    return runRollback(
        shardId,
        index,
        request,
        rollback -> {
          Files.createDirectories(directory);
          buildReplacement(
              rollback, shardId, index, directory, _ -> DurableFiles.syncDirectory(directory));
        });
  }

  private CompletableFuture<Boolean> runRollback(
      ShardId shardId, ShardIndex index, RebuildRequest request, IOConsumer<Rollback> buildStep) {
    Rollback.Upstream upstream =
        fork ->
            ResponseCompression.parseFork(
                Blocking.sendRequest(
                    transport,
                    request.sourceAddress(),
                    Action.FORK_FETCH,
                    fork.setKey(shardId.toKey()).setAcceptsCompression(true).build()));
    return Blocking.callAsync(
        () -> {
          try {
            Rollback rollback = Rollback.plan(index, upstream, request.abandonedBranches());
            if (rollback == null) {
              return false;
            }
            buildStep.accept(rollback);
            return true;
          } catch (IOException | RuntimeException | InternalError failure) {
            if (Corruption.isCauseOf(failure)) {
              return false;
            }
            throw failure;
          }
        });
  }

  private void buildReplacement(
      Rollback rollback,
      ShardId shardId,
      ShardIndex index,
      Path directory,
      IOConsumer<ShardIndex> persistStep)
      throws IOException {
    resources.getScratchEnginePermits().acquireUninterruptibly();
    try (ShardIndex replacement = openSealedPrefix(index, directory, shardId, resources)) {
      rollback.buildReplacement(
          replacement.getAppliedEnd(), records -> applyRecords(replacement, records));
      replacement.flush();
      replacement.merge();
      persistStep.accept(replacement);
    } finally {
      resources.getScratchEnginePermits().release();
    }
  }

  static ShardIndex openSealedPrefix(
      ShardIndex source, Path directory, ShardId shardId, EngineResources resources)
      throws IOException {
    try (CommitFiles commit = source.acquireCommit()) {
      for (Path file : commit == null ? List.<Path>of() : commit.listFiles()) {
        SegmentName name = SegmentName.parse(String.valueOf(file.getFileName()));
        if (name != null && name.isSealed()) {
          Files.createLink(name.resolvePath(directory), file);
        }
      }
    }
    return ShardEngine.open(directory, shardId, source.getSourceId(), resources);
  }

  private static ShardIndex applyRecords(ShardIndex target, RecordBatch records)
      throws IOException {
    target.apply(records);
    if (target.shouldFlush()) {
      target.flush();
      target.merge();
    }
    return target;
  }
}
