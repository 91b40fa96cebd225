package dev.convoy.server.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.convoy.model.ByteWriter;
import dev.convoy.server.Mutations;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.function.ThrowingConsumer;

/**
 * Passes seeded mutations of inputs to a decoder. Each call must return or throw a clean error, and
 * allocate a bounded amount. {@code -Dfuzz.seed} selects other inputs and {@code -Dfuzz.scale}
 * multiplies their number.
 */
final class Fuzzer {
  static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int SCALE = Integer.getInteger("fuzz.scale", 1);
  private static final long MAX_ALLOCATED_BYTES = 256L << 20;
  private static final int MAX_CORPUS_SIZE = 200;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long[] BOUNDARY_VALUES = {
    0, 1, 2, 127, 128, 1 << 20, 1 << 29, Integer.MAX_VALUE, 1L << 32, Long.MAX_VALUE, -1
  };

  private final Predicate<Throwable> isCleanError;
  private final BiFunction<Random, byte[], byte[]> mutator;
  private final Map<String, String> faultsByLocation = new TreeMap<>();
  private long rejectedCount;

  Fuzzer(Predicate<Throwable> isCleanError, BiFunction<Random, byte[], byte[]> mutator) {
    this.isCleanError = isCleanError;
    this.mutator = mutator;
  }

  /** Also inserts varints and copies ranges, so that lengths and counts become extreme. */
  static byte[] mutateBinary(Random random, byte[] input) {
    if (input.length > 0 && random.nextBoolean()) {
      return Mutations.mutateBytes(random, input);
    }
    int start = random.nextInt(input.length + 1);
    var output = new ByteWriter(input.length);
    output.writeBytes(input, 0, start);
    if (random.nextInt(3) == 0) {
      int offset = random.nextInt(input.length + 1);
      output.writeBytes(input, offset, Math.min(input.length - offset, random.nextInt(32)));
    } else {
      output.writeVarLong(BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)]);
    }
    // Overwriting keeps the lengths of enclosing sections valid.
    int end = random.nextInt(3) == 0 ? start : Math.min(input.length, output.length());
    output.writeBytes(input, end, input.length - end);
    return output.toByteArray();
  }

  /** Mutates {@code seeds}, and those mutations that {@code decoder} accepts. */
  void runDecoder(List<byte[]> seeds, int inputCount, ThrowingConsumer<byte[]> decoder) {
    var random = new Random(SEED);
    List<byte[]> corpus = new ArrayList<>(seeds);
    for (long remaining = (long) inputCount * SCALE; remaining > 0; remaining--) {
      List<byte[]> parents = random.nextBoolean() ? seeds : corpus;
      byte[] input = mutator.apply(random, parents.get(random.nextInt(parents.size())));
      long allocatedBefore = THREADS.getCurrentThreadAllocatedBytes();
      Throwable error = Assertions.catchThrowable(() -> decoder.accept(input));
      long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - allocatedBefore;
      if (allocatedBytes > MAX_ALLOCATED_BYTES || (error != null && !isCleanError.test(error))) {
        recordFault(input, error, allocatedBytes);
      } else if (error != null) {
        rejectedCount++;
      } else {
        corpus.add(input);
        if (corpus.size() > MAX_CORPUS_SIZE) {
          corpus.remove(random.nextInt(corpus.size()));
        }
      }
    }
  }

  void assertNoFaults() {
    assertThat(faultsByLocation)
        .withFailMessage("%s", String.join("\n", faultsByLocation.values()))
        .isEmpty();
    assertThat(rejectedCount).as("rejected inputs").isPositive();
  }

  private void recordFault(byte[] input, Throwable error, long allocatedBytes) {
    String location =
        error == null
            ? ""
            : Stream.of(error.getStackTrace())
                .filter(frame -> frame.getClassName().startsWith("dev.convoy"))
                .limit(2)
                .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                .toList()
                .toString();
    String text = new String(input, UTF_8);
    faultsByLocation.putIfAbsent(
        location,
        "%s %.200s after allocating %d bytes for %.600s"
            .formatted(
                location,
                error,
                allocatedBytes,
                text.startsWith("{") ? text : HexFormat.of().formatHex(input)));
  }
}
