package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.block.CachedBlocks;
import dev.convoy.index.engine.block.Decoded;
import dev.convoy.index.engine.column.DocumentIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.RankBitmap;
import dev.convoy.model.CorruptDataException;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.packed.PackedInts;

/**
 * The ordinals of a single-valued keyword field that has no column in a sealed segment. A few are
 * looked up from the rows. For a scan, one pass over the postings rebuilds the column in the cache.
 */
final class DerivedOrdinals implements LongArray {
  /** This many lookups cost about as much as rebuilding the column of a large segment. */
  private static final int MAX_LOOKUP_COUNT = 1024;

  private final SealedTerms terms;
  private final DocumentIndex documents;
  private final IntFunction<BytesRef> rows;
  private final CachedBlocks<PackedInts.Mutable> column;

  /** The lookups since the column was last built. A lost update only delays the next build. */
  private int lookupCount;

  /** {@code documents} must not be a list. {@code rows} returns the term of a document. */
  DerivedOrdinals(SealedTerms terms, DocumentIndex documents, IntFunction<BytesRef> rows) {
    this.terms = terms;
    this.documents = documents;
    this.rows = rows;
    column = terms.createCacheEntry(this::buildColumn);
  }

  @Override
  public boolean isDerived() {
    return true;
  }

  @Override
  public long get(int index) {
    return isLookup(1) ? lookUpOrdinal(index) : getColumn().get(index);
  }

  @Override
  public void gather(int[] indexes, int count, long[] target) {
    PackedInts.Mutable ordinals = isLookup(count) ? null : getColumn();
    for (int index = 0; index < count; index++) {
      target[index] =
          ordinals == null ? lookUpOrdinal(indexes[index]) : ordinals.get(indexes[index]);
    }
  }

  private boolean isLookup(int count) {
    if (column.isNearLastBlock(0) || column.isCached(0)) {
      return false;
    }
    lookupCount += count;
    return lookupCount <= MAX_LOOKUP_COUNT;
  }

  private int lookUpOrdinal(int index) {
    RankBitmap bitmap = documents.bitmap();
    int document = bitmap == null ? index : bitmap.selectBit(index);
    int ordinal = terms.findTerm(rows.apply(document));
    if (ordinal < 0) {
      throw new CorruptDataException("the term of sealed document " + document + " is not indexed");
    }
    return ordinal;
  }

  /** The lock keeps concurrent scans from building one column each. */
  private synchronized PackedInts.Mutable getColumn() {
    return column.getBlock(0);
  }

  private Decoded<PackedInts.Mutable> buildColumn() {
    int width = PackedInts.bitsRequired(terms.getStatistics().termCount());
    PackedInts.Mutable ordinals =
        PackedInts.getMutable(documents.valueCount(), width, PackedInts.COMPACT);
    RankBitmap bitmap = documents.bitmap();
    SegmentInvertedIndex.visitConcatenatedPostings(
        terms,
        bitmap == null ? document -> document : bitmap::getRank,
        (ordinal, index, _) -> ordinals.set(index, ordinal));
    lookupCount = 0;
    return new Decoded<>(ordinals, ordinals.ramBytesUsed());
  }
}
