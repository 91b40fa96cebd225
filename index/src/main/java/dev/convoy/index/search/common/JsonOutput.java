package dev.convoy.index.search.common;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.Json;
import java.io.OutputStream;
import tools.jackson.core.JsonGenerator;

/** A JSON response buffer into which stored sources are copied without being parsed. */
public final class JsonOutput {
  private final ByteWriter bytes;
  private final JsonGenerator generator;

  public JsonOutput(int expectedBytes) {
    bytes = new ByteWriter(expectedBytes);
    generator = Json.MAPPER.createGenerator(new BufferStream());
  }

  public JsonGenerator getGenerator() {
    return generator;
  }

  /** Writes the first {@code length} bytes of {@code value}, which are one valid JSON value. */
  public void writeRawValue(byte[] value, int length) {
    // The empty value makes the generator write its separator and advance its state.
    generator.writeRawValue("");
    generator.flush();
    bytes.writeBytes(value, 0, length);
  }

  /** Closes the generator and returns what was written. */
  public ByteWriter finish() {
    generator.close();
    return bytes;
  }

  private final class BufferStream extends OutputStream {
    @Override
    public void write(int value) {
      bytes.writeByte(value);
    }

    @Override
    public void write(byte[] source, int offset, int length) {
      bytes.writeBytes(source, offset, length);
    }
  }
}
