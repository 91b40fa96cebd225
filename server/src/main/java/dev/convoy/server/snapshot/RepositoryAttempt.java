package dev.convoy.server.snapshot;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Sha256;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.AttemptReport;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RepositoryCatalog;
import dev.convoy.model.proto.RepositoryOperation;
import dev.convoy.model.proto.SnapshotEntry;
import dev.convoy.model.proto.SnapshotRepository;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.snapshot.RepositoryRules;
import dev.convoy.protocol.snapshot.StoredSnapshot;
import dev.convoy.protocol.store.GarbageRules;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.server.store.CommitRepository;
import dev.convoy.server.store.DamagedObjectException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One attempt of a repository's operation, by the {@link RepositoryRules}. It blocks. */
final class RepositoryAttempt {
  /** A snapshot shares objects with at most this many earlier ones, the newest first. */
  private static final int MAX_BASE_SNAPSHOTS = 8;

  /** Copies the shards of a new snapshot. */
  @FunctionalInterface
  interface Capture {
    Result captureShards(BaseCommits base) throws IOException, InterruptedException;
  }

  /** Finds the commits that the latest earlier snapshots have of some shards. */
  @FunctionalInterface
  interface BaseCommits {
    Map<ShardId, StoredCommit> findCommits(Set<ShardId> shardIds) throws IOException;
  }

  /** {@code entry} has what only the capture knows. */
  record Result(StoredSnapshot snapshot, SnapshotEntry entry) {}

  private final SnapshotRepository repository;
  private final RepositoryOperation operation;
  private final String writerDirectory;
  private final RepositoryReader reader;
  private final CommitRepository objects;
  private final Runnable currencyCheck;

  /** {@code currencyCheck} throws once the attempt is replaced, which only saves work. */
  RepositoryAttempt(
      SnapshotRepository repository,
      String writerDirectory,
      RepositoryReader reader,
      Runnable currencyCheck) {
    this.repository = repository;
    this.writerDirectory = writerDirectory;
    this.reader = reader;
    this.currencyCheck = currencyCheck;
    operation = repository.getOperation();
    objects = reader.objects();
  }

  /** An illegal argument or an invalid name is a permanent failure. */
  AttemptReport.Success run(Capture capture) throws IOException, InterruptedException {
    RepositoryReader.Catalog base = reader.readLatestCatalog(writerDirectory);
    RepositoryRules.checkBase(repository, writerDirectory, base.key(), base.content());
    List<SnapshotEntry> snapshots =
        new ArrayList<>(RepositoryRules.listKeptSnapshots(operation, base.content()));
    if (operation.hasCreation() && RepositoryRules.isCreationDue(operation, base.content())) {
      snapshots.add(
          storeSnapshot(
              capture.captureShards(shardIds -> findBaseCommits(base.content(), shardIds))));
    }
    ObjectKey catalogKey = replaceCatalog(base, snapshots);
    if (operation.hasRemoval()) {
      collectGarbage(base.content().getSnapshotsList(), snapshots);
    }
    return AttemptReport.Success.newBuilder()
        .setCatalogKey(catalogKey.toString())
        .setSnapshotCount(snapshots.size())
        .build();
  }

  private Map<ShardId, StoredCommit> findBaseCommits(RepositoryCatalog base, Set<ShardId> shardIds)
      throws IOException {
    Map<ShardId, StoredCommit> commits = new HashMap<>();
    for (SnapshotEntry snapshot :
        base.getSnapshotsList().reversed().stream().limit(MAX_BASE_SNAPSHOTS).toList()) {
      if (commits.size() == shardIds.size()) {
        break;
      }
      Map<ShardId, StoredCommit> stored = findCommits(snapshot);
      if (stored != null) {
        stored.keySet().retainAll(shardIds);
        stored.forEach(commits::putIfAbsent);
      }
    }
    return commits;
  }

  /** Returns null if the snapshot's root is missing or corrupt, which must not stop other ones. */
  private @Nullable Map<ShardId, StoredCommit> findCommits(SnapshotEntry snapshot)
      throws IOException {
    try {
      return reader.readSnapshot(snapshot).listCommits();
    } catch (DamagedObjectException damage) {
      if (!DamagedObjectException.isProvenCauseOf(damage)) {
        throw damage;
      }
      return null;
    }
  }

  private SnapshotEntry storeSnapshot(Result result) throws IOException {
    MetadataDelta root = result.snapshot.root();
    Collection<StoredCommit> commits = result.snapshot.listCommits().values();
    ObjectKey rootKey =
        putObject(
            RepositoryRules.formatRootDirectory(writerDirectory),
            operation.getFirstNumber(),
            MetadataCodec.compress(root).toByteArray());
    return result.entry.toBuilder()
        .setId(operation.getId())
        .setName(operation.getCreation().getName())
        .setPolicy(operation.getCreation().getPolicy())
        .setIncludesGlobalState(operation.getCreation().getIncludesGlobalState())
        .setRootKey(rootKey.toString())
        .setStartMillis(operation.getStartMillis())
        .setStartRunningMillis(operation.getStartRunningMillis())
        .setShardCount(commits.size())
        .setSizeBytes(commits.stream().mapToLong(StoredCommit::getSizeBytes).sum())
        .build();
  }

