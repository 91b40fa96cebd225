package dev.convoy.cli.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.model.Json;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * An unbounded sequence of events and searches. Each is a pure function of the parameters and its
 * number, so the oracle regenerates events instead of storing them. Thread-safe.
 */
public final class Workload {
  private static final int VOCABULARY_SIZE = 20_000;

  /**
   * Defines a workload.
   *
   * @param streamPrefix streams are named {@code streamPrefix-000} and so on
   * @param startMillis the nominal time of the first event after the preloaded ones
   * @param eventsPerSecond spaces the timestamps from {@code startMillis} on
   * @param preloadCount the number of events spread over {@code preloadMillis} before the start
   * @param minEventBytes shorter events are extended with a text field
   */
  public record Parameters(
      Schema schema,
      long seed,
      String streamPrefix,
      int streamCount,
      long startMillis,
      double eventsPerSecond,
      long preloadCount,
      long preloadMillis,
      boolean hasClientIds,
      int minEventBytes) {}

  private final Parameters parameters;
  private final long eventSeed;
  private final long searchSeed;
  private final ZipfSampler streams;
  private final List<String> streamNames;
  private final ZipfSampler words = new ZipfSampler(VOCABULARY_SIZE, 1.0);
  private final List<String> vocabulary =
      IntStream.range(0, VOCABULARY_SIZE).mapToObj(Workload::createWord).toList();

  public Workload(Parameters parameters) {
    this.parameters = parameters;
    var random = new SplittableRandom(parameters.seed());
    eventSeed = random.nextLong();
    searchSeed = random.nextLong();
    streams = new ZipfSampler(parameters.streamCount(), 1.0);
    streamNames =
        IntStream.range(0, parameters.streamCount())
            .mapToObj(
                index -> String.format(Locale.ROOT, "%s-%03d", parameters.streamPrefix(), index))
            .toList();
  }

  /** Returns the reference workload on streams {@code freight-*}, with timestamps from now on. */
  public static Workload createFreight(long seed, int streamCount, double eventsPerSecond) {
    return new Workload(
        new Parameters(
            new FreightSchema(),
            seed,
            "freight",
            streamCount,
            System.currentTimeMillis(),
            eventsPerSecond,
            0,
            0,
            false,
            0));
  }

  public Parameters getParameters() {
    return parameters;
  }

  public List<String> getStreamNames() {
    return streamNames;
  }

  /** Returns the body of {@code PUT /_index_template/NAME}. */
  public String formatIndexTemplate(Map<String, String> indexSettings) {
    ObjectNode body = Json.MAPPER.createObjectNode();
    body.putArray("index_patterns").add(parameters.streamPrefix() + "-*");
    body.putObject("data_stream");
    ObjectNode template = body.putObject("template");
    indexSettings.forEach(template.putObject("settings")::put);
    template.set("mappings", parameters.schema().loadMappings());
    return body.toString();
  }

  public int getStreamIndex(long eventNumber) {
    return streams.sampleRank(createRandom(eventNumber, 0));
  }

  /**
   * Creates an event. Most are up to 2 s older than their nominal time, and 1% up to 10 minutes.
   */
  public Event createEvent(long eventNumber) {
    SplittableRandom random = createRandom(eventNumber, 1);
    int delayMillis = random.nextInt(random.nextInt(100) == 0 ? 600_000 : 2_000);
    return parameters
        .schema()
        .createEvent(this, eventNumber, getNominalMillis(eventNumber) - delayMillis, random);
  }

  public byte[] encodeSource(long eventNumber) {
    var output = new StringBuilder(512);
    appendSource(output, eventNumber);
    return output.toString().getBytes(UTF_8);
  }

  /** Returns the body of a {@code POST /_bulk} with consecutive events, mixed over the streams. */
  public byte[] encodeBulk(long firstEventNumber, int eventCount) {
    var output = new StringBuilder(eventCount * (480 + parameters.minEventBytes()));
    for (long number = firstEventNumber; number < firstEventNumber + eventCount; number++) {
      output.append("{\"create\":{\"_index\":\"").append(streamNames.get(getStreamIndex(number)));
      if (parameters.hasClientIds()) {
        SplittableRandom random = createRandom(number, 2);
        output.append("\",\"_id\":\"").append(new UUID(random.nextLong(), random.nextLong()));
      }
      appendSource(output.append("\"}}\n"), number);
      output.append('\n');
    }
    return output.toString().getBytes(UTF_8);
  }

  /** Creates a search of the schema's mix, for the first {@code eventCount} events. */
  public Search createSearch(long searchNumber, long eventCount) {
    return createSearch(searchNumber, eventCount, null);
  }

  /** Creates a search of {@code type}, or of the schema's mix if that is null. */
  public Search createSearch(long searchNumber, long eventCount, @Nullable SearchType type) {
    var random = new SplittableRandom(searchSeed + searchNumber);
    return parameters
        .schema()
        .createSearch(
            this, type == null ? selectSearchType(random.nextInt(100)) : type, eventCount, random);
  }

