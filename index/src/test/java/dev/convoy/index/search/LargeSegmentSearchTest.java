package dev.convoy.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.search.common.AmortizedEntry;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchResources;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.Json;
import dev.convoy.model.WriteItem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Compares the plans that only large segments use, such as column sketches, with a linear scan. */
final class LargeSegmentSearchTest {
  private static final int DOCUMENT_COUNT = 100_003;
  private static final int SEARCH_COUNT = 600;
  private static final int HIT_COUNT = 10;
  private static final String MAPPING =
      """
      {'properties':{'@timestamp':{'type':'date'},'tag':{'type':'keyword'},'wide':{'type':'long'},
      'skewed':{'type':'long'},'sparse':{'type':'long'},'array':{'type':'long'}}}
      """;

  private final Random random = new Random(1);
  private final SearchResources resources = SearchResources.createUnlimited();
  private final List<Event> events =
      IntStream.range(0, DOCUMENT_COUNT).mapToObj(this::generateEvent).toList();

  @TempDir Path directory;

  private record Event(
      int number, String tag, long wide, long skewed, List<Long> sparse, List<Long> array) {
    long getTimestamp() {
      return SearchableShard.NOW_MILLIS + number;
    }
  }

  private record Clause(String json, Predicate<Event> predicate) {}

  @ParameterizedTest
  @ValueSource(strings = {"unsealed", "sealed", "sorted"})
  void conjunctionsMatchBeforeAndAfterSketchesAreBuilt(String state) throws IOException {
    try (SearchableShard shard = createShard(state)) {
      for (int index = 0; index < SEARCH_COUNT; index++) {
        Clause time = generateRange("@timestamp", event -> List.of(event.getTimestamp()));
        List<Clause> clauses = List.of(time, generateClause(), generateClause());
        String filters = clauses.stream().map(Clause::json).toList().toString();
        String body =
            ("{'query':{'bool':{'filter':%s}},'track_total_hits':true,"
                    + "'sort':[{'skewed':'%s'},{'@timestamp':'asc'}]}")
                .formatted(filters, index % 2 == 0 ? "asc" : "desc");
        Comparator<Event> order = Comparator.comparingLong(Event::skewed);
        List<Event> expected =
            events.stream()
                .filter(event -> clauses.stream().allMatch(clause -> clause.predicate.test(event)))
                .sorted(index % 2 == 0 ? order : order.reversed())
                .toList();

        JsonNode response = searchShard(shard, body);

        assertThat(response.at("/hits/total/value").asInt()).as(body).isEqualTo(expected.size());
        assertHits(response, expected, body);
      }
      // A sketch takes a byte per document, and the offsets of the arrays take three.
      assertThat(resources.cache().getUsedBytes()).isGreaterThan(7L * DOCUMENT_COUNT);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"unsealed", "sorted"})
  void constantScoresRankAsTheThresholdRises(String state) throws IOException {
    try (SearchableShard shard = createShard(state)) {
      for (int index = 0; index < SEARCH_COUNT / 8; index++) {
        List<String> alternatives = new ArrayList<>();
        ToIntFunction<Event> score = _ -> 0;
        for (int count = random.nextInt(2, 12); count > 0; count--) {
          Clause clause = random.nextBoolean() ? generateTerms() : generateClause();
          int boost = random.nextInt(1, 6);
          alternatives.add(
              "{'constant_score':{'filter':%s,'boost':%d}}".formatted(clause.json, boost));
          ToIntFunction<Event> previous = score;
          score = event -> previous.applyAsInt(event) + (clause.predicate.test(event) ? boost : 0);
        }
        String body = "{'query':{'bool':{'should':%s}}}".formatted(alternatives);
        int[] scores = events.stream().mapToInt(score).toArray();
        List<Event> expected =
            events.stream()
                .filter(event -> scores[event.number] > 0)
                .sorted(Comparator.comparingInt(event -> -scores[event.number]))
                .toList();

        assertHits(searchShard(shard, body), expected, body);
      }
    }
  }

  @Test
  void eachBuildOfACacheEntryFollowsSearchesOfTheSameCost() throws IOException {
    try (SearchableShard shard = SearchableShard.open(directory);
        ShardSnapshot snapshot = shard.engine().acquireSnapshot();
        SearchBudget parent = createBudget();
        SearchBudget budget = parent.createShardChild(snapshot)) {
      var buildCount = new AtomicInteger();
      Supplier<Integer> builder = buildCount::incrementAndGet;
      var entry = new AmortizedEntry<>("small", Integer.class, 100, 1, budget);
      for (int expected = 1; expected <= 2; expected++) {
        assertThat(entry.findOrBuild(100, builder)).isNull();
        assertThat(entry.findOrBuild(1, builder)).isEqualTo(expected);
        assertThat(entry.findOrBuild(1_000, builder)).isEqualTo(expected);
        resources.cache().removeShard(snapshot.getShardId());
        assertThat(entry.findValue()).isNull();
      }

      long oversizedBytes = resources.cache().getMaxEntryBytes() + 1;
      var oversized = new AmortizedEntry<>("large", Integer.class, 100, oversizedBytes, budget);
      assertThat(oversized.findOrBuild(1_000, builder)).isNull();
    }
  }

