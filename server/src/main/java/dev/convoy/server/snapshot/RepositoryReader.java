package dev.convoy.server.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.format.UnsupportedFormatException;
import dev.convoy.model.format.VersionRange;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RepositoryCatalog;
import dev.convoy.model.proto.SnapshotEntry;
import dev.convoy.model.proto.SnapshotRepository;
import dev.convoy.protocol.snapshot.RepositoryRules;
import dev.convoy.protocol.snapshot.StoredSnapshot;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.protocol.store.StoreOwnership;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.server.store.CommitRepository;
import dev.convoy.server.store.DamagedObjectException;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the catalogs and snapshots of a repository, and verifies each object. Every method blocks.
 */
public record RepositoryReader(CommitRepository objects) {
  private static final VersionRange VERSIONS =
      new VersionRange("repository catalog", 1, RepositoryRules.FORMAT_VERSION);

  /** A writer's latest catalog. {@code key} is null if it has none. */
  record Catalog(@Nullable ObjectKey key, RepositoryCatalog content) {}

  /**
   * What the catalogs of a repository list.
   *
   * @param snapshots those of every cluster that has written to the repository, oldest first
   * @param failures by directory, why the catalog of another cluster cannot be read
   */
  public record Listing(List<SnapshotEntry> snapshots, SortedMap<String, String> failures) {}

  /** Fails if the store is unavailable, or the catalog of {@code cluster} cannot be read. */
  public Listing listSnapshots(ClusterInfo cluster) throws IOException {
    Map<String, Catalog> catalogs = new TreeMap<>();
    SortedMap<String, String> failures = new TreeMap<>();
    for (String writerDirectory : objects.getStore().listDirectories("")) {
      try {
        catalogs.put(writerDirectory, readLatestCatalog(writerDirectory));
      } catch (CorruptDataException
          | UnsupportedFormatException
          | InvalidProtocolBufferException failure) {
        if (writerDirectory.equals(RepositoryRules.formatWriterDirectory(cluster))) {
          throw failure;
        }
        failures.put(writerDirectory, String.valueOf(failure.getMessage()));
      }
    }
    return new Listing(mergeCatalogs(cluster, catalogs), failures);
  }

  /**
   * An adopted directory's snapshots are those of its adopters, unless it has been written since.
   * Several restores of one backup can each have adopted it, and each deletes only the roots.
   */
  private List<SnapshotEntry> mergeCatalogs(ClusterInfo cluster, Map<String, Catalog> catalogs)
      throws IOException {
    Set<String> adoptedDirectories = new HashSet<>();
    for (Catalog adopter : catalogs.values()) {
      adopter
          .content()
          .getAdoptedCatalogsMap()
          .forEach(
              (directory, key) -> {
                Catalog adopted = catalogs.get(directory);
                if (adopted != null && !FormerCatalogs.isAdoptionVoid(key, adopted.key())) {
                  adoptedDirectories.add(directory);
                }
              });
    }
    // An adopter whose catalog was rebuilt has forgotten its adoptions, so any other catalog can
    // list snapshots that were deleted.
    String ownDirectory = RepositoryRules.formatWriterDirectory(cluster);
    Set<String> otherRoots = new HashSet<>();
    for (String directory : catalogs.keySet()) {
      if (!directory.equals(ownDirectory) || adoptedDirectories.contains(directory)) {
        otherRoots.addAll(listRootKeys(directory));
      }
    }
    Map<String, SnapshotEntry> snapshotsByRoot = new LinkedHashMap<>();
    catalogs.forEach(
        (writerDirectory, catalog) -> {
          for (SnapshotEntry snapshot : catalog.content().getSnapshotsList()) {
            String directory = RepositoryRules.getWriterDirectory(snapshot.getRootKey());
            if (!adoptedDirectories.contains(writerDirectory)
                && (directory.equals(writerDirectory) || adoptedDirectories.contains(directory))
                && ((directory.equals(ownDirectory) && directory.equals(writerDirectory))
                    || otherRoots.contains(snapshot.getRootKey()))) {
              snapshotsByRoot.put(snapshot.getRootKey(), snapshot);
            }
          }
        });
    return snapshotsByRoot.values().stream()
        .sorted(Comparator.comparingLong(SnapshotEntry::getStartMillis))
        .toList();
  }

  /**
   * Counts the snapshots that clusters called {@code clusterName} may have in the directories that
   * {@code isIncluded} accepts. An unreadable catalog counts as one.
   */
  int countSnapshotsByName(String clusterName, Predicate<String> isIncluded) throws IOException {
    int count = 0;
    for (String directory : objects.getStore().listDirectories("")) {
      if (!isIncluded.test(directory)) {
        continue;
      }
      try {
        List<SnapshotEntry> snapshots = readLatestCatalog(directory).content().getSnapshotsList();
        Set<String> rootKeys = listRootKeys(directory);
        for (SnapshotEntry snapshot : snapshots) {
          // The entry that is rebuilt from a root of release 0.4.0 has no name.
          boolean mayBeOwn = List.of(clusterName, "").contains(snapshot.getClusterName());
          count += mayBeOwn && rootKeys.contains(snapshot.getRootKey()) ? 1 : 0;
        }
      } catch (CorruptDataException
          | UnsupportedFormatException
          | InvalidProtocolBufferException _) {
        count++;
      }
    }
    return count;
  }

