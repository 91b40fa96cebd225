package dev.convoy.index.engine;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardWriter;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.Json;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.proto.IndexInfo;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates a shard's log with a real writer, and keeps a model of its live documents. */
final class RandomLog implements Closeable {
  static final ShardId SHARD_ID = new ShardId(0x1234_5678_9abcL, 0);

  static final IndexInfo INDEX =
      IndexInfo.newBuilder()
          .setUuid(SHARD_ID.indexUuid())
          .setName("events")
          .setShardCount(1)
          .setMappingVersion(1)
          .setMappingJson(
              """
              {"properties": {"@timestamp": {"type": "date"}, "tag": {"type": "keyword"},
               "key": {"type": "keyword"}, "number": {"type": "long"}, "rare": {"type": "long"},
               "text": {"type": "text"}, "prose": {"type": "text", "analyzer": "english"},
               "location": {"type": "geo_point"}}}
              """)
          .build();
  private static final String[] WORDS = {
    "the",
    "Pallets",
    "pallet",
    "of",
    "Zürich",
    "3.5",
    "e-mail",
    "...",
    "dock",
    "it's",
    "港口",
    "",
    "a\n\tb",
    "\"Q\"\\n"
  };
  private static final String[] KEY_PREFIXES = {
    "", "a", "a\0", "é", "a-prefix-of-more-than-15-bytes/", "x".repeat(200)
  };

  private static final String[] IDENTIFIER_ALPHABETS = {
    "0f", "09af", "09AF", "9fF-/", "0zZ_", "0z~"
  };

  private final ShardEngine primary;
  private final SplittableRandom random;
  private final boolean hasArrays;
  private final boolean hasUpdates;
  private final List<RecordBatch> records = new ArrayList<>();
  private final Map<String, ExpectedDocument> liveDocuments = new HashMap<>();
  private final List<String> usedIds = new ArrayList<>();
  private ShardWriter writer;
  private long term = 1;
  private boolean hasExplicitIds = true;

  /** {@code fields} holds each field's values: numbers, strings or coordinate maps. */
  record ExpectedDocument(ShardSnapshot.StoredDocument stored, Map<String, List<Object>> fields) {}

  /** The two low bits of {@code seed} select multi-valued fields and updates. */
  RandomLog(Path directory, long seed) throws IOException {
    this(ShardEngine.open(directory, SHARD_ID), seed);
  }

  RandomLog(ShardEngine primary, long seed) {
    this.primary = primary;
    random = new SplittableRandom(seed);
    hasArrays = (seed & 1) != 0;
    hasUpdates = (seed & 2) != 0;
    writer = primary.openWriter(1, term);
  }

  void setHasExplicitIds(boolean value) {
    hasExplicitIds = value;
  }

  ShardEngine getPrimary() {
    return primary;
  }

  List<RecordBatch> getRecords() {
    return records;
  }

  Map<String, ExpectedDocument> getLiveDocuments() {
    return liveDocuments;
  }

  List<String> getUsedIds() {
    return usedIds;
  }

  /** Applies at least {@code operationCount} more operations to the primary. */
  void appendOperations(int operationCount) throws IOException {
    for (long end = primary.getAppliedEnd() + operationCount; primary.getAppliedEnd() < end; ) {
      if (random.nextInt(100) == 0) {
        writer = primary.openWriter(1, ++term);
      }
      appendRecord(random.nextInt(30) == 0 ? 60 : random.nextInt(1, 4));
    }
  }

  /** Indexes an empty document. */
  void appendDocument(String id) throws IOException {
    byte[] source = {'{', '}'};
    var item =
        new WriteItem(
            WriteItem.Type.CREATE, id, WriteItem.UNCONDITIONAL, 0, source, 0, source.length);
    appendItems(List.of(item), List.of(Map.of()));
  }

  /** Returns the end of the reset record. */
  long appendReset() throws IOException {
    var prepared = (ShardWriter.Prepared) writer.prepareMerge(MergeWriter::putReset, INDEX);
    records.add(prepared.record());
    primary.apply(prepared.record());
    return primary.getAppliedEnd();
  }

  @Override
  public void close() {
    primary.close();
  }

  private void appendRecord(int itemCount) throws IOException {
    var documents = Stream.generate(this::createFields).limit(itemCount).toList();
    appendItems(documents.stream().map(this::createItem).toList(), documents);
  }

