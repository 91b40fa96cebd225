package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.ForwardedCredential;
import org.jspecify.annotations.Nullable;

/** The link from a handler to its client's connection. Thread-safe. */
public interface RequestContext {
  /** The context of a request that belongs to no connection. */
  RequestContext DETACHED =
      new RequestContext() {
        @Override
        public boolean isCancelled() {
          return false;
        }

        @Override
        public void reserveResponse(long byteCount) {}

        @Override
        public void reserveTargets(int shardCount) {}

        @Override
        public void reserveJsonTree(byte[] json) {}

        @Override
        public void reserveTreeBytes(long byteCount) {}
      };

  /** Returns whether a read has lost its client or was cancelled. Other requests never are. */
  boolean isCancelled();

  default void cancelRead() {}

  /**
   * Makes a node that stops answer with {@code error} instead of a retryable one. Call it before a
   * step that a retry must not follow. Throws if the stop has already answered.
   */
  default void replaceAbortError(ConvoyException error) {}

  /** Throws if the request's credential is no longer valid. */
  default void checkCredential() {}

  /** See {@link Authorizer#findForwardedCredential}. Call {@link #checkCredential} afterwards. */
  default @Nullable ForwardedCredential findForwardedCredential() {
    return null;
  }

  default ClientDialect getClientDialect() {
    return ClientDialect.STANDARD;
  }

  /** Returns whether the client retries whole requests, and would discard a failed bulk item. */
  default boolean retriesOnlyWholeRequests() {
    return false;
  }

  /**
   * Reserves {@code byteCount} in total for the response, or throws a 429. The server otherwise
   * does this after the handler has finished, when it may already have allocated it or changed
   * state.
   */
  void reserveResponse(long byteCount);

  /** Reserves the heap for addressing {@code shardCount} shards at a time, or throws a 429. */
  void reserveTargets(int shardCount);

  /** Reserves the heap for parsing {@code json} into a tree, or throws a 429. */
  void reserveJsonTree(byte[] json);

  /** Reserves {@code byteCount} more for objects that the handler builds, or throws a 429. */
  void reserveTreeBytes(long byteCount);
}