  /**
   * Of two writers that began from one base, at least one sees the other's catalog and withdraws.
   */
  private ObjectKey replaceCatalog(RepositoryReader.Catalog base, List<SnapshotEntry> snapshots)
      throws IOException {
    RepositoryCatalog catalog =
        RepositoryCatalog.newBuilder()
            .setFormatVersion(RepositoryRules.FORMAT_VERSION)
            .setOperationId(operation.getId())
            .addAllSnapshots(snapshots)
            .build();
    RepositoryReader.Catalog latest = reader.readLatestCatalog(writerDirectory);
    if (!Objects.equals(latest.key(), base.key())
        && latest.content().getOperationId() != operation.getId()) {
      throw RepositoryRules.createSecondWriterError(repository, latest.key());
    }
    ObjectKey ownKey =
        putObject(
            RepositoryRules.formatCatalogDirectory(writerDirectory),
            operation.getNumber(),
            catalog.toByteArray());
    long baseNumber = base.key() == null ? 0 : base.key().generation();
    Set<ObjectKey> keys = reader.listCatalogKeys(writerDirectory);
    for (ObjectKey key : keys) {
      if (key.generation() > baseNumber
          && !key.equals(ownKey)
          && reader.readCatalog(key).getOperationId() != operation.getId()) {
        deleteObjects(List.of(ownKey));
        throw RepositoryRules.createSecondWriterError(repository, key);
      }
    }
    deleteObjects(
        GarbageRules.listRepositoryGarbage(
            operation.getNumber(), List.of(), keys, _ -> List.<ObjectKey>of()));
    return ownKey;
  }

  private void collectGarbage(List<SnapshotEntry> previous, List<SnapshotEntry> kept)
      throws IOException, InterruptedException {
    boolean scansAll = RepositoryRules.scansAllDirectories(operation);
    if (!scansAll && kept.size() == previous.size()) {
      return;
    }
    Map<String, Set<ObjectKey>> manifestsByDirectory = new HashMap<>();
    for (SnapshotEntry snapshot : kept) {
      Map<ShardId, StoredCommit> commits = findCommits(snapshot);
      if (commits == null) {
        throw ConvoyException.illegalArgument(
            "the snapshots are deleted, but their objects stay until you also delete [%s], whose object [%s] is missing or corrupt"
                .formatted(snapshot.getName(), snapshot.getRootKey()));
      }
      streamManifests(commits)
          .forEach(
              key ->
                  manifestsByDirectory
                      .computeIfAbsent(key.directory(), _ -> new HashSet<>())
                      .add(key));
    }
    Set<String> directories = new TreeSet<>();
    for (SnapshotEntry snapshot : previous) {
      Map<ShardId, StoredCommit> commits =
          scansAll || kept.contains(snapshot) ? Map.of() : findCommits(snapshot);
      scansAll |= commits == null;
      streamManifests(commits == null ? Map.of() : commits)
          .filter(
              key -> !manifestsByDirectory.getOrDefault(key.directory(), Set.of()).contains(key))
          .forEach(key -> directories.add(key.directory()));
    }
    String rootDirectory = RepositoryRules.formatRootDirectory(writerDirectory);
    if (scansAll) {
      directories.addAll(objects.getStore().listDirectories(writerDirectory));
      directories.removeAll(
          List.of(rootDirectory, RepositoryRules.formatCatalogDirectory(writerDirectory)));
    }
    ParallelTasks.runForEach(
        directories,
        directory ->
            collectDirectory(
                directory,
                manifestsByDirectory.getOrDefault(directory, Set.of()),
                objects::findChunkKeys));
    collectDirectory(
        rootDirectory,
        kept.stream().map(snapshot -> ObjectKey.parse(snapshot.getRootKey())).toList(),
        _ -> List.of());
  }

  private void collectDirectory(
      String directory,
      Collection<ObjectKey> roots,
      GarbageRules.ManifestReader<IOException> manifests)
      throws IOException {
    currencyCheck.run();
    deleteObjects(
        GarbageRules.listRepositoryGarbage(
            operation.getNumber(), roots, objects.listObjects(directory).keySet(), manifests));
  }

  private static Stream<ObjectKey> streamManifests(Map<ShardId, StoredCommit> commits) {
    return commits.values().stream()
        .map(StoredCommit::getManifestKey)
        .filter(key -> !key.isEmpty())
        .map(ObjectKey::parse);
  }

  private ObjectKey putObject(String directory, long generation, byte[] content)
      throws IOException {
    if (content.length > CommitRepository.MAX_OBJECT_BYTES) {
      throw ConvoyException.illegalArgument(
          "the snapshot's metadata exceeds %d bytes; select fewer [indices]"
              .formatted(CommitRepository.MAX_OBJECT_BYTES));
    }
    currencyCheck.run();
    var key = new ObjectKey(directory, generation, Sha256.computeHex(content));
    objects.getStore().putObject(key.toString(), content);
    return key;
  }

  private void deleteObjects(List<ObjectKey> keys) throws IOException {
    objects.getStore().deleteObjects(keys.stream().map(ObjectKey::toString).toList());
  }
}
