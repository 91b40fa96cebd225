package dev.convoy.model.format;

/**
 * Intact data has a version that this build cannot read. This is not corruption: the caller must
 * refuse the data, and neither delete, move nor rebuild it.
 */
public final class UnsupportedFormatException extends RuntimeException {
  public UnsupportedFormatException(String message) {
    super(message);
  }
}
