package dev.convoy.index.engine;

import dev.convoy.index.CommitFiles;
import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.util.IOUtils;

/**
 * The segment files of one shard. Thread-safe.
 *
 * <p>There is no commit file. A segment gets its name only after its fsync, and the commit is the
 * set of widest segments that tile the sequence numbers from 0. A segment that a wider one covers
 * is the leftover of a merge. The sealed files of the latest finished compaction take precedence.
 * It is finished once the file at its end exists.
 */
final class ShardDirectory {
  private final Path path;
  private final List<List<SegmentName>> pinnedCommits = new ArrayList<>();
  private final List<SegmentName> obsoleteSegments = new ArrayList<>();
  private volatile List<SegmentName> segments;
  private boolean isClosed;

  private ShardDirectory(Path path, List<SegmentName> segments) {
    this.path = path;
    this.segments = List.copyOf(segments);
  }

  static ShardDirectory createEmpty(Path path) {
    return new ShardDirectory(path, List.of());
  }

  /** Finds the last commit and deletes what a crash left over. Ignores unknown files. */
  static ShardDirectory open(Path path) throws IOException {
    var segments = new ArrayList<SegmentName>();
    var leftovers = new ArrayList<Path>();
    long end = 0;
    List<SegmentName> names = scanFiles(path, leftovers);
    long historyStart =
        names.stream()
            .filter(name -> name.end() == name.compactionEnd())
            .mapToLong(SegmentName::end)
            .max()
            .orElse(0);
    for (SegmentName name : names) {
      if (name.end() <= end
          || name.compactionEnd() != (name.end() <= historyStart ? historyStart : 0)) {
        leftovers.add(name.resolvePath(path));
      } else if (name.firstSeqNo() == end) {
        segments.add(name);
        end = name.end();
      } else {
        throw new CorruptDataException(
            "no segment in " + path + " starts at sequence number " + end);
      }
    }
    if (names.stream().mapToLong(SegmentName::compactionEnd).max().orElse(0) > end) {
      throw new CorruptDataException("the last sealed segment in " + path + " is missing");
    }
    if (!leftovers.isEmpty()) {
      // The previous process may have died between linking a segment and the directory's fsync.
      DurableFiles.syncDirectory(path);
    }
    IOUtils.deleteFilesIfExist(leftovers);
    return new ShardDirectory(path, segments);
  }

  Path getPath() {
    return path;
  }

  List<SegmentName> listSegments() {
    return segments;
  }

  long getEnd() {
    List<SegmentName> current = segments;
    return current.isEmpty() ? 0 : current.getLast().end();
  }

  long getHistoryStart() {
    List<SegmentName> current = segments;
    return current.isEmpty() ? 0 : current.getFirst().compactionEnd();
  }

  /** Returns whether a pinned commit keeps a file that the last compaction has replaced. */
  synchronized boolean hasCompactedSources() {
    return obsoleteSegments.stream().anyMatch(name -> name.end() <= getHistoryStart());
  }

  /** Durably creates the directory before the first segment is written. */
  void prepareFirstSegment() throws IOException {
    if (segments.isEmpty()) {
      DurableFiles.createDirectories(path);
    }
  }

  synchronized void replaceSegments(List<SegmentName> newSegments) {
    var retained = new HashSet<>(newSegments);
    segments.stream().filter(name -> !retained.contains(name)).forEach(obsoleteSegments::add);
    segments = newSegments;
  }

  synchronized CommitFiles pinCommit(long digest, HighWaterMarks marks) {
    pinnedCommits.add(segments);
    return new PinnedCommit(segments, digest, marks);
  }

  /** A file that cannot be deleted is harmless, and the next {@link #open} tries again. */
  void deleteObsoleteFiles() {
    for (SegmentName name : removeUnpinnedSegments()) {
      IOUtils.deleteFilesIgnoringExceptions(name.resolvePath(path));
    }
  }

  /** Stops deletions, because another engine may take over the path. */
  synchronized void close() {
    isClosed = true;
  }

  private synchronized List<SegmentName> removeUnpinnedSegments() {
    var unpinned = new ArrayList<>(obsoleteSegments);
    pinnedCommits.forEach(unpinned::removeAll);
    obsoleteSegments.removeAll(unpinned);
    return isClosed ? List.of() : unpinned;
  }

  private static List<SegmentName> scanFiles(Path path, List<Path> temporaryFiles)
      throws IOException {
    var names = new ArrayList<SegmentName>();
    if (Files.notExists(path)) {
      return names;
    }
    try (var files = Files.newDirectoryStream(path)) {
      for (Path file : files) {
        SegmentName name = SegmentName.parse(String.valueOf(file.getFileName()));
        if (name != null) {
          names.add(name);
        } else if (file.toString().endsWith(SegmentName.TEMPORARY_SUFFIX)) {
          temporaryFiles.add(file);
        }
      }
    }
    names.sort(
        Comparator.comparingLong(SegmentName::firstSeqNo).thenComparingLong(name -> -name.end()));
    return names;
  }

  private final class PinnedCommit implements CommitFiles {
    private final List<SegmentName> names;
    private final long digest;
    private final HighWaterMarks marks;
    private final AtomicBoolean isReleased = new AtomicBoolean();

    PinnedCommit(List<SegmentName> names, long digest, HighWaterMarks marks) {
      this.marks = marks;
      this.names = names;
      this.digest = digest;
    }

    @Override
    public long getEnd() {
      return names.getLast().end();
    }

    @Override
    public long getDigest() {
      return digest;
    }

    @Override
    public HighWaterMarks getMarks() {
      return marks;
    }

    @Override
    public List<Path> listFiles() {
      return names.stream().map(name -> name.resolvePath(path)).toList();
    }

    @Override
    public void close() {
      if (!isReleased.getAndSet(true)) {
        synchronized (ShardDirectory.this) {
          pinnedCommits.remove(names);
        }
        deleteObsoleteFiles();
      }
    }
  }
}
