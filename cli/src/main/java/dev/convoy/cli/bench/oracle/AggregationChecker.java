package dev.convoy.cli.bench.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the {@code terms}, {@code date_histogram} and {@code avg} aggregations of a response. */
final class AggregationChecker {
  private static final long INTERVAL_MILLIS = 300_000;

  /** Covers the rounding of source values to a {@code float} field. */
  private static final double AVERAGE_TOLERANCE = 1e-4;

  private final Map<String, Bucket> categories = new HashMap<>();
  private final Map<Long, Bucket> intervals = new HashMap<>();

  private AggregationChecker() {}

  static void checkAggregations(Observation observation, List<Candidate> candidates)
      throws WrongAnswerException {
    var checker = new AggregationChecker();
    for (Candidate candidate : candidates) {
      if (candidate.isPermitted(observation)) {
        boolean isRequired = candidate.isRequired(observation);
        long startMillis = candidate.timestampMillis / INTERVAL_MILLIS * INTERVAL_MILLIS;
        checker
            .categories
            .computeIfAbsent(candidate.category, _ -> new Bucket())
            .add(isRequired, Double.NaN);
        checker
            .intervals
            .computeIfAbsent(startMillis, _ -> new Bucket())
            .add(isRequired, candidate.metric);
      }
    }
    checker.checkAnswer(observation.answer());
  }

  private void checkAnswer(SearchAnswer answer) throws WrongAnswerException {
    Map<Long, Long> intervalCounts = new HashMap<>();
    answer
        .intervals()
        .forEach(
            interval -> intervalCounts.merge(interval.startMillis(), interval.count(), Long::sum));
    long categorySum = checkCounts(categories, answer.categoryCounts());
    long intervalSum = checkCounts(intervals, intervalCounts);
    if (categorySum != intervalSum
        || (answer.isTotalExact() && categorySum != answer.totalHits())) {
      throw new WrongAnswerException(
          "bucket sums "
              + categorySum
              + " and "
              + intervalSum
              + " disagree with each other or with hits.total "
              + answer.totalHits());
    }
    for (SearchAnswer.Interval interval : answer.intervals()) {
      if (!intervals.getOrDefault(interval.startMillis(), new Bucket()).permitsAverage(interval)) {
        throw new WrongAnswerException("wrong average in " + interval);
      }
    }
  }

  /** Checks every expected and every reported bucket, and returns the sum of the counts. */
  private static <K> long checkCounts(Map<K, Bucket> expected, Map<K, Long> actual)
      throws WrongAnswerException {
    actual.keySet().forEach(key -> expected.putIfAbsent(key, new Bucket()));
    long sum = 0;
    for (Map.Entry<K, Bucket> entry : expected.entrySet()) {
      long count = actual.getOrDefault(entry.getKey(), 0L);
      var range = new CountRange(entry.getValue().requiredCount, entry.getValue().permittedCount);
      if (!range.contains(count)) {
        throw new WrongAnswerException(
            "bucket " + entry.getKey() + " has doc_count " + count + ", expected " + range);
      }
      sum += count;
    }
    return sum;
  }

  private static final class Bucket {
    private final List<Double> optionalMetrics = new ArrayList<>();
    private long requiredCount;
    private long permittedCount;
    private long requiredMetricCount;
    private double requiredMetricSum;

    void add(boolean isRequired, double metric) {
      permittedCount++;
      requiredCount += isRequired ? 1 : 0;
      if (Double.isNaN(metric)) {
        return;
      }
      if (isRequired) {
        requiredMetricCount++;
        requiredMetricSum += metric;
      } else {
        optionalMetrics.add(metric);
      }
    }

    boolean permitsAverage(SearchAnswer.Interval interval) {
      if (Double.isNaN(interval.average())) {
        return requiredMetricCount == 0;
      }
      optionalMetrics.sort(null);
      // For each number of optional values included, the smallest and largest give the extremes.
      long maxIncludedCount = Math.min(optionalMetrics.size(), interval.count() - requiredCount);
      double minSum = requiredMetricSum;
      double maxSum = requiredMetricSum;
      for (int includedCount = 0; ; includedCount++) {
        long count = requiredMetricCount + includedCount;
        if (count > 0
            && interval.average() >= minSum / count - AVERAGE_TOLERANCE
            && interval.average() <= maxSum / count + AVERAGE_TOLERANCE) {
          return true;
        }
        if (includedCount >= maxIncludedCount) {
          return false;
        }
        minSum += optionalMetrics.get(includedCount);
        maxSum += optionalMetrics.get(optionalMetrics.size() - 1 - includedCount);
      }
    }
  }
}
