package dev.convoy.server.runtime;

import dev.convoy.server.monitor.MonitorRegistry;

/** Budgets and executors for components that a test starts without a node. */
public final class TestRuntime {
  private TestRuntime() {}

  public static HeapBudgets createBudgets() {
    return new HeapBudgets(2L << 30);
  }

  public static NodeExecutors createExecutors() {
    return new NodeExecutors(new MonitorRegistry("test", "test"));
  }
}
