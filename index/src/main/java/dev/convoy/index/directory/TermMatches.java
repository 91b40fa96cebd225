package dev.convoy.index.directory;

import dev.convoy.model.ShardId;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** What one lookup in the {@link TermDirectory} says about each shard of the node. Thread-safe. */
public final class TermMatches {
  /** The count of a shard that must be searched to find out. */
  public static final int UNKNOWN = -1;

  private final CopyCoverage coverage;
  private final TermDirectory.View view;
  private final List<String> uncoveredKeys;

  /** One per run of the view, sorted and combined. */
  private final List<Postings> postingsByRun;

  /** The shards that the requested ids name. A generated id is in no term dictionary. */
  private final Set<ShardId> namedShards;

  /** {@code count} is the number of live matches, or {@link #UNKNOWN}. */
  public record Match(ShardSummary summary, int count) {}

  TermMatches(
      CopyCoverage coverage,
      TermDirectory.View view,
      String field,
      List<Postings> postingsByRun,
      Set<ShardId> namedShards) {
    this.coverage = coverage;
    this.view = view;
    this.uncoveredKeys = ShardSummary.FieldSets.listUncoveredKeys(field);
    this.postingsByRun = postingsByRun;
    this.namedShards = namedShards;
  }

  /** Returns the summary of the shard's current state, or null if this lookup does not cover it. */
  public @Nullable ShardSummary findSummary(ShardId shardId) {
    ShardSummary summary = coverage.findSummary(shardId);
    return summary == null
            || summary.getSequence() > view.lastSequence()
            || isUncovered(summary.fields().uncovered())
            || namedShards.contains(shardId)
        ? null
        : summary;
  }

  /**
   * Returns the number of live matches in a result of {@link #findSummary}, or {@link #UNKNOWN}.
   */
  public int getCount(ShardSummary summary) {
    for (int run = 0; run < postingsByRun.size(); run++) {
      int index = findFirstPosting(run, summary.key());
      if (index < postingsByRun.get(run).size() && getSummary(run, index).key() == summary.key()) {
        return getPostingCount(run, index);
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
      count += view.runs().get(run).countUncoveredShards(uncoveredKeys);
    }
    return count;
  }

  /** Returns whether the lookup read the runs of all summaries up to {@code sequence}. */
  boolean coversSequence(long sequence) {
    return sequence <= view.lastSequence();
  }

  /** The lookup does not cover a summary that has one of these among its uncovered fields. */
  List<String> getUncoveredKeys() {
    return uncoveredKeys;
  }

  private boolean isUncovered(Set<String> uncoveredFields) {
    return !Collections.disjoint(uncoveredFields, uncoveredKeys);
  }

  /** Passes at least the matching summaries with keys in the inclusive range, with their counts. */
  void forEachMatch(long minKey, long maxKey, ObjIntConsumer<ShardSummary> consumer) {
    for (ShardId shardId : namedShards) {
      ShardSummary summary = coverage.findSummary(shardId);
      if (summary != null) {
        consumer.accept(summary, UNKNOWN);
      }
    }
    for (int run = 0; run < postingsByRun.size(); run++) {
      for (int index = findFirstPosting(run, minKey);
          index < postingsByRun.get(run).size();
          index++) {
        ShardSummary summary = getSummary(run, index);
        if (summary.key() > maxKey) {
          break;
        }
        if (namedShards.isEmpty() || !namedShards.contains(summary.shardId())) {
          consumer.accept(summary, getPostingCount(run, index));
        }
      }
    }
  }

  /** Returns the index of the first posting of {@code run} whose key is at least {@code minKey}. */
  private int findFirstPosting(int run, long minKey) {
    int low = 0;
    for (int high = postingsByRun.get(run).size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (getSummary(run, middle).key() < minKey) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private ShardSummary getSummary(int run, int index) {
    return view.runs().get(run).summaries.get(postingsByRun.get(run).getOrdinal(index));
  }

  private int getPostingCount(int run, int index) {
    int count = postingsByRun.get(run).getCount(index);
    return count == Postings.UNKNOWN_COUNT ? UNKNOWN : count;
  }
}
