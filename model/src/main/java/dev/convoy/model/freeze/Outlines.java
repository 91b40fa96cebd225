package dev.convoy.model.freeze;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Divides a frozen entry into its <em>outline</em>, a message that similar entries share, and a row
 * of bytes with the fields that differ. A field that no codec names stays in the outline, so none
 * can be lost. Rows never leave the process. Thread-safe.
 */
final class Outlines<T extends Message> {
  private static final int TYPICAL_ROW_BYTES = 128;

  private final Map<T, WeakReference<T>> instances = new WeakHashMap<>();

  @FunctionalInterface
  interface RowWriter {
    void writeRow(CodedOutputStream output) throws IOException;
  }

  @FunctionalInterface
  interface RowReader<T> {
    T readRow(CodedInputStream input) throws IOException;
  }

  /** Returns the shared instance that equals {@code outline}. */
  synchronized T internOutline(T outline) {
    WeakReference<T> reference = instances.get(outline);
    T shared = reference == null ? null : reference.get();
    if (shared != null) {
      return shared;
    }
    instances.put(outline, new WeakReference<>(outline));
    return outline;
  }

  static byte[] encodeRow(RowWriter writer) {
    var bytes = new ByteArrayOutputStream(TYPICAL_ROW_BYTES);
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, TYPICAL_ROW_BYTES);
    try {
      writer.writeRow(output);
      output.flush();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return bytes.toByteArray();
  }

  static <T> T decodeRow(byte[] row, RowReader<T> reader) {
    try {
      return reader.readRow(CodedInputStream.newInstance(row));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
