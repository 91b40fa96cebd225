package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.Scores;
import dev.convoy.index.search.common.SearchBudget;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * Some documents of one segment: a whole range, a list or a bit set, whichever is smallest.
 * Immutable and thread-safe.
 */
public final class DocumentSet implements Scores {
  /** A list with one in this many documents of the range is as large as a bit set. */
  private static final int MAX_LIST_DENSITY = Integer.SIZE;

  /** Sorting one in this many documents of the range takes as long as scanning a bit set. */
  private static final int MAX_SORTED_DENSITY = 2_048;

  private final LeafReaderContext leaf;
  private final int startDoc;
  private final int endDoc;
  private final int count;
  private final int @Nullable [] docs;
  private final long @Nullable [] words;

  /** One per element of {@link #docs}, or one for all documents. */
  private final float[] scores;

  private DocumentSet(
      SegmentRange range,
      int count,
      int @Nullable [] docs,
      long @Nullable [] words,
      float[] scores) {
    this.leaf = range.leaf();
    this.startDoc = range.startDoc();
    this.endDoc = range.endDoc();
    this.count = count;
    this.docs = docs;
    this.words = words;
    this.scores = scores;
  }

  /** Returns the set of {@code ascending}, which is not empty, without scores. */
  public static DocumentSet create(LeafReaderContext leaf, int[] ascending, SearchBudget budget) {
    var range = new SegmentRange(leaf, ascending[0], ascending[ascending.length - 1] + 1, budget);
    return new DocumentSet(range, ascending.length, ascending, null, new float[] {Float.NaN});
  }

  public LeafReaderContext getLeaf() {
    return leaf;
  }

  /** No document is below this one. */
  public int getStartDoc() {
    return startDoc;
  }

  /** All documents are below this one. */
  public int getEndDoc() {
    return endDoc;
  }

  public int getCount() {
    return count;
  }

  /** Returns whether the set has every document from its start up to its end. */
  public boolean isRange() {
    return count == endDoc - startDoc;
  }

  public boolean isWholeSegment() {
    return count == leaf.reader().maxDoc();
  }

  @Override
  public float getScore(int doc) {
    return scores[
        docs == null || scores.length == 1 ? 0 : Arrays.binarySearch(docs, 0, count, doc)];
  }

  public boolean contains(int doc) {
    if (doc < startDoc || doc >= endDoc) {
      return false;
    }
    if (words != null) {
      return (words[(doc - Words.getBase(startDoc)) >>> 6] & (1L << doc)) != 0;
    }
    return docs == null || Arrays.binarySearch(docs, 0, count, doc) >= 0;
  }

  /**
   * Passes the documents from {@code from} up to {@code to} to {@code target}, in ascending
   * batches. Both bounds must be multiples of 64 or lie outside the set's range.
   */
  public void visitBatches(int from, int to, DocumentBatch batch, IOConsumer<DocumentBatch> target)
      throws IOException {
    int start = Math.max(from, startDoc);
    int end = Math.min(to, endDoc);
    if (isRange()) {
      while (start < end) {
        int length =
            Math.min(end - start, ColumnValues.BATCH_SIZE - start % ColumnValues.BATCH_SIZE);
        batch.setRange(start, length);
        target.accept(batch);
        start += length;
      }
      return;
    }
    var source = new Source(start, end);
    int[] buffer = new int[Math.clamp(count, Long.SIZE, ColumnValues.BATCH_SIZE)];
    for (int length; (length = source.readBatch(buffer, buffer.length)) > 0; ) {
      batch.setDistinctDocuments(buffer, length);
      target.accept(batch);
    }
  }

