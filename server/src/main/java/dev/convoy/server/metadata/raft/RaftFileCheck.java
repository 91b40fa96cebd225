package dev.convoy.server.metadata.raft;

import dev.convoy.model.CorruptDataException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.util.MD5FileUtil;

/**
 * Finds the damage that Ratis takes for a new log or a missing snapshot. It only reads, and throws
 * a {@link CorruptDataException} or an {@link IOException} for damaged files.
 */
final class RaftFileCheck {
  private static final Pattern SEGMENT_NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(-\\d+)?");
  private static final Pattern SNAPSHOT_NAME = Pattern.compile("snapshot\\.\\d+_(\\d+)");
  private static final int SEGMENT_HEADER_BYTES = 8;

  /** A snapshot and its last index, or a log segment and its first index. */
  private record IndexedFile(Path path, long index) {}

  private RaftFileCheck() {}

  static void checkFiles(Path groupDirectory) throws IOException {
    List<IndexedFile> segments = listFiles(groupDirectory.resolve("current"), SEGMENT_NAME);
    for (IndexedFile segment : segments) {
      checkSegmentHeader(segment.path);
    }
    long snapshotIndex = checkSnapshot(groupDirectory);
    if (!segments.isEmpty() && segments.getFirst().index > snapshotIndex + 1) {
      throw new CorruptDataException(
          "no snapshot holds the entries before " + segments.getFirst().path);
    }
  }

  /** Checks the latest snapshot and returns its last index, or -1 if there is none. */
  static long checkSnapshot(Path groupDirectory) throws IOException {
    List<IndexedFile> snapshots = listFiles(groupDirectory.resolve("sm"), SNAPSHOT_NAME);
    if (snapshots.isEmpty()) {
      return -1;
    }
    // Ratis loads no snapshot if any digest is malformed. After a crash, one can be missing.
    MD5Hash digest = null;
    for (IndexedFile snapshot : snapshots) {
      digest = MD5FileUtil.readStoredMd5ForFile(snapshot.path.toFile());
    }
    IndexedFile latest = snapshots.getLast();
    if (digest != null && !digest.equals(MD5FileUtil.computeMd5ForFile(latest.path.toFile()))) {
      throw new CorruptDataException("digest mismatch in " + latest.path);
    }
    return latest.index;
  }

  /** Ratis deletes a segment whose header ends in zeros, whatever follows it. */
  private static void checkSegmentHeader(Path segment) throws IOException {
    try (InputStream input = Files.newInputStream(segment)) {
      byte[] header = input.readNBytes(SEGMENT_HEADER_BYTES);
      if (header.length == SEGMENT_HEADER_BYTES && header[SEGMENT_HEADER_BYTES - 1] == 0) {
        byte[] content = input.readAllBytes();
        if (!Arrays.equals(content, new byte[content.length])) {
          throw new CorruptDataException(segment + " has entries but no header");
        }
      }
    }
  }

  private static List<IndexedFile> listFiles(Path directory, Pattern name) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> name.matcher(String.valueOf(file.getFileName())))
          .filter(Matcher::matches)
          .map(
              match ->
                  new IndexedFile(directory.resolve(match.group()), Long.parseLong(match.group(1))))
          .sorted(Comparator.comparingLong(IndexedFile::index))
          .toList();
    }
  }
}
