package dev.convoy.server.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.Sha256;
import dev.convoy.model.proto.CommitManifest;
import dev.convoy.model.proto.StoredFile;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.storage.object.ObjectStore;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Verified access to the chunks and manifests in one object store. Every method blocks. */
public final class CommitRepository {
  static final int FORMAT_VERSION = 1;

  public static final int MAX_OBJECT_BYTES = 64 << 20;
  private static final int MANIFEST_CACHE_BYTES = 16 << 20;
  private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]*");

  private final ObjectStore store;
  private final Cache<ObjectKey, CommitManifest> manifests =
      Caffeine.newBuilder()
          .maximumWeight(MANIFEST_CACHE_BYTES)
          .<ObjectKey, CommitManifest>weigher((_, manifest) -> manifest.getSerializedSize())
          .build();

  public CommitRepository(ObjectStore store) {
    this.store = store;
  }

  public ObjectStore getStore() {
    return store;
  }

  /** Throws {@link DamagedObjectException} unless the content matches the hash in {@code key}. */
  public byte[] readObject(ObjectKey key) throws IOException {
    byte[] content;
    try {
      content = store.getObject(key.toString(), MAX_OBJECT_BYTES);
    } catch (AccessDeniedException refusal) {
      throw DamagedObjectException.ofDeniedRead(key, refusal.getReason());
    }
    if (content == null) {
      throw DamagedObjectException.ofMissingObject(key);
    }
    if (!Sha256.computeHex(content).equals(key.contentHash())) {
      throw new DamagedObjectException(key, "does not match its checksum");
    }
    return content;
  }

  /** Returns whether the object of {@code damage} exists, in a storage class that refuses reads. */
  public boolean isArchived(DamagedObjectException damage) throws IOException {
    return damage.isMissing() && !store.listObjects(damage.getKey().toString()).isEmpty();
  }

  CommitManifest readManifest(ObjectKey key) throws IOException {
    CommitManifest manifest = manifests.getIfPresent(key);
    if (manifest == null) {
      manifest = CommitManifest.parseFrom(readObject(key));
      validateManifest(key, manifest);
      manifests.put(key, manifest);
    }
    return manifest;
  }

  /** Makes the next read of the manifest go to the store. */
  void evictManifest(ObjectKey key) {
    manifests.invalidate(key);
  }

  ObjectKey writeManifest(Function<String, ObjectKey> keyByHash, CommitManifest manifest)
      throws IOException {
    byte[] content = manifest.toByteArray();
    ObjectKey key = keyByHash.apply(Sha256.computeHex(content));
    validateManifest(key, manifest);
    store.putObject(key.toString(), content);
    manifests.put(key, manifest);
    return key;
  }

  List<ObjectKey> listChunkKeys(ObjectKey manifestKey) throws IOException {
    return readManifest(manifestKey).getFilesList().stream()
        .flatMap(file -> file.getChunksList().stream())
        .map(manifestKey::resolveSibling)
        .toList();
  }

  /** Returns null if the manifest is missing or corrupt, and fails if its read is denied. */
  public @Nullable List<ObjectKey> findChunkKeys(ObjectKey manifestKey) throws IOException {
    try {
      return listChunkKeys(manifestKey);
    } catch (DamagedObjectException damage) {
      if (!DamagedObjectException.isProvenCauseOf(damage)) {
        throw new IOException(damage.getMessage());
      }
      return null;
    }
  }

  /** Returns the size of each chunk and manifest in a shard's directory. */
  public Map<ObjectKey, Long> listObjects(String directory) throws IOException {
    Map<ObjectKey, Long> sizes = new HashMap<>();
    for (Map.Entry<String, Long> object : store.listObjects(directory).entrySet()) {
      ObjectKey key = ObjectKey.tryParse(object.getKey());
      if (key != null) {
        sizes.put(key, object.getValue());
      }
    }
    return sizes;
  }

  /** A manifest can come from another cluster, and its file names become local paths. */
  private static void validateManifest(ObjectKey key, CommitManifest manifest) {
    int chunkBytes = manifest.getChunkBytes();
    if (manifest.getFormatVersion() != FORMAT_VERSION
        || chunkBytes < 1
        || chunkBytes > MAX_OBJECT_BYTES) {
      throw new CorruptDataException(
          "manifest [%s] has unsupported format_version %d or chunk_bytes %d"
              .formatted(key, manifest.getFormatVersion(), chunkBytes));
    }
    for (StoredFile file : manifest.getFilesList()) {
      if (!FILE_NAME.matcher(file.getName()).matches()
          || file.getChunksCount() != Math.ceilDiv(file.getSizeBytes(), chunkBytes)) {
        throw new CorruptDataException(
            "manifest [" + key + "] has an invalid entry for file [" + file.getName() + "]");
      }
    }
  }
}
