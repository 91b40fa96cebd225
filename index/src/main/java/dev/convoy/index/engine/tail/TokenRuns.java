package dev.convoy.index.engine.tail;

import dev.convoy.index.engine.column.LongArray;

/** Locates a text column's tokens by runs of consecutive positions in one document. */
record TokenRuns(int count, LongArray firstTokens, LongArray documents, LongArray firstPositions) {
  /** Returns the run of {@code token}, which is not before {@code fromRun}. */
  int findRun(int token, int fromRun) {
    int run = fromRun;
    int step = 1;
    for (; startsAtOrBefore(run + step, token); step *= 2) {
      run += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      run += startsAtOrBefore(run + step, token) ? step : 0;
    }
    return run;
  }

  int getPosition(int run, int token) {
    return (int) (firstPositions.get(run) + token - firstTokens.get(run));
  }

  private boolean startsAtOrBefore(int run, int token) {
    return run < count && firstTokens.get(run) <= token;
  }

  /** One writer; the views are immutable. */
  static final class Builder {
    private final NarrowArray firstTokens = new NarrowArray(/* isSigned= */ false);
    private final NarrowArray documents = new NarrowArray(/* isSigned= */ false);
    private final NarrowArray firstPositions = new NarrowArray(/* isSigned= */ false);
    private int runCount;
    private int tokenCount;
    private int documentCount;
    private int lastDocument = -1;
    private int nextPosition;

    /** Appends {@code count} tokens, at least one, from {@code position} on. */
    void addTokens(int document, int position, int count) {
      if (document != lastDocument || position != nextPosition) {
        firstTokens.set(runCount, tokenCount);
        documents.set(runCount, document);
        firstPositions.set(runCount++, position);
      }
      documentCount += document == lastDocument ? 0 : 1;
      lastDocument = document;
      nextPosition = position + count;
      tokenCount += count;
    }

    int getTokenCount() {
      return tokenCount;
    }

    int getDocumentCount() {
      return documentCount;
    }

    long getHeapBytes() {
      return firstTokens.getHeapBytes() + documents.getHeapBytes() + firstPositions.getHeapBytes();
    }

    TokenRuns createView() {
      return new TokenRuns(
          runCount, firstTokens.createView(), documents.createView(), firstPositions.createView());
    }
  }
}
