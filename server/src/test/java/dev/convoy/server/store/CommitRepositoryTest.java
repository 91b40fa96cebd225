package dev.convoy.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.convoy.protocol.store.ObjectKey;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import org.junit.jupiter.api.Test;

class CommitRepositoryTest {
  /** Garbage collection ignores the pin of a missing manifest. */
  @Test
  void deniedManifestDoesNotCountAsMissing() throws IOException {
    var store = new InMemoryObjectStore();
    var repository = new CommitRepository(store);
    ObjectKey key = ObjectKey.parse("cluster/0000000000000001-0/1-" + "0".repeat(64));
    assertThat(repository.findChunkKeys(key)).isNull();

    store.beforeGet =
        () -> {
          throw new AccessDeniedException("key");
        };

    assertThatIOException().isThrownBy(() -> repository.findChunkKeys(key));
  }
}
