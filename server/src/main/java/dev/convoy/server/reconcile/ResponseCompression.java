package dev.convoy.server.reconcile;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.convoy.index.document.CompressedBlock;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.proto.ForkRequest;
import dev.convoy.model.proto.ForkResponse;
import dev.convoy.model.proto.TailResponse;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The connection between regions is not compressed, because log records already are. Sources, and
 * the ids and origins of joined records, are not.
 */
final class ResponseCompression {
  private ResponseCompression() {}

  static TailResponse compressTail(TailResponse response) {
    return response.getDocumentsCount() == 0
        ? response
        : TailResponse.newBuilder().setCompressed(compressMessage(response)).build();
  }

  static TailResponse parseTail(byte[] bytes) throws IOException {
    TailResponse response = TailResponse.parseFrom(bytes);
    return response.getCompressed().isEmpty()
        ? response
        : TailResponse.parseFrom(decompressBlock(response.getCompressed()));
  }

  static ForkResponse compressFork(ForkRequest request, ForkResponse response) {
    return request.getAcceptsCompression()
        ? ForkResponse.newBuilder().setCompressed(compressMessage(response)).build()
        : response;
  }

  static ForkResponse parseFork(byte[] bytes) throws IOException {
    ForkResponse response = ForkResponse.parseFrom(bytes);
    return response.getCompressed().isEmpty()
        ? response
        : ForkResponse.parseFrom(decompressBlock(response.getCompressed()));
  }

  private static ByteString compressMessage(Message message) {
    byte[] content = message.toByteArray();
    var block = new ByteWriter(content.length / 4);
    CompressedBlock.writeTo(block, content, content.length);
    return ByteString.copyFrom(block.array(), 0, block.length());
  }

  private static ByteBuffer decompressBlock(ByteString block) {
    ByteReader content = CompressedBlock.readFrom(new ByteReader(block.toByteArray()));
    return ByteBuffer.wrap(content.array(), content.position(), content.remaining());
  }
}
