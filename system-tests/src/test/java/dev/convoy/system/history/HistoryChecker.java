package dev.convoy.system.history;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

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
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;

/** Checks a history against each {@link Promise}. It shares no code with the server. */
public final class HistoryChecker {
  private final History history;
  private final FinalState finalState;
  private final Violations violations = new Violations();
  private final List<Write> acknowledgedWrites;
  private final boolean leaderChanged;
  private final List<LeadershipPeriod> leadershipPeriods;

  /** The events that two leaders may both have stored, by stream. A merge deletes one copy. */
  private final Map<String, Long> retriedEventCounts;

  private final Map<Long, Document> storedEvents = new HashMap<>();
  private final Map<String, ShardHistory> shardsByIndex = new HashMap<>();

  private HistoryChecker(History history, FinalState finalState) {
    this.history = history;
    this.finalState = finalState;
    acknowledgedWrites =
        history.writes().stream().filter(write -> write.outcome() == Outcome.ACKNOWLEDGED).toList();
    leaderChanged = acknowledgedWrites.stream().map(Write::region).distinct().count() > 1;
    Map<Long, Long> acknowledgedNanos = new HashMap<>();
    for (Write write : acknowledgedWrites) {
      acknowledgedNanos.merge(write.event().number(), write.answeredNanos(), Math::min);
    }
    for (Copy copy : finalState.leaderCopies()) {
      shardsByIndex.put(copy.index(), new ShardHistory(copy.documents(), acknowledgedNanos));
    }
    leadershipPeriods = LeadershipPeriod.listPeriods(acknowledgedWrites);
    Set<Event> sentEvents = new HashSet<>();
    retriedEventCounts =
        history.writes().stream()
            .filter(write -> leaderChanged && write.outcome() != Outcome.REFUSED)
            .map(Write::event)
            .filter(event -> !sentEvents.add(event))
            .collect(groupingBy(Event::stream, counting()));
  }

  public static Violations findViolations(History history, FinalState finalState) {
    HistoryChecker checker = new HistoryChecker(history, finalState);
    checker.indexStoredEvents();
    checker.checkStoredEventsWereSent();
    checker.acknowledgedWrites.forEach(checker::checkWriteSurvived);
    history.reads().forEach(checker::checkRead);
    history.streamSamples().forEach(checker::checkStreamSample);
    checker.checkCopiesAreIdentical();
    checker.checkSingleWritableRegion();
    checker.checkIncrements();
    checker.checkRegisters();
    history.pagedReads().forEach(checker::checkPagedRead);
    return checker.violations;
  }

  private void indexStoredEvents() {
    for (Copy copy : finalState.leaderCopies()) {
      long previousSeqNo = -1;
      for (Document document : copy.documents()) {
        Document earlier = storedEvents.putIfAbsent(document.eventNumber(), document);
        if (earlier != null) {
          violations.add(Promise.NO_DUPLICATES, document + " repeats " + earlier);
        }
        if (document.position().seqNo() == previousSeqNo) {
          violations.add(Promise.NO_DUPLICATES, document + " repeats a sequence number");
        }
        previousSeqNo = document.position().seqNo();
      }
    }
  }

  private void checkStoredEventsWereSent() {
    Map<Long, Event> possiblyStored = new HashMap<>();
    history.writes().stream()
        .filter(write -> write.outcome() != Outcome.REFUSED)
        .forEach(write -> possiblyStored.put(write.event().number(), write.event()));
    for (Document document : storedEvents.values()) {
      Event event = possiblyStored.get(document.eventNumber());
      if (event == null) {
        violations.add(Promise.NO_PHANTOM_WRITES, document + " was refused or never sent");
      } else if (!event.formatSource().equals(document.source())
          || !listBackingIndices(event.stream()).contains(document.position().index())) {
        violations.add(Promise.NO_PHANTOM_WRITES, document + " differs from " + event);
      }
    }
  }

  private void checkWriteSurvived(Write write) {
    Document stored = storedEvents.get(write.event().number());
    if (stored == null || (write.position() != null && !isSameDocument(write, stored.position()))) {
      violations.add(Promise.ACKNOWLEDGED_WRITES_SURVIVE, write + " is stored as " + stored);
    }
  }

