package dev.convoy.system.runner;

import java.io.PrintWriter;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;

/**
 * Writes the status, unique id, name and message of each test, and of each container that fails or
 * is skipped as a whole. Durations and stack traces go to standard output. Thread-safe.
 */
final class ResultWriter implements TestExecutionListener {
  private final PrintWriter output;
  private final Map<TestIdentifier, Long> startNanos = new ConcurrentHashMap<>();
  private volatile Throwable lastFailure;

  ResultWriter(PrintWriter output) {
    this.output = output;
  }

  @Override
  public void executionStarted(TestIdentifier test) {
    startNanos.put(test, System.nanoTime());
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    writeRow("skipped", test, reason);
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    String status =
        switch (result.getStatus()) {
          case SUCCESSFUL -> "passed";
          case ABORTED -> "skipped";
          case FAILED -> "failed";
        };
    if (test.isTest() || !status.equals("passed")) {
      writeRow(status, test, result.getThrowable().map(Throwable::toString).orElse(""));
    }
    double seconds = (System.nanoTime() - startNanos.remove(test)) / 1e9;
    System.out.printf("[%s] %s (%.1f s)%n", status, formatName(test), seconds);
    if (status.equals("failed")) {
      result.getThrowable().ifPresent(failure -> failure.printStackTrace(System.out));
      result.getThrowable().ifPresent(failure -> lastFailure = failure);
    }
  }

  /** Repeats the last failure, because the runner shows only the end of the output. */
  @Override
  public void testPlanExecutionFinished(TestPlan plan) {
    if (lastFailure != null) {
      lastFailure.printStackTrace(System.out);
    }
  }

  private void writeRow(String status, TestIdentifier test, String message) {
    output.printf(
        "%s\t%s\t%s\t%s%n",
        status, test.getUniqueId(), joinLines(formatName(test)), joinLines(message));
  }

  private static String formatName(TestIdentifier test) {
    if (test.getSource().orElse(null) instanceof MethodSource method) {
      String name = method.getClassName() + "#" + method.getMethodName();
      boolean isInvocation = !test.getDisplayName().startsWith(method.getMethodName());
      return isInvocation ? name + " " + test.getDisplayName() : name;
    }
    return test.getLegacyReportingName();
  }

  private static String joinLines(String text) {
    return text.replaceAll("\\s+", " ");
  }
}
