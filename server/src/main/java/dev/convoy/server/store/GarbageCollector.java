package dev.convoy.server.store;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CommitPin;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.storage.object.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the objects that the controller's committed state proves to be unreachable.
 *
 * <p>An object is garbage if its generation is not above the current commit's and neither that
 * commit nor a pinned one refers to it. No later commit or pin can refer to such an object (see
 * {@link CommitWriter}), so a deletion based on an outdated state, or delayed for any time, is
 * safe.
 */
record GarbageCollector(StoreControl control, CommitRepository repository) {
  private static final Logger LOG = LoggerFactory.getLogger(GarbageCollector.class);
  private static final int MAX_SHARDS_PER_DELETION = 200;
  private static final Pattern SHARD_DIRECTORY = Pattern.compile(".*/([0-9a-f]{16}-\\d{1,9})/");

  void collectShard(ShardId shardId) throws IOException {
    String directory = ObjectKey.formatShardDirectory(control.getState().cluster(), shardId);
    collectObjects(shardId, repository.listObjects(directory).keySet());
  }

  /** Deletes the garbage among {@code candidates}, which may have been listed at any time. */
  void collectObjects(ShardId shardId, Set<ObjectKey> candidates) throws IOException {
    ShardPlacement placement = StoreControl.getPlacement(control.getState(), shardId);
    ObjectKey current = ObjectKey.tryParse(placement.getCommit().getManifestKey());
    if (current == null) {
      return;
    }
    Set<ObjectKey> reachable = new HashSet<>(repository.listChunkKeys(current));
    reachable.add(current);
    for (CommitPin pin : placement.getCommitPinsList()) {
      ObjectKey pinned = ObjectKey.parse(pin.getCommit().getManifestKey());
      try {
        reachable.addAll(repository.listChunkKeys(pinned));
        reachable.add(pinned);
      } catch (DamagedObjectException e) {
        LOG.debug("Ignoring a pin whose holder has to move to the current commit", e);
      }
    }
    repository
        .getStore()
        .deleteObjects(
            candidates.stream()
                .filter(key -> key.generation() <= current.generation() && !reachable.contains(key))
                .map(ObjectKey::toString)
                .toList());
  }

  /** Deletes the objects of shards that no longer exist. */
  void collectDeletedShards() throws IOException, InterruptedException {
    ObjectStore store = repository.getStore();
    ClusterState state = control.getState();
    Map<ShardId, Set<String>> candidates = new HashMap<>();
    for (String directory :
        store.listDirectories(ObjectKey.formatClusterDirectory(state.cluster()))) {
      if (candidates.size() == MAX_SHARDS_PER_DELETION) {
        deleteConfirmedShards(candidates);
        candidates.clear();
      }
      Matcher matcher = SHARD_DIRECTORY.matcher(directory);
      ShardId shardId = matcher.matches() ? ShardId.parse(matcher.group(1)) : null;
      if (shardId != null && !state.shards().containsKey(shardId)) {
        candidates.put(shardId, store.listObjects(directory).keySet());
      }
    }
    if (!candidates.isEmpty()) {
      deleteConfirmedShards(candidates);
    }
  }

  private void deleteConfirmedShards(Map<ShardId, Set<String>> candidates)
      throws IOException, InterruptedException {
    // A shard may be too new for this node's state. After any command has committed, the state
    // holds every shard that was created before the listing.
    removeExpiredPins(candidates.keySet().iterator().next());
    candidates.keySet().removeIf(control.getState().shards()::containsKey);
    List<String> keys = new ArrayList<>();
    candidates.values().forEach(keys::addAll);
    repository.getStore().deleteObjects(keys);
  }

  /** The controller removes expired pins on every command, so this releases no particular one. */
  void removeExpiredPins(ShardId shardId) throws IOException, InterruptedException {
    TransferPool.waitForResult(
        control.submit(
            control.getLocalCluster(), shardId, StoreCommand.newBuilder().setReleasePin("")));
  }
}
