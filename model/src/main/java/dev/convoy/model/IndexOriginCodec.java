package dev.convoy.model;

import dev.convoy.model.proto.IndexOrigin;

/** The bytes of an index origin in tokens and log records. See docs/formats-index.md. */
public final class IndexOriginCodec {
  private IndexOriginCodec() {}

  public static IndexOrigin readOrigin(ByteReader input) {
    return IndexOrigin.newBuilder()
        .setEpoch(input.readVarLong())
        .setIncarnation(input.readVarLong())
        .setClusterUuid(input.readString())
        .setVersion(input.readVarLong())
        .build();
  }

  public static void writeOrigin(IndexOrigin origin, ByteWriter output) {
    output.writeVarLong(origin.getEpoch());
    output.writeVarLong(origin.getIncarnation());
    output.writeString(origin.getClusterUuid());
    output.writeVarLong(origin.getVersion());
  }
}
