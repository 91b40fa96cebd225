package dev.convoy.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import dev.convoy.protocol.replication.log.SavedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamageDirectoryTest {
  /** An older release deletes the files in shards/ of every copy that damaged/ lists. */
  @Test
  void filesStayInPlaceIfTheirSavedLogCannotBeWritten(@TempDir Path root) throws IOException {
    var records = new RecoveredCopy(new ShardId(1, 0), 7, 0, 0);
    try (var directory = new DataDirectory(root)) {
      DamageDirectory damage = directory.getDamageDirectory();
      Path source = directory.getCopyDirectory(records.getShardId(), records.getCopyId());
      // Unlike a permission, this also stops root.
      Files.createDirectories(source.resolve("saved.log"));

      damage.addCopy(source, records, SavedLog.Content.EMPTY);
      assertThat(damage.findNewestCopy(records.getShardId()).path()).isEqualTo(source);
    }
  }
}
