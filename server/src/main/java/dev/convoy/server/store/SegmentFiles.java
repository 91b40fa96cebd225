package dev.convoy.server.store;

import dev.convoy.index.engine.segment.CommitVerifier;
import dev.convoy.index.engine.segment.SegmentName;
import java.io.IOException;
import java.nio.file.Path;

/** Verifies transferred files. A chunk's hash covers only the way through the store. */
final class SegmentFiles {
  private SegmentFiles() {}

  /** Throws as {@link CommitVerifier} does. Other files have no checksums of their own. */
  static void verifyIfSegment(Path file) throws IOException {
    if (SegmentName.parse(String.valueOf(file.getFileName())) != null) {
      CommitVerifier.verifyFile(file);
    }
  }
}
