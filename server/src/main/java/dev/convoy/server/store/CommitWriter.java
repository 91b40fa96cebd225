package dev.convoy.server.store;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.Sha256;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CommitManifest;
import dev.convoy.model.proto.RecordCommit;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.model.proto.StoredFile;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One attempt to replace a shard's stored commit, the base, with a new one.
 *
 * <p>The new commit refers only to objects that {@link GarbageCollector} cannot have selected while
 * the base is current: the base's own and those of a higher generation. The controller records it
 * only if the base is still current.
 */
final class CommitWriter {
  /** Supplies the content of a chunk that the store may lack. */
  @FunctionalInterface
  interface ChunkSource {
    byte[] readChunk(Chunk chunk) throws IOException;
  }

  private final StoreControl control;
  private final CommitRepository repository;
  private final ShardId shardId;
  private final ShardPlacement base;
  private final String directory;
  private final long generation;
  private final Map<ObjectKey, Long> storedSizes;
  private final Map<String, ObjectKey> reusableByHash = new HashMap<>();
  private CommitManifest baseManifest = CommitManifest.getDefaultInstance();

  /**
   * Lists the shard's objects.
   *
   * @param firstAttemptVersion the cluster state version when the caller made its first attempt.
   *     Without a base, older objects may belong to a deleted shard and are not reused.
   * @param isFirstAttempt whether no earlier attempt can have left objects. Without a base, that
   *     saves the listing, which is a third of a small shard's requests.
   */
  CommitWriter(
      StoreControl control,
      CommitRepository repository,
      ShardId shardId,
      long term,
      long firstAttemptVersion,
      boolean isFirstAttempt)
      throws IOException {
    ClusterState state = control.getState();
    this.control = control;
    this.repository = repository;
    this.shardId = shardId;
    this.base = requireTerm(state, shardId, term);
    this.directory = ObjectKey.formatShardDirectory(state.cluster(), shardId);
    this.generation = state.version();
    this.storedSizes =
        isFirstAttempt && base.getCommit().getManifestKey().isEmpty()
            ? Map.of()
            : repository.listObjects(directory);
    findReusableObjects(firstAttemptVersion);
  }

  private static ShardPlacement requireTerm(ClusterState state, ShardId shardId, long term) {
    ShardPlacement placement = StoreControl.getPlacement(state, shardId);
    if (placement.getTerm() != term) {
      throw ConvoyException.shardUnavailable(
          "term " + term + " of shard [" + shardId + "] is no longer current");
    }
    return placement;
  }

  /** Returns the base's files, or none if its manifest is damaged. */
  List<StoredFile> listBaseFiles() {
    return baseManifest.getFilesList();
  }

  /** Returns the objects that existed before this attempt. */
  Set<ObjectKey> getListedObjects() {
    return storedSizes.keySet();
  }

  /**
   * Stores and records a commit.
   *
   * @param summary supplies the end and the digest
   * @param files a file's chunk names, where present, supply hashes and may be from any generation
   */
  StoredCommit writeCommit(
      StoredCommit summary, CommitManifest files, TransferPool pool, ChunkSource source)
      throws IOException, InterruptedException {
    CommitManifest manifest = storeChunks(files, pool, source);
    long sizeBytes = manifest.getFilesList().stream().mapToLong(StoredFile::getSizeBytes).sum();
    String baseKey = base.getCommit().getManifestKey();
    StoredCommit.Builder commit =
        summary.toBuilder().setSizeBytes(sizeBytes).setManifestKey(baseKey);
    if (manifest.equals(baseManifest)
        && commit.build().equals(base.getCommit())
        && base.getDamagedObjectsCount() == 0) {
      return base.getCommit();
    }
    commit.setManifestKey(repository.writeManifest(directory, generation, manifest).toString());
    RecordCommit.Builder request =
        RecordCommit.newBuilder()
            .setTerm(base.getTerm())
            .setExpectedManifestKey(baseKey)
            .setCommit(commit)
            .addAllReplacedObjects(base.getDamagedObjectsList());
    TransferPool.waitForResult(
        control.submit(
            control.getLocalCluster(),
            shardId,
            StoreCommand.newBuilder().setRecordCommit(request)));
    return commit.build();
  }

  private void findReusableObjects(long firstAttemptVersion) throws IOException {
    ObjectKey baseKey = ObjectKey.tryParse(base.getCommit().getManifestKey());
    long minUnreferencedGeneration =
        baseKey == null ? firstAttemptVersion : baseKey.generation() + 1;
    Set<ObjectKey> referenced = new HashSet<>();
    if (baseKey != null && isUsable(baseKey)) {
      try {
        baseManifest = repository.readManifest(baseKey);
        referenced.addAll(repository.listChunkKeys(baseKey));
      } catch (DamagedObjectException e) {
        // Without the manifest, live objects cannot be told from garbage: upload everything.
        referenced.clear();
      }
    }
    for (ObjectKey key : storedSizes.keySet()) {
      if (isUsable(key) && referenced.contains(key)) {
        reusableByHash.put(key.contentHash(), key);
      } else if (isUsable(key) && key.generation() >= minUnreferencedGeneration) {
        reusableByHash.putIfAbsent(key.contentHash(), key);
      }
    }
  }

  private boolean isUsable(ObjectKey key) {
    return storedSizes.containsKey(key) && !base.getDamagedObjectsList().contains(key.getName());
  }

  private CommitManifest storeChunks(CommitManifest files, TransferPool pool, ChunkSource source)
      throws IOException, InterruptedException {
    record ChunkId(String fileName, int index) {}
    Map<ChunkId, String> names = new ConcurrentHashMap<>();
    pool.runForEach(
        Chunk.splitFiles(files),
        chunk ->
            names.put(
                new ChunkId(chunk.file().getName(), chunk.index()),
                storeChunk(chunk, source).getName()));
    CommitManifest.Builder manifest = files.toBuilder();
    for (StoredFile.Builder file : manifest.getFilesBuilderList()) {
      file.clearChunks();
      for (int index = 0; (long) index * files.getChunkBytes() < file.getSizeBytes(); index++) {
        file.addChunks(names.get(new ChunkId(file.getName(), index)));
      }
    }
    return manifest.build();
  }

  private ObjectKey storeChunk(Chunk chunk, ChunkSource source) throws IOException {
    byte[] content = chunk.file().getChunksCount() == 0 ? source.readChunk(chunk) : null;
    String hash =
        content == null
            ? ObjectKey.parse(directory + chunk.file().getChunks(chunk.index())).contentHash()
            : Sha256.computeHex(content);
    ObjectKey existing = reusableByHash.get(hash);
    if (existing != null && storedSizes.getOrDefault(existing, 0L) == chunk.length()) {
      return existing;
    }
    if (content == null) {
      content = source.readChunk(chunk);
      if (!Sha256.computeHex(content).equals(hash)) {
        throw new CorruptDataException(
            "file [%s] of shard [%s] has changed since it was uploaded"
                .formatted(chunk.file().getName(), shardId));
      }
    }
    ObjectKey key = new ObjectKey(directory, generation, hash);
    repository.getStore().putObject(key.toString(), content);
    return key;
  }
}
