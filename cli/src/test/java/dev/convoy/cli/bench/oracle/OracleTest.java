package dev.convoy.cli.bench.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import dev.convoy.cli.bench.workload.Event;
import dev.convoy.cli.bench.workload.Search;
import dev.convoy.cli.bench.workload.SearchType;
import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.model.Json;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

class OracleTest {
  // Bulk n is sent at time 10n and acknowledged at 10n + 5. Every search requires bulks 0 to 9 and
  // permits bulks 10 to 14.
  private static final int EVENT_COUNT = 20_000;
  private static final int REQUIRED_END = 10_000;
  private static final int PERMITTED_END = 15_000;
  private static final Workload WORKLOAD = Workload.createFreight(7, 1, 20);
  private static final List<Event> EVENTS =
      LongStream.range(0, EVENT_COUNT).mapToObj(WORKLOAD::createEvent).toList();
  private static final Search NOTES = new Search(getType("note_search"), 0, 11, 0);
  private static final Search DASHBOARD = new Search(getType("customer_dashboard"), 0, 0, 0);

  private final WriteLedger ledger = new WriteLedger(1000, 20);
  private final Oracle oracle = new Oracle(WORKLOAD, EVENT_COUNT);
  private boolean allowsIncomplete;

  OracleTest() {
    for (int bulk = 0; bulk < 20; bulk++) {
      ledger.recordSend(bulk, 10L * bulk);
      ledger.recordResponse(bulk, 10L * bulk + 5, new BitSet());
    }
  }

  @Test
  void acceptsEverySubsetOfOptionalEvents() {
    List<Observation> observations =
        LongStream.range(0, 300)
            .mapToObj(
                searchNumber -> {
                  Search search = WORKLOAD.createSearch(searchNumber, PERMITTED_END);
                  return createObservation(
                      search,
                      createResponse(
                          search,
                          number ->
                              number < REQUIRED_END
                                  || (number < PERMITTED_END && number % 4 < searchNumber % 5)));
                })
            .toList();
    assertThat(observations.stream().map(observation -> observation.search().type()).distinct())
        .hasSize(7);
    assertThat(findErrors(observations)).isEmpty();
  }

  @Test
  void rejectsCopyThatIsStalerThanItReports() {
    assertThat(findErrors(NOTES, createResponse(NOTES, number -> number < 7000)))
        .singleElement()
        .asString()
        .contains("missing");
    assertThat(findErrors(DASHBOARD, createResponse(DASHBOARD, number -> number < 9000)))
        .hasSize(1);
  }

  @Test
  void rejectsEventsThatWereNotYetSent() {
    assertThat(findErrors(NOTES, createResponse(NOTES, _ -> true))).hasSize(1);
  }

  @Test
  void rejectsGapThatTheTotalDoesNotReveal() {
    long newestRequired = findMatches(NOTES, number -> number < REQUIRED_END).getFirst();
    long oldestOptional = findMatches(NOTES, number -> number >= REQUIRED_END).getLast();
    ObjectNode response =
        createResponse(
            NOTES,
            number ->
                number == oldestOptional || (number < REQUIRED_END && number != newestRequired));
    assertThat(findErrors(NOTES, response))
        .singleElement()
        .asString()
        .contains("event " + newestRequired + " is missing");
  }

  @Test
  void rejectsHitsOutsideTheFilter() {
    ObjectNode response = createResponse(NOTES, number -> number < REQUIRED_END);
    long fifthTimestamp = response.at("/hits/hits/4/sort/0").asLong();
    assertThat(findErrors(new Search(NOTES.type(), 0, 12, 0), response)).hasSize(1);
    assertThat(findErrors(new Search(NOTES.type(), 0, NOTES.key(), fifthTimestamp), response))
        .hasSize(1);
  }

  static Stream<Named<Consumer<ObjectNode>>> listHitMutations() {
    return Stream.of(
        named("omitted hit", response -> getHits(response).remove(3)),
        named("duplicate hit", response -> getHits(response).set(9, getHits(response).get(8))),
        named("swapped hits", response -> getHits(response).insert(0, getHits(response).remove(1))),
        named(
            "altered source", response -> response.withObject("/hits/hits/0").putObject("_source")),
        named("low total", response -> response.withObject("/hits/total").put("value", 10)),
        named("high total", response -> response.withObject("/hits/total").put("value", 900)),
        named(
            "early lower bound",
            response -> response.withObject("/hits/total").put("relation", "gte")),
        named("no hits object", response -> response.remove("hits")));
  }

  @ParameterizedTest
  @MethodSource("listHitMutations")
  void rejectsMutatedHits(Consumer<ObjectNode> mutation) {
    assertMutationIsRejected(NOTES, mutation);
  }

  static Stream<Named<Consumer<ObjectNode>>> listAggregationMutations() {
    String interval = "/aggregations/intervals/buckets/1";
    return Stream.of(
        named(
            "omitted term",
            response -> response.withArray("/aggregations/categories/buckets").remove(0)),
        named(
            "term count off by one",
            response ->
                incrementField(response, "/aggregations/categories/buckets/0", "doc_count")),
        named(
            "interval count off by one",
            response -> incrementField(response, interval, "doc_count")),
        named("shifted interval", response -> incrementField(response, interval, "key")),
        named(
            "wrong average",
            response -> response.withObject(interval + "/average").put("value", 25)),
        named("no aggregations", response -> response.remove("aggregations")));
  }

