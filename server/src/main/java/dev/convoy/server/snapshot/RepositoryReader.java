package dev.convoy.server.snapshot;

import com.google.protobuf.ByteString;
import dev.convoy.model.format.VersionRange;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RepositoryCatalog;
import dev.convoy.model.proto.SnapshotEntry;
import dev.convoy.protocol.snapshot.RepositoryRules;
import dev.convoy.protocol.snapshot.StoredSnapshot;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.server.store.CommitRepository;
import dev.convoy.server.store.DamagedObjectException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the catalogs and snapshots of a repository, and verifies each object. Every method blocks.
 */
public record RepositoryReader(CommitRepository objects) {
  private static final VersionRange VERSIONS =
      new VersionRange("repository catalog", 1, RepositoryRules.FORMAT_VERSION);

  /** A writer's latest catalog. {@code key} is null if it has none. */
  record Catalog(@Nullable ObjectKey key, RepositoryCatalog content) {}

  /** Returns the snapshots of every cluster that has written to the repository, oldest first. */
  public List<SnapshotEntry> listSnapshots() throws IOException {
    List<SnapshotEntry> snapshots = new ArrayList<>();
    for (String writerDirectory : objects.getStore().listDirectories("")) {
      snapshots.addAll(readLatestCatalog(writerDirectory).content().getSnapshotsList());
    }
    snapshots.sort(Comparator.comparingLong(SnapshotEntry::getStartMillis));
    return snapshots;
  }

  public StoredSnapshot readSnapshot(SnapshotEntry snapshot) throws IOException {
    byte[] content = objects.readObject(ObjectKey.parse(snapshot.getRootKey()));
    return new StoredSnapshot(
        MetadataCodec.decompress(ByteString.copyFrom(content), MetadataDelta.newBuilder()).build());
  }

  /** A writer deletes a catalog once it has written the next, so a read may have to start again. */
  Catalog readLatestCatalog(String writerDirectory) throws IOException {
    for (ObjectKey key = findLatestCatalogKey(writerDirectory); key != null; ) {
      try {
        return new Catalog(key, readCatalog(key));
      } catch (DamagedObjectException damage) {
        ObjectKey latest = findLatestCatalogKey(writerDirectory);
        if (key.equals(latest)) {
          throw damage;
        }
        key = latest;
      }
    }
    return new Catalog(null, RepositoryCatalog.getDefaultInstance());
  }

  Set<ObjectKey> listCatalogKeys(String writerDirectory) throws IOException {
    return objects.listObjects(RepositoryRules.formatCatalogDirectory(writerDirectory)).keySet();
  }

  RepositoryCatalog readCatalog(ObjectKey key) throws IOException {
    RepositoryCatalog catalog = RepositoryCatalog.parseFrom(objects.readObject(key));
    VERSIONS.checkVersion(catalog.getFormatVersion());
    return catalog;
  }

  private @Nullable ObjectKey findLatestCatalogKey(String writerDirectory) throws IOException {
    return RepositoryRules.selectLatestCatalog(listCatalogKeys(writerDirectory)).orElse(null);
  }
}
