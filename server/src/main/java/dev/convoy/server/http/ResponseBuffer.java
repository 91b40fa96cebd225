package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import java.io.OutputStream;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** A response body that reserves its heap before it grows. */
final class ResponseBuffer extends OutputStream {
  private final RequestContext context;
  private byte[] bytes = new byte[0];
  private int length;

  ResponseBuffer(RequestContext context) {
    this.context = context;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] source, int offset, int count) {
    if (count > bytes.length - length) {
      long capacity = Math.max((long) length + count, bytes.length * 3L / 2);
      if (capacity > ArrayUtil.MAX_ARRAY_LENGTH) {
        throw ConvoyException.illegalArgument(
            "the response exceeds " + length + " bytes; name fewer targets");
      }
      context.reserveResponse(bytes.length + capacity);
      bytes = Arrays.copyOf(bytes, (int) capacity);
    }
    System.arraycopy(source, offset, bytes, length, count);
    length += count;
  }

  RestResponse toJsonResponse() {
    return new RestResponse(200, RestResponse.JSON_TYPE, bytes, length);
  }
}
