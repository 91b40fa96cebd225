package dev.convoy.server.lifecycle;

import dev.convoy.model.RunningTime;
import dev.convoy.server.metadata.client.MetadataService;
import java.util.concurrent.TimeUnit;

/** Extrapolates the stored {@link RunningTime} on a node between its updates. Thread-safe. */
public final class RunningTimeEstimator {
  private record Reading(long storedMillis, long receivedNanos) {}

  private final MetadataService metadata;
  private Reading latest = new Reading(Long.MIN_VALUE, 0);

  public RunningTimeEstimator(MetadataService metadata) {
    this.metadata = metadata;
    metadata.addListener((_, _) -> updateReading());
    updateReading();
  }

  public long getMillis() {
    Reading reading = updateReading();
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - reading.receivedNanos);
    return reading.storedMillis + Math.min(elapsedMillis, RunningTime.STORE_INTERVAL_MILLIS);
  }

  private synchronized Reading updateReading() {
    long storedMillis = RunningTime.getMillis(metadata.getState().cluster());
    if (storedMillis != latest.storedMillis) {
      latest = new Reading(storedMillis, System.nanoTime());
    }
    return latest;
  }
}
