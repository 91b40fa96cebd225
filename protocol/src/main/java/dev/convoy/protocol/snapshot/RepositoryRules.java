package dev.convoy.protocol.snapshot;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.RepositoryCatalog;
import dev.convoy.model.proto.RepositoryOperation;
import dev.convoy.model.proto.SnapshotEntry;
import dev.convoy.model.proto.SnapshotRemoval;
import dev.convoy.model.proto.SnapshotRepository;
import dev.convoy.model.proto.SnapshotRetention;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.protocol.store.StoreOwnership;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a snapshot repository, and what an attempt of an operation may do there.
 *
 * <p>Each cluster writes only its own directory, so two clusters share no object. Every object is
 * immutable and has an {@link ObjectKey}. The catalog with the highest generation lists the
 * directory's snapshots, and an attempt takes effect by writing one under its own number.
 *
 * <p>An attempt that has been replaced may still run, and is harmless. Its catalog is below its
 * successor's. A creation deletes only lower catalogs. A removal deletes what its own catalog does
 * not reach, and only below its own number; its successor removes at least the same snapshots, and
 * a later creation uses no older object that its base does not reach. Once the state records that a
 * removal has stored its catalog, no attempt of it writes another, so any operation may replace it.
 */
public final class RepositoryRules {
  public static final int FORMAT_VERSION = 1;
  public static final int MAX_SNAPSHOT_COUNT = 10_000;

  private static final String CATALOGS = "catalogs/";
  private static final String ROOTS = "roots/";

  private RepositoryRules() {}

  /**
   * Returns what precedes every key. It keeps a repository apart from a live store in its bucket.
   */
  public static String formatPrefix(SnapshotRepository.Location location) {
    return (location.getBasePath().isEmpty() ? "" : location.getBasePath() + "/") + "snapshots/";
  }

  /** A cluster that learns of its restore has a new UUID, and so begins another directory. */
  public static String formatWriterDirectory(ClusterInfo cluster) {
    return cluster.getUuid() + "/";
  }

  /**
   * Returns the directories of {@code cluster} before its restores, as far as its state shows them.
   * Their catalogs name further ones.
   */
  public static SortedSet<String> listFormerDirectories(
      ClusterInfo cluster, SnapshotRepository repository) {
    SortedSet<String> directories = new TreeSet<>();
    if (!cluster.getBoot().getOriginalUuid().isEmpty()) {
      directories.add(cluster.getBoot().getOriginalUuid() + "/");
    }
    if (!repository.getCatalogKey().isEmpty()) {
      directories.add(getWriterDirectory(repository.getCatalogKey()));
    }
    directories.remove(formatWriterDirectory(cluster));
    return directories;
  }

  /** The original of a restored cluster may still run, until an operator names the owner. */
  public static boolean mayAdoptSnapshots(ClusterInfo cluster) {
    return Capability.ADOPTED_SNAPSHOTS.isActive(cluster) && StoreOwnership.mayOwn(cluster);
  }

  /** Returns the number of the attempt that wrote the catalog {@code catalogKey}. */
  public static long getAttemptNumber(String catalogKey) {
    return ObjectKey.parse(catalogKey).generation();
  }

  public static String getWriterDirectory(String key) {
    return key.substring(0, key.indexOf('/') + 1);
  }

  public static String formatCatalogDirectory(String writerDirectory) {
    return writerDirectory + CATALOGS;
  }

  public static String formatRootDirectory(String writerDirectory) {
    return writerDirectory + ROOTS;
  }

  public static Optional<ObjectKey> selectLatestCatalog(Collection<ObjectKey> catalogKeys) {
    return catalogKeys.stream()
        .max(Comparator.comparingLong(ObjectKey::generation).thenComparing(ObjectKey::contentHash));
  }

