package dev.convoy.server.store;

import dev.convoy.model.proto.CommitManifest;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.storage.object.ObjectStore.ListedObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * What a store has of one commit now.
 *
 * @param damages one for each object that is missing, archived, corrupt or denied. Without its
 *     manifest, a commit has no intact chunk.
 */
public record CommitCheck(Set<ObjectKey> intactChunks, List<DamagedObjectException> damages) {
  private static final ListedObject UNLISTED = new ListedObject(0, 0);

  /**
   * Reads the manifest, and each chunk with the probability {@code readRatio}. Any other chunk must
   * be listed with its size, and not as modified after the manifest, which is written last. Blocks.
   */
  static CommitCheck checkObjects(
      CommitRepository repository, ObjectKey manifestKey, double readRatio, TransferPool pool)
      throws IOException, InterruptedException {
    CommitManifest manifest;
    try {
      repository.evictManifest(manifestKey);
      manifest = repository.readManifest(manifestKey);
    } catch (DamagedObjectException damage) {
      return new CommitCheck(Set.of(), List.of(damage));
    }
    Map<String, ListedObject> listing =
        readRatio >= 1 ? Map.of() : repository.getStore().describeObjects(manifestKey.directory());
    long manifestMillis = listing.getOrDefault(manifestKey.toString(), UNLISTED).modifiedMillis();
    boolean hasLaterChunk = false;
    Set<ObjectKey> intactChunks = ConcurrentHashMap.newKeySet();
    Queue<DamagedObjectException> damages = new ConcurrentLinkedQueue<>();
    List<Chunk> readChunks = new ArrayList<>();
    for (Chunk chunk : Chunk.splitFiles(manifest)) {
      ObjectKey key = chunk.getKey(manifestKey);
      ListedObject listed = listing.getOrDefault(key.toString(), UNLISTED);
      hasLaterChunk |= listed.modifiedMillis() > manifestMillis;
      if (listed.size() != chunk.length()
          || listed.modifiedMillis() > manifestMillis
          || ThreadLocalRandom.current().nextDouble() < readRatio) {
        readChunks.add(chunk);
      } else {
        intactChunks.add(key);
      }
    }
    pool.runForEach(
        readChunks,
        chunk -> {
          try {
            var _ = repository.readObject(chunk.getKey(manifestKey));
            intactChunks.add(chunk.getKey(manifestKey));
          } catch (DamagedObjectException damage) {
            damages.add(damage);
          }
        });
    if (hasLaterChunk && damages.isEmpty()) {
      // After a copy of the bucket, every later check would otherwise read these chunks again.
      repository.getStore().putObject(manifestKey.toString(), repository.readObject(manifestKey));
    }
    return new CommitCheck(intactChunks, List.copyOf(damages));
  }
}
