package dev.convoy.index.search.common;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@link ColumnValues#BATCH_SIZE} documents of one segment, each in a bucket. Documents never
 * descend within a batch or from one batch to the next. A document in several buckets is repeated.
 * A receiver must not modify a batch or its arrays.
 */
public final class DocumentBatch {
  /** The result of {@link #getCommonBucket} for documents that may be in different buckets. */
  public static final int MIXED = -1;

  private int @Nullable [] docs;
  private int firstDoc;
  private int count;
  private boolean isRange;
  private int[] buckets = IntsRef.EMPTY_INTS;
  private int commonBucket;
  private int[] rangeDocs = IntsRef.EMPTY_INTS;

  /** Returns the number of documents, which is positive. */
  public int getCount() {
    return count;
  }

  /** Returns whether the documents are consecutive. */
  public boolean isRange() {
    return isRange;
  }

  public int getFirstDoc() {
    return firstDoc;
  }

  public int getLastDoc() {
    return docs == null ? firstDoc + count - 1 : docs[count - 1];
  }

  public int[] getDocs() {
    if (docs == null) {
      int[] filled = ArrayUtil.growNoCopy(rangeDocs, count);
      System.arraycopy(ColumnValues.IDENTITY_ROWS, 0, filled, 0, count);
      for (int i = 0, first = firstDoc, end = count; i < end; i++) {
        filled[i] += first;
      }
      rangeDocs = filled;
      docs = filled;
    }
    return docs;
  }

  /** Returns the bucket of all documents, or {@link #MIXED}. */
  public int getCommonBucket() {
    return commonBucket;
  }

  /** Returns the bucket of each document of a {@link #MIXED} batch. */
  public int[] getBuckets() {
    return buckets;
  }

  public int getBucket(int row) {
    return commonBucket == MIXED ? buckets[row] : commonBucket;
  }

  /**
   * Writes the bucket of each of the first {@code rowCount} {@code rows} of a {@link #MIXED} batch.
   */
  public void copyBuckets(int[] rows, int rowCount, int[] target) {
    int[] source = buckets;
    for (int i = 0; i < rowCount; i++) {
      target[i] = source[rows[i]];
    }
  }

  public void setRange(int newFirstDoc, int newCount) {
    docs = null;
    firstDoc = newFirstDoc;
    count = newCount;
    isRange = true;
  }

  /** Like {@link #setDocuments(int[], int)}, for documents that are not repeated. */
  public void setDistinctDocuments(int[] newDocs, int newCount) {
    setDocuments(newDocs, newCount);
    isRange = newDocs[newCount - 1] - newDocs[0] == newCount - 1;
  }

  public void setDocuments(int[] newDocs, int newCount) {
    docs = newDocs;
    firstDoc = newDocs[0];
    count = newCount;
    isRange = false;
  }

  /** Takes the documents of {@code other}, but not its buckets. */
  public void setDocuments(DocumentBatch other) {
    docs = other.docs;
    firstDoc = other.firstDoc;
    count = other.count;
    isRange = other.isRange;
  }

  public void setCommonBucket(int bucket) {
    commonBucket = bucket;
  }

  public void setBuckets(int[] newBuckets) {
    buckets = newBuckets;
    commonBucket = MIXED;
  }
}
