package dev.convoy.index.engine;

import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import dev.convoy.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds the files of a new {@link CompactedPrefix} to a shard's directory, and deletes them on close
 * unless they were kept.
 */
final class PrefixFiles implements Closeable {
  private final Path directory;
  private final long end;
  private final List<SegmentName> names = new ArrayList<>();

  PrefixFiles(Path directory, long end) {
    this.directory = directory;
    this.end = end;
  }

  Path getDirectory() {
    return directory;
  }

  Path getTemporaryPath() {
    return directory.resolve("compaction" + SegmentName.TEMPORARY_SUFFIX);
  }

  /** Links the next synced file. The one that reaches the prefix's end commits the compaction. */
  void linkFile(Path source, long firstSeqNo, long fileEnd, int checksum) throws IOException {
    if (firstSeqNo != (names.isEmpty() ? 0 : names.getLast().end())) {
      throw new CorruptDataException("sealed file " + source + " does not follow " + names);
    }
    var name = new SegmentName(firstSeqNo, fileEnd, checksum, end);
    Files.createLink(name.resolvePath(directory), source);
    names.add(name);
    DurableFiles.syncDirectory(directory);
  }

  /** Opens the files, which {@link #close} then keeps. */
  CompactedPrefix openPrefix(ShardId shardId) throws IOException {
    CompactedPrefix prefix = CompactedPrefix.open(directory, names, shardId);
    names.clear();
    return prefix;
  }

  @Override
  public void close() throws IOException {
    for (SegmentName name : names.reversed()) {
      Files.delete(name.resolvePath(directory));
      DurableFiles.syncDirectory(directory);
    }
    Files.deleteIfExists(getTemporaryPath());
  }
}