  private static void assertHits(JsonNode response, List<Event> expected, String body) {
    assertThat(response.at("/hits/hits").findValuesAsString("_id"))
        .as(body)
        .isEqualTo(expected.stream().limit(HIT_COUNT).map(event -> "e" + event.number).toList());
  }

  private SearchBudget createBudget() {
    return new SearchBudget(resources, System.nanoTime() + TimeUnit.HOURS.toNanos(1), () -> false);
  }

  private JsonNode searchShard(SearchableShard shard, String body) throws IOException {
    SearchRequest request =
        FieldResolver.resolveFields(
            SearchRequest.parse(Json.MAPPER.readTree(InMemoryShard.toJson(body)), 0, null),
            List.of(shard.index()));
    try (SearchBudget budget = createBudget();
        ShardSnapshot snapshot = shard.engine().acquireSnapshot()) {
      var execution = new SearchExecution(request.withCache(false), budget);
      execution.searchShard(shard.index(), snapshot);
      return SearchableShard.renderResult(request, execution.finish(), budget);
    }
  }

  private SearchableShard createShard(String state) throws IOException {
    SearchableShard shard = SearchableShard.openWithMapping(directory, MAPPING);
    for (int from = 0; from < DOCUMENT_COUNT; from += 10_000) {
      shard.writeItems(
          events.subList(from, Math.min(from + 10_000, DOCUMENT_COUNT)).stream()
              .map(LargeSegmentSearchTest::createItem)
              .toList());
    }
    shard.engine().forceMerge(1);
    if (!state.equals("unsealed")) {
      SealedSearchTest.sealShard(shard, state.equals("sorted") ? "tag" : null, false);
    }
    return shard;
  }

  private static WriteItem createItem(Event event) {
    return InMemoryShard.createItem(
        WriteItem.Type.INDEX,
        "e" + event.number,
        "{'@timestamp':%d,'tag':'%s','wide':%d,'skewed':%d,'sparse':%s,'array':%s}"
            .formatted(
                event.getTimestamp(),
                event.tag,
                event.wide,
                event.skewed,
                event.sparse,
                event.array));
  }

  private Event generateEvent(int number) {
    long[] wideValues = {Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong()};
    return new Event(
        number,
        generateTag(),
        wideValues[Math.min(random.nextInt(40), 2)],
        random.nextInt(10) == 0 ? random.nextLong(-500, 500) : random.nextLong(3),
        generateValues(random.nextInt(3) / 2),
        generateValues(random.nextInt(4)));
  }

  private List<Long> generateValues(int count) {
    return LongStream.generate(() -> random.nextLong(100_000)).limit(count).boxed().toList();
  }

  private String generateTag() {
    return "t" + (int) (600 * Math.pow(random.nextDouble(), 6));
  }

  private Clause generateClause() {
    return switch (random.nextInt(6)) {
      case 0 -> generateRange("wide", event -> List.of(event.wide));
      case 1 -> generateRange("skewed", event -> List.of(event.skewed));
      case 2 -> generateRange("sparse", Event::sparse);
      case 3 -> generateRange("array", Event::array);
      case 4 -> generateTerms();
      default -> {
        Clause excluded = generateClause();
        yield new Clause(
            "{'bool':{'must_not':%s}}".formatted(excluded.json), excluded.predicate.negate());
      }
    };
  }

  private Clause generateTerms() {
    List<String> tags =
        IntStream.rangeClosed(0, random.nextInt(3)).mapToObj(_ -> generateTag()).toList();
    return new Clause(
        "{'terms':{'tag':['%s']}}".formatted(String.join("','", tags)),
        event -> tags.contains(event.tag));
  }

  /** Each end is a value of the field, or open. */
  private Clause generateRange(String field, Function<Event, List<Long>> values) {
    long[] ends =
        random
            .ints(0, DOCUMENT_COUNT)
            .mapToObj(number -> values.apply(events.get(number)))
            .flatMapToLong(list -> list.stream().mapToLong(Long::longValue))
            .limit(2)
            .toArray();
    Arrays.sort(ends);
    int openEnd = random.nextInt(3);
    String bounds =
        List.of("'lte':%2$d", "'gte':%1$d", "'gte':%1$d,'lte':%2$d")
            .get(openEnd)
            .formatted(ends[0], ends[1]);
    long min = openEnd == 0 ? Long.MIN_VALUE : ends[0];
    long max = openEnd == 1 ? Long.MAX_VALUE : ends[1];
    return new Clause(
        "{'range':{'%s':{%s}}}".formatted(field, bounds),
        event -> values.apply(event).stream().anyMatch(value -> value >= min && value <= max));
  }
}
