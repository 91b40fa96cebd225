package dev.convoy.simulation;

import dev.convoy.model.proto.StoredCommit;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A region's object store. A corrupt object fails its checksum, so it counts as a missing one. */
final class ObjectStore {
  private final Map<String, History> objects = new HashMap<>();
  private long lastKey;
  boolean available = true;

  StoredCommit put(History history) {
    String key = Long.toString(++lastKey);
    objects.put(key, history);
    return StoredCommit.newBuilder()
        .setManifestKey(key)
        .setEnd(history.getEnd())
        .setDigest(history.digest)
        .build();
  }

  /** Returns null if the request fails. An absent commit stands for the empty history. */
  @Nullable History get(StoredCommit commit) {
    if (commit.getEnd() == 0) {
      return History.EMPTY;
    }
    return available ? objects.get(commit.getManifestKey()) : null;
  }

  void deleteAllObjects() {
    objects.clear();
  }
}
