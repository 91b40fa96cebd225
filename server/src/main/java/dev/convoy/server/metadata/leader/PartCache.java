package dev.convoy.server.metadata.leader;

import com.google.protobuf.ByteString;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.MessagePart;
import dev.convoy.server.metadata.client.MessageParts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Holds large responses while their readers fetch the {@link MessageParts}. A message's id is
 * unguessable, so only the reader of its first part can request the others. Thread-safe.
 */
final class PartCache {
  private static final int MAX_MESSAGES = 8;

  /** Other readers may have been sent the same message. */
  private static final long LAST_PART_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /**
   * The reader asks for the next part once this one has arrived, which takes long on a slow link.
   */
  private static final long NEXT_PART_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Least recently used first. */
  private final LinkedHashMap<Long, CachedMessage> messages = new LinkedHashMap<>();

  private final LongSupplier clock;

  private record CachedMessage(List<ByteString> parts, long expiryNanos) {}

  PartCache(LongSupplier clock) {
    this.clock = clock;
  }

  /** Makes {@code parts} available and returns the first. */
  synchronized byte[] publishParts(List<ByteString> parts) {
    long nowNanos = clock.getAsLong();
    messages.values().removeIf(message -> nowNanos - message.expiryNanos() > 0);
    if (parts.size() > 1) {
      messages.putLast(
          MessageParts.parsePart(parts.getFirst()).getMessageId(),
          new CachedMessage(parts, nowNanos + NEXT_PART_TIMEOUT_NANOS));
    }
    if (messages.size() > MAX_MESSAGES) {
      messages.pollFirstEntry();
    }
    return parts.getFirst().toByteArray();
  }

  /** Returns the requested part, or throws a 503, after which the reader starts again. */
  synchronized byte[] getPart(MessagePart request) {
    CachedMessage message = messages.get(request.getMessageId());
    if (message == null
        || Integer.compareUnsigned(request.getPartIndex(), message.parts().size()) >= 0) {
      throw new ConvoyException(
          ErrorCode.CATALOG_NOT_READY,
          "part %d of the metadata response has expired".formatted(request.getPartIndex()));
    }
    boolean isLastPart = request.getPartIndex() == message.parts().size() - 1;
    long timeoutNanos = isLastPart ? LAST_PART_TIMEOUT_NANOS : NEXT_PART_TIMEOUT_NANOS;
    messages.putLast(
        request.getMessageId(),
        new CachedMessage(message.parts(), clock.getAsLong() + timeoutNanos));
    return message.parts().get(request.getPartIndex()).toByteArray();
  }
}
