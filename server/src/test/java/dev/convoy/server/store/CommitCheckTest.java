package dev.convoy.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Sha256;
import dev.convoy.model.proto.CommitManifest;
import dev.convoy.model.proto.StoredFile;
import dev.convoy.protocol.store.ObjectKey;
import java.util.concurrent.Executors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitCheckTest {
  private final InMemoryObjectStore store = new InMemoryObjectStore();

  @ParameterizedTest
  @CsvSource({
    "none,1,2,0",
    "missing,0,1,1",
    "archived,0,1,1",
    "truncated,0,1,1",
    "corrupt,1,1,1",
    "overwritten,0,1,1",
    "copied,0,2,0",
    "manifest,0,0,1"
  })
  void damagedObjectIsNotIntact(
      String damage, double readRatio, int expectedIntactCount, int expectedDamageCount)
      throws Exception {
    var repository = new CommitRepository(store);
    ObjectKey first = putChunk(new byte[] {1, 1});
    StoredFile.Builder file =
        StoredFile.newBuilder()
            .setName("file")
            .setSizeBytes(4)
            .addChunks(first.getName())
            .addChunks(putChunk(new byte[] {2, 2}).getName());
    ObjectKey manifestKey =
        repository.writeManifest(
            hash -> new ObjectKey("cluster/shard/", 1, hash),
            CommitManifest.newBuilder()
                .setFormatVersion(1)
                .setChunkBytes(2)
                .addFiles(file)
                .build());
    switch (damage) {
      case "missing" -> store.objects.remove(first.toString());
      case "archived" -> store.archivedKeys.add(first.toString());
      case "truncated" -> store.objects.put(first.toString(), new byte[] {1});
      case "corrupt" -> store.objects.put(first.toString(), new byte[] {1, 0});
      case "overwritten" -> store.putObject(first.toString(), new byte[] {1, 0});
      case "copied" -> store.putObject(first.toString(), new byte[] {1, 1});
      case "manifest" -> store.objects.remove(manifestKey.toString());
      default -> {}
    }

    try (var executor = Executors.newCachedThreadPool()) {
      var pool = new TransferPool(executor, new ByteSemaphore(100, 1, 4));
      // The second check finds the same, and reads no chunk that the first has found intact.
      for (int checkCount = 0; checkCount < 2; checkCount++) {
        store.readKeys.clear();
        CommitCheck check = CommitCheck.checkObjects(repository, manifestKey, readRatio, pool);

        assertThat(check.intactChunks()).hasSize(expectedIntactCount);
        assertThat(check.damages()).hasSize(expectedDamageCount);
      }
      if (damage.equals("copied")) {
        assertThat(store.readKeys).containsExactly(manifestKey.toString());
      }
    }
  }

  private ObjectKey putChunk(byte[] content) {
    var key = new ObjectKey("cluster/shard/", 1, Sha256.computeHex(content));
    store.objects.put(key.toString(), content);
    return key;
  }
}
