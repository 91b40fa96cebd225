package dev.convoy.server.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.protocol.replication.boot.BootRecord;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskIdentityTest {
  @TempDir Path directory;

  @Test
  void directoryOfAnotherNodeIsRefusedBeforeAnyFileIsCreated() throws Exception {
    Files.write(directory.resolve("boot"), new BootRecord("uuid", "home-2", 3, Map.of()).encode(1));

    assertThatThrownBy(() -> DiskIdentity.read(directory, "home-1"))
        .hasMessage("data_dir belongs to node [home-2], but [node_name] is [home-1]");

    assertThat(directory.toFile().list()).containsExactly("boot");
    assertThat(DiskIdentity.read(directory, "home-2").getClusterUuid()).isEqualTo("uuid");
  }
}
