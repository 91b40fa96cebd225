package dev.convoy.cli.bench.workload;

/** One generated document. */
public interface Event {
  long getTimestampMillis();

  /** Appends the JSON members that follow {@code @timestamp}, each preceded by a comma. */
  void appendFields(StringBuilder output);

  /** Returns the value of {@link Schema#getCategoryField}. */
  String getCategory();

  /** Returns the value of {@link Schema#getMetricField}, or NaN if the event lacks the field. */
  double getMetric();
}
