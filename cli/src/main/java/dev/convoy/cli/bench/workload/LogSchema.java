package dev.convoy.cli.bench.workload;

import static dev.convoy.cli.bench.workload.Decimals.appendPadded;
import static dev.convoy.cli.bench.workload.Decimals.appendScaled;
import static dev.convoy.cli.bench.workload.SearchType.formatMatch;
import static dev.convoy.cli.bench.workload.SearchType.formatTerm;
import static dev.convoy.cli.bench.workload.SearchType.getFirstWord;

import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/**
 * HTTP service logs. Unlike freight events they have an incompressible unique keyword, arrays,
 * doubles and term queries on a numeric field.
 */
final class LogSchema implements Schema {
  private static final List<String> METHODS = List.of("GET", "GET", "GET", "POST", "PUT", "DELETE");
  private static final List<String> RESOURCES =
      List.of("orders", "carts", "invoices", "products", "sessions", "reviews", "payments");
  private static final List<String> OUTCOMES =
      List.of(
          "served from cache",
          "fetched from database",
          "forwarded to upstream",
          "retried after timeout",
          "validated against policy");
  private static final List<String> TAGS = List.of("canary", "mobile", "internal", "beta", "batch");
  private static final List<SearchType> SEARCH_TYPES =
      List.of(
          new SearchType(
              "user_activity",
              45,
              20,
              0,
              event -> asLog(event).userId(),
              _ -> true,
              key -> "{\"term\":{\"user_id\":" + key + "}}"),
          new SearchType(
              "host_tail",
              25,
              10,
              5,
              event -> asLog(event).host(),
              _ -> true,
              key -> formatTerm("host", "host-", key, 4)),
          new SearchType(
              "service_errors",
              20,
              20,
              15,
              event -> asLog(event).getService(),
              event -> asLog(event).status() >= 500,
              key ->
                  formatTerm("service", "service-", key, 3)
                      + ",{\"range\":{\"http.status\":{\"gte\":500}}}"),
          new SearchType(
              "message_search",
              7,
              10,
              5,
              event -> asLog(event).messageIndex(),
              _ -> true,
              key ->
                  formatMatch(
                      "message",
                      getResource((int) key) + " " + getFirstWord(getOutcome((int) key)))),
          new SearchType(
              "host_dashboard",
              3,
              0,
              60,
              event -> asLog(event).host(),
              _ -> true,
              key -> formatTerm("host", "host-", key, 4)));

  private final ZipfSampler users = new ZipfSampler(500_000, 0.7);

  @Override
  public String getName() {
    return "logs";
  }

  @Override
  public Event createEvent(
      Workload workload, long eventNumber, long timestampMillis, SplittableRandom random) {
    int percentile = random.nextInt(100);
    return new LogEvent(
        timestampMillis,
        new SplittableRandom(users.sampleRank(random)).nextLong(1L << 40),
        random.nextInt(2_000),
        percentile < 90
            ? 200
            : percentile < 97 ? random.nextInt(400, 405) : random.nextInt(500, 504),
        (int) (random.nextExponential() * 40_000),
        random.nextInt(RESOURCES.size() * OUTCOMES.size()),
        random.nextLong());
  }

  @Override
  public List<SearchType> getSearchTypes() {
    return SEARCH_TYPES;
  }

  @Override
  public String getCategoryField() {
    return "level";
  }

  @Override
  public String getMetricField() {
    return "duration_ms";
  }

  private static LogEvent asLog(Event event) {
    return (LogEvent) event;
  }

  private static String getResource(int messageIndex) {
    return RESOURCES.get(messageIndex / OUTCOMES.size());
  }

  private static String getOutcome(int messageIndex) {
    return OUTCOMES.get(messageIndex % OUTCOMES.size());
  }

  private record LogEvent(
      long timestampMillis,
      long userId,
      int host,
      int status,
      int durationMicros,
      int messageIndex,
      long detailSeed)
      implements Event {
    int getService() {
      return host / 20;
    }

    @Override
    public long getTimestampMillis() {
      return timestampMillis;
    }

    @Override
    public String getCategory() {
      return status >= 500 ? "error" : status >= 400 ? "warn" : "info";
    }

    @Override
    public double getMetric() {
      return durationMicros / 1000.0;
    }

    @Override
    public void appendFields(StringBuilder output) {
      var random = new SplittableRandom(detailSeed);
      output.append(",\"trace_id\":\"").append(HexFormat.of().toHexDigits(random.nextLong()));
      output.append(HexFormat.of().toHexDigits(random.nextLong()));
      output.append("\",\"level\":\"").append(getCategory());
      appendPadded(output.append("\",\"service\":\"service-"), getService(), 3);
      appendPadded(output.append("\",\"host\":\"host-"), host, 4);
      output.append("\",\"user_id\":").append(userId).append(",\"tags\":[\"production\"");
      for (String tag : TAGS) {
        if (random.nextInt(4) == 0) {
          output.append(",\"").append(tag).append('"');
        }
      }
      output
          .append("],\"http\":{\"method\":\"")
          .append(METHODS.get(random.nextInt(METHODS.size())));
      output.append("\",\"path\":\"/api/v2/").append(getResource(messageIndex));
      output.append('/').append(random.nextInt(100_000)).append("\",\"status\":").append(status);
      output.append(",\"response_bytes\":").append((long) (random.nextExponential() * 8_000));
      appendScaled(output.append("},\"duration_ms\":"), durationMicros, 3);
      output.append(",\"message\":\"Request for ").append(getResource(messageIndex));
      output.append(' ').append(getOutcome(messageIndex));
      output.append(" on worker ").append(random.nextInt(64)).append('"');
    }
  }
}
