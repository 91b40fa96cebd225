package dev.convoy.system.history;

import static dev.convoy.system.history.RegisterOperation.ABSENT;
import static dev.convoy.system.history.RegisterOperation.PRESENT;
import static java.util.stream.Collectors.groupingBy;

import dev.convoy.system.history.History.Outcome;
import dev.convoy.system.history.RegisterOperation.Kind;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Checks that each document is a regular register: a read reports a write that was sent before the
 * read returned, and that no acknowledged write had replaced before the read was sent.
 */
final class RegisterChecker {
  private RegisterChecker() {}

  /** {@code valuesByNode} has each copy's final documents. */
  static void checkRegisters(
      Collection<RegisterOperation> operations,
      Map<String, Map<String, String>> valuesByNode,
      Violations violations) {
    if (valuesByNode.values().stream().distinct().count() > 1) {
      violations.add(Promise.COPIES_ARE_IDENTICAL, "registers differ on " + valuesByNode.keySet());
    }
    operations.stream()
        .collect(groupingBy(RegisterOperation::id))
        .forEach(
            (id, requests) -> {
              List<RegisterOperation> writes =
                  requests.stream().filter(request -> request.kind() == Kind.WRITE).toList();
              for (RegisterOperation read : requests) {
                if (read.kind() != Kind.WRITE
                    && !isPermitted(read.value(), read.sentNanos(), read.answeredNanos(), writes)) {
                  violations.add(Promise.DOCUMENT_READS_ARE_CURRENT, read + " after " + writes);
                }
              }
              valuesByNode.forEach(
                  (node, values) -> {
                    String value = values.getOrDefault(id, ABSENT);
                    if (!isPermitted(value, Long.MAX_VALUE, Long.MAX_VALUE, writes)) {
                      violations.add(
                          Promise.LAST_WRITE_SURVIVES,
                          "%s ends with %s after %s".formatted(node, value, writes));
                    }
                  });
            });
  }

  private static boolean isPermitted(
      String value, long sentNanos, long answeredNanos, List<RegisterOperation> writes) {
    long replacedBeforeNanos =
        writes.stream()
            .filter(write -> write.outcome() == Outcome.ACKNOWLEDGED)
            .filter(write -> write.answeredNanos() < sentNanos)
            .mapToLong(RegisterOperation::sentNanos)
            .max()
            .orElse(Long.MIN_VALUE);
    return (value.equals(ABSENT) && replacedBeforeNanos == Long.MIN_VALUE)
        || writes.stream()
            .filter(write -> write.sentNanos() < answeredNanos)
            // A write with an unknown outcome may take effect at any later time.
            .filter(
                write ->
                    write.outcome() == Outcome.UNKNOWN
                        || write.answeredNanos() >= replacedBeforeNanos)
            .map(RegisterOperation::value)
            .anyMatch(
                written -> value.equals(PRESENT) ? !written.equals(ABSENT) : value.equals(written));
  }
}
