package dev.convoy.server.metadata.client;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.format.EntryInterner;
import dev.convoy.model.format.VersionRange;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The format of Raft entries, snapshots and deltas: a version byte, then one checksummed zstd frame
 * that holds a {@link MetadataDelta} or a message around one. Version 1 repeats a mapping in every
 * index that has it. Version 2 replaces each repetition by a reference to the first occurrence.
 */
public final class MetadataCodec {
  static final int INITIAL_VERSION = 1;
  private static final int REFERENCES_VERSION = 2;
  private static final VersionRange VERSIONS =
      new VersionRange("metadata", INITIAL_VERSION, REFERENCES_VERSION);

  /** A stream's compressor allocates megabytes, which would dominate the cost of a small delta. */
  private static final int MAX_UNSTREAMED_BYTES = 1 << 20;

  private MetadataCodec() {}

  public static ByteString compress(Message message) {
    Message content = replaceRepeatedMappings(message);
    ByteString.Output output = ByteString.newOutput();
    output.write(REFERENCES_VERSION);
    try {
      if (content.getSerializedSize() <= MAX_UNSTREAMED_BYTES) {
        try (var context = new ZstdCompressCtx()) {
          output.write(context.setChecksum(true).compress(content.toByteArray()));
        }
      } else {
        try (var stream = new ZstdOutputStreamNoFinalizer(output)) {
          content.writeTo(stream.setChecksum(true));
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return output.toByteString();
  }

  /**
   * Decodes {@code bytes} into {@code builder}. Equal mappings share one string in the whole
   * process, and no second copy of one is retained while decoding.
   *
   * @throws dev.convoy.model.format.UnsupportedFormatException if the version is unknown
   */
  public static <B extends Message.Builder> B decompress(ByteString bytes, B builder) {
    if (bytes.size() <= 1) {
      throw new CorruptDataException("corrupt metadata: the frame is missing");
    }
    VERSIONS.checkVersion(Byte.toUnsignedInt(bytes.byteAt(0)));
    try (var stream =
        new ZstdInputStreamNoFinalizer(
            bytes.substring(1).newInput(), RecyclingBufferPool.INSTANCE)) {
      readFields(CodedInputStream.newInstance(stream), builder, new ArrayList<>());
      return builder;
    } catch (IOException failure) {
      throw new CorruptDataException("corrupt metadata: " + failure.getMessage());
    }
  }

  /** Parses an uncompressed message. */
  public static <T> T parse(Parser<T> parser, byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException failure) {
      throw new CorruptDataException("corrupt control message: " + failure.getMessage());
    }
  }

  private static Message replaceRepeatedMappings(Message message) {
    if (message instanceof MetadataDelta delta) {
      Map<String, Integer> references = new HashMap<>();
      MetadataDelta.Builder replaced = delta.toBuilder().clearIndices().clearDetachedIndices();
      for (IndexInfo index : delta.getIndicesList()) {
        replaced.addIndices(replaceRepeatedMapping(index, references));
      }
      for (DetachedIndex detached : delta.getDetachedIndicesList()) {
        replaced.addDetachedIndices(
            detached.toBuilder().setIndex(replaceRepeatedMapping(detached.getIndex(), references)));
      }
      return replaced.build();
    }
    Message.Builder replaced = message.toBuilder();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (value instanceof MetadataDelta delta) {
                replaced.setField(field, replaceRepeatedMappings(delta));
              }
            });
    return replaced.build();
  }

  private static IndexInfo replaceRepeatedMapping(
      IndexInfo index, Map<String, Integer> references) {
    Integer reference = references.putIfAbsent(index.getMappingJson(), references.size() + 1);
    return reference == null
        ? index
        : index.toBuilder().clearMappingJson().setMappingReference(reference).build();
  }

  /**
   * Reads indices and shards one at a time, and leaves all other fields to the generated parser.
   */
  private static void readFields(
      CodedInputStream input, Message.Builder builder, List<String> mappings) throws IOException {
    UnknownFieldSet.Builder otherFields = UnknownFieldSet.newBuilder();
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      FieldDescriptor field =
          builder.getDescriptorForType().findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (hasType(field, MetadataDelta.getDefaultInstance())) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        MetadataDelta.Builder delta = MetadataDelta.newBuilder();
        readFields(input, delta, mappings);
        builder.setField(field, delta.build());
        input.popLimit(outerLimit);
      } else if (hasType(field, IndexInfo.getDefaultInstance())) {
        IndexInfo.Builder index = IndexInfo.newBuilder();
        input.readMessage(index, ExtensionRegistryLite.getEmptyRegistry());
        builder.addRepeatedField(field, resolveMapping(index, mappings));
      } else if (hasType(field, ShardPlacement.getDefaultInstance())) {
        ShardPlacement.Builder shard = ShardPlacement.newBuilder();
        input.readMessage(shard, ExtensionRegistryLite.getEmptyRegistry());
        builder.addRepeatedField(field, EntryInterner.internShard(shard));
      } else if (hasType(field, DetachedIndex.getDefaultInstance())) {
        DetachedIndex.Builder detached = DetachedIndex.newBuilder();
        input.readMessage(detached, ExtensionRegistryLite.getEmptyRegistry());
        builder.addRepeatedField(
            field, detached.setIndex(resolveMapping(detached.getIndexBuilder(), mappings)).build());
      } else {
        otherFields.mergeFieldFrom(tag, input);
      }
    }
    builder.mergeFrom(otherFields.build().toByteString());
  }

  private static IndexInfo resolveMapping(IndexInfo.Builder index, List<String> mappings)
      throws IOException {
    int reference = index.getMappingReference();
    if (reference == 0) {
      mappings.add(index.getMappingJson().intern());
      reference = mappings.size();
    } else if (Integer.compareUnsigned(reference, mappings.size()) > 0) {
      throw new IOException(
          "index [%s] refers to mapping %d of %d"
              .formatted(index.getName(), reference, mappings.size()));
    }
    return EntryInterner.internIndex(
        index.clearMappingReference().setMappingJson(mappings.get(reference - 1)));
  }

  private static boolean hasType(@Nullable FieldDescriptor field, Message type) {
    return field != null
        && field.getType() == FieldDescriptor.Type.MESSAGE
        && field.getMessageType().equals(type.getDescriptorForType());
  }
}
