package dev.convoy.index.directory;

import dev.convoy.model.ShardId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one lookup in the {@link TermDirectory} says about each shard of the node. Thread-safe. */
public final class TermMatches {
  /** The count of a shard that must be searched to find out. */
  public static final int UNKNOWN = -1;

  private final CopyCoverage coverage;
  private final long coverageVersion;
  private final TermDirectory.View view;
  private final String field;

  /** One per run of the view, sorted and combined. */
  private final List<Postings> postingsByRun;

  /** The shards that the requested ids name. A generated id is in no term dictionary. */
  private final Set<ShardId> namedShards;

  TermMatches(
      CopyCoverage coverage,
      long coverageVersion,
      TermDirectory.View view,
      String field,
      List<Postings> postingsByRun,
      Set<ShardId> namedShards) {
    this.coverage = coverage;
    this.coverageVersion = coverageVersion;
    this.view = view;
    this.field = field;
    this.postingsByRun = postingsByRun;
    this.namedShards = namedShards;
  }

  /** Returns the summary of the shard's current state, or null if this lookup does not cover it. */
  public @Nullable ShardSummary findSummary(ShardId shardId) {
    ShardSummary summary = coverage.findSummary(shardId);
    return summary == null
            || summary.getSequence() > view.lastSequence()
            || summary.fields().uncovered().contains(field)
            || namedShards.contains(shardId)
        ? null
        : summary;
  }

  /**
   * Returns the number of live matches in a result of {@link #findSummary}, or {@link #UNKNOWN}.
   */
  public int getCount(ShardSummary summary) {
    for (int run = 0; run < postingsByRun.size(); run++) {
      Postings postings = postingsByRun.get(run);
      List<ShardSummary> summaries = view.runs().get(run).summaries;
      for (int low = 0, high = postings.size(); low < high; ) {
        int middle = (low + high) >>> 1;
        long key = summaries.get(postings.getOrdinal(middle)).key();
        if (key == summary.key()) {
          int count = postings.getCount(middle);
          return count == Postings.UNKNOWN_COUNT ? UNKNOWN : count;
        } else if (key < summary.key()) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
    }
    return 0;
  }

  /** Returns false only if the shard has no match at the time of this call. */
  public boolean mayMatch(ShardId shardId) {
    ShardSummary summary = findSummary(shardId);
    return summary == null || getCount(summary) != 0;
  }

  /** Returns the number of indexed shards, current or not, that this lookup does not exclude. */
  public int countCandidates() {
    int count = namedShards.size();
    for (int run = 0; run < postingsByRun.size(); run++) {
      count += postingsByRun.get(run).size();
      for (List<ShardId> group : view.runs().get(run).listShardsNotCovering(field)) {
        count += group.size();
      }
    }
    return count;
  }

  /**
   * Returns a set outside which no copy had a match at any time since the lookup. Returns null if
   * it would exceed {@code maxCount}, or if copies were indexed or removed meanwhile.
   */
  public @Nullable Set<ShardId> listShards(int maxCount) {
    if (countCandidates() + coverage.getUncoveredShards().size() > maxCount) {
      return null;
    }
    var shardIds = new HashSet<>(coverage.getUncoveredShards());
    shardIds.addAll(namedShards);
    for (int run = 0; run < postingsByRun.size(); run++) {
      view.runs().get(run).listShardsNotCovering(field).forEach(shardIds::addAll);
      Postings postings = postingsByRun.get(run);
      for (int index = 0; index < postings.size(); index++) {
        shardIds.add(view.runs().get(run).summaries.get(postings.getOrdinal(index)).shardId());
      }
    }
    return coverage.getVersion() == coverageVersion ? shardIds : null;
  }
}
