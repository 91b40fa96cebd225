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
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.IOUtils;

/**
 * Runs a {@link Rollback} on a follower primary, and makes the result the region's stored commit.
 * Every copy then rebuilds from there.
 */
public record PrefixRollback(
    EngineResources resources, Transport transport, CommitStore store, Path scratchDirectory) {

  /**
   * Completes with false, having changed nothing, if {@code index} is corrupt or is a prefix of the
   * upstream's log. Fails while the upstream lacks its tail.
   */
  public CompletableFuture<Boolean> storeSharedPrefix(
      ShardId shardId, ShardIndex index, RebuildRequest request) {
    return Blocking.callAsync(
        () -> {
          try {
            return uploadSharedPrefix(shardId, index, request);
          } catch (IOException | RuntimeException failure) {
            if (Corruption.isCauseOf(failure)) {
              return false;
            }
            throw failure;
          }
        });
  }

  private boolean uploadSharedPrefix(ShardId shardId, ShardIndex index, RebuildRequest request)
      throws IOException {
    Rollback.Upstream upstream =
        fork ->
            ResponseCompression.parseFork(
                Blocking.sendRequest(
                    transport,
                    request.sourceAddress(),
                    Action.FORK_FETCH,
                    fork.setKey(shardId.toKey()).setAcceptsCompression(true).build()));
    Rollback rollback = Rollback.plan(index, upstream);
    if (rollback == null) {
      return false;
    }
    Path directory = Files.createTempDirectory(scratchDirectory, "rollback");
    resources.getScratchEnginePermits().acquireUninterruptibly();
    try (ShardIndex replacement = openSealedPrefix(index, directory, shardId, resources)) {
      rollback.buildReplacement(
          replacement.getAppliedEnd(), records -> applyRecords(replacement, records));
      replacement.flush();
      replacement.merge();
      store.upload(shardId, request.term(), replacement).join();
    } finally {
      resources.getScratchEnginePermits().release();
      IOUtils.rm(directory);
    }
    return true;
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
    return ShardEngine.open(directory, shardId, resources);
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