  /**
   * Writes the indexes of the members among {@code count} documents that never descend. Returns
   * their number.
   */
  public int selectMembers(int[] candidates, int candidateCount, int[] indexes) {
    int from = findLowerBound(candidates, 0, candidateCount, startDoc);
    int to = findLowerBound(candidates, from, candidateCount, endDoc);
    int memberCount = 0;
    if (docs != null && from < to) {
      int end = findIndex(docs, candidates[to - 1] + 1);
      for (int next = findIndex(docs, candidates[from]), i = from; next < end; next++) {
        for (i = findLowerBound(candidates, i, to, docs[next]);
            i < to && candidates[i] == docs[next];
            i++) {
          indexes[memberCount++] = i;
        }
      }
      return memberCount;
    }
    int base = Words.getBase(startDoc);
    for (int i = from; i < to; i++) {
      indexes[memberCount] = i;
      memberCount +=
          words == null ? 1 : (int) (words[(candidates[i] - base) >>> 6] >>> candidates[i]) & 1;
    }
    return memberCount;
  }

  private static int findLowerBound(int[] ascending, int from, int to, int doc) {
    return new LongArray.OfInts(ascending).findLowerBound(from, to, doc);
  }

  /** Returns this set as a clause on its own range. */
  SegmentClause toClause() {
    return new SegmentClause() {
      @Override
      public long estimateCost(long maxCost) {
        return count;
      }

      @Override
      public DocumentSource openSource(List<DocumentFilter> filters) {
        return new Source(startDoc, endDoc);
      }

      @Override
      public DocumentFilter openFilter(long candidateCount) {
        return DocumentSet.this::retainMembers;
      }

      @Override
      public long estimateBitsCost(long maxCost) {
        return docs == null ? (endDoc - startDoc) / Long.SIZE : count;
      }

      @Override
      public DocumentBits openBits() {
        return DocumentSet.this::setBits;
      }
    };
  }

  private int retainMembers(int[] candidates, int candidateCount) {
    int memberCount = 0;
    for (int i = 0; i < candidateCount; i++) {
      int doc = candidates[i];
      candidates[memberCount] = doc;
      memberCount += contains(doc) ? 1 : 0;
    }
    return memberCount;
  }

  private void setBits(int from, int to, long[] target) {
    if (words != null) {
      int offset = (Words.getBase(from) - Words.getBase(startDoc)) >>> 6;
      int wordCount = Words.countWords(from, to);
      for (int word = 0; word < wordCount; word++) {
        target[word] |= words[offset + word] & Words.getMask(from, to, word);
      }
    } else if (docs != null) {
      Words.setDocuments(
          docs, findIndex(docs, from), findIndex(docs, to), Words.getBase(from), target);
    } else {
      Words.setRange(from, to, target);
    }
  }

  private int findIndex(int[] list, int doc) {
    int index = Arrays.binarySearch(list, 0, count, doc);
    return index < 0 ? ~index : index;
  }

  private final class Source implements DocumentSource {
    // Documents, or indexes of the list or of the words.
    private int position;
    private final int end;

    Source(int from, int to) {
      if (words != null) {
        position = (from - Words.getBase(startDoc)) >>> 6;
        end = Words.countWords(startDoc, to);
      } else {
        position = docs == null ? from : findIndex(docs, from);
        end = docs == null ? to : findIndex(docs, to);
      }
    }

    @Override
    public int readBatch(int[] target, int maxCount) {
      if (words != null) {
        int start = position;
        position = Words.findBatchEnd(words, start, end, maxCount);
        return Words.appendDocuments(words, start, position, Words.getBase(startDoc), target, 0);
      }
      int length = Math.min(maxCount, end - position);
      for (int i = 0; i < length; i++) {
        target[i] = docs == null ? position + i : docs[position + i];
      }
      position += length;
      return length;
    }
  }

  /** Collects documents within a range, and charges the range's budget. */
  public static final class Builder {
    private final SegmentRange range;
    private final int base;
    private final int maxListCount;
    private final @Nullable Scores varyingScores;
    private float[] scores;
    private int[] docs = IntsRef.EMPTY_INTS;
    private long @Nullable [] words;
    private int count;
    private boolean isWholeRange;

    /** Creates a builder for documents that all have {@code score}. */
    Builder(SegmentRange range, float score) {
      this(range, null, new float[] {score});
    }

    /** Creates a builder that copies the score of each document when it is added. */
    Builder(SegmentRange range, Scores scores) {
      this(range, scores, new float[0]);
    }

