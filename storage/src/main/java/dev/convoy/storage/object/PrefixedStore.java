package dev.convoy.storage.object;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The objects of {@code store} under {@code prefix}, with keys that omit it. */
public record PrefixedStore(ObjectStore store, String prefix) implements ObjectStore {
  @Override
  public void putObject(String key, byte[] content) throws IOException {
    store.putObject(prefix + key, content);
  }

  @Override
  public byte @Nullable [] getObject(String key, int maxBytes) throws IOException {
    return store.getObject(prefix + key, maxBytes);
  }

  @Override
  public Map<String, ListedObject> describeObjects(String keyPrefix) throws IOException {
    return store.describeObjects(prefix + keyPrefix).entrySet().stream()
        .collect(
            Collectors.toMap(
                object -> object.getKey().substring(prefix.length()), Map.Entry::getValue));
  }

  @Override
  public Set<String> listKeysOfAllVersions(String keyPrefix) throws IOException {
    return store.listKeysOfAllVersions(prefix + keyPrefix).stream()
        .map(key -> key.substring(prefix.length()))
        .collect(Collectors.toSet());
  }

  @Override
  public List<String> listDirectories(String keyPrefix) throws IOException {
    return store.listDirectories(prefix + keyPrefix).stream()
        .map(directory -> directory.substring(prefix.length()))
        .toList();
  }

  @Override
  public void deleteObjects(Collection<String> keys) throws IOException {
    store.deleteObjects(keys.stream().map(key -> prefix + key).toList());
  }
}
