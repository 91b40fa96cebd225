package dev.convoy.cli.bench;

import dev.convoy.cli.bench.oracle.WriteLedger;
import dev.convoy.model.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code --state-file}: what a later run needs to continue on the same streams and
 * still check every answer.
 *
 * @param eventOptions the options that determine the events, which a later run must repeat
 * @param startMillis with {@code eventsPerSecond}, determines the timestamps at any offered rate
 * @param finishedGenerationCount the preloaded generations that are rolled over and sealed
 */
record RunState(
    String eventOptions,
    long startMillis,
    int eventsPerSecond,
    int finishedGenerationCount,
    WriteLedger.Outcomes outcomes) {

  /** Returns null if the file does not exist. */
  static @Nullable RunState readFile(Path path, String eventOptions) throws IOException {
    if (!Files.exists(path)) {
      return null;
    }
    RunState state = Json.MAPPER.readValue(Files.readAllBytes(path), RunState.class);
    if (!state.eventOptions.equals(eventOptions)) {
      throw new IllegalArgumentException(
          "--state-file %s is of a run with %s, but this run has %s"
              .formatted(path, state.eventOptions, eventOptions));
    }
    return state;
  }

  /** Replaces the file atomically, because the driver may be killed at any time. */
  void writeFile(Path path) {
    Path temporaryPath = path.resolveSibling(path.getFileName() + ".new");
    try {
      Files.write(temporaryPath, Json.MAPPER.writeValueAsBytes(this));
      Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
