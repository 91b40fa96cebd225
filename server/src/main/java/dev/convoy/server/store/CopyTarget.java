package dev.convoy.server.store;

import dev.convoy.protocol.store.ObjectKey;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * Where a commit is copied to.
 *
 * @param generation that of the new objects. A listed object of it is from an earlier attempt.
 * @param reusableKeys the older objects in {@code directory} that the copy may refer to
 * @param beforeWrite gets the size of each object, and throws once the copy is no longer needed
 */
public record CopyTarget(
    CommitRepository repository,
    String directory,
    long generation,
    Set<ObjectKey> reusableKeys,
    IntConsumer beforeWrite) {
  ObjectKey createKey(String contentHash) {
    return new ObjectKey(directory, generation, contentHash);
  }
}
