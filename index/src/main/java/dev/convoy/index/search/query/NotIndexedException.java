package dev.convoy.index.search.query;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;

/** A query names values that it cannot read, so its matches are unknown. No leniency applies. */
final class NotIndexedException extends ConvoyException {
  NotIndexedException(String field) {
    super(
        ErrorCode.ILLEGAL_ARGUMENT,
        "this query cannot search field [" + field + "] because it is not indexed");
  }
}
