package dev.convoy.server.snapshot;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Sha256;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.AttemptReport;
import dev.convoy.model.proto.ClusterInfo;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt of a repository's operation, by the {@link RepositoryRules}. It blocks. */
final class RepositoryAttempt {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepositoryAttempt.class);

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
  private final String clusterName;
  private final String writerDirectory;
  private final RepositoryReader reader;
  private final CommitRepository objects;
  private final Runnable currencyCheck;
  private final AttemptReport.Failure.Builder knownState = AttemptReport.Failure.newBuilder();

  /** {@code currencyCheck} throws once the attempt is replaced, which only saves work. */
  RepositoryAttempt(
      SnapshotRepository repository,
      ClusterInfo cluster,
      RepositoryReader reader,
      Runnable currencyCheck) {
    this.repository = repository;
    this.clusterName = cluster.getName();
    this.writerDirectory = RepositoryRules.formatWriterDirectory(cluster);
    this.reader = reader;
    this.currencyCheck = currencyCheck;
    operation = repository.getOperation();
    objects = reader.objects();
  }

  /** An illegal argument or an invalid name is a permanent failure. */
  AttemptReport.Success run(Capture capture) throws IOException, InterruptedException {
    RepositoryReader.Catalog base = reader.readLatestCatalog(writerDirectory);
    RepositoryRules.checkBase(repository, writerDirectory, base.key(), base.content());
    boolean writesCatalog = !operation.getHasStoredCatalog() || base.key() == null;
    boolean adopts = writesCatalog && operation.getAdoptsSnapshots();
    FormerCatalogs former =
        new FormerCatalogs(
            reader, writerDirectory, base.content(), operation.getFormerDirectoriesList());
    RepositoryCatalog previous = former.extendCatalog(adopts);
    int unadoptedCount =
        former.countUnadoptedSnapshots(previous) + countSiblingSnapshots(previous, former);
    knownState.setSnapshotCount(previous.getSnapshotsCount() + unadoptedCount);
    // A replaced attempt of this operation may yet write a catalog above that of another.
    if (base.key() != null && base.content().getOperationId() != operation.getId()) {
      knownState.setCatalogKey(base.key().toString());
    }
    RepositoryCatalog.Builder updated =
        previous.toBuilder()
            .setFormatVersion(RepositoryRules.FORMAT_VERSION)
            .setOperationId(operation.getId())
            .clearSnapshots()
            .addAllSnapshots(RepositoryRules.listKeptSnapshots(operation, previous));
    if (operation.hasCreation() && RepositoryRules.isCreationDue(operation, previous)) {
      updated.addSnapshots(
          storeSnapshot(capture.captureShards(shardIds -> findBaseCommits(previous, shardIds))));
    }
    RepositoryCatalog catalog = updated.build();
    ObjectKey catalogKey =
        writesCatalog ? replaceCatalog(base, catalog) : Objects.requireNonNull(base.key());
    knownState.setCatalogKey(catalogKey.toString());
    if (operation.hasRemoval()) {
      collectGarbage(
          previous.getSnapshotsList(),
          catalog.getSnapshotsList(),
          former.listAdoptedDirectories(catalog));
    }
    return AttemptReport.Success.newBuilder()
        .setCatalogKey(catalogKey.toString())
        .setSnapshotCount(catalog.getSnapshotsCount() + unadoptedCount)
        .build();
  }

  /** Returns what the report of a failure says about the repository's catalog. */
  AttemptReport.Failure.Builder describeKnownState() {
    return knownState.clone();
  }

  /**
   * A restored cluster does not know the directories of other restores of its backup. Their
   * snapshots have its documents, but their writer may be its successor, so it only counts them.
   */
  private int countSiblingSnapshots(RepositoryCatalog extended, FormerCatalogs former)
      throws IOException {
    return extended.getFormerDirectoriesCount() == 0
        ? 0
        : reader.countSnapshotsByName(
            clusterName,
            directory ->
                !directory.equals(writerDirectory) && !former.containsDirectory(directory));
  }

  /** Shares nothing with an adopted snapshot, whose directory an operator may delete as a whole. */
  private Map<ShardId, StoredCommit> findBaseCommits(RepositoryCatalog base, Set<ShardId> shardIds)
      throws IOException {
    Map<ShardId, StoredCommit> commits = new HashMap<>();
    for (SnapshotEntry snapshot :
        base.getSnapshotsList().reversed().stream()
            .filter(entry -> entry.getRootKey().startsWith(writerDirectory))
            .limit(MAX_BASE_SNAPSHOTS)
            .toList()) {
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
    StoredSnapshot snapshot = result.snapshot.withCreation(operation, result.entry.getIsPartial());
    ObjectKey rootKey =
        putObject(
            RepositoryRules.formatRootDirectory(writerDirectory),
            operation.getFirstNumber(),
            MetadataCodec.compress(snapshot.root()).toByteArray());
    return snapshot.describeEntry(rootKey).toBuilder().mergeFrom(result.entry).build();
  }

  /**
   * Of two writers that began from one base, at least one sees the other's catalog and withdraws.
   */
  private ObjectKey replaceCatalog(RepositoryReader.Catalog base, RepositoryCatalog catalog)
      throws IOException {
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
    try {
      deleteObjects(
          GarbageRules.listRepositoryGarbage(
              operation.getNumber(), List.of(), keys, _ -> List.<ObjectKey>of()));
    } catch (IOException failure) {
      // Only the highest catalog counts, and none has documents. Object Lock keeps the recent ones.
      LOGGER.info("the next operation deletes the earlier catalogs: {}", failure.getMessage());
    }
    return ownKey;
  }

  private void collectGarbage(
      List<SnapshotEntry> previous, List<SnapshotEntry> kept, List<String> adoptedDirectories)
      throws IOException, InterruptedException {
    boolean scansAll = RepositoryRules.scansAllDirectories(operation);
    if (!scansAll && kept.size() == previous.size()) {
      return;
    }
    Map<String, Set<ObjectKey>> manifestsByDirectory = new HashMap<>();
    for (SnapshotEntry snapshot : kept) {
      Map<ShardId, StoredCommit> commits = readKeptCommits(snapshot);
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
    List<String> writerDirectories = new ArrayList<>(adoptedDirectories);
    writerDirectories.add(writerDirectory);
    for (String parent : scansAll ? writerDirectories : List.<String>of()) {
      directories.addAll(objects.getStore().listDirectories(parent));
      directories.remove(RepositoryRules.formatRootDirectory(parent));
      directories.remove(RepositoryRules.formatCatalogDirectory(parent));
    }
    ParallelTasks.runForEach(
        directories,
        directory ->
            collectDirectory(
                directory,
                manifestsByDirectory.getOrDefault(directory, Set.of()),
                objects::findChunkKeys));
    List<ObjectKey> roots =
        kept.stream().map(snapshot -> ObjectKey.parse(snapshot.getRootKey())).toList();
    for (String parent : writerDirectories) {
      collectDirectory(RepositoryRules.formatRootDirectory(parent), roots, _ -> List.of());
    }
  }

  /** Without the root of a kept snapshot, no object is known to be garbage. */
  private Map<ShardId, StoredCommit> readKeptCommits(SnapshotEntry snapshot) throws IOException {
    try {
      return reader.readSnapshot(snapshot).listCommits();
    } catch (DamagedObjectException damage) {
      if (!DamagedObjectException.isProvenCauseOf(damage)) {
        throw damage;
      }
      String remedy =
          objects.isArchived(damage)
              ? "object [%2$s] of the intact snapshot [%1$s] is archived. Retrieve it, and run _cleanup"
              : "object [%2$s] of snapshot [%1$s] is missing or corrupt. Put it back and run _cleanup, or also delete that snapshot";
      throw ConvoyException.illegalArgument(
          "the snapshots are deleted, but their objects stay, because "
              + remedy.formatted(snapshot.getName(), snapshot.getRootKey()));
    }
  }

  private void collectDirectory(
      String directory,
      Collection<ObjectKey> roots,
      GarbageRules.ManifestReader<IOException> manifests)
      throws IOException {
    currencyCheck.run();
    // Nothing writes an adopted directory, and a restore has set the numbers of attempts back.
    long generationLimit =
        directory.startsWith(writerDirectory) ? operation.getNumber() : Long.MAX_VALUE;
    deleteObjects(
        GarbageRules.listRepositoryGarbage(
            generationLimit, roots, objects.listObjects(directory).keySet(), manifests));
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
