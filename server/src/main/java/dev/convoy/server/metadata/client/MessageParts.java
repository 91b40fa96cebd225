package dev.convoy.server.metadata.client;

import com.google.protobuf.ByteString;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.proto.MessagePart;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Splits the output of {@link MetadataCodec} into parts that fit a Raft entry or a response, and
 * joins them again. The receiver decodes nothing before the last part, so a change of any size is
 * atomic. A part is the byte {@code 0x80} followed by a {@link MessagePart}. Not thread-safe.
 */
public final class MessageParts {
  static final int MAX_CONTENT_BYTES = 1 << 20;

  private static final byte PART_MARKER = (byte) 0x80;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final List<MessagePart> pendingParts = new ArrayList<>();

  /** Returns the parts of {@code message}, or only itself if it is small or in the first format. */
  public static List<ByteString> split(ByteString message) {
    if (message.size() <= MAX_CONTENT_BYTES || message.byteAt(0) == MetadataCodec.INITIAL_VERSION) {
      return List.of(message);
    }
    MessagePart.Builder part =
        MessagePart.newBuilder()
            .setMessageId(RANDOM.nextLong())
            .setPartCount(Math.ceilDiv(message.size(), MAX_CONTENT_BYTES));
    List<ByteString> parts = new ArrayList<>();
    for (int start = 0; start < message.size(); start += MAX_CONTENT_BYTES) {
      part.setPartIndex(parts.size())
          .setContent(
              message.substring(start, Math.min(message.size(), start + MAX_CONTENT_BYTES)));
      parts.add(ByteString.copyFrom(new byte[] {PART_MARKER}).concat(part.build().toByteString()));
    }
    return parts;
  }

  public static MessagePart parsePart(ByteString bytes) {
    return MetadataCodec.parse(MessagePart.parser(), bytes.substring(1).toByteArray());
  }

  /**
   * Completes with a whole response of a {@code PartCache}.
   *
   * @param requestPart requests the part that its argument names
   */
  public static CompletableFuture<ByteString> fetchMessage(
      CompletableFuture<byte[]> firstResponse,
      Function<MessagePart, CompletableFuture<byte[]>> requestPart) {
    return new MessageParts().fetchRemainingParts(firstResponse, requestPart);
  }

  /**
   * Adds one result of {@link #split}. Anything but the next part discards an unfinished message,
   * whose sender has failed.
   *
   * @return the whole message, or null if parts are missing
   */
  public @Nullable ByteString add(ByteString bytes) {
    if (bytes.isEmpty() || bytes.byteAt(0) != PART_MARKER) {
      pendingParts.clear();
      return bytes;
    }
    MessagePart part = parsePart(bytes);
    pendingParts.removeIf(pending -> pending.getMessageId() != part.getMessageId());
    if (part.getPartIndex() != pendingParts.size()) {
      pendingParts.clear();
      return null;
    }
    pendingParts.add(part);
    if (pendingParts.size() < part.getPartCount()) {
      return null;
    }
    ByteString message =
        ByteString.copyFrom(pendingParts.stream().map(MessagePart::getContent).toList());
    pendingParts.clear();
    return message;
  }

  public List<MessagePart> getPendingParts() {
    return List.copyOf(pendingParts);
  }

  public void setPendingParts(List<MessagePart> parts) {
    pendingParts.clear();
    pendingParts.addAll(parts);
  }

  private CompletableFuture<ByteString> fetchRemainingParts(
      CompletableFuture<byte[]> response,
      Function<MessagePart, CompletableFuture<byte[]>> requestPart) {
    return response.thenCompose(
        bytes -> {
          ByteString message = add(ByteString.copyFrom(bytes));
          if (message != null) {
            return CompletableFuture.completedFuture(message);
          }
          if (pendingParts.isEmpty()) {
            throw new CorruptDataException("a metadata response is not the requested part");
          }
          MessagePart next =
              pendingParts.getFirst().toBuilder()
                  .clearContent()
                  .setPartIndex(pendingParts.size())
                  .build();
          return fetchRemainingParts(requestPart.apply(next), requestPart);
        });
  }
}
