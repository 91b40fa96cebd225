package dev.convoy.index.search;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.column.ColumnAccount;
import dev.convoy.index.engine.column.ColumnLeafReader;
import dev.convoy.index.search.aggregation.Aggregations;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.IdleCores;
import dev.convoy.index.search.common.Scores;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.ShardReadException;
import dev.convoy.index.search.common.Slices;
import dev.convoy.index.search.hit.HitBounds;
import dev.convoy.index.search.hit.HitPlan;
import dev.convoy.index.search.hit.HitQueue;
import dev.convoy.index.search.hit.TopHits;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.index.search.match.MatchPlan;
import dev.convoy.index.search.match.ScanProgress;
import dev.convoy.index.search.match.ScoreBounds;
import dev.convoy.index.search.match.SegmentMatches;
import dev.convoy.index.search.match.SegmentRange;
import dev.convoy.index.search.match.SegmentRanking;
import dev.convoy.index.search.query.SnapshotSearcher;
import dev.convoy.index.search.query.TimeBoundedQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Matches, counts, collects and aggregates the documents of one shard, segment by segment. */
final class ShardSearch {
  private static final int FIRST_BATCH_SIZE = 64;

  /** Opening a block costs about as much as collecting one in this many of its documents. */
  private static final int MAX_BLOCK_SPARSITY = 32;

  /** The oldest hits of a sorted segment are in its last blocks, so few others are opened. */
  private static final int MAX_ORDERED_BLOCK_SPARSITY = 256;

  /** After this many blocks, the queue's threshold shows whether the bounds exclude the others. */
  private static final int MIN_BLOCK_VISIT_COUNT = 12;

  /** A block by itself takes this many times as long as in a scan, which idle cores can share. */
  private static final int BLOCK_COST_MULTIPLE = 4;

  private final SearchRequest request;
  private final SearchPlan plan;
  private final TimeBoundedQuery query;
  private final ShardSnapshot snapshot;
  private final ShardLayout layout;
  private final HitQueue queue;
  private final SearchBudget budget;
  private final Goal shardGoal;
  private final boolean collectsHits;
  private final boolean aggregates;

  /** Created for the first segment that is not pruned. */
  private @Nullable SnapshotSearcher searcher;

  /** Computed for the first large segment. Null if every match is scored, or none. */
  private @Nullable ScoreBounds scoreBounds;

  private boolean hasScoreBounds;

  // For the current segment. With a ranking, the plan has no scores.
  private MatchPlan matchPlan;
  private @Nullable SegmentRanking ranking;

  /** Whether the bounds of blocks have excluded too few of them. */
  private boolean hasWeakBounds;

  /** A part of a range is not divided again. */
  private boolean searchesPart;

  /** The matches that are aggregated. */
  private final List<DocumentSet> matchSets = new ArrayList<>();

  /** Counting may stop once the shard's count exceeds this value. */
  private long countLimit;

  private long matchCount;

  /** The current batch. It starts small, because many searches need only a few matches. */
  private int[] docs = new int[0];

  private final DocumentBatch batch = new DocumentBatch();

  /** What a shard or a range is read for. Matches are counted and aggregated. */
  enum Goal {
    HITS,
    MATCHES,
    BOTH
  }

  @FunctionalInterface
  private interface PartSearch {
    void searchPart(ShardSearch search, int part) throws IOException;
  }

  ShardSearch(
      SearchPlan plan,
      ShardSnapshot snapshot,
      ShardLayout layout,
      Goal goal,
      HitQueue queue,
      SearchBudget budget) {
    this.collectsHits = goal != Goal.MATCHES && plan.request().hits().size() > 0;
    this.aggregates = goal != Goal.HITS && !plan.request().aggregations().isEmpty();
    this.shardGoal = goal;
    this.request = plan.request();
    this.plan = plan;
    this.matchPlan = plan.matches();
    this.query = plan.query();
    this.snapshot = snapshot;
    this.layout = layout;
    this.queue = queue;
    this.budget = budget;
  }

