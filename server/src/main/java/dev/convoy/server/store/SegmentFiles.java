package dev.convoy.server.store;

import dev.convoy.index.engine.segment.CommitVerifier;
import dev.convoy.index.engine.segment.SegmentName;
import java.io.IOException;
import java.nio.file.Path;

/** Verifies transferred files. A chunk's hash covers only the way through the store. */
final class SegmentFiles {
  private SegmentFiles() {}

  /** Returns 0 unless {@code fileName} is that of a sealed segment. */
  static long getCompactionEnd(String fileName) {
    SegmentName name = SegmentName.parse(fileName);
    return name == null ? 0 : name.compactionEnd();
  }

  /** Files other than segments have no checksums of their own. */
  static boolean isSegment(Path file) {
    return SegmentName.parse(String.valueOf(file.getFileName())) != null;
  }

  /** Throws as {@link CommitVerifier} does. */
  static void verifyIfSegment(Path file) throws IOException {
    if (isSegment(file)) {
      CommitVerifier.verifyFile(file);
    }
  }
}
