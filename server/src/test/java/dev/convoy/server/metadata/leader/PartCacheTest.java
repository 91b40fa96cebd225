package dev.convoy.server.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.convoy.model.proto.MessagePart;
import dev.convoy.server.metadata.client.MessageParts;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PartCacheTest {
  private long nowNanos;
  private final PartCache cache = new PartCache(() -> nowNanos);

  @Test
  void messageOutlastsASlowReaderAndExpiresAfterItsLastPart() {
    List<ByteString> parts = MessageParts.split(ByteString.copyFromUtf8("x".repeat(3 << 20)));
    cache.publishParts(parts);

    for (ByteString part : parts.subList(1, parts.size())) {
      publishAfterTwoMinutes();
      assertThat(cache.getPart(MessageParts.parsePart(part))).isEqualTo(part.toByteArray());
    }

    publishAfterTwoMinutes();
    MessagePart lastPart = MessageParts.parsePart(parts.getLast());
    assertThatThrownBy(() -> cache.getPart(lastPart)).hasMessageContaining("expired");
  }

  private void publishAfterTwoMinutes() {
    nowNanos += TimeUnit.MINUTES.toNanos(2);
    cache.publishParts(List.of(ByteString.EMPTY));
  }
}