  /**
   * The number of matches is exact if they are aggregated, or if it does not exceed {@code limit}.
   */
  ShardResult searchSegments(long limit, boolean isFinal) throws IOException {
    countLimit = limit;

    List<SegmentTimestamps> segments =
        request.hits().favorsOldDocuments()
            ? layout.newestFirst().reversed()
            : layout.newestFirst();
    long startNanos = segments.size() > 2 ? System.nanoTime() : 0;
    long searchedCount = 0;
    for (int index = 0; index < segments.size(); index++) {
      if (searchIfNeeded(segments.get(index)) && index + 2 < segments.size()) {
        searchedCount += segments.get(index).leaf.reader().maxDoc();
        if (trySliceSegments(
            segments.subList(index + 1, segments.size()),
            System.nanoTime() - startNanos,
            searchedCount)) {
          break;
        }
      }
    }
    return new ShardResult(matchCount, aggregateMatches(isFinal));
  }

  /** Returns whether the segment was searched. */
  private boolean searchIfNeeded(SegmentTimestamps timestamps) throws IOException {
    boolean isInRange = isInTimeRange(timestamps);
    boolean needsHits = isInRange && mayContainHits(timestamps.leaf, timestamps);
    if (!needsHits && !(isInRange && needsAllMatches())) {
      return false;
    }
    searchSegment(timestamps.leaf, timestamps, needsHits);
    return true;
  }

  private boolean isInTimeRange(SegmentTimestamps timestamps) {
    return !query.isBounded() || timestamps.mayIntersect(query.min(), query.max());
  }

  /**
   * Searches {@code remaining} on idle cores too, if the time of the first {@code searchedCount}
   * documents predicts a long search.
   */
  private boolean trySliceSegments(
      List<SegmentTimestamps> remaining, long elapsedNanos, long searchedCount) throws IOException {
    IdleCores cores = budget.getIdleCores();
    // A tail is the first or the last, and only this thread is charged for its columns.
    if (elapsedNanos < cores.getMinTaskNanos() || !maySlice() || isTail(remaining.getFirst())) {
      return false;
    }
    List<SegmentTimestamps> needed = new ArrayList<>();
    long documentCount = 0;
    for (SegmentTimestamps timestamps : remaining) {
      if (!isTail(timestamps)
          && isInTimeRange(timestamps)
          && (needsAllMatches() || mayContainHits(timestamps.leaf, timestamps))) {
        needed.add(timestamps);
        documentCount += timestamps.leaf.reader().maxDoc();
      }
    }
    int taskCount =
        Slices.countTasks(
            (long) ((double) elapsedNanos / (double) searchedCount * (double) documentCount),
            cores);
    if (taskCount == 1 || needed.size() < 2) {
      return false;
    }
    matchSets.addAll(
        searchParts(
            needed.size(),
            taskCount,
            (search, part) -> {
              var _ = search.searchIfNeeded(needed.get(part));
            }));
    for (SegmentTimestamps timestamps : remaining) {
      var _ = isTail(timestamps) && searchIfNeeded(timestamps);
    }
    return true;
  }

  /**
   * Searches the rest of a range, between {@code boundaries}, on idle cores too. Returns the
   * aggregated matches.
   */
  private List<DocumentSet> sliceRange(SegmentTimestamps timestamps, int[] boundaries, Goal goal)
      throws IOException {
    return searchParts(
        boundaries.length - 1,
        boundaries.length - 1,
        (search, part) -> {
          search.matchPlan = matchPlan;
          search.ranking = ranking == null ? null : ranking.copy();
          search.searchesPart = true;
          boolean needsHits =
              goal != Goal.MATCHES
                  && !(timestamps.isSorted()
                      && plan.canSkipHits()
                      && timestamps.countAtOrAbove(plan.hits().getMinTimestamp(search.queue))
                          <= boundaries[part]);
          if (needsHits || (goal != Goal.HITS && search.needsAllMatches())) {
            var _ =
                search.searchRange(
                    search.createRange(
                        timestamps, boundaries[part], boundaries[part + 1], needsHits),
                    timestamps,
                    needsHits ? goal : Goal.MATCHES);
          }
        });
  }

  private static boolean isTail(SegmentTimestamps timestamps) {
    return ColumnValues.isTail(timestamps.leaf.reader());
  }

