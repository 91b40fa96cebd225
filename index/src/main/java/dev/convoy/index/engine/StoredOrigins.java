package dev.convoy.index.engine;

import dev.convoy.index.document.CompressedBlock;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.OperationSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The record of an id in a compacted range, without its source. It is stored for tombstones, and
 * for documents whose origins do not follow from their position.
 *
 * @param seqNo that of the id's last operation
 * @param operations usually empty, and without values. An empty string in place of the id announces
 *     them.
 */
record StoredOrigins(
    long seqNo, String id, long version, DocumentOrigins origins, OperationSet operations) {
  static final int BLOCK_SIZE = 128;

  static byte[] encodeBlock(List<StoredOrigins> entries) {
    var content = new ByteWriter(64 * entries.size());
    long previousSeqNo = 0;
    for (StoredOrigins entry : entries) {
      content.writeVarLong(entry.seqNo - previousSeqNo);
      if (!entry.operations.isEmpty()) {
        content.writeString("");
        content.writeByteArray(entry.operations.toBytes());
      }
      content.writeString(entry.id);
      content.writeVarLong(entry.version);
      byte[] origins = entry.origins.toBytes();
      content.writeBytes(origins, 0, origins.length);
      previousSeqNo = entry.seqNo;
    }
    var block = new ByteWriter(content.length());
    CompressedBlock.writeTo(block, content.array(), content.length());
    return block.toByteArray();
  }

  static List<StoredOrigins> decodeBlock(byte[] block) {
    var entries = new ArrayList<StoredOrigins>(BLOCK_SIZE);
    long seqNo = 0;
    for (ByteReader input = CompressedBlock.readFrom(new ByteReader(block));
        input.remaining() > 0; ) {
      seqNo += input.readVarLong();
      String id = input.readString();
      OperationSet operations = OperationSet.EMPTY;
      if (id.isEmpty()) {
        operations = OperationSet.readFrom(new ByteReader(input.readByteArray()));
        id = input.readString();
      }
      entries.add(
          new StoredOrigins(
              seqNo, id, input.readVarLong(), DocumentOrigins.readFrom(input), operations));
    }
    return entries;
  }
}