  @ParameterizedTest
  @MethodSource("listAggregationMutations")
  void rejectsMutatedAggregations(Consumer<ObjectNode> mutation) {
    assertMutationIsRejected(DASHBOARD, mutation);
  }

  @Test
  void incompleteAnswersAreWrongUnlessAllowed() {
    ObjectNode response = createResponse(NOTES, number -> number < REQUIRED_END);
    response.putObject("_freshness").put("staleness_ms", 10).put("incomplete", true);
    assertThat(findErrors(NOTES, response)).singleElement().asString().contains("incomplete");

    allowsIncomplete = true;
    assertThat(findErrors(NOTES, response)).isEmpty();
    getHits(response).set(9, getHits(response).get(8));
    assertThat(findErrors(NOTES, response)).singleElement().asString().contains("duplicate");
  }

  @Test
  void failedItemsAreOptional() {
    long failedEvent = findMatches(NOTES, number -> number < REQUIRED_END).getFirst();
    var failedItems = new BitSet();
    failedItems.set((int) failedEvent % 1000);
    ledger.recordResponse((int) failedEvent / 1000, 1, failedItems);
    assertThat(
            findErrors(
                NOTES,
                createResponse(NOTES, number -> number < REQUIRED_END && number != failedEvent)))
        .isEmpty();
    assertThat(findErrors(NOTES, createResponse(NOTES, number -> number < REQUIRED_END))).isEmpty();
    assertThat(oracle.computeCountRange(0, ledger))
        .isEqualTo(new CountRange(EVENT_COUNT - 1, EVENT_COUNT));
  }

  @Test
  void parserReadsFreshnessAndRefusesPartialResponses() {
    assertThat(
            SearchAnswerParser.parse("{\"_freshness\":{\"staleness_ms\":180}}".getBytes(UTF_8))
                .stalenessMillis())
        .isEqualTo(180);
    assertThatThrownBy(
            () -> SearchAnswerParser.parse("{\"_shards\":{\"failed\":1}}".getBytes(UTF_8)))
        .hasMessageContaining("partial");
  }

  private void assertMutationIsRejected(Search search, Consumer<ObjectNode> mutation) {
    ObjectNode response = createResponse(search, number -> number < 12_000);
    assertThat(findErrors(search, response)).isEmpty();
    mutation.accept(response);
    assertThat(findErrors(search, response)).hasSize(1);
  }

  private List<String> findErrors(Search search, ObjectNode response) {
    return findErrors(List.of(createObservation(search, response)));
  }

  private List<String> findErrors(List<Observation> observations) {
    var errors = new CopyOnWriteArrayList<String>();
    oracle.checkObservations(observations, allowsIncomplete, errors::add);
    return errors;
  }

  private Observation createObservation(Search search, ObjectNode response) {
    return new Observation(
        search,
        SearchAnswerParser.parse(Json.MAPPER.writeValueAsBytes(response)),
        ledger,
        100,
        149);
  }

  private static SearchType getType(String name) {
    return WORKLOAD.getParameters().schema().getSearchTypes().stream()
        .filter(type -> type.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private static ArrayNode getHits(ObjectNode response) {
    return response.withArray("/hits/hits");
  }

  private static void incrementField(ObjectNode response, String pointer, String field) {
    response.withObject(pointer).put(field, response.at(pointer).path(field).asLong() + 1);
  }

  private static Event getEvent(long number) {
    return EVENTS.get((int) number);
  }

  private static List<Long> findMatches(Search search, LongPredicate isVisible) {
    return LongStream.range(0, EVENT_COUNT)
        .filter(isVisible)
        .filter(
            number ->
                search.type().keyExtractor().applyAsLong(getEvent(number)) == search.key()
                    && search.type().condition().test(getEvent(number))
                    && getEvent(number).getTimestampMillis() >= search.minTimestampMillis())
        .boxed()
        .sorted(Comparator.comparingLong(number -> -getEvent(number).getTimestampMillis()))
        .toList();
  }

  /** Answers {@code search} by scanning the visible events. */
  private static ObjectNode createResponse(Search search, LongPredicate isVisible) {
    List<Long> matches = findMatches(search, isVisible);
    ObjectNode response = Json.MAPPER.createObjectNode();
    response.withObject("/hits/total").put("value", matches.size()).put("relation", "eq");
    for (long number : matches.subList(0, Math.min(matches.size(), search.type().size()))) {
      getHits(response)
          .addObject()
          .putRawValue("_source", new RawValue(new String(WORKLOAD.encodeSource(number), UTF_8)))
          .putArray("sort")
          .add(getEvent(number).getTimestampMillis());
    }
    List<Event> events = matches.stream().map(OracleTest::getEvent).toList();
    events.stream()
        .collect(groupingBy(Event::getCategory, counting()))
        .forEach(
            (category, count) ->
                response
                    .withArray("/aggregations/categories/buckets")
                    .addObject()
                    .put("key", category)
                    .put("doc_count", count));
    events.stream()
        .collect(groupingBy(event -> event.getTimestampMillis() / 300_000 * 300_000))
        .forEach(
            (start, members) -> {
              ObjectNode average =
                  response
                      .withArray("/aggregations/intervals/buckets")
                      .addObject()
                      .put("key", start)
                      .put("doc_count", members.size())
                      .putObject("average")
                      .putNull("value");
              members.stream()
                  .mapToDouble(Event::getMetric)
                  .filter(Double::isFinite)
                  .average()
                  .ifPresent(value -> average.put("value", value));
            });
    return response;
  }
}
