package dev.convoy.server.store;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.CommitManifest;
import dev.convoy.model.proto.StoredFile;
import dev.convoy.protocol.snapshot.Restore;
import dev.convoy.protocol.store.ObjectKey;
import java.io.IOException;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Copies a commit into another directory. It skips the chunks that an earlier attempt has stored.
 */
record CommitCopier(CommitRepository source, CommitRepository target, TransferPool pool) {
  /**
   * Returns the key of the new manifest, which is written last. Blocks.
   *
   * @param isPending is tested before each write, which fails with 503 once it is false
   */
  ObjectKey copyCommit(Restore.CopyTask task, BooleanSupplier isPending)
      throws IOException, InterruptedException {
    ObjectKey sourceKey = ObjectKey.parse(task.source().getManifestKey());
    CommitManifest manifest = source.readManifest(sourceKey);
    Map<ObjectKey, Long> storedSizes = target.listObjects(task.directory());
    pool.runForEach(
        Chunk.splitFiles(manifest),
        chunk -> {
          ObjectKey key = task.createKey(chunk.getKey(sourceKey).contentHash());
          if (storedSizes.getOrDefault(key, 0L) != chunk.length()) {
            byte[] content = source.readObject(chunk.getKey(sourceKey));
            checkPending(task, isPending);
            target.getStore().putObject(key.toString(), content);
          }
        });
    CommitManifest.Builder copy = manifest.toBuilder();
    for (StoredFile.Builder file : copy.getFilesBuilderList()) {
      file.clearSourceIdentity();
      for (int index = 0; index < file.getChunksCount(); index++) {
        file.setChunks(
            index,
            task.createKey(sourceKey.resolveSibling(file.getChunks(index)).contentHash())
                .getName());
      }
    }
    checkPending(task, isPending);
    return target.writeManifest(task::createKey, copy.build());
  }

  private static void checkPending(Restore.CopyTask task, BooleanSupplier isPending) {
    if (!isPending.getAsBoolean()) {
      throw ConvoyException.shardUnavailable(
          "shard [" + task.shardId() + "] is no longer being restored");
    }
  }
}
