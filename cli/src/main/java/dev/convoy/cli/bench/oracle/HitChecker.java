package dev.convoy.cli.bench.oracle;

import dev.convoy.cli.bench.workload.Workload;
import java.util.List;

/** Checks a response's total, and the order, sources, uniqueness and completeness of its hits. */
final class HitChecker {
  /** The default of {@code track_total_hits}: larger totals may be reported as a lower bound. */
  private static final int TRACKED_TOTAL_HITS = 10_000;

  private HitChecker() {}

  /** Checks {@code observation} against {@code candidates}, which are sorted newest first. */
  static void checkHits(Workload workload, Observation observation, List<Candidate> candidates)
      throws WrongAnswerException {
    SearchAnswer answer = observation.answer();
    long[] timestamps = answer.hitTimestamps();
    int size = observation.search().type().size();
    checkPage(answer, size);
    // An event that ties with the last hit of a full page may be on the next page.
    long pageEndMillis =
        size == 0
            ? Long.MAX_VALUE
            : timestamps.length < size ? Long.MIN_VALUE : timestamps[size - 1];
    var isMatched = new boolean[timestamps.length];
    long requiredCount = 0;
    long permittedCount = 0;
    for (Candidate candidate : candidates) {
      // Beyond the page, a total that is a lower bound needs only that many candidates.
      if (!answer.isTotalExact()
          && permittedCount >= answer.totalHits()
          && candidate.timestampMillis < pageEndMillis) {
        break;
      }
      if (!candidate.isPermitted(observation)) {
        continue;
      }
      permittedCount++;
      boolean isHit =
          candidate.timestampMillis >= pageEndMillis
              && matchHit(workload, candidate, answer, isMatched);
      if (candidate.isRequired(observation)) {
        requiredCount++;
        if (!isHit && candidate.timestampMillis > pageEndMillis) {
          throw new WrongAnswerException(
              "event " + candidate.eventNumber + " is missing from the hits");
        }
      }
    }
    for (int index = 0; index < isMatched.length; index++) {
      if (!isMatched[index]) {
        throw new WrongAnswerException("hit " + index + " is a duplicate or not a matching event");
      }
    }
    long minTotal = answer.isTotalExact() ? requiredCount : TRACKED_TOTAL_HITS;
    var expected = new CountRange(minTotal, permittedCount);
    if (!expected.contains(answer.totalHits())) {
      throw new WrongAnswerException(
          "hits.total is " + answer.totalHits() + ", expected " + expected);
    }
  }

  private static void checkPage(SearchAnswer answer, int size) throws WrongAnswerException {
    long[] timestamps = answer.hitTimestamps();
    if (timestamps.length != Math.min(size, answer.totalHits())) {
      throw new WrongAnswerException(
          timestamps.length + " hits for size " + size + " and hits.total " + answer.totalHits());
    }
    for (int index = 1; index < timestamps.length; index++) {
      if (timestamps[index] > timestamps[index - 1]) {
        throw new WrongAnswerException("hit " + index + " is out of order");
      }
    }
  }

  private static boolean matchHit(
      Workload workload, Candidate candidate, SearchAnswer answer, boolean[] isMatched) {
    for (int index = 0; index < isMatched.length; index++) {
      if (!isMatched[index]
          && answer.hitTimestamps()[index] == candidate.timestampMillis
          && answer.hitChecksums()[index] == candidate.getChecksum(workload)) {
        isMatched[index] = true;
        return true;
      }
    }
    return false;
  }
}