  /** Returns the events per hour of a stream, at the time of an event. */
  double computeHourlyRate(long eventNumber, int streamIndex) {
    return 3_600_000 / getIntervalMillis(eventNumber) * streams.getProbability(streamIndex);
  }

  /** Returns the first event that is at most {@code ageMillis} old when the preload ends. */
  long findPreloadedEvent(long ageMillis) {
    return Math.max(0, parameters.preloadCount() - (long) (ageMillis / getIntervalMillis(0)));
  }

  Search createSearchForEvent(SearchType type, long eventNumber, long eventCount) {
    return new Search(
        type,
        getStreamIndex(eventNumber),
        type.keyExtractor().applyAsLong(createEvent(eventNumber)),
        type.windowMinutes() == 0
            ? 0
            : getNominalMillis(eventCount) - type.windowMinutes() * 60_000L);
  }

  public String formatSearchPath(int streamIndex) {
    String target =
        streamIndex == Search.ALL_STREAMS
            ? parameters.streamPrefix() + "-*"
            : streamNames.get(streamIndex);
    return "/" + target + "/_search";
  }

  public String formatSearchBody(Search search) {
    String filters = search.type().filterFormatter().apply(search.key());
    if (search.minTimestampMillis() != 0) {
      filters +=
          ",{\"range\":{\"@timestamp\":{\"gte\":\""
              + Instant.ofEpochMilli(search.minTimestampMillis())
              + "\"}}}";
    }
    return formatRequest(filters, search.type().size());
  }

  /** Returns a selective search whose hits include the given event once it is visible. */
  public String formatProbeBody(long eventNumber) {
    Event event = createEvent(eventNumber);
    SearchType type = parameters.schema().getSearchTypes().getFirst();
    Instant timestamp = Instant.ofEpochMilli(event.getTimestampMillis());
    return formatRequest(
        type.filterFormatter().apply(type.keyExtractor().applyAsLong(event))
            + ",{\"range\":{\"@timestamp\":{\"gte\":\"%s\",\"lte\":\"%s\"}}}"
                .formatted(timestamp, timestamp),
        100);
  }

  private String formatRequest(String filters, int size) {
    String prefix = "{\"size\":" + size + ",\"query\":{\"bool\":{\"filter\":[" + filters + "]}},";
    if (size > 0) {
      return prefix + "\"sort\":[{\"@timestamp\":\"desc\"}]}";
    }
    return prefix
        + """
        "aggs":{"categories":{"terms":{"field":"%s"}},\
        "intervals":{"date_histogram":{"field":"@timestamp","fixed_interval":"5m"},\
        "aggs":{"average":{"avg":{"field":"%s"}}}}}}\
        """
            .formatted(
                parameters.schema().getCategoryField(), parameters.schema().getMetricField());
  }

  private SearchType selectSearchType(int percentile) {
    int cumulativePercentage = 0;
    for (SearchType type : parameters.schema().getSearchTypes()) {
      cumulativePercentage += type.percentage();
      if (percentile < cumulativePercentage) {
        return type;
      }
    }
    throw new IllegalStateException("search percentages add up to " + cumulativePercentage);
  }

  private void appendSource(StringBuilder output, long eventNumber) {
    int minLength = output.length() + parameters.minEventBytes();
    Event event = createEvent(eventNumber);
    output.append("{\"@timestamp\":\"");
    DateTimeFormatter.ISO_INSTANT.formatTo(
        Instant.ofEpochMilli(event.getTimestampMillis()), output);
    event.appendFields(output.append('"'));
    if (output.length() < minLength) {
      SplittableRandom random = createRandom(eventNumber, 3);
      output.append(",\"details\":\"note");
      while (output.length() < minLength) {
        output.append(' ').append(vocabulary.get(words.sampleRank(random)));
      }
      output.append('"');
    }
    output.append('}');
  }

  private long getNominalMillis(long eventNumber) {
    long offset = eventNumber - parameters.preloadCount();
    return parameters.startMillis() + (long) (offset * getIntervalMillis(eventNumber));
  }

  private double getIntervalMillis(long eventNumber) {
    return eventNumber < parameters.preloadCount()
        ? (double) parameters.preloadMillis() / parameters.preloadCount()
        : 1000 / parameters.eventsPerSecond();
  }

  /** Returns one of an event's four independent random sequences. */
  private SplittableRandom createRandom(long eventNumber, int sequenceIndex) {
    return new SplittableRandom(eventSeed + eventNumber * 4 + sequenceIndex);
  }

  private static String createWord(int rank) {
    var random = new SplittableRandom(rank);
    int[] letters = random.ints(random.nextInt(3, 10), 'a', 'z' + 1).toArray();
    return new String(letters, 0, letters.length);
  }
}