  private boolean maySlice() {
    return !searchesPart
        && request.hits().getWindowSize() <= SearchExecution.MAX_SLICED_WINDOW_SIZE
        && !budget.isHeapScarce();
  }

  /**
   * Gives each part to a new search, and adds its hits and its count. Returns the aggregated
   * matches, by part.
   */
  private List<DocumentSet> searchParts(int partCount, int maxSliceCount, PartSearch partSearch)
      throws IOException {
    TopHits hitsSoFar = queue.toTopHits();
    SnapshotSearcher shared = getSearcher();
    var totalCount = new AtomicLong(matchCount);
    var searches = new ShardSearch[partCount];
    class Slice implements Slices.Slice {
      final HitQueue sliceQueue;

      Slice(HitQueue sliceQueue) {
        this.sliceQueue = sliceQueue;
      }

      @Override
      public void runPart(int part) {
        var search = new ShardSearch(plan, snapshot, layout, shardGoal, sliceQueue, budget);
        searches[part] = search;
        search.searcher = shared;
        search.hasWeakBounds = hasWeakBounds;
        search.scoreBounds = scoreBounds;
        search.hasScoreBounds = hasScoreBounds;
        search.countLimit = countLimit - totalCount.get();
        totalCount.addAndGet(
            ColumnAccount.runSearch(
                budget::reserveBytes,
                () ->
                    ShardReadException.attributeFailure(
                        snapshot.getShardId(),
                        () -> {
                          partSearch.searchPart(search, part);
                          return search.matchCount;
                        })));
      }
    }
    Supplier<Slice> slices = () -> new Slice(HitQueue.copyHits(request.hits(), hitsSoFar, budget));
    for (Slice slice :
        Slices.runParts(
            partCount, maxSliceCount, new Slice(queue), slices, budget.getIdleCores())) {
      queue.addAll(slice.sliceQueue.toTopHits());
    }
    matchCount = totalCount.get();
    return Arrays.stream(searches).flatMap(search -> search.matchSets.stream()).toList();
  }

  /** Returns the serialized aggregations, or null if the shard adds nothing to them. */
  private byte @Nullable [] aggregateMatches(boolean isFinal) throws IOException {
    Aggregations aggregations = request.aggregations();
    return !aggregates || (matchCount == 0 && !aggregations.readsUnmatchedDocuments())
        ? null
        : aggregations.aggregateShard(
            new ShardContext(getSearcher(), plan.lookup(), budget, matchSets, isFinal));
  }

  private boolean needsAllMatches() {
    return matchCount <= countLimit || aggregates;
  }

  private boolean mayContainHits(LeafReaderContext leaf, SegmentTimestamps timestamps)
      throws IOException {
    if (!collectsHits) {
      return false;
    }
    if (plan.canSkipHits()) {
      return !timestamps.isDense()
          || timestamps.mayIntersect(
              plan.hits().getMinTimestamp(queue), plan.hits().getMaxTimestamp());
    }
    HitBounds bounds = queue.getThreshold() == null ? null : openBounds(leaf);
    return bounds == null || bounds.mayContainHits(queue);
  }

  /** Returns null if every match must be scored. */
  private @Nullable HitBounds openBounds(LeafReaderContext leaf) throws IOException {
    Float constantScore = plan.matches().getConstantScore();
    return request.hits().needsScores() && constantScore == null
        ? null
        : plan.hits().openBounds(getSearcher(), leaf.reader(), constantScore);
  }

  private SnapshotSearcher getSearcher() {
    if (searcher == null) {
      searcher = plan.openSearcher(snapshot, layout, budget);
    }
    return searcher;
  }

  /** Creates a range that knows about how many of its matches the search needs. */
  private SegmentRange createRange(
      SegmentTimestamps timestamps, int startDoc, int endDoc, boolean needsHits) {
    boolean stopsAtHits = !needsHits || (timestamps.isSorted() && plan.canSkipHits());
    long neededCount =
        stopsAtHits && !aggregates
            ? Math.max(countLimit - matchCount, needsHits ? request.hits().getWindowSize() : 0)
            : Integer.MAX_VALUE;
    return new SegmentRange(
        timestamps.leaf, startDoc, endDoc, Math.min(neededCount, Integer.MAX_VALUE), budget);
  }

