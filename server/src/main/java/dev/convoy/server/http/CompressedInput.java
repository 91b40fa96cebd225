package dev.convoy.server.http;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;

/**
 * The JDK's decompressing streams, with the position at which they stopped. They end silently at
 * bytes that start no further gzip member, and at the end of the first deflate stream.
 */
interface CompressedInput extends AutoCloseable {
  int read(byte[] buffer) throws IOException;

  /** Returns the length of the input after the last stream. Call it after the end was read. */
  int countTrailingBytes() throws IOException;

  @Override
  void close() throws IOException;

  /** {@code encoding} is gzip or deflate. */
  static CompressedInput open(String encoding, byte[] bytes, int length) throws IOException {
    var input = new ByteArrayInputStream(bytes, 0, length);
    return encoding.equals("gzip") ? new Gzip(input) : new Deflate(input);
  }

  /** One or more adjacent gzip members. */
  final class Gzip extends GZIPInputStream implements CompressedInput {
    private static final int BUFFER_BYTES = 32 << 10;
    private static final int TRAILER_BYTES = 8;

    /** The search for another member consumes input, so the count is taken before it. */
    private int unbufferedBytes;

    private boolean isReading;

    private Gzip(InputStream input) throws IOException {
      super(input, BUFFER_BYTES);
    }

    /** The superclass calls this method for each further member, which here becomes a loop. */
    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      if (isReading || length == 0) {
        return 0;
      }
      isReading = true;
      try {
        int count = 0;
        while (count == 0) {
          count = super.read(buffer, offset, length);
        }
        return count;
      } finally {
        isReading = false;
      }
    }

    @Override
    protected void fill() throws IOException {
      super.fill();
      unbufferedBytes = in.available();
    }

    @Override
    public int countTrailingBytes() {
      return unbufferedBytes + inf.getRemaining() - TRAILER_BYTES;
    }
  }

  /** One zlib stream. */
  final class Deflate extends InflaterInputStream implements CompressedInput {
    private Deflate(InputStream input) {
      super(input);
    }

    @Override
    public int countTrailingBytes() throws IOException {
      if (inf.needsDictionary()) {
        throw new IOException("preset dictionaries are not supported");
      }
      return in.available() + inf.getRemaining();
    }
  }
}
