package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.block.BlockFile;
import dev.convoy.index.engine.segment.encoding.SegmentInput;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.store.FSDirectory;

/**
 * Checks the files of a commit against their own checksums. Every method blocks and reads whole
 * files, and none changes a file.
 *
 * <p>Damage raises {@link CorruptDataException}. An intact file of an unknown version raises {@link
 * UnsupportedFormatException}.
 */
public final class CommitVerifier {
  private CommitVerifier() {}

  /** Verifies every byte of the hot or sealed segment file {@code file}. */
  public static void verifyFile(Path file) throws IOException {
    verifyFile(file, _ -> {});
  }

  /**
   * Also passes the parts of {@code file} to {@code consumer}, in order. They are the copies that
   * are verified, so they are intact if this method returns.
   */
  public static void verifyFile(Path file, Consumer<byte[]> consumer) throws IOException {
    if (BlockFile.hasMagicNumber(file)) {
      try (var sealed = new BlockFile(file, SealedSections.ALL)) {
        sealed.readAllBytes(consumer);
      }
      return;
    }
    try (var input = new SegmentInput(file)) {
      input.readAllBytes(consumer);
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

  /** Lists the files of the longest commit that the intact files in {@code directory} form. */
  public static List<Path> listIntactPrefix(Path directory, ShardId shardId) {
    List<SegmentName> names =
        listReadableNames(directory).stream()
            .sorted(
                Comparator.comparingLong(SegmentName::firstSeqNo)
                    .thenComparingLong(name -> -name.end()))
            .toList();
    // The sources of a compaction may still be present in place of its damaged result.
    var compactionEnds = new TreeSet<>(Set.of(0L));
    names.forEach(name -> compactionEnds.add(name.compactionEnd()));
    for (long compactionEnd : compactionEnds.descendingSet()) {
      List<Path> files = listIntactCommit(directory, shardId, names, compactionEnd);
      if (!files.isEmpty()) {
        return files;
      }
    }
    return List.of();
  }

  /** A directory that cannot be listed has no intact file. */
  static List<SegmentName> listReadableNames(Path directory) {
    try {
      return Stream.of(FSDirectory.listAll(directory))
          .map(SegmentName::parse)
          .filter(Objects::nonNull)
          .toList();
    } catch (IOException | DirectoryIteratorException _) {
      return List.of();
    }
  }

  /** Uses sealed files below {@code compactionEnd}, and hot files from there on. */
  private static List<Path> listIntactCommit(
      Path directory, ShardId shardId, List<SegmentName> names, long compactionEnd) {
    List<Path> files = new ArrayList<>();
    int commitFileCount = 0;
    long end = 0;
    long requiredEnd = compactionEnd;
    for (SegmentName name : names) {
      if (name.firstSeqNo() != end
          || name.compactionEnd() != (end < compactionEnd ? compactionEnd : 0)) {
        continue;
      }
      try {
        verifyFile(name.resolvePath(directory));
        if (name.isSealed()) {
          SealedSegment.open(directory, name, shardId).release();
        } else {
          Segment segment = Segment.open(directory, name, shardId);
          requiredEnd = Math.max(requiredEnd, segment.getRequiredEnd());
          segment.release();
        }
      } catch (IOException | CorruptDataException _) {
        // The sources of a merge may still be present in place of its result.
        continue;
      }
      files.add(name.resolvePath(directory));
      end = name.end();
      // A merged file lacks documents whose deletion is in a later file.
      if (end >= requiredEnd) {
        commitFileCount = files.size();
      }
    }
    return files.subList(0, commitFileCount);
  }
}
