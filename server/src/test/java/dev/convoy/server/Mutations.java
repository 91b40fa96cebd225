package dev.convoy.server;

import java.util.Arrays;
import java.util.Random;

/** Damages valid input for fuzz tests. */
public final class Mutations {
  private Mutations() {}

  /** Returns a copy with one to three bytes overwritten or ranges removed. */
  public static byte[] mutateBytes(Random random, byte[] input) {
    byte[] bytes = input.clone();
    for (int remaining = 1 + random.nextInt(3); remaining > 0 && bytes.length > 0; remaining--) {
      int position = random.nextInt(bytes.length);
      switch (random.nextInt(3)) {
        case 0 -> bytes[position] = (byte) random.nextInt();
        case 1 -> bytes[position] = input[random.nextInt(input.length)];
        default -> {
          int end = Math.min(bytes.length, position + 1 + random.nextInt(8));
          System.arraycopy(bytes, end, bytes, position, bytes.length - end);
          bytes = Arrays.copyOf(bytes, bytes.length - (end - position));
        }
      }
    }
    return bytes;
  }
}