  /** A join after a region failover logs a document again, later in the same index. */
  private boolean isSameDocument(Write write, Position stored) {
    Position acknowledged = write.position();
    return acknowledged.equals(stored)
        || (acknowledged.index().equals(stored.index())
            && acknowledged.id().equals(stored.id())
            && acknowledged.seqNo() < stored.seqNo()
            && isFollowedByAnotherLeader(write));
  }

  private boolean isFollowedByAnotherLeader(Write write) {
    return acknowledgedWrites.reversed().stream()
        .anyMatch(
            other ->
                !other.region().equals(write.region())
                    && other.answeredNanos() > write.sentNanos());
  }

  private void checkRead(Read read) {
    for (EventGroup group : read.fingerprints().keySet()) {
      if (findPrefixLength(read, group.index()).isEmpty()) {
        violations.add(Promise.READS_ARE_PREFIXES, "no prefix of " + group.index() + ": " + read);
      }
    }
    List<String> indices = listBackingIndices(read.stream());
    checkStalenessBound(read, indices, read.maxStaleness(), Promise.MAX_STALENESS_HOLDS);
    checkStalenessBound(
        read,
        read.incomplete() && leaderChanged ? listLastLeaderIndices(read) : indices,
        read.reportedStaleness(),
        Promise.REPORTED_STALENESS_HOLDS);
    for (Event event : read.checkpointEvents()) {
      Document stored = storedEvents.get(event.number());
      if (stored != null && !isVisible(stored, read)) {
        violations.add(Promise.READ_YOUR_WRITES, stored + " is missing from " + read);
      }
    }
  }

  /** An incomplete read may lack a former leader's writes, but not those of a leader it knows. */
  private List<String> listLastLeaderIndices(Read read) {
    List<String> indices = listBackingIndices(read.stream());
    List<String> lastIndices =
        indices.stream().filter(index -> haveSameLeader(index, indices.getLast())).toList();
    return read.fingerprints().keySet().stream()
            .anyMatch(group -> lastIndices.contains(group.index()))
        ? lastIndices
        : List.of();
  }

  /** What follows the generation in a backing index's name tells the leaders apart. */
  private static boolean haveSameLeader(String index, String otherIndex) {
    return index.replaceFirst("-\\d{6}", "").equals(otherIndex.replaceFirst("-\\d{6}", ""));
  }

  private void checkStalenessBound(
      Read read, List<String> indices, Duration bound, Promise promise) {
    if (bound == null) {
      return;
    }
    for (String index : indices) {
      long omittedNanos =
          shardsByIndex
              .get(index)
              .getEarliestOmittedAcknowledgementNanos(getVisibleCount(read, index));
      Duration age = Duration.ofNanos(read.sentNanos()).minusNanos(omittedNanos);
      if (age.compareTo(bound) > 0) {
        violations.add(
            promise,
            "a write to %s acknowledged %d ms earlier is missing from %s"
                .formatted(index, age.toMillis(), read));
      }
    }
  }

  /** After a region failover a sample may lack the last generations of each leader. */
  private void checkStreamSample(StreamSample sample) {
    List<String> expected = listBackingIndices(sample.stream());
    List<String> actual = sample.backingIndices();
    List<String> comparable =
        leaderChanged
            ? expected.stream()
                .filter(
                    index ->
                        expected.subList(expected.indexOf(index), expected.size()).stream()
                            .anyMatch(
                                later -> actual.contains(later) && haveSameLeader(index, later)))
                .toList()
            : expected.stream().limit(actual.size()).toList();
    if (actual.isEmpty() || !actual.equals(comparable)) {
      violations.add(Promise.STREAMS_MATCH_LEADER, sample + " but the leader has " + expected);
    }
  }