  private void searchSegment(
      LeafReaderContext leaf, SegmentTimestamps timestamps, boolean mayContainHits)
      throws IOException {
    int maxDoc = leaf.reader().maxDoc();
    int startDoc = 0;
    int endDoc = maxDoc;
    if (timestamps.isSorted()) {
      long pageMax =
          plan.canSkipHits() && !needsAllMatches() ? plan.hits().getMaxTimestamp() : Long.MAX_VALUE;
      startDoc = timestamps.countAbove(Math.min(query.max(), pageMax));
      endDoc = timestamps.countAtOrAbove(query.min());
    }
    boolean needsHits = mayContainHits;
    matchPlan =
        needsHits || request.aggregations().needsScores()
            ? plan.matches()
            : plan.matches().withoutScores();
    ranking = null;
    if (needsHits
        && endDoc - startDoc >= BestHitsSearch.MIN_RANGE_SIZE
        && !(timestamps.isSorted()
            && plan.canSkipHits()
            && (!plan.hits().hasPreviousPage() || !needsAllMatches()))
        && !isTail(timestamps)) {
      needsHits = !tryCollectBestHits(new SegmentRange(leaf, startDoc, endDoc, budget), timestamps);
      if (!needsHits && !needsAllMatches()) {
        return;
      }
    }
    int prefixEnd = endDoc == maxDoc ? endDoc : endDoc - endDoc % MatchCountKey.PREFIX_ALIGNMENT;
    MatchCountKey key =
        startDoc == 0 && prefixEnd > 0 ? createCountKey(leaf, timestamps, prefixEnd) : null;
    if (key != null) {
      searchPrefix(createRange(timestamps, 0, prefixEnd, needsHits), timestamps, needsHits, key);
      startDoc = prefixEnd;
    }
    if (startDoc < endDoc && (needsHits || needsAllMatches())) {
      searchRange(
          createRange(timestamps, startDoc, endDoc, needsHits),
          timestamps,
          needsHits ? Goal.BOTH : Goal.MATCHES);
    }
  }

  /** Returns true if it has collected the hits of {@code range}, without counting its matches. */
  private boolean tryCollectBestHits(SegmentRange range, SegmentTimestamps timestamps)
      throws IOException {
    var search =
        new BestHitsSearch(
            plan,
            getSearcher(),
            queue,
            timestamps,
            range,
            part -> searchRange(part, timestamps, Goal.HITS));
    ScoreBounds bounds = findScoreBounds();
    if (bounds == null) {
      // The maximum score also covers the matches of earlier pages, which that search skips.
      return search.tryCollectBySortKey(
              checksTime(timestamps), aggregates ? Long.MAX_VALUE : countLimit - matchCount)
          && (queue.hasScore() || !request.hits().needsScores() || !plan.hits().hasPreviousPage());
    }
    matchPlan = plan.matches().withoutScores();
    ranking = new SegmentRanking(bounds, range.leaf().reader());
    // Finding a phrase's matches costs more than bounding their scores, so that is done once.
    if (matchPlan.hasPhrase()) {
      return false;
    }
    search.collectByScore(ranking.hasOptionalConstants());
    return true;
  }

  private @Nullable ScoreBounds findScoreBounds() throws IOException {
    if (!hasScoreBounds) {
      hasScoreBounds = true;
      boolean ranks =
          request.hits().sort().getFirst().isDescendingScore()
              && plan.matches().getConstantScore() == null
              && !request.aggregations().needsScores();
      scoreBounds = ranks ? ScoreBounds.create(getSearcher(), query.remainder()) : null;
    }
    return scoreBounds;
  }

  /** Returns null unless a cached count would save reading the segment's matches. */
  private @Nullable MatchCountKey createCountKey(
      LeafReaderContext leaf, SegmentTimestamps timestamps, int endDoc) {
    Object filter = matchPlan.getFilterKey();
    Object segment = ((ColumnLeafReader) leaf.reader()).getColumns().getCacheKey();
    return filter == null
            || !request.usesCache()
            || segment == null
            || matchCount > countLimit
            || aggregates
            || leaf.reader().hasDeletions()
            || checksTime(timestamps)
        ? null
        : new MatchCountKey(segment, endDoc, filter);
  }