    private Builder(SegmentRange range, @Nullable Scores varyingScores, float[] scores) {
      this.range = range;
      this.base = Words.getBase(range.startDoc());
      this.varyingScores = varyingScores;
      this.scores = scores;
      this.maxListCount =
          varyingScores != null ? Integer.MAX_VALUE : range.getSize() / MAX_LIST_DENSITY;
    }

    /**
     * The documents must follow all earlier ones, unless the builder ends with {@link
     * #buildUnordered}.
     */
    public void addDocuments(int[] batch, int batchCount) {
      long[] target = reserveRoom(batchCount);
      if (target != null) {
        Words.setDocuments(batch, 0, batchCount, base, target);
        return;
      }
      System.arraycopy(batch, 0, docs, count, batchCount);
      for (int i = 0; varyingScores != null && i < batchCount; i++) {
        scores[count + i] = varyingScores.getScore(batch[i]);
      }
      count += batchCount;
    }

    /** Adds a set without scores of its own, whose documents follow all earlier ones. */
    public void addSet(DocumentSet set) throws IOException {
      if (set.words != null) {
        addWords(Words.getBase(set.startDoc), set.words, 0, set.words.length);
      } else {
        set.visitBatches(
            0,
            Integer.MAX_VALUE,
            new DocumentBatch(),
            batch -> addDocuments(batch.getDocs(), batch.getCount()));
      }
    }

    /** Announces documents in any order. Setting their bits is faster than sorting many. */
    void expectUnordered(long expectedCount) {
      if (expectedCount > range.getSize() / MAX_SORTED_DENSITY) {
        var _ = reserveRoom(maxListCount + 1);
      }
    }

    public DocumentSet build() {
      if (isWholeRange) {
        return new DocumentSet(range, range.getSize(), null, null, scores);
      }
      return words == null
          ? new DocumentSet(range, count, docs, null, scores)
          : new DocumentSet(range, Words.countBits(words, 0, words.length), null, words, scores);
    }

    /** Like {@link #build}, after documents in any order and with duplicates. */
    DocumentSet buildUnordered() {
      Arrays.sort(docs, 0, count);
      int distinctCount = Math.min(1, count);
      for (int i = 1; i < count; i++) {
        docs[distinctCount] = docs[i];
        distinctCount += docs[i] == docs[distinctCount - 1] ? 0 : 1;
      }
      count = distinctCount;
      return build();
    }

    public boolean hasVaryingScores() {
      return varyingScores != null;
    }

    int getCount() {
      return words == null ? count : Words.countBits(words, 0, words.length);
    }

    void addWholeRange() {
      isWholeRange = true;
    }

    /** Adds some words of a window whose first bit is {@code windowBase}. */
    void addWords(int windowBase, long[] window, int fromWord, int toWord) {
      long[] target = reserveRoom(words != null ? 0 : Words.countBits(window, fromWord, toWord));
      if (target == null) {
        count = Words.appendDocuments(window, fromWord, toWord, windowBase, docs, count);
        return;
      }
      int offset = (windowBase - base) >> 6;
      for (int word = fromWord; word < toWord; word++) {
        target[offset + word] |= window[word];
      }
    }

    /** Returns the bit set, or null if the list has room for {@code addedCount} more documents. */
    private long @Nullable [] reserveRoom(int addedCount) {
      if (words == null && (long) count + addedCount > maxListCount) {
        int wordCount = Words.countWords(range.startDoc(), range.endDoc());
        range.budget().reserveBytes((long) Long.BYTES * wordCount);
        words = new long[wordCount];
        Words.setDocuments(docs, 0, count, base, words);
        docs = IntsRef.EMPTY_INTS;
        count = 0;
      } else if (words == null && count + addedCount > docs.length) {
        int capacity = Math.clamp(2L * docs.length, count + addedCount, maxListCount);
        range.budget().reserveBytes((varyingScores == null ? 4L : 8L) * (capacity - docs.length));
        docs = Arrays.copyOf(docs, capacity);
        scores = varyingScores == null ? scores : Arrays.copyOf(scores, capacity);
      }
      return words;
    }
  }
}
