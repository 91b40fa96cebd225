package dev.convoy.server.runtime;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Combinators that {@link CompletableFuture} lacks. */
public final class Futures {
  private Futures() {}

  /** Returns the future's value, or throws its failure unwrapped. */
  public static <T> T waitForResult(Future<T> future) throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
    }
  }

  /** Completes once all {@code futures} have, with their results in order or with a failure. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }
}
