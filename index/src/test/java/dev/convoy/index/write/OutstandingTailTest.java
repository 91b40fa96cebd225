package dev.convoy.index.write;

import static dev.convoy.index.write.InMemoryShard.createItem;
import static dev.convoy.model.WriteItem.Type.CREATE;
import static dev.convoy.model.WriteItem.Type.DELETE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static dev.convoy.model.WriteItem.Type.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.model.Branch;
import dev.convoy.model.Origin;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.EventRules;
import dev.convoy.model.merge.EventVersion;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader of epoch 2 has document {@code a} of epoch 1, and lacks that epoch's tail. */
class OutstandingTailTest {
  private final InMemoryShard shard = new InMemoryShard("{}");

  @BeforeEach
  void promoteShard() {
    shard.write(createItem(CREATE, "a", "{'n':1}"));
    shard.restart(2);
    shard.writer.enterBranch(new Branch(2, Branch.MIN_INCARNATION));
    shard.index = shard.index.toBuilder().setIncomplete(true).build();
  }

  @Test
  void conditionOnAVersionOfTheFormerLeaderIsDecidedOnlyAfterTheMerge() {
    assertThat(writeItems(createConditional(INDEX))).containsExactly(503);
    assertThat(writeItems(createConditional(DELETE))).containsExactly(503);

    shard.index = shard.index.toBuilder().setIncomplete(false).build();
    assertThat(writeItems(createConditional(INDEX))).containsExactly(200);
  }

  @Test
  void versionOfThisEpochDecidesConditions() {
    WriteItem outdated = createConditional(INDEX);
    assertThat(writeItems(createItem(INDEX, "a", "{'n':2}"), outdated)).containsExactly(200, 409);

    assertThat(writeItems(createItem(CREATE, "a", "{'n':3}"), createConditional(INDEX)))
        .containsExactly(409, 200);
  }

  @Test
  void versionThatAJoinLogsInThisEpochDecidesNothing() {
    var origins = DocumentOrigins.NONE.applyPut(new Origin(new Branch(1, 0), 1), EventVersion.NONE);
    var joined = new DocumentRecord("a", origins, 2, ByteString.copyFromUtf8("{}"));
    shard.apply(
        shard
            .prepareWithMappingUpdates(
                () -> shard.writer.prepareMerge(merge -> merge.putRecord(joined), shard.index))
            .record());

    assertThat(writeItems(createConditional(INDEX))).containsExactly(503);
    assertThat(writeItems(createItem(CREATE, "a", "{'n':2}"))).containsExactly(503);
  }

  @Test
  void createConflictsOnlyIfItRepeatsTheStoredSource() {
    assertThat(writeItems(createItem(CREATE, "a", "{'n':1}"), createItem(CREATE, "a", "{'n':2}")))
        .containsExactly(409, 503);
  }

  @Test
  void updateOfAnAbsentDocumentWaitsUnlessItIsAnUpsert() {
    assertThat(
            writeItems(
                createItem(UPDATE, "b", "{'doc':{'n':1}}"),
                createItem(UPDATE, "c", "{'doc':{'n':1},'doc_as_upsert':true}")))
        .containsExactly(503, 200);
  }

  @Test
  void laterItemsOfTheIdWaitTooAndOthersAreLogged() {
    assertThat(
            writeItems(
                createConditional(INDEX),
                createItem(DELETE, "a", ""),
                createItem(CREATE, "b", "{'n':1}")))
        .containsExactly(503, 503, 200);
  }

  @Test
  void everyWriteToAnImportedEventWaitsForTheRemovalOfDuplicates() {
    shard.index = shard.index.toBuilder().setIncomplete(false).build();
    shard.write(createItem(CREATE, "b", "{'n':1}"));
    shard.writer.setEventRules(new EventRules(false, shard.findDocument("b").seqNo(), false));

    assertThat(writeItems(createItem(DELETE, "b", ""))).containsExactly(503);
    assertThat(writeItems(createItem(UPDATE, "b", "{'doc':{'n':2}}"))).containsExactly(503);
    assertThat(writeItems(createItem(DELETE, "a", ""), createItem(CREATE, "c", "{}")))
        .containsExactly(200, 200);
  }

  @Test
  void onlyDeletesOfStoredEventsWaitForTheImportOfAJoiner() {
    shard.index = shard.index.toBuilder().setIncomplete(false).build();
    shard.writer.setEventRules(new EventRules(false, Long.MAX_VALUE, true));

    assertThat(writeItems(createItem(DELETE, "a", ""), createItem(DELETE, "b", "")))
        .containsExactly(503, 200);
    assertThat(writeItems(createItem(CREATE, "a", "{}"), createItem(CREATE, "c", "{}")))
        .containsExactly(409, 200);
  }

  @Test
  void itemThatAllowsIncompleteIsDecidedAtOnce() {
    assertThat(writeItems(createConditional(DELETE).allowIncomplete())).containsExactly(200);
  }

  private WriteItem createConditional(WriteItem.Type type) {
    StoredDocument current = shard.findDocument("a");
    return new WriteItem(
        type, "a", current.seqNo(), current.primaryTerm(), new byte[] {'{', '}'}, 0, 2);
  }

  /** Returns 200 for each success. */
  private List<Integer> writeItems(WriteItem... items) {
    return shard.write(items).stream()
        .map(
            result ->
                result instanceof WriteResult.Failure failure ? failure.error().getStatus() : 200)
        .toList();
  }
}
