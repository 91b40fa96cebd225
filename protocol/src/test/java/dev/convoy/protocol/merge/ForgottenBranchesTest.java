package dev.convoy.protocol.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.convoy.model.Branch;
import dev.convoy.model.Origin;
import dev.convoy.model.SourceObject;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.merge.FieldPath;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.leadership.BootOrder;
import org.junit.jupiter.api.Test;

class ForgottenBranchesTest {
  private static final Origin BEFORE_BACKUP = createOrigin(1, 0);
  private static final Origin AFTER_RESTORE = createOrigin(1, 1);
  private static final Origin FORGOTTEN = createOrigin(1, 2);
  private static final Origin NEXT = createOrigin(3, 3);

  private final ClusterInfo.Builder cluster =
      ClusterInfo.newBuilder().setName("home").setUuid("new");
  private final IndexInfo.Builder index = IndexInfo.newBuilder();

  ForgottenBranchesTest() {
    cluster
        .getBootBuilder()
        .setOriginalUuid("old")
        .addIncarnations(AFTER_RESTORE.branch().incarnation())
        .addIncarnations(NEXT.branch().incarnation());
    addEpoch(1, "home", "old");
    addEpoch(3, "home", "new");
  }

  @Test
  void putAndDeleteOfTheCurrentBootOutrankForgottenOperations() {
    assertThat(joinSources(createPut(AFTER_RESTORE, "{}"), createDelete(FORGOTTEN)))
        .isEqualTo("{}");
    assertThat(joinSources(createDelete(AFTER_RESTORE), createPut(FORGOTTEN, "{}"))).isEmpty();
  }

  @Test
  void forgottenWriteDoesNotVoidAnIndexDeletionOfTheCurrentBoot() {
    assertThat(followsDeletion(FORGOTTEN, AFTER_RESTORE)).isFalse();
    assertThat(followsDeletion(AFTER_RESTORE, FORGOTTEN)).isTrue();
    assertThat(followsDeletion(NEXT, AFTER_RESTORE)).isTrue();
    assertThat(followsDeletion(FORGOTTEN, BEFORE_BACKUP)).isTrue();

    index.setCreatedOutsideCatalog(true);
    assertThat(followsDeletion(FORGOTTEN, AFTER_RESTORE)).isTrue();

    index.clear();
    addEpoch(2, "east", "other");
    assertThat(followsDeletion(FORGOTTEN, AFTER_RESTORE)).isTrue();
  }

  @Test
  void updateOfTheCurrentBootAppliesToTheForgottenDocument() {
    DocumentRecord base = createPut(BEFORE_BACKUP, "{\"a\":3,\"b\":1}");
    var paths =
        FieldPath.listPaths(SourceObject.parse(ByteString.copyFromUtf8("{\"a\":3}").toByteArray()));
    DocumentRecord updated = base.withOrigins(base.origins().applyUpdate(AFTER_RESTORE, paths));

    assertThat(joinSources(updated, createPut(FORGOTTEN, "{\"a\":2,\"b\":2}")))
        .isEqualTo("{\"a\":3,\"b\":2}");
  }

  @Test
  void eventOfTheCurrentBootOutranksAForgottenDeleteInAnyGeneration() {
    var branches =
        new ForgottenBranches(cluster.setEpoch(3).build(), index.setStream("events").build());
    DocumentRecord event =
        createPut(AFTER_RESTORE, "{}")
            .withOrigins(
                DocumentOrigins.NONE.applyPut(AFTER_RESTORE, new EventVersion(AFTER_RESTORE, 7)));
    assertThat(joinSources(event, createDelete(FORGOTTEN))).isEqualTo("{}");
    assertThat(branches.followsTombstone(event, createDelete(FORGOTTEN))).isTrue();
    assertThat(branches.followsTombstone(event, createDelete(NEXT))).isFalse();

    DocumentRecord repeated = ForgottenBranches.repeatEvent(event, NEXT);
    assertThat(repeated.origins().getCreateOrigin()).isEqualTo(AFTER_RESTORE);
    assertThat(branches.followsTombstone(repeated, createDelete(FORGOTTEN))).isFalse();
  }

  @Test
  void deleteOfAnEventOutranksAForgottenUpdateButNoEventOfTheCurrentBoot() {
    var branches =
        new ForgottenBranches(cluster.setEpoch(3).build(), index.setStream("events").build());
    DocumentOrigins created =
        DocumentOrigins.NONE.applyPut(BEFORE_BACKUP, new EventVersion(BEFORE_BACKUP, 7));
    DocumentRecord updated =
        createPut(FORGOTTEN, "{}")
            .withOrigins(created.applyEventUpdate(FORGOTTEN, new EventVersion(FORGOTTEN, 7)));
    DocumentRecord deleted = updated.withOrigins(created.applyEventDelete(AFTER_RESTORE));

    DocumentRecord joined =
        RecordJoin.joinRecords(branches.reorderRecord(deleted, updated, NEXT), updated);

    assertThat(joined.isLive()).isFalse();
    assertThat(joined.origins().isRemoved()).isFalse();
    assertThat(joined.origins().streamAllOrigins()).as("is in a tail").contains(AFTER_RESTORE);
    assertThat(branches.followsTombstone(createPut(AFTER_RESTORE, "{}"), joined)).isTrue();
  }

  @Test
  void putOfAnEarlierBootStaysDeleted() {
    assertThat(joinSources(createPut(BEFORE_BACKUP, "{}"), createDelete(FORGOTTEN))).isEmpty();
  }

  @Test
  void laterDeleteOfTheCurrentBootStaysInForce() {
    cluster.getBootBuilder().addIncarnations(FORGOTTEN.branch().incarnation());
    assertOriginOrder();
  }

  @Test
  void laterEpochOfAnotherLeaderKeepsOriginOrder() {
    addEpoch(2, "east", "east");
    assertOriginOrder();
  }

  @Test
  void indexThatAFollowerHasWrittenKeepsOriginOrder() {
    index.getSeparateUntilBuilder().setEpoch(1);
    assertOriginOrder();
  }

  private void assertOriginOrder() {
    assertThat(joinSources(createPut(AFTER_RESTORE, "{}"), createDelete(FORGOTTEN))).isEmpty();
  }

  private String joinSources(DocumentRecord own, DocumentRecord offered) {
    DocumentRecord reordered =
        new ForgottenBranches(cluster.build(), index.build()).reorderRecord(own, offered, NEXT);
    DocumentRecord joined = RecordJoin.joinRecords(reordered, offered);
    return joined.isLive() ? joined.source().toStringUtf8() : "";
  }

  private boolean followsDeletion(Origin write, Origin deletion) {
    return new BootOrder(cluster.build())
        .followsDeletion(index.build(), write.branch(), deletion.branch());
  }

  private void addEpoch(long epoch, String leader, String leaderUuid) {
    cluster
        .getLeadershipBuilder()
        .addEpochsBuilder()
        .setEpoch(epoch)
        .setLeader(leader)
        .setLeaderUuid(leaderUuid);
  }

  private static DocumentRecord createPut(Origin origin, String source) {
    return new DocumentRecord(
        "1",
        DocumentOrigins.NONE.applyPut(origin, EventVersion.NONE),
        1,
        ByteString.copyFromUtf8(source));
  }

  private static DocumentRecord createDelete(Origin origin) {
    return new DocumentRecord("1", DocumentOrigins.NONE.applyDelete(origin), 1, ByteString.EMPTY);
  }

  private static Origin createOrigin(long epoch, long incarnationOffset) {
    return new Origin(new Branch(epoch, Branch.MIN_INCARNATION + incarnationOffset), 0);
  }
}
