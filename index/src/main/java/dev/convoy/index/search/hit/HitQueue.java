package dev.convoy.index.search.hit;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.ShardReadException;
import dev.convoy.index.search.common.Slices;
import dev.convoy.index.search.query.SnapshotSearcher;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The best hits seen so far, at most one per collapse key. The insertion order has no effect. */
public final class HitQueue {
  /** The heap of a hit, its tree node and its boxed sort values. */
  public static final int HIT_BYTES = 160;

  private final HitRequest request;
  private final TreeSet<Hit> hits;
  private final Map<@Nullable Object, Hit> hitsByCollapseKey = new HashMap<>();
  private @Nullable Hit threshold;
  private long addedCount;
  private float maxScore = Float.NEGATIVE_INFINITY;

  /** The reserved heap of fetched hits that have left the queue, which later hits reuse. */
  private long evictedBytes;

  public HitQueue(HitRequest request) {
    this.request = request;
    this.hits = new TreeSet<>(request);
  }

  /** Returns the queue of a slice, which starts with {@code hits}. */
  public static HitQueue copyHits(HitRequest request, TopHits hits, SearchBudget budget) {
    budget.reserveBytes((long) HIT_BYTES * request.getWindowSize());
    var queue = new HitQueue(request);
    queue.addAll(hits);
    return queue;
  }

  /** Returns the hit that a new one must precede, or null while the queue is not full. */
  public @Nullable Hit getThreshold() {
    return threshold;
  }

  /** Returns how many more hits the queue takes before it is full. */
  int getFreeCount() {
    return Math.max(0, request.getWindowSize() - hits.size());
  }

  /** Returns how many hits have entered the queue, including those that have left it. */
  public long getAddedCount() {
    return addedCount;
  }

  /** Returns the queued hit with {@code collapseKey}. */
  @Nullable Hit findGroupHit(@Nullable Object collapseKey) {
    return hitsByCollapseKey.get(CollapseField.formatGroup(collapseKey));
  }

  public void add(Hit hit) {
    if (threshold != null && request.compare(hit, threshold) >= 0) {
      return;
    }
    if (request.collapseField() != null) {
      Hit previous = hitsByCollapseKey.get(getGroupKey(hit));
      if (previous != null) {
        if (request.compare(hit, previous) >= 0) {
          return;
        }
        hits.remove(previous);
        evictedBytes += estimateDocumentBytes(previous);
      }
      hitsByCollapseKey.put(getGroupKey(hit), hit);
    }
    hits.add(hit);
    addedCount++;
    if (hits.size() > request.getWindowSize()) {
      Hit evicted = hits.removeLast();
      hitsByCollapseKey.remove(getGroupKey(evicted));
      evictedBytes += estimateDocumentBytes(evicted);
    }
    if (hits.size() == request.getWindowSize()) {
      threshold = hits.last();
    }
  }

  /** An open shard, from which hits are fetched. Only named queries need a searcher. */
  public record Source(
      ShardSnapshot snapshot, HitDecorator decorator, Supplier<SnapshotSearcher> searcher) {
    public static Source create(SnapshotSearcher searcher, HitDecorator decorator) {
      return new Source(searcher.getSnapshot(), decorator, () -> searcher);
    }
  }

  /** Returns the hits in order with their documents. {@code sources} must hold the missing ones. */
  public TopHits fetchDocuments(Function<Hit, Source> sources, SearchBudget budget) {
    return fetchDocuments(0, sources, budget);
  }

  /** Like the other overload, but leaves the first {@code skippedCount} hits as they are. */
  public TopHits fetchDocuments(
      int skippedCount, Function<Hit, Source> sources, SearchBudget budget) {
    if (skippedCount == 0 && hits.size() > 1 && hits.first().document() == null) {
      prefetchDocuments(sources.apply(hits.first()).snapshot());
    }
    Hit[] fetched = hits.toArray(new Hit[0]);
    Map<Source, Map<Long, List<String>>> names = HashMap.newHashMap(0);
    for (Hit hit : fetched) {
      if (hit.document() == null && !sources.apply(hit).decorator.namedQueries().isEmpty()) {
        names.computeIfAbsent(sources.apply(hit), source -> findNames(source, hit, budget));
      }
    }
    Slices.runLoop(
        fetched.length - skippedCount,
        budget.getIdleCores(),
        offset -> {
          int index = skippedCount + offset;
          Hit hit = fetched[index];
          if (hit.document() == null) {
            Source source = sources.apply(hit);
            List<String> matchedQueries =
                names.isEmpty()
                    ? List.of()
                    : names.getOrDefault(source, Map.of()).getOrDefault(hit.seqNo(), List.of());
            fetched[index] = fetchDocument(hit, source, matchedQueries, budget);
          }
        });
    return new TopHits(Arrays.asList(fetched), maxScore);
  }

