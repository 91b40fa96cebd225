package dev.convoy.index.search.hit;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.search.common.Values;
import dev.convoy.index.search.common.WireLists;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One matching document.
 *
 * @param score NaN unless the request needs scores
 * @param document null until the hit is fetched; its source is already filtered
 * @param highlight the JSON of the {@code highlight} object, or empty
 * @param fields the JSON of the {@code fields} object without the collapse key, or empty
 */
public record Hit(
    String indexName,
    int shard,
    long seqNo,
    float score,
    @Nullable Object[] sortValues,
    @Nullable Object collapseKey,
    @Nullable StoredDocument document,
    byte[] highlight,
    byte[] fields,
    List<String> matchedQueries) {
  static final byte[] NO_JSON = {};

  private static final int HAS_DOCUMENT = 1;
  private static final int HAS_FIELDS = 2;
  private static final int HAS_MATCHED_QUERIES = 4;

  /** Creates a hit that is not fetched yet. */
  Hit(
      String indexName,
      int shard,
      long seqNo,
      float score,
      @Nullable Object[] sortValues,
      @Nullable Object collapseKey) {
    this(
        indexName, shard, seqNo, score, sortValues, collapseKey, null, NO_JSON, NO_JSON, List.of());
  }

  public static Hit readFrom(ByteReader input) {
    String indexName = input.readString();
    int shard = input.readVarInt();
    long seqNo = input.readVarLong();
    float score = (float) Values.readDouble(input);
    @Nullable Object[] sortValues = new @Nullable Object[input.readCount()];
    for (int i = 0; i < sortValues.length; i++) {
      sortValues[i] = Values.read(input);
    }
    Object collapseKey = Values.read(input);
    int flags = input.readByte();
    return new Hit(
        indexName,
        shard,
        seqNo,
        score,
        sortValues,
        collapseKey,
        (flags & HAS_DOCUMENT) != 0 ? readDocument(input) : null,
        input.readByteArray(),
        (flags & HAS_FIELDS) != 0 ? input.readByteArray() : NO_JSON,
        (flags & HAS_MATCHED_QUERIES) != 0
            ? WireLists.readList(input, ByteReader::readString)
            : List.of());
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
    output.writeByte(
        (document != null ? HAS_DOCUMENT : 0)
            | (fields.length > 0 ? HAS_FIELDS : 0)
            | (matchedQueries.isEmpty() ? 0 : HAS_MATCHED_QUERIES));
    if (document != null) {
      writeDocument(document, output);
    }
    output.writeByteArray(highlight);
    if (fields.length > 0) {
      output.writeByteArray(fields);
    }
    if (!matchedQueries.isEmpty()) {
      WireLists.writeList(output, matchedQueries, (name, _) -> output.writeString(name));
    }
  }

  public Hit withDocument(@Nullable StoredDocument fetched) {
    return withDocument(fetched, NO_JSON, NO_JSON, List.of());
  }

  Hit withDocument(
      @Nullable StoredDocument fetched,
      byte[] newHighlight,
      byte[] newFields,
      List<String> newMatchedQueries) {
    return new Hit(
        indexName,
        shard,
        seqNo,
        score,
        sortValues,
        collapseKey,
        fetched,
        newHighlight,
        newFields,
        newMatchedQueries);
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
