package dev.convoy.index.directory;

import dev.convoy.model.ByteWriter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.PriorityQueue;

/** Merges sorted entries into the file of a {@link TermRun}, in constant memory per page. */
final class RunWriter {
  /** A page ends with the entry that reaches this size. */
  private static final int PAGE_BYTES = 2048;

  /** A term that none of this many later shards of its stream holds is taken for a unique value. */
  private static final int UNIQUE_TERM_DISTANCE = 24;

  private final OutputStream output;
  private final List<ShardSummary> summaries;
  private final Runnable throttle;
  private final ByteWriter page = new ByteWriter(2 * PAGE_BYTES);
  private final ByteWriter pageIndex = new ByteWriter(PAGE_BYTES);
  private final ByteWriter scratch = new ByteWriter(PAGE_BYTES);
  private long fileOffset;
  private int pageCount;
  private long previousPrefix = -1;

  /** {@code ordinalMap} gives a negative ordinal for the postings to drop. */
  record Source(TermCursor cursor, IntUnaryOperator ordinalMap) {}

  /** A source and its current key. */
  private static final class Head {
    final Source source;
    long high;

    Head(Source source) {
      this.source = source;
    }

    boolean advance() throws IOException {
      boolean hasEntry = source.cursor.next();
      if (hasEntry) {
        high = source.cursor.getKey().high();
      }
      return hasEntry;
    }
  }

  private RunWriter(OutputStream output, List<ShardSummary> summaries, Runnable throttle) {
    this.output = output;
    this.summaries = summaries;
    this.throttle = throttle;
  }

  /** Writes and opens a run, without an fsync. Leaves no file if it fails. */
  static TermRun writeRun(
      Path path, List<ShardSummary> summaries, List<Source> sources, Runnable throttle)
      throws IOException {
    try {
      try (var output = new BufferedOutputStream(Files.newOutputStream(path), 1 << 16)) {
        var writer = new RunWriter(output, summaries, throttle);
        writer.mergeSources(sources);
        writer.writeTrailer();
      }
      return new TermRun(path);
    } catch (IOException | RuntimeException failure) {
      IOUtils.deleteFilesIgnoringExceptions(path);
      throw failure;
    }
  }

  private void mergeSources(List<Source> sources) throws IOException {
    var heads =
        new PriorityQueue<Head>(sources.size()) {
          @Override
          protected boolean lessThan(Head first, Head second) {
            return first.high < second.high;
          }
        };
    for (Source source : sources) {
      var head = new Head(source);
      if (head.advance()) {
        heads.add(head);
      }
    }
    var postings = new Postings();
    while (heads.size() > 0) {
      TermKey key = heads.top().source.cursor.getKey();
      postings.clear();
      do {
        Source source = heads.top().source;
        source.cursor.readPostings(source.ordinalMap, postings);
        if (heads.top().advance()) {
          heads.updateTop();
        } else {
          heads.pop();
        }
      } while (heads.size() > 0
          && heads.top().high == key.high()
          && heads.top().source.cursor.getKey().equals(key));
      if (postings.size() > 0) {
        postings.sortAndCombine(_ -> true);
        writeEntry(key, postings);
      }
    }
    finishPage();
  }

  /** The entries of one prefix share a page, and its fingerprint is the first of them. */
  private void writeEntry(TermKey key, Postings postings) throws IOException {
    boolean startsPrefix = key.getPrefix() != previousPrefix;
    if (startsPrefix && page.length() >= PAGE_BYTES) {
      finishPage();
    }
    if (page.length() == 0) {
      previousPrefix = key.getPrefix();
      pageIndex.writeVarLong(previousPrefix);
    }
    RunPage.writeEntry(
        startsPrefix && isUnique(postings) ? key.toFingerprint() : key,
        previousPrefix,
        postings,
        page,
        scratch);
    previousPrefix = key.getPrefix();
  }

  /** A search opens the only shard of a unique value anyway, so it needs no count. */
  private boolean isUnique(Postings postings) {
    int ordinal = postings.getOrdinal(0);
    return postings.size() == 1
        && ordinal + UNIQUE_TERM_DISTANCE < summaries.size()
        && summaries.get(ordinal).getStreamHash()
            == summaries.get(ordinal + UNIQUE_TERM_DISTANCE).getStreamHash();
  }

  private void finishPage() throws IOException {
    throttle.run();
    if (page.length() > 0) {
      pageIndex.writeVarLong((long) page.length() + TermRun.CHECKSUM_BYTES);
      pageCount++;
      writeBlock();
    }
  }

  private void writeTrailer() throws IOException {
    long trailerOffset = fileOffset;
    page.writeVarLong(TermRun.FORMAT_VERSION);
    ShardSummary.writeAll(summaries, page);
    page.writeVarLong(pageCount);
    page.writeBytes(pageIndex.array(), 0, pageIndex.length());
    writeBlock();
    page.writeLong(trailerOffset);
    writeBlock();
  }

  private void writeBlock() throws IOException {
    page.writeLong(TermRun.computeChecksum(page.array(), page.length(), fileOffset));
    output.write(page.array(), 0, page.length());
    fileOffset += page.length();
    page.truncate(0);
  }
}
