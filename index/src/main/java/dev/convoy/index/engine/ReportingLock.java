package dev.convoy.index.engine;

import java.util.concurrent.locks.ReentrantLock;

/** Names its owner before a thread waits for it, so that the node can raise that one's priority. */
@SuppressWarnings("serial")
final class ReportingLock extends ReentrantLock {
  private final EngineResources resources;

  ReportingLock(EngineResources resources) {
    this.resources = resources;
  }

  @Override
  public void lock() {
    if (!tryLock()) {
      resources.reportLockWait(getOwner());
      super.lock();
    }
  }
}
