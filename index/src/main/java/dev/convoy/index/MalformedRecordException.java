package dev.convoy.index;

import dev.convoy.model.CorruptDataException;

/** A committed record cannot be decoded. Every copy holds the same bytes, so none is damaged. */
public final class MalformedRecordException extends CorruptDataException {
  public MalformedRecordException(String message, RuntimeException cause) {
    super(message);
    initCause(cause);
  }
}