  /**
   * Fails unless the attempt of {@code repository} may build on the latest catalog, which is absent
   * or rebuilt from the roots if {@code key} is null. Any other was written by a copy of this
   * cluster, or has been lost with its snapshots.
   */
  public static void checkBase(
      SnapshotRepository repository,
      String writerDirectory,
      @Nullable ObjectKey key,
      RepositoryCatalog catalog) {
    RepositoryOperation operation = repository.getOperation();
    String expectedKey =
        repository.getCatalogKey().startsWith(writerDirectory) ? repository.getCatalogKey() : "";
    boolean isExpected =
        key == null
            ? expectedKey.isEmpty() || catalog.getSnapshotsCount() > 0
            : key.generation() < operation.getNumber()
                && (expectedKey.isEmpty()
                    || expectedKey.equals(key.toString())
                    || catalog.getOperationId() == operation.getId()
                    || catalog.getOperationId() == repository.getLastFailure().getOperationId());
    if (!isExpected) {
      throw createSecondWriterError(repository, key);
    }
  }

  /** Also stands for a catalog that has disappeared. */
  public static ConvoyException createSecondWriterError(
      SnapshotRepository repository, @Nullable ObjectKey foundKey) {
    return ConvoyException.illegalArgument(
        ("repository [%s] has %s, which this cluster did not leave there. If a copy of this cluster writes to it, stop that one."
                + " Then delete the repository and register it again")
            .formatted(
                repository.getName(),
                foundKey == null ? "no catalog" : "the catalog [" + foundKey + "]"));
  }

  /** Returns false if an earlier attempt has added the snapshot, and fails if none may be added. */
  public static boolean isCreationDue(RepositoryOperation operation, RepositoryCatalog base) {
    if (base.getSnapshotsList().stream()
        .anyMatch(snapshot -> snapshot.getId() == operation.getId())) {
      return false;
    }
    checkNameIsFree(operation.getCreation().getName(), base.getSnapshotsList());
    if (base.getSnapshotsCount() >= MAX_SNAPSHOT_COUNT) {
      throw ConvoyException.illegalArgument(
          "a cluster has at most " + MAX_SNAPSHOT_COUNT + " snapshots in a repository");
    }
    return true;
  }

  public static void checkNameIsFree(String name, List<SnapshotEntry> snapshots) {
    if (snapshots.stream().anyMatch(snapshot -> snapshot.getName().equals(name))) {
      throw new ConvoyException(
          ErrorCode.INVALID_SNAPSHOT_NAME,
          "Invalid snapshot name [%s], snapshot with the same name already exists".formatted(name));
    }
  }

  /**
   * Returns the snapshots of {@code base} that a removal keeps. The result depends on nothing that
   * differs between its attempts. Retention always keeps a policy's newest complete snapshot.
   */
  public static List<SnapshotEntry> listKeptSnapshots(
      RepositoryOperation operation, RepositoryCatalog base) {
    SnapshotRemoval removal = operation.getRemoval();
    SnapshotRetention retention = removal.getRetention();
    Set<Long> removedIds = new HashSet<>(removal.getSnapshotIdsList());
    int newerCompleteCount = 0;
    int newerCount = 0;
    for (SnapshotEntry snapshot : base.getSnapshotsList().reversed()) {
      if (!removal.hasRetention() || !snapshot.getPolicy().equals(removal.getPolicy())) {
        continue;
      }
      boolean isExpired =
          retention.hasExpireAfterMillis()
              && operation.getStartRunningMillis() - snapshot.getStartRunningMillis()
                  > retention.getExpireAfterMillis();
      boolean isRequired =
          !snapshot.getIsPartial() && newerCompleteCount < Math.max(1, retention.getMinCount());
      if (!isRequired
          && (isExpired || (retention.hasMaxCount() && newerCount >= retention.getMaxCount()))) {
        removedIds.add(snapshot.getId());
      } else {
        newerCount++;
        newerCompleteCount += snapshot.getIsPartial() ? 0 : 1;
      }
    }
    return base.getSnapshotsList().stream()
        .filter(snapshot -> !removedIds.contains(snapshot.getId()))
        .toList();
  }

  /** An earlier attempt may have written its catalog, which no longer shows what it removed. */
  public static boolean scansAllDirectories(RepositoryOperation operation) {
    return operation.getRemoval().getScansAll()
        || operation.getNumber() != operation.getFirstNumber();
  }

  /** Returns whether two commits hold the same files, wherever those are stored. */
  public static boolean isSameCommit(StoredCommit first, StoredCommit second) {
    return first.toBuilder()
        .clearManifestKey()
        .build()
        .equals(second.toBuilder().clearManifestKey().build());
  }
}
