package dev.convoy.model;

/** Bytes from a disk, a peer or the object store violate their format or checksum. */
public class CorruptDataException extends RuntimeException {
  public CorruptDataException(String message) {
    super(message);
  }
}
