package dev.convoy.server.store;

import dev.convoy.storage.object.ObjectStore;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** An object store whose operations a test can record, delay and fail. */
final class InMemoryObjectStore implements ObjectStore {
  interface Hook {
    void run() throws IOException;
  }

  final Map<String, byte[]> objects = new ConcurrentHashMap<>();
  final Queue<String> writtenKeys = new ConcurrentLinkedQueue<>();
  final Queue<String> readKeys = new ConcurrentLinkedQueue<>();
  final AtomicInteger listingCount = new AtomicInteger();
  final AtomicInteger directoryListingCount = new AtomicInteger();
  final Set<String> undeletableKeys = ConcurrentHashMap.newKeySet();
  final Set<String> archivedKeys = ConcurrentHashMap.newKeySet();
  volatile Hook beforePut = () -> {};
  volatile Hook beforeGet = () -> {};
  volatile Hook beforeDelete = () -> {};

  private final Map<String, Long> modifiedMillis = new ConcurrentHashMap<>();
  private final AtomicLong clockMillis = new AtomicLong();

  @Override
  public void putObject(String key, byte[] content) throws IOException {
    beforePut.run();
    objects.put(key, content.clone());
    modifiedMillis.put(key, clockMillis.incrementAndGet());
    writtenKeys.add(key);
  }

  @Override
  public byte[] getObject(String key, int maxBytes) throws IOException {
    beforeGet.run();
    readKeys.add(key);
    return archivedKeys.contains(key) ? null : objects.get(key);
  }

  @Override
  public Map<String, ListedObject> describeObjects(String prefix) {
    listingCount.incrementAndGet();
    return objects.entrySet().stream()
        .filter(object -> object.getKey().startsWith(prefix))
        .collect(
            Collectors.toMap(
                Map.Entry::getKey,
                object ->
                    new ListedObject(
                        archivedKeys.contains(object.getKey())
                            ? ARCHIVED_SIZE
                            : object.getValue().length,
                        modifiedMillis.getOrDefault(object.getKey(), 0L))));
  }

  @Override
  public List<String> listDirectories(String prefix) {
    directoryListingCount.incrementAndGet();
    return describeObjects(prefix).keySet().stream()
        .map(key -> key.substring(0, key.indexOf('/', prefix.length()) + 1))
        .distinct()
        .toList();
  }

  @Override
  public void deleteObjects(Collection<String> keys) throws IOException {
    beforeDelete.run();
    keys.stream().filter(key -> !undeletableKeys.contains(key)).forEach(objects::remove);
    if (keys.stream().anyMatch(undeletableKeys::contains)) {
      throw new IOException("cannot delete " + undeletableKeys);
    }
  }
}
