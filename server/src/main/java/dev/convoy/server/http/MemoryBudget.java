package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that one class of requests holds. Thread-safe. */
public final class MemoryBudget {
  private final String name;
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(String name, long limitBytes) {
    this.name = name;
    this.limitBytes = limitBytes;
  }

  public static MemoryBudget ofHeapPercent(String name, int percent) {
    return new MemoryBudget(name, Runtime.getRuntime().maxMemory() / 100 * percent);
  }

  /** Reserves {@code bytes}, or throws a 429 and reserves nothing. */
  public void reserve(long bytes) {
    long previous = usedBytes.getAndUpdate(used -> used + bytes > limitBytes ? used : used + bytes);
    if (previous + bytes > limitBytes) {
      throw ConvoyException.overloaded(
          "[%s] in flight hold %d of %d bytes and this request needs %d more; retry later"
              .formatted(name, previous, limitBytes, bytes));
    }
  }

  public void release(long bytes) {
    usedBytes.addAndGet(-bytes);
  }

  public String getName() {
    return name;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }
}
