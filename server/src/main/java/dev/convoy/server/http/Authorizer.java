package dev.convoy.server.http;

import dev.convoy.model.proto.ForwardedCredential;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks a request's credential before its body is read, and again afterwards. Must not block. */
@FunctionalInterface
public interface Authorizer {
  Authorizer ALLOW_ALL = (authorizationHeader, route) -> name -> true;

  /**
   * Returns the index and stream names on which the caller holds the route's privilege. Throws a
   * {@code ConvoyException} with status 401 or 403 if the caller may not use the route.
   */
  Predicate<String> authorize(@Nullable String authorizationHeader, Route route);

  /** Returns the key that the leader must check if the request is forwarded, or null for none. */
  default @Nullable ForwardedCredential findForwardedCredential(String authorizationHeader) {
    return null;
  }

  /** Throws a 429 if this node cannot take another authorized request for {@code route}. */
  default void checkCapacity(Route route) {}
}
