package dev.convoy.server.snapshot;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.format.UnsupportedFormatException;
import dev.convoy.model.proto.RepositoryCatalog;
import dev.convoy.model.proto.SnapshotEntry;
import dev.convoy.protocol.store.ObjectKey;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster has written into a repository under earlier UUIDs. Its own catalog adopts those
 * snapshots, and their objects stay where they are until it removes them. A directory that gets
 * another catalog afterwards has a running writer, and is left alone from then on.
 */
final class FormerCatalogs {
  private final String writerDirectory;
  private final RepositoryCatalog own;

  /** The roots in the former directories. An adopter deletes those, and leaves their catalogs. */
  private final Set<String> rootKeys = new HashSet<>();

  private final SortedSet<String> directories = new TreeSet<>();

  /** The adoptions of the cluster's own catalog and of the former ones. */
  private final Map<String, String> adoptedKeys;

  /** The directories of {@link #adoptedKeys} that have changed since. */
  private final Set<String> voidDirectories = new HashSet<>();

  /** The readable catalogs that await their adoption, by directory. */
  private final NavigableMap<String, RepositoryReader.Catalog> pendingCatalogs = new TreeMap<>();

  /** Blocks. An adopted directory costs two listings. */
  FormerCatalogs(
      RepositoryReader reader,
      String writerDirectory,
      RepositoryCatalog own,
      Collection<String> knownDirectories)
      throws IOException {
    this.own = own;
    adoptedKeys = new HashMap<>(own.getAdoptedCatalogsMap());
    Queue<String> remaining = new ArrayDeque<>(knownDirectories);
    remaining.addAll(own.getFormerDirectoriesList());
    for (String directory = remaining.poll(); directory != null; directory = remaining.poll()) {
      if (directory.equals(writerDirectory)
          || !directories.add(directory)
          || adoptedKeys.containsKey(directory)) {
        continue;
      }
      try {
        RepositoryReader.Catalog catalog = reader.readLatestCatalog(directory);
        pendingCatalogs.put(directory, catalog);
        adoptedKeys.putAll(catalog.content().getAdoptedCatalogsMap());
        remaining.addAll(catalog.content().getFormerDirectoriesList());
      } catch (CorruptDataException | UnsupportedFormatException _) {
        // A listing reports it, and a later operation tries again.
      }
    }
    pendingCatalogs.keySet().removeAll(adoptedKeys.keySet());
    for (Map.Entry<String, String> adopted : adoptedKeys.entrySet()) {
      if (isAdoptionVoid(adopted.getValue(), reader.findLatestCatalogKey(adopted.getKey()))) {
        voidDirectories.add(adopted.getKey());
      }
    }
    for (String directory : directories) {
      if (!voidDirectories.contains(directory)) {
        rootKeys.addAll(reader.listRootKeys(directory));
      }
    }
    this.writerDirectory = writerDirectory;
  }

  /** The loss of a directory's catalog is no sign of a writer. */
  static boolean isAdoptionVoid(String adoptedKey, @Nullable ObjectKey latestKey) {
    return latestKey != null && !latestKey.toString().equals(adoptedKey);
  }

  /** Returns whether {@code directory} is the cluster's, if it may adopt snapshots. */
  boolean containsDirectory(String directory) {
    return directories.contains(directory) && !voidDirectories.contains(directory);
  }

  /**
   * Returns the number of snapshots that {@code extended} lacks. An unreadable catalog counts as
   * one.
   */
  int countUnadoptedSnapshots(RepositoryCatalog extended) {
    return directories.stream()
        .filter(
            directory ->
                !adoptedKeys.containsKey(directory) && !extended.containsAdoptedCatalogs(directory))
        .map(pendingCatalogs::get)
        .mapToInt(catalog -> catalog == null ? 1 : catalog.content().getSnapshotsCount())
        .sum();
  }

  /** Returns the former directories in which the writer of {@code extended} may delete. */
  List<String> listAdoptedDirectories(RepositoryCatalog extended) {
    return directories.stream()
        .filter(extended::containsAdoptedCatalogs)
        .filter(this::containsDirectory)
        .toList();
  }

  /**
   * Returns the own catalog with the former directories, and with their snapshots if {@code
   * adopts}.
   */
  RepositoryCatalog extendCatalog(boolean adopts) {
    RepositoryCatalog.Builder extended =
        own.toBuilder().clearFormerDirectories().addAllFormerDirectories(directories);
    List<SnapshotEntry> snapshots = new ArrayList<>();
    if (adopts) {
      extended.putAllAdoptedCatalogs(adoptedKeys);
      pendingCatalogs.forEach(
          (directory, catalog) -> {
            extended.putAdoptedCatalogs(directory, Objects.toString(catalog.key(), ""));
            snapshots.addAll(catalog.content().getSnapshotsList());
          });
      snapshots.sort(Comparator.comparingLong(SnapshotEntry::getStartMillis));
    }
    snapshots.addAll(own.getSnapshotsList());
    snapshots.removeIf(
        snapshot ->
            !snapshot.getRootKey().startsWith(writerDirectory)
                && !rootKeys.contains(snapshot.getRootKey()));
    return extended.clearSnapshots().addAllSnapshots(snapshots).build();
  }
}
