package dev.convoy.server.runtime;

import java.io.FileInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** How long a thread has run on a core, and how long it has been runnable without one. */
public record ThreadTimes(long cpuNanos, long waitNanos) {
  public static final ThreadTimes ZERO = new ThreadTimes(0, 0);

  /** Returns {@link #ZERO} on a system without Linux's scheduler statistics. */
  public static ThreadTimes readCurrentThread() {
    try (var input = new FileInputStream("/proc/thread-self/schedstat")) {
      String[] fields = new String(input.readAllBytes(), StandardCharsets.US_ASCII).split(" ", 3);
      return new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    } catch (IOException _) {
      return ZERO;
    }
  }
}
