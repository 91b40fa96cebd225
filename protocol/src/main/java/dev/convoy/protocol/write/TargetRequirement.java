package dev.convoy.protocol.write;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.leadership.Leadership;

/** A client's guard against creating a plain index by a write to a name that is not set up. */
public enum TargetRequirement {
  ALIAS("require_alias"),
  DATA_STREAM("require_data_stream");

  private final String parameterName;

  TargetRequirement(String parameterName) {
    this.parameterName = parameterName;
  }

  public String getParameterName() {
    return parameterName;
  }

  public boolean isMet(ClusterState state, String name) {
    if (this == ALIAS) {
      return state.findResource(Resource.Kind.ALIAS, name) != null;
    }
    var target = new WriteTarget(state, name, WriteAccess.UNRESTRICTED);
    return target.isMissing() ? Streams.hasTemplate(state, name) : target.stream != null;
  }

  /** A 404 makes shippers discard the event, so it needs a catalog that lacks nothing. */
  public ConvoyException createError(ClusterState state, String name) {
    String reason =
        "[%s] is [true], but [%s] is no %s"
            .formatted(parameterName, name, this == ALIAS ? "alias" : "data stream");
    return Leadership.isLeader(state.cluster())
            && !OutstandingTails.awaitsFormerLeader(state.cluster())
        ? new ConvoyException(ErrorCode.INDEX_NOT_FOUND, reason)
        : ConvoyException.shardUnavailable(
            reason + " in this cluster, whose catalog may be behind");
  }
}
