package dev.convoy.index.engine.segment.encoding;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A read on a thread that must not block, which is given up and repeated elsewhere if it would.
 * Storage code finds the calling thread's trial, and must stay consistent when that throws.
 */
public abstract class ReadTrial {
  private static final ScopedValue<ReadTrial> CURRENT = ScopedValue.newInstance();

  public static @Nullable ReadTrial findCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  /** Precedes a wait, or work that may take milliseconds. */
  public static void abortCurrent() {
    if (CURRENT.isBound()) {
      CURRENT.get().abortTrial();
    }
  }

  /** Throws if the trial has taken too long. */
  public abstract void checkDeadline();

  /** Throws. */
  public abstract void abortTrial();

  /** Makes this the calling thread's trial during {@code read}. */
  protected final <T> T runAsCurrent(Supplier<T> read) {
    return ScopedValue.where(CURRENT, this).call(read::get);
  }
}
