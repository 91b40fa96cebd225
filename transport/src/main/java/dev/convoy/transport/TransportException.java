package dev.convoy.transport;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;

/** A request got no response. */
public final class TransportException extends ConvoyException {
  private final boolean possiblyDelivered;

  public TransportException(String reason, boolean possiblyDelivered) {
    super(ErrorCode.NODE_NOT_CONNECTED, reason);
    this.possiblyDelivered = possiblyDelivered;
  }

  /** Returns false only if no byte of the request was written to a socket. */
  public boolean isPossiblyDelivered() {
    return possiblyDelivered;
  }
}
