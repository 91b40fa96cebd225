package dev.convoy.index.engine.segment;

import dev.convoy.index.document.BitUnpacker;
import dev.convoy.index.engine.block.CachedBlocks;
import dev.convoy.index.engine.block.Decoded;
import dev.convoy.index.engine.column.DocumentIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.RankBitmap;
import dev.convoy.index.engine.segment.encoding.PooledArray;
import dev.convoy.index.engine.segment.encoding.ReadTrial;
import dev.convoy.model.CorruptDataException;
import java.lang.ref.WeakReference;
import java.util.function.IntFunction;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.packed.PackedInts;
import org.jspecify.annotations.Nullable;

/**
 * The ordinals of a single-valued keyword field that has no column in a sealed segment. A few are
 * looked up from the rows. For a scan, one pass over the postings rebuilds the column in the page
 * pool, or else in the cache.
 */
final class DerivedOrdinals implements LongArray {
  /** A lookup costs about as much as rebuilding this many ordinals. */
  private static final int VALUES_PER_LOOKUP = 1024;

  /** One page of hits, whose rows are read anyway, rebuilds nothing. */
  private static final int MIN_LOOKUP_COUNT = 32;

  private final SealedTerms terms;
  private final DocumentIndex documents;
  private final IntFunction<BytesRef> rows;
  private final @Nullable PooledArray pool;
  private final CachedBlocks<Ordinals> column;

  /** Serves the scans that waited while the pool was filled. Guarded by this. */
  private WeakReference<@Nullable Ordinals> pooledColumn =
      new WeakReference<@Nullable Ordinals>(null);

  /** The lookups since the column was last built. A lost update only delays the next build. */
  private int lookupCount;

  /** {@code documents} must not be a list. {@code rows} returns the term of a document. */
  DerivedOrdinals(
      SealedTerms terms,
      DocumentIndex documents,
      IntFunction<BytesRef> rows,
      @Nullable PooledArray pool) {
    this.pool = pool;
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
  public LongArray openScanner() {
    return new LongArray() {
      private @Nullable Ordinals ordinals;

      @Override
      public long get(int index) {
        Ordinals built = findOrdinals(1);
        return built == null ? lookUpOrdinal(index) : built.get(index);
      }

      @Override
      public void gather(int[] indexes, int count, long[] target) {
        Ordinals built = findOrdinals(count);
        for (int index = 0; index < count; index++) {
          target[index] = built == null ? lookUpOrdinal(indexes[index]) : built.get(indexes[index]);
        }
      }

      @Override
      public void copyRange(int from, int count, long[] target, int offset) {
        Ordinals built = findOrdinals(count);
        if (built == null) {
          for (int index = 0; index < count; index++) {
            target[offset + index] = lookUpOrdinal(from + index);
          }
        } else {
          built.copyRange(from, count, target, offset);
        }
      }

      private @Nullable Ordinals findOrdinals(int count) {
        if (ordinals == null && !isLookup(count)) {
          ordinals = getColumn();
        }
        return ordinals;
      }
    };
  }

  @Override
  public void gather(int[] indexes, int count, long[] target) {
    openScanner().gather(indexes, count, target);
  }

  /** Fields of {@code width} bits, followed by a spare word. */
  private record Ordinals(byte[] bytes, int width) implements LongArray {
    @Override
    public void copyRange(int from, int count, long[] target, int offset) {
      BitUnpacker.unpackValues(bytes, (long) from * width, width, 0L, target, offset, count);
    }

    @Override
    public long get(int index) {
      long bit = (long) index * width;
      return ((long) BitUtil.VH_LE_LONG.get(bytes, (int) (bit >>> 3)) >>> (bit & 7))
          & ((1L << width) - 1);
    }

    /** The field must be 0. */
    void set(int index, long ordinal) {
      long bit = (long) index * width;
      int offset = (int) (bit >>> 3);
      BitUtil.VH_LE_LONG.set(
          bytes, offset, (long) BitUtil.VH_LE_LONG.get(bytes, offset) | ordinal << (bit & 7));
    }
  }

  private boolean isLookup(int count) {
    if (column.isNearLastBlock(0) || column.isCached(0)) {
      return false;
    }
    lookupCount += count;
    return lookupCount <= Math.max(MIN_LOOKUP_COUNT, documents.valueCount() / VALUES_PER_LOOKUP);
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

  private Ordinals getColumn() {
    if (pool != null || !column.isCached(0)) {
      ReadTrial.abortCurrent();
    }
    return loadColumn();
  }

  /** The lock keeps concurrent scans from building one column each. */
  private synchronized Ordinals loadColumn() {
    if (pool == null) {
      return column.getBlock(0);
    }
    Ordinals ordinals = pooledColumn.get();
    if (ordinals == null) {
      ordinals = buildColumn().value();
      pooledColumn = new WeakReference<>(ordinals);
    }
    pool.loadPages(ordinals);
    return ordinals;
  }

  private Decoded<Ordinals> buildColumn() {
    int width = PackedInts.bitsRequired(terms.getStatistics().termCount());
    int byteCount = Math.toIntExact((long) documents.valueCount() * width / Byte.SIZE + Long.BYTES);
    var ordinals = new Ordinals(new byte[byteCount], width);
    RankBitmap bitmap = documents.bitmap();
    SegmentInvertedIndex.visitConcatenatedPostings(
        terms,
        bitmap == null ? document -> document : bitmap::getRank,
        (ordinal, index, _) -> ordinals.set(index, ordinal));
    lookupCount = 0;
    return new Decoded<>(ordinals, byteCount);
  }
}
