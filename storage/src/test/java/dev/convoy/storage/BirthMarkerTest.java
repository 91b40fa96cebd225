package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BirthMarkerTest {
  @TempDir Path original;
  @TempDir Path copy;

  @Test
  void copyIsDetectedUntilItIsMarkedAsTheOriginal() throws IOException {
    createMarker(original, 1_000).markOriginal();
    assertThat(createMarker(original, 1_000).isCopy()).isFalse();

    BirthMarker copied = createMarker(original, 2_000);
    assertThat(copied.isCopy()).isTrue();
    copied.markOriginal();
    assertThat(copied.isCopy()).isFalse();
  }

  @Test
  void copyWhoseBirthTimeEqualsItsModificationTimeIsDetected() throws IOException {
    createMarker(original, 1_000).markOriginal();
    Files.setLastModifiedTime(original.resolve(BirthMarker.FILE_NAME), FileTime.fromMillis(2_000));

    assertThat(createMarker(original, 2_000).isCopy()).isTrue();
  }

  @Test
  void fileSystemWithoutBirthTimesGetsNoMarkerAndIgnoresACopiedOne() throws IOException {
    var marker = new BirthMarker(copy, Files::getLastModifiedTime);
    marker.markOriginal();
    createMarker(copy, 0).markOriginal();
    assertThat(copy).isEmptyDirectory();

    createMarker(copy, 1_000).markOriginal();
    assertThat(marker.isCopy()).isFalse();
    assertThat(createMarker(copy, 0).isCopy()).isFalse();
  }

  @Test
  void realFileSystemKeepsTheBirthTimeInARenameOrOverwriteButNotInACopy() throws Exception {
    Path file = original.resolve(BirthMarker.FILE_NAME);
    new BirthMarker(original).markOriginal();
    assumeTrue(Files.exists(file), "the file system has birth times");
    // Birth times have the resolution of the kernel's tick.
    Thread.sleep(20);

    Files.copy(file, copy.resolve(BirthMarker.FILE_NAME), StandardCopyOption.COPY_ATTRIBUTES);
    assertThat(new BirthMarker(copy).isCopy()).isTrue();

    Files.write(file, Files.readAllBytes(file));
    assertThat(new BirthMarker(original).isCopy()).isFalse();
    Files.move(file, copy.resolve(BirthMarker.FILE_NAME), StandardCopyOption.REPLACE_EXISTING);
    assertThat(new BirthMarker(copy).isCopy()).isFalse();
  }

  @Test
  void corruptMarkerCountsAsMissingAndIsReplaced() throws IOException {
    var random = new Random(1);
    for (int length = 0; length < 20; length++) {
      byte[] content = new byte[length];
      random.nextBytes(content);
      Files.write(original.resolve(BirthMarker.FILE_NAME), content);
      assertThat(createMarker(original, 2_000).isCopy()).isFalse();

      createMarker(original, 1_000).markOriginal();
      assertThat(createMarker(original, 2_000).isCopy()).isTrue();
    }
  }

  private static BirthMarker createMarker(Path directory, long birthMillis) {
    return new BirthMarker(directory, _ -> FileTime.fromMillis(birthMillis));
  }
}
