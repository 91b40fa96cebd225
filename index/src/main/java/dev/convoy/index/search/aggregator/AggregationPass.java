package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.IdleCores;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Slices;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Feeds a shard's matches to some aggregators once, in slices if cores are idle. */
final class AggregationPass {
  /** A part takes long enough to start a thread, and a thread gives up its core soon enough. */
  private static final int PART_MATCH_COUNT = 1 << 15;

  private static final int MIN_SLICE_MATCH_COUNT = 2 * PART_MATCH_COUNT;

  /** Clearing and merging this much state costs about as much as collecting one document. */
  private static final int STATE_BYTES_PER_MATCH = 8;

  /** The slices of a pass start with at most this fraction of the heap for searches. */
  private static final int MAX_HEAP_DIVISOR = 16;

  private static final int DOCUMENTS_PER_MATCH = 4;
  private static final int MAX_MATCH_COST = 16;
  private static final int BATCHES_PER_DEADLINE_CHECK = 8;

  private final List<Aggregator.Factory> factories;
  private final Aggregator.Route route;
  private final Aggregator.Scope scope;
  private final List<Part> parts = new ArrayList<>();
  private volatile boolean hasOtherSlices;

  /** {@code readers} are the positions of the aggregators that read this part. */
  private record Part(DocumentSet matches, int startDoc, int endDoc, BitSet readers) {}

  private AggregationPass(
      List<Aggregator.Factory> factories, Aggregator.Route route, Aggregator.Scope scope) {
    this.factories = factories;
    this.route = route;
    this.scope = scope;
  }

  /** Returns the aggregators of {@code factories}, with the state of all slices. */
  static Siblings runPass(
      ShardContext shard,
      List<Aggregator.Factory> factories,
      Aggregator.Route route,
      Aggregator.Scope scope)
      throws IOException {
    var pass = new AggregationPass(factories, route, scope);
    try {
      return pass.collectMatches(
          shard, scope.budget().isHeapScarce() ? IdleCores.NONE : scope.budget().getIdleCores());
    } catch (ConvoyException failure) {
      if (!pass.hasOtherSlices || !failure.hasCode(ErrorCode.SEARCH_MEMORY_EXHAUSTED)) {
        throw failure;
      }
      // The state of one slice may fit.
      return new AggregationPass(factories, route, scope).collectMatches(shard, IdleCores.NONE);
    }
  }

  private Siblings collectMatches(ShardContext shard, IdleCores cores) throws IOException {
    SearchBudget budget = scope.budget();
    long bytesBefore = budget.getReservedBytes();
    var own = new Slice(budget);
    long stateBytes = Math.max(1, budget.getReservedBytes() - bytesBefore);
    long cost = 0;
    for (DocumentSet matches : shard.listMatches()) {
      BitSet readers =
          own.aggregators.collectFromMetadata(matches, route.equals(Aggregator.Route.ROOT));
      if (readers.isEmpty()) {
        continue;
      }
      // Only this thread is charged for the columns that a tail builds on demand.
      if (ColumnValues.isTail(matches.getLeaf().reader())) {
        own.collectPart(new Part(matches, matches.getStartDoc(), matches.getEndDoc(), readers));
      } else {
        addParts(matches, readers);
        cost += estimateCost(matches);
      }
    }
    long maxSliceCount =
        Math.min(
            cost / (MIN_SLICE_MATCH_COUNT + stateBytes / STATE_BYTES_PER_MATCH),
            budget.getLimitBytes() / MAX_HEAP_DIVISOR / stateBytes);
    int[] buckets = IntStream.range(0, scope.bucketCount()).toArray();
    try (SearchBudget sliceBudget = budget.createChild()) {
      for (Slice slice :
          Slices.runParts(
              parts.size(),
              (int) maxSliceCount,
              own,
              () -> {
                hasOtherSlices = true;
                return new Slice(sliceBudget);
              },
              cores)) {
        own.aggregators.mergeSlice(slice.aggregators, buckets);
      }
    }
    return own.aggregators;
  }

  /**
   * Returns a number of dense matches that take as long. Sparse ones decode blocks for few values.
   */
  private static long estimateCost(DocumentSet matches) {
    long span = (long) matches.getEndDoc() - matches.getStartDoc();
    return Math.clamp(
        span / DOCUMENTS_PER_MATCH, matches.getCount(), (long) MAX_MATCH_COST * matches.getCount());
  }

  private void addParts(DocumentSet matches, BitSet readers) {
    long span = (long) matches.getEndDoc() - matches.getStartDoc();
    long step = (span * PART_MATCH_COUNT / estimateCost(matches)) & -ColumnValues.BATCH_SIZE;
    for (long start = matches.getStartDoc() & -ColumnValues.BATCH_SIZE;
        start < matches.getEndDoc();
        start += step) {
      parts.add(
          new Part(
              matches, (int) start, (int) Math.min(start + step, matches.getEndDoc()), readers));
    }
  }

  private final class Slice implements Slices.Slice {
    final Siblings aggregators;
    private final SearchBudget budget;
    private final DocumentBatch batch = new DocumentBatch();
    private @Nullable DocumentSet openMatches;
    private Aggregator.SegmentCollector collector = _ -> {};
    private int batchCount;

    Slice(SearchBudget budget) {
      this.budget = budget;
      var sliceScope =
          new Aggregator.Scope(scope.bucketCount(), scope.documentCount(), false, budget);
      aggregators = new Siblings(factories, _ -> sliceScope, budget);
      aggregators.growTo(scope.bucketCount());
    }

    @Override
    public void runPart(int part) throws IOException {
      collectPart(parts.get(part));
    }

    @Override
    public void finishSlice() {
      collector.finishSegment();
      aggregators.finishSlice();
    }

    void collectPart(Part part) throws IOException {
      if (!part.matches.equals(openMatches)) {
        collector.finishSegment();
        openMatches = part.matches;
        collector =
            route.openSegment(
                part.matches, aggregators.openSegment(part.matches, part.readers::get), budget);
      }
      part.matches.visitBatches(part.startDoc, part.endDoc, batch, this::collectBatch);
    }

    private void collectBatch(DocumentBatch matches) throws IOException {
      if (++batchCount % BATCHES_PER_DEADLINE_CHECK == 0) {
        budget.checkDeadline();
      }
      collector.collectBatch(matches);
    }
  }
}
