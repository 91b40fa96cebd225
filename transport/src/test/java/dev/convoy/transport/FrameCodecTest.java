package dev.convoy.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.model.CorruptDataException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameCodecTest {
  private final Random random = new Random(7);

  @Test
  void decodesFramesSplitAtAnyOffset() {
    EmbeddedChannel channel = new EmbeddedChannel(new FrameCodec());
    for (int i = 0; i < 500; i++) {
      Frame expected = generateFrame();
      ByteBuf encoded = encodeFrame(channel, expected);
      channel.writeInbound(encoded.readBytes(random.nextInt(encoded.readableBytes())), encoded);
      Frame actual = channel.readInbound();
      assertThat(actual.requestId()).isEqualTo(expected.requestId());
      assertThat(actual.actionCode()).isEqualTo(expected.actionCode());
      assertThat(actual.payload()).isEqualTo(expected.payload());
    }
  }

  @Test
  void neverDeliversACorruptFrame() {
    for (int i = 0; i < 3000; i++) {
      EmbeddedChannel channel = new EmbeddedChannel(new FrameCodec());
      ByteBuf encoded = encodeFrame(channel, generateFrame());
      int offset = random.nextInt(encoded.readableBytes());
      encoded.setByte(offset, encoded.getByte(offset) ^ random.nextInt(1, 256));
      Throwable failure = catchThrowable(() -> channel.writeInbound(encoded));
      assertThat(channel.inboundMessages()).isEmpty();
      if (failure != null) {
        assertThat(failure).hasCauseInstanceOf(CorruptDataException.class);
      }
    }
  }

  private Frame generateFrame() {
    byte[] payload = new byte[random.nextInt(600)];
    for (int i = 0; i < payload.length; i++) {
      payload[i] = (byte) random.nextInt(4);
    }
    return new Frame(Frame.Type.REQUEST, random.nextInt(256), random.nextLong(), payload);
  }

  private ByteBuf encodeFrame(EmbeddedChannel channel, Frame frame) {
    ByteBuf encoded = Unpooled.buffer();
    channel.pipeline().get(FrameCodec.class).encode(frame, random.nextBoolean(), encoded);
    return encoded;
  }
}
