package dev.convoy.index.search.hit;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One matching document.
 *
 * @param score NaN unless the request needs scores
 * @param document null until the hit is fetched; its source is already filtered
 * @param highlight the JSON of the {@code highlight} object, or empty
 */
public record Hit(
    String indexName,
    int shard,
    long seqNo,
    float score,
    @Nullable Object[] sortValues,
    @Nullable Object collapseKey,
    @Nullable StoredDocument document,
    byte[] highlight) {
  static final byte[] NO_HIGHLIGHT = {};

  public static Hit readFrom(ByteReader input) {
    String indexName = input.readString();
    int shard = input.readVarInt();
    long seqNo = input.readVarLong();
    float score = (float) Values.readDouble(input);
    @Nullable Object[] sortValues = new @Nullable Object[input.readCount()];
    for (int i = 0; i < sortValues.length; i++) {
      sortValues[i] = Values.read(input);
    }
    return new Hit(
        indexName,
        shard,
        seqNo,
        score,
        sortValues,
        Values.read(input),
        input.readBoolean() ? readDocument(input) : null,
        input.readByteArray());
  }

  public void writeTo(ByteWriter output) {
    output.writeString(indexName);
    output.writeVarLong(shard);
    output.writeVarLong(seqNo);
    Values.writeDouble(output, score);
    output.writeVarLong(sortValues.length);
    for (Object value : sortValues) {
      Values.write(output, value);
    }
    Values.write(output, collapseKey);
    output.writeBoolean(document != null);
    if (document != null) {
      writeDocument(document, output);
    }
    output.writeByteArray(highlight);
  }

  public Hit withDocument(@Nullable StoredDocument fetched) {
    return withDocument(fetched, NO_HIGHLIGHT);
  }

  Hit withDocument(@Nullable StoredDocument fetched, byte[] newHighlight) {
    return new Hit(indexName, shard, seqNo, score, sortValues, collapseKey, fetched, newHighlight);
  }

  boolean isInShardOf(Hit other) {
    return shard == other.shard && indexName.equals(other.indexName);
  }

  public StoredDocument getFetchedDocument() {
    return Objects.requireNonNull(document, "the hit was not fetched");
  }

  public static void writeDocument(StoredDocument document, ByteWriter output) {
    output.writeString(document.id());
    output.writeVarLong(document.seqNo());
    output.writeVarLong(document.primaryTerm());
    output.writeVarLong(document.version());
    output.writeByteArray(document.source());
  }

  public static StoredDocument readDocument(ByteReader input) {
    return new StoredDocument(
        input.readString(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readByteArray());
  }
}
