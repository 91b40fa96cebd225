package dev.convoy.system.history;

import static dev.convoy.system.history.RegisterOperation.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.system.history.FinalState.Copy;
import dev.convoy.system.history.FinalState.Document;
import dev.convoy.system.history.History.EventGroup;
import dev.convoy.system.history.History.Fingerprint;
import dev.convoy.system.history.History.Increment;
import dev.convoy.system.history.History.Outcome;
import dev.convoy.system.history.History.PagedRead;
import dev.convoy.system.history.History.Position;
import dev.convoy.system.history.History.Read;
import dev.convoy.system.history.History.StreamSample;
import dev.convoy.system.history.History.Write;
import dev.convoy.system.history.RegisterOperation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants one violation at a time in a correct history of events 0 to 4, one per second. */
class HistoryCheckerTest {
  private static final String STREAM = "events";
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long READ_NANOS = 5 * SECOND_NANOS;

  private final History history = new History();
  private final List<Document> leaderDocuments = new ArrayList<>();
  private List<Document> followerDocuments = leaderDocuments;
  private long counterValue = 1;
  private Map<String, String> registers = Map.of();

  @BeforeEach
  void recordCorrectHistory() {
    for (int number = 0; number < 5; number++) {
      addWrite(number, Outcome.ACKNOWLEDGED);
      leaderDocuments.add(createDocument(number, number));
    }
    addRead(Duration.ofSeconds(2), Duration.ofSeconds(2), List.of(new Event(2, STREAM)), 0, 1, 2);
    history.streamSamples().add(new StreamSample("east-0", STREAM, List.of("first", "second")));
    history.increments().add(new Increment(1, Outcome.ACKNOWLEDGED));
    history.increments().add(new Increment(2, Outcome.UNKNOWN));
  }

  @Test
  void acceptsEitherResultOfAnUnknownOutcome() {
    addWrite(5, Outcome.UNKNOWN);
    assertBrokenPromises();
    leaderDocuments.add(createDocument(5, 5));
    counterValue = 2;
    assertBrokenPromises();
  }

  @Test
  void detectsLostWrite() {
    leaderDocuments.removeLast();
    assertBrokenPromises(Promise.ACKNOWLEDGED_WRITES_SURVIVE);
  }

  @Test
  void detectsChangedSequenceNumber() {
    leaderDocuments.set(4, createDocument(4, 5));
    assertBrokenPromises(Promise.ACKNOWLEDGED_WRITES_SURVIVE);
  }

  @Test
  void detectsDuplicate() {
    leaderDocuments.add(createDocument(3, 5));
    assertBrokenPromises(Promise.NO_DUPLICATES);
  }

  @Test
  void detectsStoredWriteThatWasRefused() {
    addWrite(5, Outcome.REFUSED);
    leaderDocuments.add(createDocument(5, 5));
    assertBrokenPromises(Promise.NO_PHANTOM_WRITES);
  }

  @Test
  void detectsCorruptSource() {
    leaderDocuments.set(4, new Document(4, leaderDocuments.get(4).position(), 1, "{}"));
    assertBrokenPromises(Promise.NO_PHANTOM_WRITES);
  }

  static List<long[]> listNonPrefixes() {
    return List.of(new long[] {0, 2}, new long[] {0, 1, 1}, new long[] {0, 1, 2, 3, 4, 5});
  }

  @ParameterizedTest
  @MethodSource("listNonPrefixes")
  void detectsReadWithGapDuplicateOrUncommittedEvent(long[] eventNumbers) {
    addRead(null, null, List.of(), eventNumbers);
    assertBrokenPromises(Promise.READS_ARE_PREFIXES);
  }

  @Test
  void detectsReadOlderThanMaxStaleness() {
    addRead(Duration.ofSeconds(2), null, List.of(), 0, 1);
    assertBrokenPromises(Promise.MAX_STALENESS_HOLDS);
  }

