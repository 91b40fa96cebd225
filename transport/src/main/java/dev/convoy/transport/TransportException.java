package dev.convoy.transport;

import dev.convoy.model.ConvoyException;

/** A request got no response. */
public final class TransportException extends ConvoyException {
  private final boolean possiblyDelivered;

  public TransportException(String reason, boolean possiblyDelivered) {
    super(503, "node_not_connected_exception", reason);
    this.possiblyDelivered = possiblyDelivered;
  }

  /** Returns false only if no byte of the request was written to a socket. */
  public boolean isPossiblyDelivered() {
    return possiblyDelivered;
  }
}
