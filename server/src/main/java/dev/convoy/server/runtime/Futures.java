package dev.convoy.server.runtime;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Combinators that {@link CompletableFuture} lacks. */
public final class Futures {
  private Futures() {}

  /** Completes once all {@code futures} have, with their results in order or with a failure. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }
}
