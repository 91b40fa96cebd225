package dev.convoy.index.directory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The summaries of some copies, arranged so that a search visits only those that it needs. A copy
 * is named by its position in the list from which the set was created.
 */
public final class SummarySet {
  private final CopyCoverage coverage;
  private final long withdrawalCount;
  private final List<@Nullable ShardSummary> summaries;
  private final int[] newestFirst;

  // The summaries' keys, and the position of each.
  private final long[] ascendingKeys;
  private final int[] keyPositions;

  private final long lastSequence;

  /** By each name in {@link ShardSummary.FieldSets#uncovered}, the summaries that have it. */
  private final Map<String, BitSet> positionsByUncoveredField = new HashMap<>();

  /** {@code source} is called once, and returns results of {@link CopyCoverage#findSummary}. */
  public SummarySet(CopyCoverage coverage, Supplier<List<@Nullable ShardSummary>> source) {
    this.coverage = coverage;
    withdrawalCount = coverage.getWithdrawalCount();
    summaries = source.get();
    newestFirst = sortPositions(Comparator.comparingLong(ShardSummary::maxTimestamp).reversed());
    keyPositions = sortPositions(Comparator.comparingLong(ShardSummary::key));
    ascendingKeys =
        IntStream.of(keyPositions).mapToLong(position -> getSummary(position).key()).toArray();
    lastSequence =
        IntStream.of(keyPositions)
            .mapToLong(position -> getSummary(position).getSequence())
            .max()
            .orElse(0);
    Map<Set<String>, BitSet> positionsByFields = new HashMap<>();
    for (int position : keyPositions) {
      positionsByFields
          .computeIfAbsent(getSummary(position).fields().uncovered(), _ -> new BitSet())
          .set(position);
    }
    positionsByFields.forEach(
        (fields, positions) ->
            fields.forEach(
                field ->
                    positionsByUncoveredField
                        .computeIfAbsent(field, _ -> new BitSet())
                        .or(positions)));
  }

  /** Returns false once the directory may have dropped the summary of an unchanged copy. */
  public boolean isCurrent() {
    return coverage.getWithdrawalCount() == withdrawalCount;
  }

  public ShardSummary getSummary(int position) {
    return Objects.requireNonNull(summaries.get(position));
  }

  /**
   * Returns those of {@code positions} that may have a timestamp from {@code min} to {@code max}.
   */
  public BitSet selectByTime(BitSet positions, long min, long max) {
    if (min == Long.MIN_VALUE && max == Long.MAX_VALUE) {
      return positions;
    }
    var selected = new BitSet();
    for (int position : newestFirst) {
      ShardSummary summary = getSummary(position);
      if (summary.maxTimestamp() < min) {
        break;
      }
      if (summary.minTimestamp() <= max && positions.get(position)) {
        selected.set(position);
      }
    }
    return selected;
  }

  /**
   * Returns those of {@code positions} that {@code lookup} does not exclude. The result holds only
   * if the set is current and its copies are unchanged after this call.
   */
  public List<TermMatches.Match> listMatches(TermMatches lookup, BitSet positions) {
    var uncovered = new BitSet();
    if (!lookup.coversSequence(lastSequence)) {
      uncovered.or(positions);
    }
    for (String key : lookup.getUncoveredKeys()) {
      BitSet withKey = positionsByUncoveredField.get(key);
      if (withKey != null) {
        uncovered.or(withKey);
      }
    }
    uncovered.and(positions);
    List<TermMatches.Match> matches = new ArrayList<>();
    if (ascendingKeys.length > 0) {
      lookup.forEachMatch(
          ascendingKeys[0],
          ascendingKeys[ascendingKeys.length - 1],
          (summary, count) -> {
            int index = Arrays.binarySearch(ascendingKeys, summary.key());
            if (index >= 0
                && positions.get(keyPositions[index])
                && !uncovered.get(keyPositions[index])) {
              matches.add(new TermMatches.Match(summary, count));
            }
          });
    }
    for (int position = uncovered.nextSetBit(0);
        position >= 0;
        position = uncovered.nextSetBit(position + 1)) {
      matches.add(new TermMatches.Match(getSummary(position), TermMatches.UNKNOWN));
    }
    return matches;
  }

  private int[] sortPositions(Comparator<ShardSummary> order) {
    return IntStream.range(0, summaries.size())
        .filter(position -> summaries.get(position) != null)
        .boxed()
        .sorted(Comparator.comparing(this::getSummary, order))
        .mapToInt(Integer::intValue)
        .toArray();
  }
}