  /** Keeps the result of {@link #fetchDocuments}, so that these hits need no snapshot any more. */
  public void retainDocuments(TopHits fetched) {
    Iterator<Hit> queued = List.copyOf(hits).iterator();
    for (Hit hit : fetched.hits()) {
      if (queued.next().document() == null) {
        hits.remove(hit);
        hits.add(hit);
        hitsByCollapseKey.replace(getGroupKey(hit), hit);
      }
    }
  }

  public void addAll(TopHits other) {
    other.hits().forEach(this::add);
    recordScore(other.maxScore());
  }

  public TopHits toTopHits() {
    return new TopHits(List.copyOf(hits), maxScore);
  }

  private Map<Long, List<String>> findNames(Source source, Hit first, SearchBudget budget) {
    return ShardReadException.attributeFailure(
        source.snapshot().getShardId(),
        () ->
            source
                .decorator()
                .namedQueries()
                .findNames(source.searcher().get(), listSeqNos(first), budget));
  }

  private Hit fetchDocument(
      Hit hit, Source source, List<String> matchedQueries, SearchBudget budget) {
    budget.checkDeadline();
    ShardSnapshot snapshot = source.snapshot();
    HitDecorator decorator = source.decorator();
    StoredDocument stored =
        ShardReadException.attributeFailure(
            snapshot.getShardId(), () -> snapshot.readDocument(hit.seqNo()));
    Hit fetched =
        hit.withDocument(
            request.source().apply(stored),
            decorator.highlighter().highlightSource(stored.source(), budget),
            decorator.fields().fetchFields(stored.source(), budget),
            matchedQueries);
    budget.reserveBytes(reuseBytes(estimateDocumentBytes(fetched)));
    return fetched;
  }

  /** Returns the part of {@code byteCount} that evicted hits do not cover. */
  private synchronized long reuseBytes(long byteCount) {
    long reusedBytes = Math.min(evictedBytes, byteCount);
    evictedBytes -= reusedBytes;
    return byteCount - reusedBytes;
  }

  /** The source and the highlight are copied once more, into a response. */
  private static long estimateDocumentBytes(Hit hit) {
    StoredDocument document = hit.document();
    return document == null
        ? 0
        : HIT_BYTES
            + 2L
                * (document.source().length
                    + hit.highlight().length
                    + hit.fields().length
                    + countCharacters(hit.matchedQueries()));
  }

  private static int countCharacters(List<String> names) {
    return names.isEmpty() ? 0 : names.stream().mapToInt(name -> name.length() + Long.BYTES).sum();
  }

  private static @Nullable Object getGroupKey(Hit hit) {
    return CollapseField.formatGroup(hit.collapseKey());
  }

  /** Returns the sequence numbers of the hits in the shard of {@code first}. */
  private long[] listSeqNos(Hit first) {
    long[] seqNos = new long[hits.size()];
    int count = 0;
    for (Hit hit : hits) {
      seqNos[count] = hit.seqNo();
      count += hit.isInShardOf(first) ? 1 : 0;
    }
    return Arrays.copyOf(seqNos, count);
  }

  /** Covers the shard of the first hit, which usually has most of them. */
  private void prefetchDocuments(ShardSnapshot snapshot) {
    long[] selected = listSeqNos(hits.first());
    ShardReadException.attributeFailure(
        snapshot.getShardId(),
        () -> {
          snapshot.prefetchDocuments(selected);
          return selected;
        });
  }

  /** Returns whether any match has contributed to the maximum score. */
  public boolean hasScore() {
    return maxScore != Float.NEGATIVE_INFINITY;
  }

  void recordScore(float score) {
    maxScore = Math.max(maxScore, score);
  }
}