  private void appendItems(List<WriteItem> items, List<Map<String, List<Object>>> documents)
      throws IOException {
    var prepared =
        (ShardWriter.Prepared) writer.prepare(new RequestId(1, records.size()), items, INDEX);
    for (int index = 0; index < items.size(); index++) {
      if (prepared.results().get(index) instanceof WriteResult.Failure failure) {
        throw failure.error();
      }
      var result = (WriteResult.Success) prepared.results().get(index);
      WriteItem item = items.get(index);
      String id =
          item.id() != null
              ? item.id()
              : new GeneratedId(SHARD_ID, 1, term, result.seqNo()).toString();
      usedIds.add(id);
      if (item.type() == WriteItem.Type.DELETE) {
        liveDocuments.remove(id);
      } else {
        var stored =
            new ShardSnapshot.StoredDocument(
                id, result.seqNo(), term, result.version(), item.buffer());
        liveDocuments.put(id, new ExpectedDocument(stored, documents.get(index)));
      }
    }
    if (prepared.record() != null) {
      records.add(prepared.record());
      primary.apply(prepared.record());
    }
  }

  private WriteItem createItem(Map<String, List<Object>> fields) {
    boolean isUpdate = hasUpdates && !usedIds.isEmpty() && random.nextInt(4) == 0;
    String newId = !hasExplicitIds || random.nextBoolean() ? null : "id-" + random.nextLong();
    String id = isUpdate ? usedIds.get(random.nextInt(usedIds.size())) : newId;
    boolean isDelete = isUpdate && random.nextBoolean();
    byte[] source = isDelete ? new byte[0] : Json.MAPPER.writeValueAsBytes(fields);
    return new WriteItem(
        isDelete ? WriteItem.Type.DELETE : WriteItem.Type.INDEX,
        id,
        WriteItem.UNCONDITIONAL,
        0,
        source,
        0,
        source.length);
  }

  private Map<String, List<Object>> createFields() {
    var fields = new TreeMap<String, List<Object>>();
    if (!hasArrays || random.nextInt(1500) != 0) {
      fields.put(
          "@timestamp", List.of(1_800_000_000_000L + usedIds.size() / 4 - random.nextInt(50)));
    }
    addField(fields, "tag", 100, () -> "tag" + random.nextInt(random.nextInt(1, 40)));
    addField(
        fields,
        "key",
        70,
        () ->
            KEY_PREFIXES[random.nextInt(KEY_PREFIXES.length)]
                + (random.nextInt(20) == 0 ? "" : random.nextInt(3000)));
    addField(
        fields, "key", 1, () -> "y".repeat(random.nextInt(random.nextBoolean() ? 20 : 20_000)));
    addField(fields, "key", 10, this::createIdentifier);
    addField(fields, "number", 60, () -> random.nextLong(-20, 20) * 1_000_003);
    addField(fields, "rare", 5, () -> random.nextLong() >> random.nextInt(64));
    addField(fields, "text", 50, this::createText);
    addField(fields, "prose", 10, this::createText);
    addField(
        fields,
        "location",
        hasUpdates ? 80 : 100,
        () ->
            new TreeMap<>(
                Map.of(
                    "lat",
                    random.nextInt(-90_000, 90_000) / 1000.0,
                    "lon",
                    random.nextInt(-180_000, 180_000) / 1000.0)));
    return fields;
  }

  private void addField(
      Map<String, List<Object>> fields, String name, int percentage, Supplier<Object> values) {
    if (random.nextInt(100) < percentage) {
      int count = hasArrays && random.nextInt(5) == 0 ? random.nextInt(2, 6) : 1;
      fields.put(name, Stream.generate(values).limit(count).toList());
    }
  }

  private String createIdentifier() {
    String alphabet = IDENTIFIER_ALPHABETS[random.nextInt(IDENTIFIER_ALPHABETS.length)];
    int[] characters =
        random.ints(random.nextInt(10, 40), 0, alphabet.length()).map(alphabet::charAt).toArray();
    return new String(characters, 0, characters.length);
  }

  private String createText() {
    return random
        .ints(random.nextInt(random.nextInt(20) == 0 ? 200 : 8), 0, WORDS.length + 3)
        .mapToObj(index -> index < WORDS.length ? WORDS[index] : "w" + random.nextInt(500))
        .collect(Collectors.joining(" "));
  }
}