  private boolean checksTime(SegmentTimestamps timestamps) {
    return query.isBounded()
        && !timestamps.isSorted()
        && !timestamps.isWithin(query.min(), query.max());
  }

  private void searchPrefix(
      SegmentRange range, SegmentTimestamps timestamps, boolean needsHits, MatchCountKey key)
      throws IOException {
    long countBefore = matchCount;
    MatchCountKey.Count cached =
        budget.getCache().findValue(snapshot, key, MatchCountKey.Count.class);
    if (cached != null && (cached.isExact() || countBefore + cached.value() > countLimit)) {
      if (needsHits) {
        searchRange(range, timestamps, Goal.HITS);
      }
      matchCount = countBefore + cached.value();
    } else if (searchRange(range, timestamps, needsHits ? Goal.BOTH : Goal.MATCHES)
        >= MatchCountKey.MIN_CANDIDATE_COUNT) {
      var count = new MatchCountKey.Count(matchCount - countBefore, matchCount <= countLimit);
      budget.getCache().putValue(snapshot, key, count, matchPlan.getKeyBytes());
    }
  }

  /** Returns the number of candidates that it read. */
  private int searchRange(SegmentRange range, SegmentTimestamps timestamps, Goal goal)
      throws IOException {
    budget.checkDeadline();
    SegmentRanking scorer = goal == Goal.MATCHES ? null : ranking;
    boolean needsHits =
        goal != Goal.MATCHES
            && (scorer == null
                || scorer.startRange(
                    range, BestHitsSearch.openThreshold(plan, getSearcher(), queue, range)));
    if (goal == Goal.HITS && !needsHits) {
      return 0;
    }
    ScanProgress progress =
        range.getSize() >= ScanProgress.MIN_RANGE_SIZE && !isTail(timestamps) && maySlice()
            ? new ScanProgress(range)
            : null;
    boolean readsCompetitive = goal == Goal.HITS && !matchPlan.hasPhrase();
    SegmentMatches matches =
        scorer != null && readsCompetitive
            ? matchPlan.openCompetitive(getSearcher(), range, checksTime(timestamps), scorer)
            : matchPlan.openSegment(getSearcher(), range, checksTime(timestamps));
    if (matches == null) {
      return 0;
    }
    Scores scores = scorer != null ? scorer : matches.getScores();
    HitPlan.SegmentCollector hits =
        needsHits
            ? plan.hits().openSegment(getSearcher(), range.leaf().reader(), scores, budget)
            : null;
    DocumentSet.Builder matchSet =
        goal == Goal.HITS || !aggregates ? null : matchPlan.createSetBuilder(range, matches);
    if (progress != null && (matchSet == null || !matchSet.hasVaryingScores())) {
      matches.reportTo(progress);
    }
    long countBefore = matchCount;
    int collectedCount = 0;
    for (int batchSize = FIRST_BATCH_SIZE;
        hits != null || (matchSet == null && goal != Goal.HITS && !tryFinishCount(matches));
        batchSize = Math.min(4 * batchSize, ColumnValues.BATCH_SIZE)) {
      if (batchSize == ColumnValues.BATCH_SIZE) {
        budget.checkDeadline();
      }
      docs = ArrayUtil.growNoCopy(docs, batchSize);
      int count = matches.readBatch(docs, batchSize);
      if (count < 0) {
        break;
      }
      matchCount += goal == Goal.HITS ? 0 : count;
      if (matchSet != null) {
        matchSet.addDocuments(docs, count);
      }
      if (hits != null && scorer != null && count > 0) {
        count = scorer.retainScored(docs, count);
      }
      if (hits != null && count > 0) {
        collectedCount += count;
        if (!collectHits(hits, count, timestamps.isSorted())
            || tryFinishHits(range, timestamps, docs[count - 1] + 1, collectedCount)) {
          hits = null;
        }
      }
      hits = scorer == null || scorer.mayCompete() ? hits : null;
      if (hits != null
          && scorer != null
          && readsCompetitive
          && range.endDoc() - matches.getNextDoc() >= ScanProgress.MIN_RANGE_SIZE
          && scorer.hasNewEssentialFilters()) {
        var rest = new SegmentRange(range.leaf(), matches.getNextDoc(), range.endDoc(), budget);
        return matches.getCandidateCount() + searchRange(rest, timestamps, goal);
      }
    }
    if (matchSet != null) {
      matches.copyRemaining(matchSet, range);
    }
    int[] boundaries = progress == null ? IntsRef.EMPTY_INTS : progress.listBoundaries();
    if (boundaries.length > 0) {
      for (DocumentSet part :
          sliceRange(timestamps, boundaries, hits == null ? Goal.MATCHES : goal)) {
        Objects.requireNonNull(matchSet).addSet(part);
      }
    }
    if (matchSet != null) {
      DocumentSet set = matchSet.build();
      matchCount = countBefore + set.getCount();
      if (set.getCount() > 0) {
        matchSets.add(set);
      }
    }
    return matches.getCandidateCount();
  }