  private void checkCopiesAreIdentical() {
    Map<String, List<Document>> documentsByIndex = new HashMap<>();
    finalState.leaderCopies().forEach(copy -> documentsByIndex.put(copy.index(), copy.documents()));
    for (Copy copy : finalState.otherCopies()) {
      List<Document> expected = documentsByIndex.getOrDefault(copy.index(), List.of());
      if (!copy.documents().equals(expected)) {
        Set<Document> expectedSet = Set.copyOf(expected);
        violations.add(
            Promise.COPIES_ARE_IDENTICAL,
            "%s on %s has %d documents, the leader %d; first unexpected one: %s"
                .formatted(
                    copy.index(),
                    copy.node(),
                    copy.documents().size(),
                    expected.size(),
                    copy.documents().stream().dropWhile(expectedSet::contains).findFirst()));
      }
    }
  }

  private void checkSingleWritableRegion() {
    for (LeadershipPeriod period : leadershipPeriods) {
      acknowledgedWrites.stream()
          .filter(write -> period.containsRequest(write.sentNanos(), write.answeredNanos()))
          .filter(write -> !write.region().equals(period.region()))
          .findFirst()
          .ifPresent(
              write -> violations.add(Promise.SINGLE_WRITABLE_REGION, write + " is in " + period));
    }
  }

  private void checkIncrements() {
    Set<Long> acknowledgedValues = new HashSet<>();
    long highestPossibleValue = 0;
    for (Increment increment : history.increments()) {
      if (increment.outcome() != Outcome.REFUSED) {
        highestPossibleValue = Math.max(highestPossibleValue, increment.newValue());
      }
      if (increment.outcome() == Outcome.ACKNOWLEDGED
          && (!acknowledgedValues.add(increment.newValue())
              || increment.newValue() > finalState.counterValue())) {
        violations.add(Promise.NO_LOST_UPDATES, increment + " was repeated or lost");
      }
    }
    if (finalState.counterValue() > highestPossibleValue) {
      violations.add(Promise.NO_LOST_UPDATES, "no client wrote " + finalState.counterValue());
    }
  }

  private void checkRegisters() {
    RegisterChecker.checkRegisters(
        history.registerOperations().stream().filter(this::isBinding).toList(),
        finalState.registersByNode(),
        violations);
  }

  /** A get promises to be current only on the leader, and only if it is complete. */
  private boolean isBinding(RegisterOperation operation) {
    return switch (operation.kind()) {
      case WRITE, CURRENT_READ -> true;
      case INCOMPLETE_GET -> !leaderChanged;
      case REALTIME_GET ->
          !leaderChanged
              || leadershipPeriods.stream()
                  .anyMatch(
                      period ->
                          operation.node().startsWith(period.region() + "-")
                              && period.containsRequest(
                                  operation.sentNanos(), operation.answeredNanos()));
    };
  }

  private void checkPagedRead(PagedRead read) {
    checkRead(read.firstPage());
    if (!read.hits().equals(read.firstPage().fingerprints())) {
      violations.add(Promise.PAGES_MATCH_SNAPSHOT, read.toString());
    }
  }

  private List<String> listBackingIndices(String stream) {
    return finalState.backingIndices().getOrDefault(stream, List.of());
  }

  /**
   * Returns how many events of the final history {@code read} saw in {@code index}, or nothing if
   * they are no prefix. It may also have seen copies of retried events that a merge has deleted.
   */
  private OptionalInt findPrefixLength(Read read, String index) {
    ShardHistory shard = shardsByIndex.get(index);
    return shard == null
        ? OptionalInt.empty()
        : shard.findPrefixLength(
            getFingerprint(read, index, false),
            getFingerprint(read, index, true),
            retriedEventCounts.getOrDefault(read.stream(), 0L));
  }

  private static Fingerprint getFingerprint(Read read, String index, boolean hasClientIds) {
    return read.fingerprints().getOrDefault(new EventGroup(index, hasClientIds), Fingerprint.EMPTY);
  }

  /** A read that is no prefix has its own violation. */
  private int getVisibleCount(Read read, String index) {
    return findPrefixLength(read, index).orElse(Integer.MAX_VALUE);
  }

  private boolean isVisible(Document document, Read read) {
    String index = document.position().index();
    return shardsByIndex.get(index).getOffset(document.eventNumber())
        < getVisibleCount(read, index);
  }
}
