package dev.convoy.transport;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;

/** The unit of the wire format. See {@link FrameCodec}. Fields that a type lacks are 0. */
record Frame(Type type, int actionCode, long requestId, byte[] payload, boolean isCompressible) {
  static final int NO_ACTION = 0;
  static final Frame PING = new Frame(Type.PING, 0, 0, new byte[0]);

  Frame(Type type, int actionCode, long requestId, byte[] payload) {
    this(type, actionCode, requestId, payload, true);
  }

  /** The wire format stores the index in this list. */
  enum Type {
    HANDSHAKE,
    PING,
    MESSAGE,
    REQUEST,
    RESPONSE,
    ERROR,
    /** A part of a message. Its request id is its number, and only the last has an action code. */
    FRAGMENT,
    /** Its request id is the size of a fragment that has arrived. */
    FRAGMENT_ACK;

    boolean hasActionCode() {
      return this == MESSAGE || this == REQUEST || this == FRAGMENT;
    }

    boolean hasRequestId() {
      return this != HANDSHAKE && this != PING && this != MESSAGE;
    }
  }

  static Frame encodeError(long requestId, ConvoyException error) {
    ByteWriter writer = new ByteWriter(128);
    writer.writeVarLong(error.getStatus());
    writer.writeString(error.getType());
    writer.writeString(error.getReason());
    writer.writeBoolean(error instanceof TransportException);
    return new Frame(Type.ERROR, 0, requestId, writer.toByteArray());
  }

  ConvoyException decodeError() {
    ByteReader reader = new ByteReader(payload);
    ConvoyException error =
        new ConvoyException(reader.readVarInt(), reader.readString(), reader.readString());
    // Dispatcher produces a TransportException only for a request that reached no handler.
    return reader.readBoolean() ? new TransportException(error.getReason(), false) : error;
  }
}
