package dev.convoy.index.search.common;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** A JSON response buffer into which stored sources are copied without being parsed. */
public final class JsonOutput {
  private final ByteWriter bytes;
  private final JsonGenerator generator;
  private @Nullable SearchBudget budget;

  public JsonOutput(int expectedBytes) {
    bytes = new ByteWriter(expectedBytes);
    generator = Json.MAPPER.createGenerator(new BufferStream());
  }

  public JsonGenerator getGenerator() {
    return generator;
  }

  /** From now on the buffer grows only as far as {@code growthBudget} allows. */
  public void limitGrowth(SearchBudget growthBudget) {
    budget = growthBudget;
  }

  /** Writes the first {@code length} bytes of {@code value}, which are one valid JSON value. */
  public void writeRawValue(byte[] value, int length) {
    // The empty value makes the generator write its separator and advance its state.
    generator.writeRawValue("");
    generator.flush();
    appendBytes(value, 0, length);
  }

  /** Closes the generator and returns what was written. */
  public ByteWriter finish() {
    generator.close();
    return bytes;
  }

  /** No outgrown array is released from the budget, which covers the copy to its successor. */
  private void appendBytes(byte[] source, int offset, int length) {
    long capacity = bytes.array().length;
    long requiredBytes = (long) bytes.length() + length;
    if (budget != null && requiredBytes > capacity) {
      if (2 * requiredBytes > Integer.MAX_VALUE) {
        throw ConvoyException.illegalArgument("the response exceeds " + bytes.length() + " bytes");
      }
      budget.reserveBytes(Math.max(requiredBytes, 2 * capacity));
    }
    bytes.writeBytes(source, offset, length);
  }

  private final class BufferStream extends OutputStream {
    @Override
    public void write(int value) {
      appendBytes(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int length) {
      appendBytes(source, offset, length);
    }
  }
}
