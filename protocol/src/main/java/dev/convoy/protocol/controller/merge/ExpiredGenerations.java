package dev.convoy.protocol.controller.merge;

import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells an expired generation from a skipped one where the marks cannot, on a partial leader. A
 * catalog that has a generation has had the earlier ones that the same branch added to the stream,
 * so one origin per branch stands for all of them.
 */
public final class ExpiredGenerations {
  private static final int MAX_BRANCH_COUNT = 16;

  private ExpiredGenerations() {}

  /** Call it before retention removes {@code generation}. */
  public static void recordExpiry(Transaction transaction, IndexInfo generation) {
    StreamInfo stream = transaction.getState().streams().get(generation.getStream());
    IndexOrigin origin = generation.getOrigin();
    // Without incarnations, a restored leader can fork one branch.
    if (stream == null || origin.getIncarnation() == 0 || wasKnown(stream, generation)) {
      return;
    }
    List<IndexOrigin> origins =
        Stream.concat(
                Stream.of(origin),
                stream.getExpiredOriginsList().stream().filter(old -> !haveSameBranch(old, origin)))
            .sorted(CatalogMarks.ORIGIN_ORDER.reversed())
            .limit(MAX_BRANCH_COUNT)
            .toList();
    transaction.putStream(
        stream.toBuilder().clearExpiredOrigins().addAllExpiredOrigins(origins).build());
  }

  /** Returns whether the catalog of {@code stream} is known to have had {@code generation}. */
  public static boolean wasKnown(@Nullable StreamInfo stream, IndexInfo generation) {
    IndexOrigin origin = generation.getOrigin();
    return stream != null
        && origin.getVersion() > 0
        && stream.getExpiredOriginsList().stream()
            .anyMatch(
                expired ->
                    haveSameBranch(expired, origin) && origin.getVersion() <= expired.getVersion());
  }

  private static boolean haveSameBranch(IndexOrigin first, IndexOrigin second) {
    return CatalogMarks.BRANCH_ORDER.compare(first, second) == 0;
  }
}
