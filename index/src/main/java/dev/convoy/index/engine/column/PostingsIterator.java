package dev.convoy.index.engine.column;

import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Decodes postings into a buffer. A document is repeated for each of its positions. */
public final class PostingsIterator extends PostingsEnum {
  private static final int BUFFER_SIZE = 128;
  private static final int SKIP_BUFFER_SIZE = 4;
  private static final int SCAN_STEP = 8;

  private final LongArray documents;
  private final @Nullable LongArray positions;
  private final int to;
  private final int docFreq;
  private final int[] buffer;
  private int bufferStart;
  private int bufferLength;

  /** The index in {@link #buffer} of the first posting after the current document. */
  private int next;

  private int document = -1;
  private int frequency;
  private int positionIndex;

  public PostingsIterator(InvertedIndex.Postings postings) {
    boolean isLong = postings.to() - postings.from() > BUFFER_SIZE;
    LongArray allPositions = postings.positions();
    documents = isLong ? postings.documents().openScanner() : postings.documents();
    positions = isLong && allPositions != null ? allPositions.openScanner() : allPositions;
    to = postings.to();
    docFreq = postings.docFreq();
    bufferStart = postings.from();
    buffer = new int[Math.min(BUFFER_SIZE, to - bufferStart)];
  }

  @Override
  public int nextPosition() {
    return positions == null ? -1 : (int) positions.get(positionIndex++);
  }

  @Override
  public int freq() {
    return frequency;
  }

  @Override
  public int advance(int target) {
    if (next == bufferLength || buffer[bufferLength - 1] < target) {
      int from = bufferStart + bufferLength;
      // The distance that the last buffer covered predicts the next one's.
      boolean isNear =
          bufferLength > 0
              && (long) (target - buffer[bufferLength - 1]) * bufferLength
                  <= (buffer[bufferLength - 1] - buffer[0] + 1L) * BUFFER_SIZE;
      boolean isFound =
          isNear && fillBuffer(from, BUFFER_SIZE) && buffer[bufferLength - 1] >= target;
      // After a long skip, the following postings are unlikely to be needed.
      if (!isFound
          && !fillBuffer(
              documents.findLowerBound(bufferStart + bufferLength, to, target), SKIP_BUFFER_SIZE)) {
        document = NO_MORE_DOCS;
        return document;
      }
    }
    int index = next;
    while (index + SCAN_STEP < bufferLength && buffer[index + SCAN_STEP] < target) {
      index += SCAN_STEP;
    }
    while (buffer[index] < target) {
      index++;
    }
    next = index;
    return nextDoc();
  }

  @Override
  public int nextDoc() {
    if (next == bufferLength && !fillBuffer(bufferStart + bufferLength, BUFFER_SIZE)) {
      document = NO_MORE_DOCS;
      return document;
    }
    positionIndex = bufferStart + next;
    document = buffer[next++];
    while ((next < bufferLength || fillBuffer(bufferStart + bufferLength, BUFFER_SIZE))
        && buffer[next] == document) {
      next++;
    }
    frequency = bufferStart + next - positionIndex;
    return document;
  }

  private boolean fillBuffer(int from, int maxCount) {
    bufferStart = from;
    bufferLength = Math.min(maxCount, to - from);
    next = 0;
    documents.copyRange(from, bufferLength, buffer);
    return bufferLength > 0;
  }

  @Override
  public int docID() {
    return document;
  }

  @Override
  public long cost() {
    return docFreq;
  }

  @Override
  public int startOffset() {
    return -1;
  }

  @Override
  public int endOffset() {
    return -1;
  }

  @Override
  public @Nullable BytesRef getPayload() {
    return null;
  }
}
