package dev.convoy.server.store;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.Sha256;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CommitManifest;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.model.proto.StoredFile;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.protocol.store.UploadPlan;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Carries out one {@link UploadPlan}. */
final class CommitWriter {
  /** Supplies the content of a chunk that the store may lack. */
  @FunctionalInterface
  interface ChunkSource {
    byte[] readChunk(Chunk chunk) throws IOException;
  }

  private final StoreControl control;
  private final CommitRepository repository;
  private final ShardId shardId;
  private final UploadPlan plan;
  private final Map<ObjectKey, Long> storedSizes;
  private CommitManifest baseManifest = CommitManifest.getDefaultInstance();

  /**
   * Lists the shard's objects.
   *
   * @param firstAttemptVersion see {@link UploadPlan#create}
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

    this.control = control;
    this.repository = repository;
    this.shardId = shardId;
    plan = UploadPlan.create(control.getState(), shardId, term, firstAttemptVersion);
    ObjectKey baseKey = plan.findBaseManifestKey();
    storedSizes =
        isFirstAttempt && baseKey == null ? Map.of() : repository.listObjects(plan.getDirectory());
    if (baseKey != null && plan.isDamaged(baseKey.getName())) {
      // If the manifest really is damaged, its chunks may be too, and none of them is reused.
      repository.evictManifest(baseKey);
    }
    // Without the manifest, live objects cannot be told from garbage, so everything is uploaded.
    List<ObjectKey> baseChunks = baseKey == null ? null : repository.findChunkKeys(baseKey);
    if (baseKey != null && baseChunks != null) {
      baseManifest = repository.readManifest(baseKey);
    }
    plan.selectReusableObjects(storedSizes, baseChunks == null ? Set.of() : Set.copyOf(baseChunks));
  }

  UploadPlan getPlan() {
    return plan;
  }

  /** Returns the base's files, except those of which a reader has reported a chunk. */
  List<StoredFile> listIntactBaseFiles() {
    return baseManifest.getFilesList().stream()
        .filter(file -> file.getChunksList().stream().noneMatch(plan::isDamaged))
        .toList();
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
    StoredCommit base = plan.findEquivalentBase(summary);
    if (base != null
        && manifest.equals(baseManifest)
        && storedSizes.containsKey(ObjectKey.parse(base.getManifestKey()))) {
      return base;
    }
    StoredCommit commit =
        summary.toBuilder()
            .setSizeBytes(sizeBytes)
            .setManifestKey(repository.writeManifest(plan::createKey, manifest).toString())
            .build();
    TransferPool.waitForResult(
        control.submit(control.getLocalCluster(), shardId, plan.createRecordCommand(commit)));
    return commit;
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
            ? ObjectKey.parse(plan.getDirectory() + chunk.file().getChunks(chunk.index()))
                .contentHash()
            : Sha256.computeHex(content);
    ObjectKey existing = plan.findReusableObject(hash, chunk.length());
    if (existing != null) {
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
    plan.checkTerm(control.getState());
    ObjectKey key = plan.createKey(hash);
    repository.getStore().putObject(key.toString(), content);
    return key;
  }
}
