package dev.convoy.server.read.local;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.transport.TransportException;

/**
 * Why a copy did not answer.
 *
 * @param isTransient whether the cause usually ends within moments, as while a copy starts
 */
public record ShardFailure(ShardTarget target, ConvoyException error, boolean isTransient) {
  static ShardFailure readFrom(ByteReader input) {
    return new ShardFailure(
        ShardTarget.readFrom(input),
        new ConvoyException(input.readVarInt(), input.readString(), input.readString()),
        input.readBoolean());
  }

  void writeTo(ByteWriter output) {
    target.writeTo(output);
    output.writeVarLong(error.getStatus());
    output.writeString(error.getType());
    output.writeString(error.getReason());
    output.writeBoolean(isTransient);
  }

  /**
   * Summarizes the failures of two copies. A copy's own answer says more than a lost connection.
   */
  ShardFailure combine(ShardFailure later) {
    boolean prefersLater =
        (error instanceof TransportException && later.isTransient)
            || later.error.hasCode(ErrorCode.STALE_COPY);
    return new ShardFailure(
        target, prefersLater ? later.error : error, isTransient || later.isTransient);
  }
}
