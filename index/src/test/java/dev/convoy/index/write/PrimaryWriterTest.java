package dev.convoy.index.write;

import static dev.convoy.index.write.InMemoryShard.createItem;
import static dev.convoy.index.write.InMemoryShard.toJson;
import static dev.convoy.model.WriteItem.Type.CREATE;
import static dev.convoy.model.WriteItem.Type.DELETE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static dev.convoy.model.WriteItem.Type.UPDATE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.ShardWriter;
import dev.convoy.index.ShardWriter.MappingUpdateRequired;
import dev.convoy.index.ShardWriter.Prepared;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PrimaryWriterTest {
  private final InMemoryShard shard = new InMemoryShard("");

  @Test
  void itemsSeeEarlierItemsOfTheSameRequest() {
    List<WriteResult> results =
        shard.write(
            createItem(CREATE, "a", "{'n':1}"),
            createItem(CREATE, "a", "{'n':2}"),
            createItem(INDEX, "a", "{'n':'x'}"),
            createItem(INDEX, "a", "{'n':3}"),
            createItem(UPDATE, "a", "{'doc':{'n':3}}"),
            createItem(UPDATE, "a", "{'doc':{'n':3},'detect_noop':false}"),
            createItem(DELETE, "a", ""),
            createItem(DELETE, "a", ""),
            createItem(UPDATE, "a", "{'doc':{'n':4}}"),
            createItem(UPDATE, "a", "{'script':'ctx._source.n++'}"),
            createItem(UPDATE, "a", "{'doc':{'n':4},'upsert':{'n':5}}"),
            createItem(UPDATE, "b", "{'doc':{'n':6},'doc_as_upsert':true}"));

    assertThat(summarizeResults(results))
        .containsExactly(
            "CREATED 0 v1",
            "409",
            "400",
            "UPDATED 1 v2",
            "NOOP 1 v2",
            "UPDATED 2 v3",
            "DELETED 3 v4",
            "NOT_FOUND 4 v1",
            "404",
            "400",
            "CREATED 5 v1",
            "CREATED 6 v1");
    assertSource("a", "{'n':5}");
    assertSource("b", "{'n':6}");
  }

  @Test
  void itemDoesNotOvertakeOneOfItsIdThatTheClientMustRepeat() throws IOException {
    var prepared =
        (ShardWriter.Prepared)
            shard.writer.prepareWithoutNewFields(
                new RequestId(1, 1),
                List.of(
                    createItem(INDEX, "a", "{'unmapped':1}"),
                    createItem(INDEX, "a", "{}"),
                    createItem(INDEX, "b", "{}")),
                shard.index,
                new ConvoyException(ErrorCode.CATALOG_FULL, "the catalog is full"));

    assertThat(summarizeResults(prepared.results())).containsExactly("429", "429", "CREATED 0 v1");
  }

  @Test
  void updateMergesObjectsAndReplacesArrays() {
    shard.write(createItem(INDEX, "a", "{'o':{'x':1,'y':2},'list':[1,2],'s':'kept'}"));
    shard.write(createItem(UPDATE, "a", "{'doc':{'o':{'y':null,'z':3},'list':[3]}}"));

    assertSource("a", "{'o':{'x':1,'y':null,'z':3},'list':[3],'s':'kept'}");
  }

  @Test
  void conditionalWritesCompareSeqNoAndTerm() {
    WriteItem item = createItem(INDEX, "a", "{}");
    assertThat(summarizeResults(shard.write(addCondition(item, 0, 1), item)))
        .containsExactly("409", "CREATED 0 v1");
    shard.restart(1);

    var results =
        shard.write(
            addCondition(item, 1, 1),
            addCondition(item, 0, 2),
            addCondition(item, 0, 1),
            addCondition(item, 0, 1),
            addCondition(item, 1, 2));

    assertThat(summarizeResults(results))
        .containsExactly("409", "409", "UPDATED 1 v2", "409", "UPDATED 2 v3");
  }

  @Test
  void generatedIdCanBeUpdatedBeforeItIsApplied() {
    Prepared first =
        shard.prepare(createItem(CREATE, null, "{'n':0}"), createItem(CREATE, null, "{'n':1}"));
    String id = new GeneratedId(InMemoryShard.SHARD_ID, 1, 1, 1).toString();
    Prepared second = shard.prepare(createItem(UPDATE, id, "{'doc':{'m':2}}"));
    shard.apply(first.record());
    shard.apply(second.record());

    assertSource(id, "{'n':1,'m':2}");
  }

  @Test
  void rejectsAnIdThatWillBeGeneratedLater() {
    String laterId = new GeneratedId(InMemoryShard.SHARD_ID, 1, 1, 7).toString();
    assertThat(summarizeResults(shard.write(createItem(INDEX, laterId, "{}"))))
        .containsExactly("400");
  }

  @Test
  void rolledOverIndexTakesNoNewExplicitId() {
    shard.write(createItem(CREATE, "a", "{}"));
    shard.index = shard.index.toBuilder().setRolledOverMillis(1).build();

    var results =
        shard.write(
            createItem(CREATE, "a", "{}"),
            createItem(CREATE, "b", "{}"),
            createItem(CREATE, null, "{}"));

    assertThat(summarizeResults(results)).containsExactly("409", "503", "CREATED 1 v1");
  }

  @Test
  void mappingUpdateHoldsTheFieldsOfValidItemsAndPreparesNothing() throws IOException {
    var items =
        List.of(
            createItem(CREATE, "a", "{'a':1}"),
            createItem(CREATE, null, "{'a':'x','rejected':1}"),
            createItem(CREATE, null, "{'b':{'c':true}}"));

    var update =
        (MappingUpdateRequired) shard.writer.prepare(new RequestId(1, 1), items, shard.index);

    assertThat(Mapping.parse(update.mappingJson()).listFieldNames()).containsExactly("a", "b.c");
    assertThat(summarizeResults(shard.write(items.toArray(WriteItem[]::new))))
        .containsExactly("CREATED 0 v1", "400", "CREATED 1 v1");
  }

  @Test
  void fastForwardedMappingWinsOverAConflictingCatalog() {
    var formerLeader = new InMemoryShard("");
    RecordBatch tail = formerLeader.prepare(createItem(CREATE, "a", "{'f':{'x':1}}")).record();
    shard.putMapping(toJson("{'properties':{'f':{'type':'long'},'e':{'type':'long'}}}"));

    shard.prepareWithMappingUpdates(
        () -> shard.writer.prepareMerge(merge -> merge.appendUnchanged(tail), shard.index));
    Prepared update = shard.prepare(createItem(UPDATE, "a", "{'doc':{'f':{'y':2},'e':3}}"));
    shard.apply(tail);
    shard.apply(update.record());

    assertThat(shard.readValues(1)).containsExactly("f.x=1", "f.y=2", "e=3");
  }

  @Test
  void resultsDoNotDependOnApplyLagAndAreRecoverable() {
    var random = new Random(1);
    var laggingShard = new InMemoryShard("");
    var unapplied = new ArrayDeque<RecordBatch>();
    for (int request = 0; request < 2000; request++) {
      WriteItem[] items =
          Stream.generate(() -> createRandomItem(random))
              .limit(random.nextInt(1, 8))
              .toArray(WriteItem[]::new);
      List<WriteResult> expected = shard.write(items);
      Prepared prepared = laggingShard.prepare(items);

      assertThat(prepared.results()).hasToString(expected.toString());
      if (prepared.record() != null) {
        assertThat(shard.writer.recoverResults(prepared.record(), List.of(items)))
            .hasToString(expected.toString());
        unapplied.add(prepared.record());
      }
      while (!unapplied.isEmpty() && random.nextBoolean()) {
        laggingShard.apply(unapplied.remove());
      }
    }
  }

  private static WriteItem createRandomItem(Random random) {
    String id = "id" + random.nextInt(6);
    String source =
        "{'f" + random.nextInt(2) + "':" + (random.nextInt(9) == 0 ? "x" : random.nextInt(2)) + "}";
    return switch (random.nextInt(5)) {
      case 0 -> createItem(CREATE, null, source);
      case 1 -> createItem(CREATE, id, source);
      case 2 -> createItem(INDEX, id, source);
      case 3 -> createItem(UPDATE, id, "{'doc':" + source + "}");
      default -> createItem(DELETE, id, "");
    };
  }

  private static WriteItem addCondition(WriteItem item, long seqNo, long term) {
    return new WriteItem(
        item.type(),
        item.id(),
        seqNo,
        term,
        item.buffer(),
        item.sourceOffset(),
        item.sourceLength());
  }

  private void assertSource(String id, String expected) {
    assertThat(shard.findDocument(id).source()).asString(UTF_8).isEqualTo(toJson(expected));
  }

  private static List<String> summarizeResults(List<WriteResult> results) {
    return results.stream()
        .map(
            result ->
                switch (result) {
                  case WriteResult.Success success ->
                      success.outcome() + " " + success.seqNo() + " v" + success.version();
                  case WriteResult.Failure failure -> Integer.toString(failure.error().getStatus());
                })
        .toList();
  }
}
