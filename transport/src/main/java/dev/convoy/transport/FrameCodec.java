package dev.convoy.transport;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One connection's wire format, which {@link Handshake} versions.
 *
 * <pre>
 * int32   length of the header and the payload
 * byte    header: type, plus 0x80 if the payload is compressed
 * byte    header: action code (messages and requests)
 * varint  header: request id (requests, responses and errors)
 * bytes   payload
 * int32   CRC32C of the header and the payload
 * </pre>
 */
final class FrameCodec extends ByteToMessageDecoder {
  private static final int MAX_HEADER_BYTES = 12;
  static final int MAX_OVERHEAD_BYTES = MAX_HEADER_BYTES + 2 * Integer.BYTES;
  private static final int MAX_HANDSHAKE_BYTES = 4096;
  private static final int MIN_COMPRESSED_PAYLOAD_BYTES = 256;
  private static final int COMPRESSED_FLAG = 0x80;
  private static final List<Frame.Type> TYPES = List.of(Frame.Type.values());

  private final PayloadCompression compression = new PayloadCompression();
  private final CRC32C checksum = new CRC32C();
  private final ByteWriter outgoingHeader = new ByteWriter(MAX_HEADER_BYTES);
  private final byte[] incomingHeader = new byte[MAX_HEADER_BYTES];
  private int maxPayloadBytes = MAX_HANDSHAKE_BYTES;

  void encode(Frame frame, boolean allowCompression, ByteBuf output) {
    byte[] payload = frame.payload();
    int flags = 0;
    if (allowCompression
        && frame.isCompressible()
        && payload.length >= MIN_COMPRESSED_PAYLOAD_BYTES) {
      payload = compression.compress(payload);
      flags = COMPRESSED_FLAG;
    }
    outgoingHeader.truncate(0);
    outgoingHeader.writeByte(TYPES.indexOf(frame.type()) | flags);
    if (frame.type().hasActionCode()) {
      outgoingHeader.writeByte(frame.actionCode());
    }
    if (frame.type().hasRequestId()) {
      outgoingHeader.writeVarLong(frame.requestId());
    }
    output
        .writeInt(outgoingHeader.length() + payload.length)
        .writeBytes(outgoingHeader.array(), 0, outgoingHeader.length())
        .writeBytes(payload)
        .writeInt(computeChecksum(outgoingHeader.array(), outgoingHeader.length(), payload));
  }

  boolean hasPartialFrame() {
    return actualReadableBytes() > 0;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
    if (input.readableBytes() < Integer.BYTES) {
      return;
    }
    int length = input.getInt(input.readerIndex());
    // Compression expands an incompressible payload by less than 1/256.
    if (length < 1 || length > maxPayloadBytes + maxPayloadBytes / 256 + MAX_HEADER_BYTES) {
      throw new CorruptDataException(
          "frame length "
              + length
              + " is outside 1.."
              + maxPayloadBytes
              + "; check that both sides use the transport port and the same TLS setting");
    }
    if (input.readableBytes() >= length + 2 * Integer.BYTES) {
      // The reader index stays on a corrupt frame, so no later frame is ever delivered.
      frames.add(decodeFrame(input, input.readerIndex() + Integer.BYTES, length));
      input.skipBytes(length + 2 * Integer.BYTES);
      maxPayloadBytes = NettyTransport.MAX_PAYLOAD_BYTES;
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    compression.close();
  }

  private Frame decodeFrame(ByteBuf input, int offset, int length) {
    int prefixLength = Math.min(length, MAX_HEADER_BYTES);
    input.getBytes(offset, incomingHeader, 0, prefixLength);
    ByteReader header = new ByteReader(incomingHeader, 0, prefixLength);
    int typeAndFlags = header.readByte();
    int typeIndex = typeAndFlags & ~COMPRESSED_FLAG;
    if (typeIndex >= TYPES.size()) {
      throw new CorruptDataException("unknown frame type " + typeIndex);
    }
    Frame.Type type = TYPES.get(typeIndex);
    int actionCode = type.hasActionCode() ? header.readByte() : 0;
    long requestId = type.hasRequestId() ? header.readVarLong() : 0;
    byte[] payload = new byte[length - header.position()];
    input.getBytes(offset + header.position(), payload);
    if (input.getInt(offset + length)
        != computeChecksum(incomingHeader, header.position(), payload)) {
      throw new CorruptDataException("checksum mismatch in a frame of " + length + " bytes");
    }
    if ((typeAndFlags & COMPRESSED_FLAG) != 0) {
      payload = compression.decompress(payload, maxPayloadBytes);
    }
    return new Frame(type, actionCode, requestId, payload);
  }

  private int computeChecksum(byte[] header, int headerLength, byte[] payload) {
    checksum.reset();
    checksum.update(header, 0, headerLength);
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
