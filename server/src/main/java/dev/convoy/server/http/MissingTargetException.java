package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import dev.convoy.protocol.read.Freshness;

/** The 404 of a read. It answers that something is absent, so it reports its freshness. */
public final class MissingTargetException extends ConvoyException {
  final transient Freshness freshness;

  public MissingTargetException(ConvoyException error, Freshness freshness) {
    super(error.getCode(), error.getReason());
    this.freshness = freshness;
  }
}