  Set<String> listRootKeys(String writerDirectory) throws IOException {
    return objects
        .getStore()
        .listObjects(RepositoryRules.formatRootDirectory(writerDirectory))
        .keySet();
  }

  /**
   * Fails unless a removal that {@code cluster} starts now would remove all of {@code snapshots}.
   */
  public void checkRemovable(
      ClusterInfo cluster, SnapshotRepository repository, List<SnapshotEntry> snapshots)
      throws IOException {
    String writerDirectory = RepositoryRules.formatWriterDirectory(cluster);
    RepositoryCatalog own = readLatestCatalog(writerDirectory).content();
    var former =
        new FormerCatalogs(
            this, writerDirectory, own, RepositoryRules.listFormerDirectories(cluster, repository));
    List<String> adopted =
        former.listAdoptedDirectories(
            former.extendCatalog(RepositoryRules.mayAdoptSnapshots(cluster)));
    for (SnapshotEntry snapshot : snapshots) {
      // The entry of a running snapshot has no root.
      String directory = RepositoryRules.getWriterDirectory(snapshot.getRootKey());
      if (directory.isEmpty() || directory.equals(writerDirectory) || adopted.contains(directory)) {
        continue;
      }
      throw ConvoyException.illegalArgument(
          former.containsDirectory(directory)
              ? "snapshot [%s] is from before this cluster's restore. Deleting it needs feature level 5, and [%s] set to [%s]"
                  .formatted(snapshot.getName(), StoreOwnership.OWNER_SETTING, cluster.getUuid())
              : "only the cluster that took snapshot [%s] can delete it. If that cluster [%s] is gone, delete all its objects under [%s]"
                  .formatted(
                      snapshot.getName(),
                      snapshot.getClusterName(),
                      RepositoryRules.formatPrefix(repository.getLocation()) + directory));
    }
  }

  public StoredSnapshot readSnapshot(SnapshotEntry snapshot) throws IOException {
    return readRoot(ObjectKey.parse(snapshot.getRootKey()));
  }

  private StoredSnapshot readRoot(ObjectKey key) throws IOException {
    byte[] content = objects.readObject(key);
    return new StoredSnapshot(
        MetadataCodec.decompress(ByteString.copyFrom(content), MetadataDelta.newBuilder()).build());
  }

  /**
   * A writer deletes a catalog once it has written the next, so a read may have to start again. A
   * corrupt or missing catalog is rebuilt from the roots.
   */
  Catalog readLatestCatalog(String writerDirectory) throws IOException {
    for (ObjectKey key = findLatestCatalogKey(writerDirectory); key != null; ) {
      try {
        return new Catalog(key, readCatalog(key));
      } catch (DamagedObjectException damage) {
        ObjectKey latest = findLatestCatalogKey(writerDirectory);
        if (key.equals(latest)) {
          if (!DamagedObjectException.isProvenCauseOf(damage) || objects.isArchived(damage)) {
            throw damage;
          }
          return new Catalog(key, rebuildCatalog(writerDirectory));
        }
        key = latest;
      }
    }
    return new Catalog(null, rebuildCatalog(writerDirectory));
  }

  /** A root is written after every object of its snapshot. Two attempts can leave one each. */
  private RepositoryCatalog rebuildCatalog(String writerDirectory) throws IOException {
    Map<Long, SnapshotEntry> entriesById = new LinkedHashMap<>();
    for (ObjectKey key :
        objects.listObjects(RepositoryRules.formatRootDirectory(writerDirectory)).keySet().stream()
            .sorted(
                Comparator.comparingLong(ObjectKey::generation)
                    .thenComparing(ObjectKey::contentHash))
            .toList()) {
      StoredSnapshot snapshot;
      try {
        snapshot = readRoot(key);
      } catch (DamagedObjectException damage) {
        if (!DamagedObjectException.isProvenCauseOf(damage)) {
          throw damage;
        }
        // The entry of an unreadable root keeps removals from deleting its objects.
        snapshot = new StoredSnapshot(MetadataDelta.getDefaultInstance());
      }
      SnapshotEntry entry = snapshot.describeEntry(key);
      entriesById.put(entry.getId(), entry);
    }
    return RepositoryCatalog.newBuilder().addAllSnapshots(entriesById.values()).build();
  }

  Set<ObjectKey> listCatalogKeys(String writerDirectory) throws IOException {
    return objects.listObjects(RepositoryRules.formatCatalogDirectory(writerDirectory)).keySet();
  }

  RepositoryCatalog readCatalog(ObjectKey key) throws IOException {
    RepositoryCatalog catalog = RepositoryCatalog.parseFrom(objects.readObject(key));
    VERSIONS.checkVersion(catalog.getFormatVersion());
    return catalog;
  }

  @Nullable ObjectKey findLatestCatalogKey(String writerDirectory) throws IOException {
    return RepositoryRules.selectLatestCatalog(listCatalogKeys(writerDirectory)).orElse(null);
  }
}
