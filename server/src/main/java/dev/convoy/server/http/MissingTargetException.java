package dev.convoy.server.http;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.protocol.read.Freshness;
import tools.jackson.databind.node.ObjectNode;

/** The 404 of a read. It answers that something is absent, so it reports its freshness. */
public final class MissingTargetException extends ConvoyException {
  final transient ObjectNode freshness;

  public MissingTargetException(ConvoyException error, Freshness freshness, ClusterState state) {
    super(error.getCode(), error.getReason());
    this.freshness = freshness.toJson(state.cluster());
  }
}
