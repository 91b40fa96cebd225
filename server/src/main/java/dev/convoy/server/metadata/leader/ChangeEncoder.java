package dev.convoy.server.metadata.leader;

import com.google.protobuf.ByteString;
import dev.convoy.server.metadata.client.MessageParts;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.server.metadata.raft.StateHistory;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the changes that nodes fetch. However far apart the nodes are, each costs at most one
 * interval of the history, and all share the rest. See journal/state-distribution.md. Thread-safe.
 */
final class ChangeEncoder {
  private static final int MAX_CACHED_CHANGES = 128;

  private final StateHistory history;

  /** Least recently used first. The snapshot has the base version 0. */
  private final LinkedHashMap<Long, EncodedChange> changesByBaseVersion = new LinkedHashMap<>();

  private record EncodedChange(long version, long versionTag, List<ByteString> parts) {}

  ChangeEncoder(StateHistory history) {
    this.history = history;
  }

  /** Returns the parts of a delta or a snapshot that leads to {@code minVersion} or further. */
  List<ByteString> encodeChange(long knownVersion, long minVersion) {
    long baseVersion = history.isRetained(knownVersion) ? knownVersion : 0;
    EncodedChange cached = findChange(baseVersion);
    if (cached != null && cached.version() >= minVersion) {
      return cached.parts();
    }
    StateHistory.Step step = history.getBoundedChangeSince(baseVersion, minVersion);
    List<ByteString> parts = MessageParts.split(MetadataCodec.compress(step.delta()));
    storeChange(
        step.base().version(), new EncodedChange(step.result().version(), step.resultTag(), parts));
    return parts;
  }

  private synchronized @Nullable EncodedChange findChange(long baseVersion) {
    EncodedChange change = changesByBaseVersion.remove(baseVersion);
    if (change == null || !isRetained(change)) {
      return null;
    }
    changesByBaseVersion.putLast(baseVersion, change);
    return change;
  }

  private synchronized void storeChange(long baseVersion, EncodedChange change) {
    changesByBaseVersion.values().removeIf(cached -> !isRetained(cached));
    changesByBaseVersion.putLast(baseVersion, change);
    if (changesByBaseVersion.size() > MAX_CACHED_CHANGES) {
      changesByBaseVersion.pollFirstEntry();
    }
  }

  private boolean isRetained(EncodedChange change) {
    return history.isRetained(change.version(), change.versionTag());
  }
}
