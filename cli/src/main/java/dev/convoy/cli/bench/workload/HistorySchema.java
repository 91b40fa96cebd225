package dev.convoy.cli.bench.workload;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Freight events whose shipments live for three days, mostly in one stream, at rates spread evenly
 * from 1 to 30 events an hour.
 *
 * <p>Each stream has as many slots as its rate needs. A slot has a fixed rate and holds one
 * shipment after another, so an event remains a function of its number.
 */
final class HistorySchema extends FreightSchema {
  private static final long LIFETIME_MILLIS = Duration.ofDays(3).toMillis();
  private static final double MIN_HOURLY_RATE = 1;
  private static final double MAX_HOURLY_RATE = 30;
  private static final int OTHER_STREAM_PERCENTAGE = 5;
  private static final long SHIPMENT_ID_BOUND = 10_000_000_000L;

  private static final SearchType ONE_STREAM_LOOKUP = createLookup("shipment_timeline", 49);
  private static final SearchType ALL_STREAMS_LOOKUP = createLookup("all_streams_timeline", 1);
  private static final SearchType PREFIX_LOOKUP =
      new SearchType(
          "shipment_prefix",
          0,
          20,
          0,
          event -> ((FreightEvent) event).shipmentId / 100,
          _ -> true,
          key -> "{\"prefix\":{\"shipment_id\":\"FF%08d\"}}".formatted(key));

  private final List<SearchType> searchTypes =
      Stream.concat(
              Stream.of(ONE_STREAM_LOOKUP, ALL_STREAMS_LOOKUP, PREFIX_LOOKUP),
              super.getSearchTypes().stream().skip(1))
          .toList();

  @Override
  public String getName() {
    return "history";
  }

  @Override
  public JsonNode loadMappings() {
    return new FreightSchema().loadMappings();
  }

  @Override
  public List<SearchType> getSearchTypes() {
    return searchTypes;
  }

  @Override
  public Event createEvent(
      Workload workload, long eventNumber, long timestampMillis, SplittableRandom random) {
    int homeStream =
        workload.getStreamIndex(
            random.nextInt(100) < OTHER_STREAM_PERCENTAGE ? random.nextLong() : eventNumber);
    double slotCount =
        workload.computeHourlyRate(eventNumber, homeStream)
            * 2
            / (MIN_HOURLY_RATE + MAX_HOURLY_RATE);
    // Slots are ordered by rate, and the probability of a slot is proportional to its rate.
    double rate =
        Math.sqrt(
            random.nextDouble(
                MIN_HOURLY_RATE * MIN_HOURLY_RATE, MAX_HOURLY_RATE * MAX_HOURLY_RATE));
    long slot = (long) (slotCount * (rate - MIN_HOURLY_RATE) / (MAX_HOURLY_RATE - MIN_HOURLY_RATE));
    var slotRandom = new SplittableRandom(((long) homeStream << 40) + slot);
    long occupant =
        Math.floorDiv(
            timestampMillis
                - workload.getParameters().startMillis()
                + slotRandom.nextLong(LIFETIME_MILLIS),
            LIFETIME_MILLIS);
    return new FreightEvent(timestampMillis, slotRandom.nextLong() + occupant, random);
  }

  @Override
  public Search createSearch(
      Workload workload, SearchType type, long eventCount, SplittableRandom random) {
    Search search =
        workload.createSearchForEvent(
            type, selectEvent(workload, type, eventCount, random), eventCount);
    boolean spansAllStreams = type.equals(ALL_STREAMS_LOOKUP);
    boolean isAbsent =
        (spansAllStreams || type.equals(ONE_STREAM_LOOKUP)) && random.nextInt(10) == 0;
    return new Search(
        type,
        spansAllStreams ? Search.ALL_STREAMS : search.streamIndex(),
        isAbsent ? random.nextLong(SHIPMENT_ID_BOUND) : search.key(),
        search.minTimestampMillis());
  }

  /**
   * Selects by age, because the preload is much thinner than the live load. Without a time window,
   * a tenth of the events are live, a tenth are of any age, and the rest are up to three days old.
   */
  private static long selectEvent(
      Workload workload, SearchType type, long eventCount, SplittableRandom random) {
    long preloadCount = Math.min(eventCount, workload.getParameters().preloadCount());
    int tenth = random.nextInt(10);
    long from = 0;
    long to = preloadCount;
    if (type.windowMinutes() > 0 || tenth == 0) {
      from = workload.findPreloadedEvent(type.windowMinutes() * 60_000L);
      to = eventCount;
    } else if (tenth > 1) {
      from = workload.findPreloadedEvent(LIFETIME_MILLIS);
    }
    return from < to ? random.nextLong(from, to) : random.nextLong(Math.max(1, eventCount));
  }
}
