package dev.convoy.transport;

import dev.convoy.model.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Joins the fragments of one {@link StripeSender} into messages, in their order. Thread-safe. */
final class StripeReceiver {
  private static final long MAX_BUFFERED_BYTES = NettyTransport.MAX_PAYLOAD_BYTES + (64L << 20);
  private static final int MAX_BUFFERED_FRAGMENTS = 1 << 17;

  private final Consumer<Frame> messageConsumer;
  private final Map<Long, Frame> earlyFragments = new HashMap<>();
  private final List<byte[]> messageParts = new ArrayList<>();
  private long nextNumber;
  private long bufferedBytes;

  /** A lane joins only a stripe of the same authenticated sender. */
  record Key(Peer sender, long stripeId) {}

  StripeReceiver(Consumer<Frame> messageConsumer) {
    this.messageConsumer = messageConsumer;
  }

  synchronized void addFragment(Frame fragment) {
    bufferedBytes += fragment.payload().length;
    if (bufferedBytes > MAX_BUFFERED_BYTES
        || earlyFragments.size() + messageParts.size() >= MAX_BUFFERED_FRAGMENTS) {
      throw new CorruptDataException(bufferedBytes + " bytes wait for fragment " + nextNumber);
    }
    earlyFragments.put(fragment.requestId(), fragment);
    while (earlyFragments.containsKey(nextNumber)) {
      Frame next = Objects.requireNonNull(earlyFragments.remove(nextNumber++));
      messageParts.add(next.payload());
      if (next.actionCode() != Frame.NO_ACTION) {
        messageConsumer.accept(new Frame(Frame.Type.MESSAGE, next.actionCode(), 0, joinParts()));
      }
    }
  }

  private byte[] joinParts() {
    var message = ByteBuffer.allocate(messageParts.stream().mapToInt(part -> part.length).sum());
    messageParts.forEach(message::put);
    messageParts.clear();
    bufferedBytes -= message.capacity();
    return message.array();
  }
}