  @Test
  void detectsMissingIndexDespiteAnIncompleteMarkWithoutAFailover() {
    history
        .reads()
        .add(
            new Read("east-0", STREAM, READ_NANOS, null, Duration.ZERO, true, List.of(), Map.of()));
    assertBrokenPromises(Promise.REPORTED_STALENESS_HOLDS);
  }

  @Test
  void detectsReadBehindItsCheckpoint() {
    addRead(null, null, List.of(new Event(2, STREAM)), 0, 1);
    assertBrokenPromises(Promise.READ_YOUR_WRITES);
  }

  static List<List<String>> listWrongBackingIndices() {
    return List.of(List.of(), List.of("second", "first"), List.of("second"));
  }

  @ParameterizedTest
  @MethodSource("listWrongBackingIndices")
  void detectsEmptyReorderedOrIncompleteStream(List<String> backingIndices) {
    history.streamSamples().add(new StreamSample("east-0", STREAM, backingIndices));
    assertBrokenPromises(Promise.STREAMS_MATCH_LEADER);
  }

  @Test
  void detectsCopyWithAnotherTerm() {
    Document last = leaderDocuments.getLast();
    followerDocuments = new ArrayList<>(leaderDocuments);
    followerDocuments.set(4, new Document(4, last.position(), 2, last.source()));
    assertBrokenPromises(Promise.COPIES_ARE_IDENTICAL);
  }

  @Test
  void detectsSecondWritableRegion() {
    leaderDocuments.add(createDocument(5, 5));
    long sentNanos = 3 * SECOND_NANOS + 10;
    history
        .writes()
        .add(
            new Write(
                new Event(5, STREAM),
                "east",
                sentNanos,
                sentNanos + 1,
                Outcome.ACKNOWLEDGED,
                null));
    assertBrokenPromises(Promise.SINGLE_WRITABLE_REGION);
  }

  @Test
  void detectsTwoSuccessfulWritesOverOneVersion() {
    history.increments().add(new Increment(1, Outcome.ACKNOWLEDGED));
    assertBrokenPromises(Promise.NO_LOST_UPDATES);
  }

  @Test
  void detectsRolledBackUpdate() {
    counterValue = 0;
    assertBrokenPromises(Promise.NO_LOST_UPDATES);
  }

  /** The register holds v1 from second 1, v2 from second 3, and nothing from second 5. */
  @ParameterizedTest
  @CsvSource({
    "0, absent, true", "0, v1, false", "0, present, false", "2, absent, false", "2, present, true",
    "3, v1, true", "3, v2, true", "4, v1, false", "6, v2, false", "6, present, false"
  })
  void detectsOutdatedDocumentRead(int second, String value, boolean isPermitted) {
    addRegisterOperation(1, Kind.WRITE, "v1", Outcome.ACKNOWLEDGED);
    addRegisterOperation(3, Kind.WRITE, "v2", Outcome.ACKNOWLEDGED);
    addRegisterOperation(5, Kind.WRITE, ABSENT, Outcome.ACKNOWLEDGED);
    addRegisterOperation(second, Kind.REALTIME_GET, value, Outcome.ACKNOWLEDGED);
    assertBrokenPromises(
        isPermitted ? new Promise[0] : new Promise[] {Promise.DOCUMENT_READS_ARE_CURRENT});
  }

