package dev.convoy.cli.bench.oracle;

import dev.convoy.cli.bench.workload.Event;
import dev.convoy.cli.bench.workload.Search;
import dev.convoy.cli.bench.workload.SearchType;
import dev.convoy.cli.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks responses after the load has ended, so that checking takes no CPU time from the measured
 * run. It regenerates each stream's events and joins them with that stream's searches by key.
 */
public final class Oracle {
  private final Workload workload;
  private final long eventCount;
  private final List<long[]> eventNumbersByStream;

  private record Partition(int streamIndex, WriteLedger ledger) {}

  /**
   * The searches that share a type and a key, and the events that match them. The events of all
   * groups would not fit in the heap, so only their numbers are retained.
   */
  private record KeyGroup(List<Observation> observations, LongStream.Builder eventNumbers) {}

  public Oracle(Workload workload, long eventCount) {
    this.workload = workload;
    this.eventCount = eventCount;
    List<LongStream.Builder> builders =
        Stream.generate(LongStream::builder).limit(workload.getStreamNames().size()).toList();
    for (long number = 0; number < eventCount; number++) {
      builders.get(workload.getStreamIndex(number)).add(number);
    }
    eventNumbersByStream = builders.stream().map(builder -> builder.build().toArray()).toList();
  }

  /** Returns the number of events that a stream must hold once replication has caught up. */
  public CountRange computeCountRange(int streamIndex, WriteLedger ledger) {
    long[] numbers = eventNumbersByStream.get(streamIndex);
    return new CountRange(
        Arrays.stream(numbers)
            .filter(number -> ledger.getAcknowledgedNanos(number) != WriteLedger.NEVER)
            .count(),
        Arrays.stream(numbers)
            .filter(number -> ledger.getSentNanos(number) != WriteLedger.NEVER)
            .count());
  }

  /** Passes a description of each wrong answer to {@code listener}, from several threads. */
  public void checkObservations(
      Collection<Observation> observations, boolean allowsIncomplete, Consumer<String> listener) {
    Map<Partition, List<Observation>> partitions =
        observations.stream()
            .collect(
                Collectors.groupingBy(
                    observation ->
                        new Partition(observation.search().streamIndex(), observation.ledger())));
    partitions.entrySet().parallelStream()
        .forEach(
            entry ->
                joinEvents(entry.getKey(), entry.getValue()).parallelStream()
                    .forEach(group -> checkGroup(group, allowsIncomplete, listener)));
  }

  private List<KeyGroup> joinEvents(Partition partition, List<Observation> observations) {
    var groupsByType = new IdentityHashMap<SearchType, Map<Long, KeyGroup>>();
    for (Observation observation : observations) {
      groupsByType
          .computeIfAbsent(observation.search().type(), _ -> new HashMap<>())
          .computeIfAbsent(
              observation.search().key(),
              _ -> new KeyGroup(new ArrayList<>(), LongStream.builder()))
          .observations()
          .add(observation);
    }
    LongStream eventNumbers =
        partition.streamIndex() == Search.ALL_STREAMS
            ? LongStream.range(0, eventCount)
            : Arrays.stream(eventNumbersByStream.get(partition.streamIndex()));
    eventNumbers.parallel().forEach(number -> joinEvent(number, groupsByType));
    return groupsByType.values().stream().flatMap(groups -> groups.values().stream()).toList();
  }

  private void joinEvent(long number, Map<SearchType, Map<Long, KeyGroup>> groupsByType) {
    Event event = workload.createEvent(number);
    groupsByType.forEach(
        (type, groups) -> {
          KeyGroup group = groups.get(type.keyExtractor().applyAsLong(event));
          if (group != null && type.condition().test(event)) {
            synchronized (group) {
              group.eventNumbers().add(number);
            }
          }
        });
  }

  private void checkGroup(KeyGroup group, boolean allowsIncomplete, Consumer<String> listener) {
    WriteLedger ledger = group.observations().getFirst().ledger();
    List<Candidate> candidates =
        group
            .eventNumbers()
            .build()
            .mapToObj(number -> new Candidate(number, workload.createEvent(number), ledger))
            .sorted(Comparator.comparingLong(candidate -> -candidate.timestampMillis))
            .toList();
    group.observations().parallelStream()
        .forEach(
            observation -> checkObservation(observation, candidates, allowsIncomplete, listener));
  }

  private void checkObservation(
      Observation observation,
      List<Candidate> candidates,
      boolean allowsIncomplete,
      Consumer<String> listener) {
    Search search = observation.search();
    try {
      if (observation.answer().isIncomplete() && !allowsIncomplete) {
        throw new WrongAnswerException("_freshness.incomplete is true without --allow-incomplete");
      }
      HitChecker.checkHits(workload, observation, candidates);
      if (search.type().size() == 0) {
        AggregationChecker.checkAggregations(observation, candidates);
      }
    } catch (WrongAnswerException exception) {
      listener.accept(
          exception.getMessage()
              + " (staleness_ms "
              + observation.answer().stalenessMillis()
              + "): "
              + workload.formatSearchPath(search.streamIndex())
              + " "
              + workload.formatSearchBody(search));
    }
  }
}
