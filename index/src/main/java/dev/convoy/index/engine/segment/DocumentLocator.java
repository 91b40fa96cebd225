package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.LongArray;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.LongHashSet;

/** Finds the documents of sequence numbers in one segment or memory tail. */
public final class DocumentLocator {
  private final ColumnSet columns;
  private final int documentCount;
  private final long firstSeqNo;
  private final long end;

  /** {@code columns} must have at least one document. */
  public DocumentLocator(ColumnSet columns) {
    this.columns = columns;
    documentCount = columns.getDocumentCount();
    SegmentName name =
        switch (columns) {
          case Segment segment -> segment.getName();
          case SealedSegment segment -> segment.getName();
          default -> null;
        };
    firstSeqNo = name == null ? columns.getSeqNos().get(0) : name.firstSeqNo();
    end = name == null ? columns.getSeqNos().get(documentCount - 1) + 1 : name.end();
  }

  public long getFirstSeqNo() {
    return firstSeqNo;
  }

  public long getEnd() {
    return end;
  }

  /** Returns the documents, deleted or not, that have any of {@code seqNos}, in ascending order. */
  public int[] findDocuments(long[] seqNos) {
    long[] ownSeqNos =
        Arrays.stream(seqNos)
            .filter(seqNo -> seqNo >= firstSeqNo && seqNo < end)
            .sorted()
            .distinct()
            .toArray();
    IntStream documents =
        columns instanceof SealedSegment segment
            ? Arrays.stream(ownSeqNos)
                .mapToInt(segment::findDocument)
                .filter(document -> document >= 0)
            : searchColumn(ownSeqNos);
    return documents.sorted().toArray();
  }

  /**
   * Timestamps roughly follow sequence numbers, so this searches outward from the interpolated
   * position. It changes to one scan once that is cheaper.
   */
  private IntStream searchColumn(long[] seqNos) {
    IntStream.Builder documents = IntStream.builder();
    int remainingStepCount = documentCount / 4 + 1;
    for (long seqNo : seqNos) {
      LongArray column = columns.getSeqNos();
      int rank = (int) ((seqNo - firstSeqNo) * documentCount / (end - firstSeqNo));
      int estimate = columns.isSortedByTimestamp() ? documentCount - 1 - rank : rank;
      for (int distance = 0; ; distance++) {
        if (remainingStepCount-- == 0) {
          LongHashSet members = LongHashSet.from(seqNos);
          return IntStream.range(0, documentCount)
              .filter(document -> members.contains(column.get(document)));
        }
        int below = Math.max(0, estimate - distance);
        int above = Math.min(documentCount - 1, estimate + distance);
        int document = column.get(below) == seqNo ? below : above;
        if (column.get(document) == seqNo) {
          documents.add(document);
          break;
        }
      }
    }
    return documents.build();
  }
}
