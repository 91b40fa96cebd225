package dev.convoy.server.copy;

/** What the disk monitor and the shard copies tell each other about free space. Thread-safe. */
public final class DiskSpace {
  private volatile boolean isExhausted;
  private volatile boolean isWriteBlocked;

  /** While this holds, the copies take no records from other nodes and do not flush. */
  public boolean isExhausted() {
    return isExhausted || isWriteBlocked;
  }

  public void setExhausted(boolean value) {
    isExhausted = value;
  }

  /**
   * Returns whether the write-ahead log or the boot waits for space, as they also do at a quota.
   */
  public boolean isWriteBlocked() {
    return isWriteBlocked;
  }

  public void setWriteBlocked(boolean value) {
    isWriteBlocked = value;
  }
}
