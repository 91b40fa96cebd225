package dev.convoy.server.read.paging;

import dev.convoy.index.search.common.WireLists;
import dev.convoy.index.search.hit.Hit;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A client's stored position in a scroll. The id in each response has the number of its page, so
 * the repetition of a request can be told from the next request.
 *
 * <p>The first id cannot be repeated. A client that lost the response expects the second page, and
 * one that sends the first id for every page, which OpenSearch allows, expects the third.
 *
 * @param pageCount the number of pages read
 * @param previousCursor the hit that the last page follows
 * @param repeatsFirstId whether a node of 0.4.0 or 0.3.0 has answered a repeated first id, and so
 *     may have skipped a page
 * @param acceptsLastState whether the scroll continues without the catalog lease. Nodes of 0.4.0
 *     neither read nor write this field and the next
 * @param unmatchedUuids the pinned indices that hold no match, and so may be deleted
 */
record ScrollPosition(
    Scroll scroll,
    long pageCount,
    @Nullable Hit previousCursor,
    boolean repeatsFirstId,
    boolean acceptsLastState,
    Set<Long> unmatchedUuids) {
  /** The page number of the first id. */
  static final long FIRST_PAGE = 1;

  static ScrollPosition readFrom(ByteReader input) {
    Scroll scroll = Scroll.readFrom(input);
    return new ScrollPosition(
        scroll,
        input.readVarLong(),
        input.readBoolean() ? Hit.readFrom(input) : null,
        input.readBoolean(),
        input.remaining() > 0 && input.readBoolean(),
        input.remaining() > 0
            ? Set.copyOf(WireLists.readList(input, ByteReader::readLong))
            : Set.of());
  }

  void writeTo(ByteWriter output) {
    scroll.writeTo(output);
    output.writeVarLong(pageCount);
    output.writeBoolean(previousCursor != null);
    if (previousCursor != null) {
      previousCursor.writeTo(output);
    }
    output.writeBoolean(repeatsFirstId);
    output.writeBoolean(acceptsLastState);
    WireLists.writeList(output, List.copyOf(unmatchedUuids), (uuid, _) -> output.writeLong(uuid));
  }

  /** Returns the position from which to answer the id of page {@code pageNumber}, or throws. */
  ScrollPosition rewindTo(long pageNumber) {
    if (repeatsFirstId) {
      throw createLostPageError();
    }
    if (pageNumber == pageCount) {
      return this;
    }
    if (pageNumber != pageCount - 1) {
      throw ConvoyException.illegalArgument(
          "[scroll_id] is that of page [%d], but the scroll is at page [%d]; send the latest one"
              .formatted(pageNumber, pageCount));
    }
    if (pageNumber == FIRST_PAGE) {
      throw new ConvoyException(
          ErrorCode.SEARCH_CONTEXT_MISSING,
          "the first [scroll_id] has already returned the second page; send the [_scroll_id] of the latest response, or start a new scroll if that response was lost");
    }
    return new ScrollPosition(
        scroll.moveTo(previousCursor), pageNumber, null, false, acceptsLastState, unmatchedUuids);
  }

  /** Returns the position after one more page, which ends at {@code next}. */
  ScrollPosition advance(Scroll next) {
    return new ScrollPosition(
        next, pageCount + 1, scroll.nextPage().cursor(), false, acceptsLastState, unmatchedUuids);
  }

  static ConvoyException createLostPageError() {
    return new ConvoyException(
        ErrorCode.SEARCH_CONTEXT_MISSING,
        "the scroll may have passed a page that the client did not receive; start a new scroll");
  }
}
