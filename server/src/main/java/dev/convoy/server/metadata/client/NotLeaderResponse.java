package dev.convoy.server.metadata.client;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer of a node that is not the Raft leader. It travels as an error whose reason lists the
 * addresses, separated by commas.
 *
 * @param controllerAddresses starts with the presumed leader's, and is empty if the node names none
 */
public record NotLeaderResponse(List<String> controllerAddresses) {
  /** Returns null if {@code error} is another failure. */
  static @Nullable NotLeaderResponse fromError(ConvoyException error) {
    if (!error.hasCode(ErrorCode.NOT_CONTROLLER_LEADER)) {
      return null;
    }
    return new NotLeaderResponse(
        error.getReason().isEmpty() ? List.of() : List.of(error.getReason().split(",", -1)));
  }

  public ConvoyException toError() {
    return new ConvoyException(
        ErrorCode.NOT_CONTROLLER_LEADER, String.join(",", controllerAddresses));
  }
}
