package dev.convoy.simulation;

import dev.convoy.protocol.store.ObjectKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A region's object store. A corrupt object is still listed, but fails its checksum when read. */
final class ObjectStore {
  /** The content of a manifest. A chunk has no content beyond the hash in its key. */
  record Manifest(CopyContents contents, List<ObjectKey> chunks) {}

  private final Map<String, Set<ObjectKey>> keysByDirectory = new TreeMap<>();
  private final Map<ObjectKey, Manifest> manifests = new HashMap<>();
  private final Set<ObjectKey> corruptKeys = new HashSet<>();
  private final Set<ObjectKey> collectedKeys = new HashSet<>();
  boolean available = true;

  /** Added to the duration of each transfer by a node of this region. */
  long transferDelayNanos;

  void putChunk(ObjectKey key) {
    getDirectory(key.directory()).add(key);
    corruptKeys.remove(key);
    collectedKeys.remove(key);
  }

  void putManifest(ObjectKey key, Manifest manifest) {
    putChunk(key);
    manifests.put(key, manifest);
  }

  List<ObjectKey> listKeys(String directory) {
    return List.copyOf(getDirectory(directory));
  }

  boolean isIntact(ObjectKey key) {
    return getDirectory(key.directory()).contains(key) && !corruptKeys.contains(key);
  }

  @Nullable Manifest findManifest(ObjectKey key) {
    return isIntact(key) ? manifests.get(key) : null;
  }

  @Nullable List<ObjectKey> findChunkKeys(ObjectKey manifestKey) {
    Manifest manifest = findManifest(manifestKey);
    return manifest == null ? null : manifest.chunks;
  }

  void collectObjects(List<ObjectKey> keys) {
    keys.forEach(key -> getDirectory(key.directory()).remove(key));
    collectedKeys.addAll(keys);
  }

  /** Returns whether garbage collection, and not a fault, has deleted the object. */
  boolean isCollected(ObjectKey key) {
    return collectedKeys.contains(key);
  }

  /** Loses every object, or corrupts one of each shard. */
  void damageObjects(Scheduler scheduler) {
    if (scheduler.random.nextBoolean()) {
      keysByDirectory.clear();
    }
    for (Set<ObjectKey> keys : keysByDirectory.values()) {
      if (!keys.isEmpty()) {
        corruptKeys.add(scheduler.sampleElement(List.copyOf(keys)));
      }
    }
  }

  private Set<ObjectKey> getDirectory(String directory) {
    return keysByDirectory.computeIfAbsent(directory, _ -> new LinkedHashSet<>());
  }
}
