package dev.convoy.index.search.hit;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ValueBounds;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.query.SnapshotSearcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the hits of one segment, and of its blocks of documents, by the sort keys. A search that
 * visits the best blocks first can skip most of the others.
 */
public final class HitBounds {
  /** Further keys rarely decide, and would cost a read per block. */
  private static final int MAX_KEY_COUNT = 3;

  private final HitPlan plan;
  private final List<SortSource> sources;
  private final SortSource firstSource;
  private final SnapshotSearcher searcher;
  private final LeafReader reader;
  private final @Nullable Float constantScore;
  private final ValueBounds seqNos;

  /** No document from {@code startDoc} up to {@code endDoc} precedes {@code bestHit}. */
  public record Block(int startDoc, int endDoc, Hit bestHit) {}

  HitBounds(
      HitPlan plan,
      List<SortSource> sources,
      SnapshotSearcher searcher,
      LeafReader reader,
      @Nullable Float constantScore) {
    this.plan = plan;
    this.sources = sources;
    this.firstSource = sources.getFirst();
    this.searcher = searcher;
    this.reader = reader;
    this.constantScore = constantScore;
    this.seqNos =
        Objects.requireNonNull(
            Objects.requireNonNull(ColumnValues.findColumn(reader, ShardSnapshot.SEQ_NO_FIELD))
                .bounds());
  }

  /** Returns false if no document of the segment can enter {@code queue}. */
  public boolean mayContainHits(HitQueue queue) throws IOException {
    SortSource.Span span = findSpan(ValueBounds.ALL_BLOCKS);
    return span == null
        || plan.mayEnterQueue(
            createBestHit(span.first(), ValueBounds.ALL_BLOCKS, seqNos.minimum()), queue);
  }

  public boolean hasBlocks() throws IOException {
    return (reader.maxDoc() - 1) >>> seqNos.blockShift() > 0 && findSpan(0) != null;
  }

  /** Returns the blocks of a range that earlier pages have not exhausted, best first. */
  public List<Block> listBlocks(int startDoc, int endDoc) throws IOException {
    int shift = seqNos.blockShift();
    List<Block> blocks = new ArrayList<>();
    for (int block = startDoc >>> shift; block <= (endDoc - 1) >>> shift; block++) {
      SortSource.Span span = Objects.requireNonNull(findSpan(block));
      if (plan.mayFollowPreviousPage(createHit(span.last(), seqNos.getMaximum(block)))) {
        blocks.add(
            new Block(
                Math.max(startDoc, block << shift),
                Math.min(endDoc, (block + 1) << shift),
                createBestHit(span.first(), block, seqNos.getMinimum(block))));
      }
    }
    blocks.sort((left, right) -> plan.compareBound(left.bestHit, right.bestHit));
    return blocks;
  }

  /** Returns the column of a numeric sort in which documents follow the order of their values. */
  public @Nullable Column findNumberColumn() {
    return firstSource.findNumberColumn(reader);
  }

  /** Returns false if no document without a value of the first key can enter {@code queue}. */
  public boolean mayLackValue(Column column, HitQueue queue) {
    return column.documents().documentCount() < reader.maxDoc()
        && plan.mayEnterQueue(createHit(firstSource.getMissingValue(), seqNos.minimum()), queue);
  }

  /**
   * Returns false if no document with {@code term} in the block of {@code doc} can enter {@code
   * queue}.
   */
  public boolean mayEnterQueue(BytesRef term, int doc, HitQueue queue) throws IOException {
    return plan.mayEnterQueue(
        createBestHit(firstSource.decodeTerm(term), doc >>> seqNos.blockShift(), seqNos.minimum()),
        queue);
  }

  /** Returns false if no document with this or a later value of that column can enter the queue. */
  public boolean mayEnterQueue(long storedValue, HitQueue queue) {
    Hit bound = createHit(firstSource.decodeValue(storedValue), seqNos.minimum());
    return plan.mayEnterQueue(bound, queue) && plan.mayLeadGroup(reader, bound, queue);
  }

  /** Returns false if earlier pages have every document with this or an earlier value. */
  public boolean mayFollowPreviousPage(long storedValue) {
    return plan.mayFollowPreviousPage(
        createHit(firstSource.decodeValue(storedValue), seqNos.maximum()));
  }

  /** Returns whether a document from {@code minSeqNo} on can enter the queue with {@code score}. */
  public boolean mayEnterQueue(float score, long minSeqNo, HitQueue queue) {
    return plan.mayEnterQueue(createHit(score, minSeqNo), queue);
  }

  /** Returns a lower bound of the sequence numbers from {@code startDoc} up to {@code endDoc}. */
  public long findMinSeqNo(int startDoc, int endDoc) {
    if (endDoc - startDoc == reader.maxDoc()) {
      return seqNos.minimum();
    }
    int shift = seqNos.blockShift();
    return seqNos.blockMinimums().findMinimum(startDoc >>> shift, ((endDoc - 1) >>> shift) + 1);
  }

  /** Returns the column of a keyword sort in which documents follow the order of their terms. */
  public @Nullable Column findTermColumn() {
    return firstSource.findTermColumn(reader);
  }

  /** Returns false if no document with {@code term} or a later one can enter {@code queue}. */
  public boolean mayEnterQueue(BytesRef term, HitQueue queue) {
    return plan.mayEnterQueue(createHit(firstSource.decodeTerm(term), seqNos.minimum()), queue);
  }

  /** Returns false if earlier pages have returned every document up to {@code term}. */
  public boolean mayFollowPreviousPage(BytesRef term) {
    return plan.mayFollowPreviousPage(createHit(firstSource.decodeTerm(term), seqNos.maximum()));
  }

  private SortSource.@Nullable Span findSpan(int block) throws IOException {
    return firstSource.findSpan(searcher, reader, block, constantScore);
  }

  /** Adds the best values of the following keys in {@code block}, as far as they have bounds. */
  private Hit createBestHit(@Nullable Object firstValue, int block, long seqNo) throws IOException {
    @Nullable Object[] values = {firstValue};
    for (SortSource source : sources.subList(1, Math.min(sources.size(), MAX_KEY_COUNT))) {
      SortSource.Span span = source.findSpan(searcher, reader, block, constantScore);
      if (span == null) {
        break;
      }
      values = Arrays.copyOf(values, values.length + 1);
      values[values.length - 1] = span.first();
    }
    return createBound(values, seqNo);
  }

  private Hit createHit(@Nullable Object firstValue, long seqNo) {
    return createBound(new @Nullable Object[] {firstValue}, seqNo);
  }

  private Hit createBound(@Nullable Object[] values, long seqNo) {
    int shard = searcher.getSnapshot().getShardId().shard();
    return new Hit(searcher.getIndexName(), shard, seqNo, Float.NaN, values, null);
  }
}
