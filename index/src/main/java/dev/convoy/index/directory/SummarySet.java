package dev.convoy.index.directory;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The summaries of some copies, arranged so that a search visits only those that it needs. */
public final class SummarySet {
  private final CopyCoverage coverage;
  private final long withdrawalCount;
  private final List<ShardSummary> newestFirst;
  private final long[] ascendingKeys;
  private final long lastSequence;
  private final Set<String> uncoveredFields = new HashSet<>();

  /** {@code summaries} is called once, and returns results of {@link CopyCoverage#findSummary}. */
  public SummarySet(CopyCoverage coverage, Supplier<List<ShardSummary>> summaries) {
    this.coverage = coverage;
    withdrawalCount = coverage.getWithdrawalCount();
    newestFirst =
        summaries.get().stream()
            .sorted(Comparator.comparingLong(ShardSummary::maxTimestamp).reversed())
            .toList();
    ascendingKeys = newestFirst.stream().mapToLong(ShardSummary::key).sorted().toArray();
    lastSequence = newestFirst.stream().mapToLong(ShardSummary::getSequence).max().orElse(0);
    newestFirst.stream()
        .map(ShardSummary::fields)
        .distinct()
        .forEach(fields -> uncoveredFields.addAll(fields.uncovered()));
  }

  /** Returns false once the directory may have dropped the summary of an unchanged copy. */
  public boolean isCurrent() {
    return coverage.getWithdrawalCount() == withdrawalCount;
  }

  /** Returns the summaries that may have a timestamp of at least {@code minTimestamp}. */
  public List<ShardSummary> listSummariesSince(long minTimestamp) {
    if (minTimestamp == Long.MIN_VALUE) {
      return newestFirst;
    }
    int count = 0;
    while (count < newestFirst.size() && newestFirst.get(count).maxTimestamp() >= minTimestamp) {
      count++;
    }
    return newestFirst.subList(0, count);
  }

  /**
   * Returns the members with a match, or null if {@code lookup} does not cover all members. The
   * result holds only if the set is current and its copies are unchanged after this call.
   */
  public @Nullable List<TermMatches.Match> listMatches(TermMatches lookup) {
    return lookup.covers(lastSequence, uncoveredFields) ? lookup.listMatches(ascendingKeys) : null;
  }
}
