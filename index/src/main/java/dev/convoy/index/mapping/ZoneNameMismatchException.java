package dev.convoy.index.mapping;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;

/**
 * A date is valid except that its region has another zone name at that time. Stored documents can
 * hold such a date, so the matches of a query for it are unknown, and no leniency applies.
 */
public final class ZoneNameMismatchException extends ConvoyException {
  ZoneNameMismatchException(String reason) {
    super(ErrorCode.ILLEGAL_ARGUMENT, reason);
  }
}