  /**
   * If matches have been frequent so far, collects the hits from {@code nextDoc} on from the best
   * blocks only, and returns true. Overwrites {@link #docs}.
   */
  private boolean tryFinishHits(
      SegmentRange range, SegmentTimestamps timestamps, int nextDoc, int collectedCount)
      throws IOException {
    int maxSparsity =
        timestamps.isSorted() && request.hits().favorsOldDocuments()
            ? MAX_ORDERED_BLOCK_SPARSITY
            : MAX_BLOCK_SPARSITY;
    if (collectedCount < ColumnValues.BATCH_SIZE
        || collectedCount < (nextDoc - range.startDoc()) / maxSparsity
        || range.endDoc() - nextDoc < ColumnValues.BATCH_SIZE
        || !plan.matches().isSimple()
        || hasWeakBounds) {
      return false;
    }
    HitBounds bounds = openBounds(range.leaf());
    if (bounds == null || !bounds.hasBlocks()) {
      return false;
    }
    List<HitBounds.Block> blocks = bounds.listBlocks(nextDoc, range.endDoc());
    int maxVisitCount = MIN_BLOCK_VISIT_COUNT + blocks.size() / Long.SIZE;
    for (int index = 0;
        index < blocks.size() && plan.hits().mayEnterQueue(blocks.get(index).bestHit(), queue);
        index++) {
      if (index % maxVisitCount == maxVisitCount - 1
          && queue.getThreshold() != null
          && plan.hits()
              .mayEnterQueue(
                  blocks.get(index + (blocks.size() - index) / BLOCK_COST_MULTIPLE).bestHit(),
                  queue)) {
        hasWeakBounds = true;
        return false;
      }
      HitBounds.Block block = blocks.get(index);
      searchRange(
          new SegmentRange(range.leaf(), block.startDoc(), block.endDoc(), budget),
          timestamps,
          Goal.HITS);
    }
    return true;
  }

  /** Returns whether the segment's remaining matches were counted at once, or need no counting. */
  private boolean tryFinishCount(SegmentMatches matches) throws IOException {
    int remainingCount =
        matchCount > countLimit ? 0 : matches.countRemaining(countLimit - matchCount);
    matchCount += Math.max(0, remainingCount);
    return remainingCount >= 0 || matchCount > countLimit;
  }

  /** Returns whether later batches of the segment may still contain hits. */
  private boolean collectHits(HitPlan.SegmentCollector hits, int count, boolean isSorted)
      throws IOException {
    boolean isInHitOrder = isSorted && plan.canSkipHits();
    if (isInHitOrder && queue.getThreshold() == null) {
      hits.prefetchValues(docs, count, queue);
    }
    // A sorted segment is newest first and a memory tail oldest first. In the wrong direction,
    // every document would enter the queue.
    boolean reverses = isSorted == request.hits().favorsOldDocuments();
    // With collapsed hits, the queue may never fill.
    if (!isInHitOrder || request.hits().collapseField() != null) {
      batch.setDistinctDocuments(docs, count);
      return hits.collectBatch(batch, reverses, queue) || !isInHitOrder;
    }
    for (int i = 0; i < count; i++) {
      if (!hits.collect(docs[i], queue)) {
        return false;
      }
    }
    return true;
  }
}
