package dev.convoy.server.store;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.proto.CommitManifest;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.model.proto.StoredFile;
import dev.convoy.protocol.store.ObjectKey;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Copies a commit into another directory or store, apart from the chunks that are there. */
final class CommitCopier {
  private final TransferPool pool;

  CommitCopier(TransferPool pool) {
    this.pool = pool;
  }

  /** Returns the key of the new manifest, which is written last. Blocks. */
  ObjectKey copyCommit(CommitRepository source, StoredCommit commit, CopyTarget target)
      throws IOException, InterruptedException {
    ObjectKey sourceKey = ObjectKey.parse(commit.getManifestKey());
    CommitManifest manifest = source.readManifest(sourceKey);
    Map<ObjectKey, Long> storedSizes = target.repository().listObjects(target.directory());
    Map<String, ObjectKey> storedKeysByHash = new HashMap<>();
    storedSizes.keySet().stream()
        .filter(
            key -> key.generation() == target.generation() || target.reusableKeys().contains(key))
        .forEach(key -> storedKeysByHash.put(key.contentHash(), key));
    Map<String, ObjectKey> keysByHash = new ConcurrentHashMap<>();
    pool.runForEach(
        Chunk.splitFiles(manifest),
        chunk -> {
          String hash = chunk.getKey(sourceKey).contentHash();
          ObjectKey key = storedKeysByHash.get(hash);
          if (key == null || storedSizes.getOrDefault(key, 0L) != chunk.length()) {
            byte[] content = source.readObject(chunk.getKey(sourceKey));
            key = target.createKey(hash);
            target.beforeWrite().accept(content.length);
            target.repository().getStore().putObject(key.toString(), content);
          }
          keysByHash.put(hash, key);
        });
    CommitManifest.Builder copy = manifest.toBuilder();
    for (StoredFile.Builder file : copy.getFilesBuilderList()) {
      file.clearSourceIdentity();
      for (int index = 0; index < file.getChunksCount(); index++) {
        file.setChunks(
            index,
            requireNonNull(
                    keysByHash.get(sourceKey.resolveSibling(file.getChunks(index)).contentHash()))
                .getName());
      }
    }
    target.beforeWrite().accept(0);
    return target.repository().writeManifest(target::createKey, copy.build());
  }
}
