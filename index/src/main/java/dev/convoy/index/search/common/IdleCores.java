package dev.convoy.index.search.common;

/** Lends a search the cores that nothing else on the node needs. Thread-safe. */
public interface IdleCores {
  IdleCores NONE =
      new IdleCores() {
        @Override
        public boolean hasIdleCore() {
          return false;
        }

        @Override
        public boolean tryStartTask(Runnable task) {
          return false;
        }

        @Override
        public boolean isOversubscribed() {
          return false;
        }
      };

  /** Returns whether {@link #tryStartTask} is likely to succeed. */
  default boolean hasIdleCore() {
    return true;
  }

  /** Returns the duration below which a task is not worth another thread. */
  default long getMinTaskNanos() {
    return 150_000;
  }

  /** Starts {@code task} on another thread if a core is idle. Never queues it. */
  boolean tryStartTask(Runnable task);

  /** Returns whether a task should end early, because other work needs its core. */
  boolean isOversubscribed();
}