  @Test
  void detectsOutdatedGetOfALeaderInARunWithAFailover() {
    addFailover();
    addRegisterOperation(1, Kind.WRITE, "v1", Outcome.ACKNOWLEDGED);
    registers = Map.of("id", "v1");
    addRegisterOperation(2, Kind.INCOMPLETE_GET, ABSENT, Outcome.ACKNOWLEDGED);
    addRegisterOperation(9, Kind.REALTIME_GET, ABSENT, Outcome.ACKNOWLEDGED);
    assertBrokenPromises();

    addRegisterOperation(2, Kind.REALTIME_GET, ABSENT, Outcome.ACKNOWLEDGED);
    assertBrokenPromises(Promise.DOCUMENT_READS_ARE_CURRENT);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3})
  void detectsAnyGapInARunWithAFailover(long omittedNumber) {
    addFailover();
    addRead(
        null,
        null,
        List.of(),
        LongStream.range(0, 5).filter(number -> number != omittedNumber).toArray());
    assertBrokenPromises(Promise.READS_ARE_PREFIXES);
  }

  @Test
  void acceptsADeletedCopyOnlyIfAnEventWasRetried() {
    addFailover();
    long number =
        LongStream.iterate(6, next -> next + 1)
            .filter(Event::hasClientId)
            .findFirst()
            .orElseThrow();
    addWrite(number, Outcome.UNKNOWN);
    addRead(null, null, List.of(), 0, 1, 2, 3, 4, number);
    assertBrokenPromises(Promise.READS_ARE_PREFIXES);

    addWrite(number, Outcome.UNKNOWN);
    assertBrokenPromises();
  }

  @Test
  void detectsLostDelete() {
    addRegisterOperation(1, Kind.WRITE, "v1", Outcome.UNKNOWN);
    addRegisterOperation(2, Kind.WRITE, "v2", Outcome.ACKNOWLEDGED);
    addRegisterOperation(3, Kind.WRITE, ABSENT, Outcome.ACKNOWLEDGED);
    registers = Map.of("id", "v1");
    assertBrokenPromises();
    registers = Map.of("id", "v2");
    assertBrokenPromises(Promise.LAST_WRITE_SURVIVES);
  }

  @Test
  void detectsPagesThatOmitEvents() {
    history.pagedReads().add(new PagedRead(history.reads().element(), Map.of()));
    assertBrokenPromises(Promise.PAGES_MATCH_SNAPSHOT);
  }

  /** East acknowledges the only attempt of event 5 after all other requests. */
  private void addFailover() {
    leaderDocuments.add(createDocument(5, 5));
    long sentNanos = 8 * SECOND_NANOS;
    history
        .writes()
        .add(
            new Write(
                new Event(5, STREAM),
                "east",
                sentNanos,
                sentNanos + 1,
                Outcome.ACKNOWLEDGED,
                null));
  }

  private void addRegisterOperation(int second, Kind kind, String value, Outcome outcome) {
    long sentNanos = second * SECOND_NANOS;
    history
        .registerOperations()
        .add(new RegisterOperation("home-0", "id", kind, value, sentNanos, sentNanos + 1, outcome));
  }

  private static Document createDocument(long number, long seqNo) {
    var position = new Position("first", seqNo, "id-" + number);
    return new Document(number, position, 1, new Event(number, STREAM).formatSource());
  }

  private void addWrite(long number, Outcome outcome) {
    long sentNanos = number * SECOND_NANOS;
    Position position = createDocument(number, number).position();
    history
        .writes()
        .add(
            new Write(
                new Event(number, STREAM), "home", sentNanos, sentNanos + 1, outcome, position));
  }

  private void addRead(
      Duration maxStaleness, Duration reported, List<Event> checkpointEvents, long... numbers) {
    Map<EventGroup, Fingerprint> fingerprints = new HashMap<>();
    for (long number : numbers) {
      fingerprints.merge(
          new EventGroup("first", Event.hasClientId(number)),
          new Fingerprint(1, Event.computeToken(number)),
          Fingerprint::add);
    }
    history
        .reads()
        .add(
            new Read(
                "east-0",
                STREAM,
                READ_NANOS,
                maxStaleness,
                reported,
                false,
                checkpointEvents,
                fingerprints));
  }

  private void assertBrokenPromises(Promise... expected) {
    var finalState =
        new FinalState(
            Map.of(STREAM, List.of("first", "second")),
            List.of(
                new Copy("home-0", "first", leaderDocuments),
                new Copy("home-0", "second", List.of())),
            List.of(new Copy("east-0", "first", followerDocuments)),
            counterValue,
            Map.of("home-0", registers));
    assertThat(HistoryChecker.findViolations(history, finalState).getBrokenPromises())
        .containsExactly(expected);
  }
}
