package dev.convoy.server.read.local;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.protocol.read.FreshnessPromise;
import dev.convoy.protocol.read.ReadAdmission;
import dev.convoy.protocol.read.Violation;
import org.jspecify.annotations.Nullable;

/** Decides whether started copies on one node are fresh enough for a read, and words refusals. */
public record CopyAdmission(String nodeName) {
  /** {@code failure} is null if the copy may answer. */
  record Verdict(Freshness freshness, @Nullable ShardFailure failure) {}

  /** Applies to one copy, and equally to idle copies that share {@code stalenessNanos}. */
  Verdict assessCopy(
      ReadAdmission admission,
      NodeRequest<?> request,
      ShardTarget target,
      IndexInfo index,
      long stalenessNanos,
      boolean isStale) {
    FreshnessPromise promise = request.requirements().promise();
    Freshness freshness = admission.assessCopy(index, stalenessNanos, isStale, promise);
    // While the coordinator has its lease, another copy can give an unmarked answer.
    boolean answersFromLastState =
        admission.lacksLease() && promise.acceptsLastState() && !request.mayBeDeclined();
    if (!answersFromLastState && admission.mayLackRefreshedWrites(stalenessNanos)) {
      return new Verdict(
          freshness,
          createUnavailableFailure(
              target, "has not caught up since its node lost contact with the controllers"));
    }
    Violation violation = promise.findViolation(freshness);
    return new Verdict(
        freshness,
        violation == null ? null : createViolationFailure(target, violation, promise, freshness));
  }

  ShardFailure createUnavailableFailure(ShardTarget target, String condition) {
    return new ShardFailure(
        target, ConvoyException.shardUnavailable(describeCopy(condition)), true);
  }

  ShardFailure createViolationFailure(
      ShardTarget target, Violation violation, FreshnessPromise promise, Freshness freshness) {
    return createStaleFailure(
        target, violation.describe(freshness), promise.isTransient(violation, freshness));
  }

  ShardFailure createStaleFailure(ShardTarget target, String condition, boolean isTransient) {
    return new ShardFailure(
        target, new ConvoyException(ErrorCode.STALE_COPY, describeCopy(condition)), isTransient);
  }

  String describeCopy(String condition) {
    return "the copy on node [" + nodeName + "] " + condition;
  }
}
