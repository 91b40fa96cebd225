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
 *     ignores it
 */
record Handshake(Peer sender, Purpose purpose, int featureLevel) {
  private static final String PROTOCOL = "convoy/1";

  Frame encode() {
    ByteWriter writer = new ByteWriter(128);
    writer.writeString(PROTOCOL);
    writer.writeString(sender.cluster());
    writer.writeString(sender.node());
    writer.writeString(sender.zone());
    writer.writeString(sender.address());
    writer.writeString(purpose.name());
    writer.writeVarLong(featureLevel);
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
        reader.remaining() == 0 ? FeatureLevel.INITIAL.getNumber() : reader.readVarInt());
  }
}
