package dev.convoy.index.engine.segment;

import dev.convoy.model.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Checks the files of a commit against their own checksums. Every method blocks and reads whole
 * files, and none changes a file.
 *
 * <p>Damage raises {@link CorruptDataException}. An intact file of an unknown version raises {@link
 * UnsupportedFormatException}.
 */
public final class CommitVerifier {
  private CommitVerifier() {}

  /** Verifies the trailer and every page of the segment file {@code file}. */
  public static void verifyFile(Path file) throws IOException {
    try (var input = new SegmentInput(file)) {
      input.verifyAllPages();
    } catch (InternalError fault) {
      // The JVM can deliver the error of a mapped read after the read has returned.
      throw SegmentInput.createReadFailure(file, fault);
    }
  }

  /** Verifies every segment file in {@code directory}, and ignores other files. */
  public static void verifyDirectory(Path directory) throws IOException {
    try (var files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        if (SegmentName.parse(String.valueOf(file.getFileName())) != null) {
          verifyFile(file);
        }
      }
    }
  }
}
