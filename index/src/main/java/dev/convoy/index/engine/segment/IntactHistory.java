package dev.convoy.index.engine.segment;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.ShardId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads log records from the intact pages of hot segment files that need not form a commit. */
public final class IntactHistory {
  private IntactHistory() {}

  /**
   * Returns the records at {@code fromSeqNo}, or null if no intact page has one there. The batch is
   * empty if only the digest is known, from a file that ends at {@code fromSeqNo}. Blocks.
   */
  public static @Nullable HistorySlice readSlice(
      Path directory, ShardId shardId, long fromSeqNo, int maxBytes) {
    List<SegmentName> names =
        CommitVerifier.listReadableNames(directory).stream()
            .filter(
                name ->
                    !name.isSealed() && name.firstSeqNo() <= fromSeqNo && fromSeqNo <= name.end())
            .sorted(Comparator.comparingLong(SegmentName::end).reversed())
            .toList();
    for (SegmentName name : names) {
      // The first record may be intact although a later one is not.
      for (int byteCount : new int[] {maxBytes, 0}) {
        try {
          Segment segment = Segment.open(directory, name, shardId);
          try {
            return segment.getHistory().readSlice(fromSeqNo, byteCount);
          } finally {
            segment.release();
          }
        } catch (IOException | CorruptDataException | InternalError _) {
          // The sources of a merge may still be present beside its result.
        }
      }
    }
    return null;
  }
}
