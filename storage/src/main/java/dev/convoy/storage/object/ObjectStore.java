package dev.convoy.storage.object;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A bucket of objects that each fit in memory. Every method blocks and is thread-safe. */
public interface ObjectStore {
  /** The listed size of an object that a bucket rule has archived, so that it cannot be read. */
  long ARCHIVED_SIZE = -1;

  /**
   * An entry of a listing.
   *
   * @param size in bytes, or {@link #ARCHIVED_SIZE}
   * @param modifiedMillis the time of the last write on the store's clock, or 0 if it reports none
   */
  record ListedObject(long size, long modifiedMillis) {}

  void putObject(String key, byte[] content) throws IOException;

  /**
   * Returns at most the first {@code maxBytes} of the object, or null if it does not exist or is
   * archived.
   *
   * @throws java.nio.file.AccessDeniedException also for a missing object, if the caller may not
   *     list the bucket
   */
  byte @Nullable [] getObject(String key, int maxBytes) throws IOException;

  /** Returns by key every object whose key starts with {@code prefix}. */
  Map<String, ListedObject> describeObjects(String prefix) throws IOException;

  /** Returns the sizes of {@link #describeObjects}. */
  default Map<String, Long> listObjects(String prefix) throws IOException {
    Map<String, Long> sizes = new HashMap<>();
    describeObjects(prefix).forEach((key, object) -> sizes.put(key, object.size()));
    return sizes;
  }

  /**
   * Returns the keys under {@code prefix}. In a bucket with versioning, these include the keys that
   * have only noncurrent versions.
   */
  default Set<String> listKeysOfAllVersions(String prefix) throws IOException {
    return describeObjects(prefix).keySet();
  }

  /** Returns the distinct key prefixes that extend {@code prefix} through the next slash. */
  List<String> listDirectories(String prefix) throws IOException;

  /** Deletes objects, with all their versions. A key that does not exist is no error. */
  void deleteObjects(Collection<String> keys) throws IOException;
}
