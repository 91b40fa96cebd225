package dev.convoy.transport;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.transport.Action.Purpose;

/**
 * The first frame in each direction. The connecting side sends its own first.
 *
 * @param featureLevel the highest level that the sender supports. The first release omits it and
 *     ignores it and the later fields
 * @param stripeId identifies the connections of one {@link StripeSender}, or is 0
 * @param isExtraLane whether an earlier connection has begun that stripe
 */
record Handshake(
    Peer sender, Purpose purpose, int featureLevel, long stripeId, boolean isExtraLane) {
  private static final String PROTOCOL = "convoy/1";

  Handshake withSender(Peer authenticated) {
    return new Handshake(authenticated, purpose, featureLevel, stripeId, isExtraLane);
  }

  Frame encode() {
    ByteWriter writer = new ByteWriter(128);
    writer.writeString(PROTOCOL);
    writer.writeString(sender.cluster());
    writer.writeString(sender.node());
    writer.writeString(sender.zone());
    writer.writeString(sender.address());
    writer.writeString(purpose.name());
    writer.writeVarLong(featureLevel);
    writer.writeVarLong(stripeId);
    writer.writeBoolean(isExtraLane);
    return new Frame(Frame.Type.HANDSHAKE, 0, 0, writer.toByteArray());
  }

  static Handshake decode(Frame frame) {
    if (frame.type() != Frame.Type.HANDSHAKE) {
      throw new CorruptDataException("expected a HANDSHAKE frame but received " + frame.type());
    }
    ByteReader reader = new ByteReader(frame.payload());
    String protocol = reader.readString();
    if (!protocol.equals(PROTOCOL)) {
      throw new CorruptDataException(
          "expected protocol [" + PROTOCOL + "] but the peer uses [" + protocol + "]");
    }
    return new Handshake(
        new Peer(
            reader.readString(), reader.readString(), reader.readString(), reader.readString()),
        Purpose.valueOf(reader.readString()),
        reader.remaining() == 0 ? FeatureLevel.INITIAL.getNumber() : reader.readVarInt(),
        reader.remaining() == 0 ? 0 : reader.readVarLong(),
        reader.remaining() > 0 && reader.readBoolean());
  }
}
