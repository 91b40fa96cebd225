package dev.convoy.system.history;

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
import dev.convoy.system.history.RegisterOperation.Kind;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks a history against each {@link Promise}. It shares no code with the server. */
public final class HistoryChecker {
  private final History history;
  private final FinalState finalState;
  private final Violations violations = new Violations();
  private final List<Write> acknowledgedWrites;
  private final boolean leaderChanged;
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
      List<Document> documents =
          copy.documents().stream()
              .filter(document -> isPermanent(document.eventNumber()))
              .toList();
      shardsByIndex.put(copy.index(), new ShardHistory(documents, acknowledgedNanos));
    }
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
      ShardHistory shard = shardsByIndex.get(group.index());
      if (shard == null || !shard.hasPrefix(getFingerprint(read, group.index()))) {
        violations.add(Promise.READS_ARE_PREFIXES, "no prefix of " + group.index() + ": " + read);
      }
    }
    checkStalenessBound(read, read.maxStaleness(), Promise.MAX_STALENESS_HOLDS);
    if (!(read.incomplete() && leaderChanged)) {
      checkStalenessBound(read, read.reportedStaleness(), Promise.REPORTED_STALENESS_HOLDS);
    }
    for (Event event : read.checkpointEvents()) {
      Document stored = storedEvents.get(event.number());
      if (stored != null && isPermanent(event.number()) && !isVisible(stored, read)) {
        violations.add(Promise.READ_YOUR_WRITES, stored + " is missing from " + read);
      }
    }
  }

  private void checkStalenessBound(Read read, Duration bound, Promise promise) {
    if (bound == null) {
      return;
    }
    for (String index : listBackingIndices(read.stream())) {
      long omittedNanos =
          shardsByIndex
              .get(index)
              .getEarliestOmittedAcknowledgementNanos(getFingerprint(read, index).eventCount());
      Duration age = Duration.ofNanos(read.sentNanos()).minusNanos(omittedNanos);
      if (age.compareTo(bound) > 0) {
        violations.add(
            promise,
            "a write to %s acknowledged %d ms earlier is missing from %s"
                .formatted(index, age.toMillis(), read));
      }
    }
  }

  /**
   * After a region failover a sample may lack indices that are adopted later, but never reorder.
   */
  private void checkStreamSample(StreamSample sample) {
    List<String> expected = listBackingIndices(sample.stream());
    List<String> actual = sample.backingIndices();
    List<String> comparable =
        leaderChanged
            ? expected.stream().filter(actual::contains).toList()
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

  /**
   * Promotion rolls every stream over, so a region led without interruption from its first to its
   * last write into one backing index. No other region's write may fall inside that interval.
   */
  private void checkSingleWritableRegion() {
    acknowledgedWrites.stream()
        .filter(write -> write.position() != null)
        .collect(groupingBy(write -> List.of(write.region(), write.position().index())))
        .forEach(
            (regionAndIndex, writes) -> {
              long fromNanos = writes.stream().mapToLong(Write::answeredNanos).min().orElseThrow();
              long toNanos = writes.stream().mapToLong(Write::sentNanos).max().orElseThrow();
              acknowledgedWrites.stream()
                  .filter(other -> other.sentNanos() > fromNanos && other.answeredNanos() < toNanos)
                  .filter(other -> !other.region().equals(regionAndIndex.getFirst()))
                  .findFirst()
                  .ifPresent(
                      other ->
                          violations.add(
                              Promise.SINGLE_WRITABLE_REGION,
                              other + " is between two writes of " + regionAndIndex));
            });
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

  /** After a region failover, a client cannot know whether a leader answered its get. */
  private void checkRegisters() {
    RegisterChecker.checkRegisters(
        history.registerOperations().stream()
            .filter(operation -> !leaderChanged || operation.kind() != Kind.REALTIME_GET)
            .toList(),
        finalState.registersByNode(),
        violations);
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
   * An event that a client retried on a new leader is deleted from the former leader's index. The
   * final history then no longer shows its position, so reads are compared without such events.
   */
  private boolean isPermanent(long eventNumber) {
    return !leaderChanged || !Event.hasClientId(eventNumber);
  }

  /** Returns the fingerprint of the permanent events that {@code read} saw in {@code index}. */
  private Fingerprint getFingerprint(Read read, String index) {
    Fingerprint generatedIds =
        read.fingerprints().getOrDefault(new EventGroup(index, false), Fingerprint.EMPTY);
    Fingerprint clientIds =
        read.fingerprints().getOrDefault(new EventGroup(index, true), Fingerprint.EMPTY);
    return leaderChanged ? generatedIds : generatedIds.add(clientIds);
  }

  private boolean isVisible(Document document, Read read) {
    String index = document.position().index();
    return shardsByIndex.get(index).getOffset(document.eventNumber())
        < getFingerprint(read, index).eventCount();
  }
}
