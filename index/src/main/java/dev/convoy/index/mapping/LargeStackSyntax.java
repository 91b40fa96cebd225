package dev.convoy.index.mapping;

import java.time.ZoneId;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * Runs each call of {@code syntax} on a thread whose stack fits {@code sectionDepth} nested
 * optional sections. Only mappings that an earlier release stored can need it.
 */
record LargeStackSyntax(DateSyntax syntax, int sectionDepth) implements DateSyntax {
  private static final long BASE_STACK_BYTES = 1 << 20;
  private static final long STACK_BYTES_PER_SECTION = 512;

  @Override
  public OptionalLong tryParseMillis(String text, ZoneId zone, boolean roundUp) {
    return runOnLargeStack(() -> syntax.tryParseMillis(text, zone, roundUp));
  }

  @Override
  public String formatMillis(long epochMillis, ZoneId zone) {
    return runOnLargeStack(() -> syntax.formatMillis(epochMillis, zone));
  }

  @Override
  public boolean hasZoneName() {
    return syntax.hasZoneName();
  }

  @Override
  public OptionalLong applyZoneName(String text, long epochMillis, ZoneNameRule rule) {
    return runOnLargeStack(() -> syntax.applyZoneName(text, epochMillis, rule));
  }

  private <T> T runOnLargeStack(Supplier<T> call) {
    Thread.Builder builder =
        Thread.ofPlatform()
            .name("date-format")
            .daemon()
            .stackSize(BASE_STACK_BYTES + STACK_BYTES_PER_SECTION * sectionDepth);
    try {
      return CompletableFuture.supplyAsync(call, builder::start).join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }
}
