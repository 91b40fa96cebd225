package dev.convoy.index.directory;

import dev.convoy.model.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.IOUtils;

/** Names, opens, writes and merges the run files in one directory. One thread uses it. */
final class RunFiles {
  private static final System.Logger LOGGER = System.getLogger(RunFiles.class.getName());
  private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,18})\\.terms");

  /** Derived data must not take the space that writes need. */
  private static final long MIN_FREE_BYTES = 256 << 20;

  private static final long SLICE_NANOS = 1_000_000;

  private final Path directory;
  private long sliceStartNanos = System.nanoTime();
  private long lastFileNumber;
  private volatile boolean isCancelled;

  RunFiles(Path directory) {
    this.directory = directory;
  }

  /** Returns the intact runs, oldest first, and deletes the others. Ignores unknown files. */
  List<TermRun> openRuns() throws IOException {
    var runs = new TreeMap<Long, TermRun>();
    for (String name :
        Files.isDirectory(directory) ? FSDirectory.listAll(directory) : new String[0]) {
      Matcher matcher = FILE_NAME.matcher(name);
      if (matcher.matches()) {
        long number = Long.parseLong(matcher.group(1));
        lastFileNumber = Math.max(lastFileNumber, number);
        try {
          runs.put(number, new TermRun(directory.resolve(name)));
        } catch (IOException | CorruptDataException failure) {
          LOGGER.log(
              System.Logger.Level.INFO, "discarding a run of the term directory: " + failure);
          IOUtils.deleteFilesIgnoringExceptions(directory.resolve(name));
        }
      }
    }
    return List.copyOf(runs.values());
  }

  boolean hasSpace(long sizeBytes) throws IOException {
    return Files.createDirectories(directory).toFile().getUsableSpace()
        > 4 * sizeBytes + MIN_FREE_BYTES;
  }

  TermRun writeRun(List<ShardSummary> summaries, List<RunWriter.Source> sources)
      throws IOException {
    return RunWriter.writeRun(
        directory.resolve(++lastFileNumber + ".terms"), summaries, sources, this::throttleWork);
  }

  /** Writes one run with the summaries of {@code runs} that are {@code isLive}. */
  TermRun mergeRuns(List<TermRun> runs, Predicate<ShardSummary> isLive) throws IOException {
    List<ShardSummary> summaries =
        runs.stream()
            .flatMap(run -> run.summaries.stream())
            .filter(isLive)
            .sorted(Comparator.comparingLong(ShardSummary::key))
            .toList();
    long[] keys = summaries.stream().mapToLong(ShardSummary::key).toArray();
    var sources = new ArrayList<RunWriter.Source>();
    for (TermRun run : runs) {
      int[] ordinals =
          run.summaries.stream()
              .mapToInt(summary -> Arrays.binarySearch(keys, summary.key()))
              .toArray();
      sources.add(new RunWriter.Source(run.openCursor(), ordinal -> ordinals[ordinal]));
    }
    return writeRun(summaries, sources);
  }

  /** Ends the current and every later write. Any thread may call it. */
  void cancelWrites() {
    isCancelled = true;
  }

  /** Limits the calling thread to half a core, in slices that delay no request for long. */
  void throttleWork() {
    checkNotCancelled();
    if (System.nanoTime() - sliceStartNanos > SLICE_NANOS) {
      LockSupport.parkNanos(SLICE_NANOS);
      sliceStartNanos = System.nanoTime();
    }
  }

  void checkNotCancelled() {
    if (isCancelled) {
      throw new CancellationException("the term directory is closed");
    }
  }
}
