package dev.convoy.index.directory;

import dev.convoy.index.engine.block.ColdFile;
import dev.convoy.model.ByteReader;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of entries in key order, in which a lookup reads one page. Thread-safe. See
 * docs/term-directory.md for the format.
 */
final class TermRun implements Closeable {
  /** Version 1 has the same layout, but can describe other documents than the live ones. */
  static final int FORMAT_VERSION = 2;

  static final int CHECKSUM_BYTES = Long.BYTES;
  private static final int FOOTER_BYTES = Long.BYTES + CHECKSUM_BYTES;

  final Path path;
  final long sizeBytes;

  /** In ascending order of their keys. A posting names its shard by an index of this list. */
  final List<ShardSummary> summaries;

  private final Map<String, Integer> shardCountsByUncoveredField = new HashMap<>();
  private final ColdFile file;
  private final long[] firstPrefixes;

  /** Has one more element, the end of the last page. */
  private final long[] pageOffsets;

  private volatile boolean isDamaged;
  private @Nullable Map<ShardId, List<ShardSummary>> summariesByShard;

  /** Throws a {@link CorruptDataException} for a damaged trailer or another format version. */
  TermRun(Path path) throws IOException {
    this.path = path;
    file = new ColdFile(path);
    try {
      sizeBytes = file.getSizeBytes();
      long trailerEnd = sizeBytes - FOOTER_BYTES;
      ByteReader trailer =
          readBlock(readBlock(trailerEnd, sizeBytes, () -> {}).readLong(), trailerEnd, () -> {});
      if (trailer.readVarInt() != FORMAT_VERSION) {
        throw new CorruptDataException(path + " does not have format version " + FORMAT_VERSION);
      }
      summaries = ShardSummary.readAll(trailer);
      firstPrefixes = new long[trailer.readCount()];
      pageOffsets = new long[firstPrefixes.length + 1];
      for (int page = 0; page < firstPrefixes.length; page++) {
        firstPrefixes[page] = trailer.readVarLong();
        pageOffsets[page + 1] = pageOffsets[page] + trailer.readVarLong();
      }
    } catch (IOException | RuntimeException failure) {
      file.close();
      throw failure;
    }
    var counts = new IdentityHashMap<Set<String>, Integer>();
    summaries.forEach(summary -> counts.merge(summary.fields().uncovered(), 1, Integer::sum));
    counts.forEach(
        (fields, count) ->
            fields.forEach(field -> shardCountsByUncoveredField.merge(field, count, Integer::sum)));
  }

  /** Counts the shards that have one of {@code keys} among their uncovered fields, once per key. */
  int countUncoveredShards(List<String> keys) {
    int count = 0;
    for (String key : keys) {
      count += shardCountsByUncoveredField.getOrDefault(key, 0);
    }
    return count;
  }

  static long computeChecksum(byte[] bytes, int length, long fileOffset) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return fileOffset << Integer.SIZE | checksum.getValue();
  }

  /** Adds the postings of {@code key} and of its fingerprint. */
  void findPostings(TermKey key, Postings output, Runnable beforeDiskRead) throws IOException {
    int found = Arrays.binarySearch(firstPrefixes, key.getPrefix());
    int pageIndex = found >= 0 ? found : -found - 2;
    if (pageIndex < 0) {
      return;
    }
    for (RunPage page = readPage(pageIndex, beforeDiskRead);
        page.next() && page.getPrefix() <= key.getPrefix(); ) {
      if (page.getPrefix() == key.getPrefix()
          && (page.getKey().isFingerprint() || page.getKey().equals(key))) {
        page.readPostings(IntUnaryOperator.identity(), output);
      }
    }
  }

  TermCursor openCursor() {
    return new TermCursor() {
      private RunPage page = new RunPage(new ByteReader(new byte[0]), 0);
      private int nextPageIndex;

      @Override
      public boolean next() throws IOException {
        while (!page.next()) {
          if (nextPageIndex == firstPrefixes.length) {
            return false;
          }
          page = readPage(nextPageIndex++, () -> {});
        }
        return true;
      }

      @Override
      public TermKey getKey() {
        return page.getKey();
      }

      @Override
      public void readPostings(IntUnaryOperator ordinalMap, Postings output) {
        page.readPostings(ordinalMap, output);
      }
    };
  }

  synchronized List<ShardSummary> listSummaries(ShardId shardId) {
    if (summariesByShard == null) {
      summariesByShard = summaries.stream().collect(Collectors.groupingBy(ShardSummary::shardId));
    }
    return summariesByShard.getOrDefault(shardId, List.of());
  }

  /** Returns whether a page could not be read. */
  boolean isDamaged() {
    return isDamaged;
  }

  /** A file that cannot be deleted is harmless, and the next start finds it outdated. */
  void delete() {
    file.close();
    IOUtils.deleteFilesIgnoringExceptions(path);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private RunPage readPage(int index, Runnable beforeDiskRead) throws IOException {
    try {
      return new RunPage(
          readBlock(pageOffsets[index], pageOffsets[index + 1], beforeDiskRead),
          firstPrefixes[index]);
    } catch (IOException | CorruptDataException failure) {
      isDamaged = true;
      throw failure;
    }
  }

  private ByteReader readBlock(long start, long end, Runnable beforeDiskRead) throws IOException {
    if (start < 0 || end - start < CHECKSUM_BYTES) {
      throw new CorruptDataException(path + " has no block from offset " + start + " to " + end);
    }
    byte[] block = file.readRange(start, end, beforeDiskRead);
    int length = block.length - CHECKSUM_BYTES;
    if (new ByteReader(block, length, CHECKSUM_BYTES).readLong()
        != computeChecksum(block, length, start)) {
      throw new CorruptDataException(
          path + " has a wrong checksum in the block at offset " + start);
    }
    return new ByteReader(block, 0, length);
  }
}
