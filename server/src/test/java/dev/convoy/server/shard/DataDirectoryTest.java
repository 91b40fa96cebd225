package dev.convoy.server.shard;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @Test
  void refusesAFileSystemWithoutHardLinks(@TempDir Path directory) throws IOException {
    try (FileSystem zip =
        FileSystems.newFileSystem(directory.resolve("data.zip"), Map.of("create", true))) {
      assertThatThrownBy(() -> new DataDirectory(zip.getPath("/data")))
          .hasMessageContaining("data_dir [/data] must support hard links");
    }
  }
}
