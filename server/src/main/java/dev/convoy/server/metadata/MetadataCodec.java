package dev.convoy.server.metadata;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import java.io.ByteArrayInputStream;
import java.io.IOException;

/**
 * The format of Raft entries, snapshots and deltas: a version byte, then one checksummed zstd frame
 * that holds a protobuf message. Indices repeat their template's mapping, so they compress well.
 */
final class MetadataCodec {
  private static final int FORMAT_VERSION = 1;

  private MetadataCodec() {}

  static byte[] compress(MessageLite message) {
    try (var context = new ZstdCompressCtx()) {
      byte[] frame = context.setChecksum(true).compress(message.toByteArray());
      var output = new ByteWriter(frame.length + 1);
      output.writeByte(FORMAT_VERSION);
      output.writeBytes(frame, 0, frame.length);
      return output.toByteArray();
    }
  }

  static <T> T decompress(Parser<T> parser, byte[] bytes) {
    var input = new ByteArrayInputStream(bytes);
    int version = input.read();
    if (version != FORMAT_VERSION) {
      throw new CorruptDataException("unsupported metadata format version " + version);
    }
    try (var decompressed = new ZstdInputStreamNoFinalizer(input)) {
      return parser.parseFrom(decompressed);
    } catch (IOException failure) {
      throw new CorruptDataException("corrupt metadata: " + failure.getMessage());
    }
  }

  /** Parses an uncompressed message. */
  static <T> T parse(Parser<T> parser, byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException failure) {
      throw new CorruptDataException("corrupt control message: " + failure.getMessage());
    }
  }

  /** Makes equal mappings share one string, which is most of an index's metadata. */
  static MetadataDelta internMappings(MetadataDelta delta) {
    MetadataDelta.Builder interned = delta.toBuilder().clearIndices();
    for (IndexInfo index : delta.getIndicesList()) {
      interned.addIndices(index.toBuilder().setMappingJson(index.getMappingJson().intern()));
    }
    return interned.build();
  }
}
