package dev.convoy.server.reconcile;

import static dev.convoy.model.WriteItem.Type.CREATE;
import static dev.convoy.model.WriteItem.Type.DELETE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static dev.convoy.model.WriteItem.Type.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.model.Branch;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.catalog.DeletionCheck;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TailImportTest extends ThreeRegionTestCase {
  private final Map<String, String> expectedSources = new HashMap<>();

  @Test
  void unforkedLogFastForwardsAndItsWriterContinues() throws IOException {
    home.startEpoch(1);
    home.write(INDEX, "a", "{'v':1}");
    promoteEast();
    home.write(INDEX, "b", "{'v':2,'added':'text 1'}");

    east.importTail(home);

    assertThat(east.readDigest()).isEqualTo(home.readDigest());
    east.write(INDEX, "b", "{'v':30,'added':'text 2'}");
    assertThat(east.findSource("b")).isEqualTo("{'v':30,'added':'text 2'}");
  }

  @Test
  void unforkedLogWithAnotherFieldTypeIsIndexedAgain() throws IOException {
    home.startEpoch(1);
    promoteEast();
    home.write(INDEX, "number", "{'weight':'5'}");
    home.write(INDEX, "word", "{'weight':'heavy'}");
    east.mergeMapping("{\"properties\":{\"weight\":{\"type\":\"long\"}}}");

    east.importTail(home);

    expectedSources.put("number", "{'weight':'5'}");
    expectedSources.put("word", "{'weight':'heavy'}");
    assertContents(east);
    assertThat(east.listConflicts()).containsExactly("word{'weight':'heavy'}");
    try (ShardSnapshot snapshot = east.index.acquireSnapshot()) {
      assertThat(snapshot.getMapping().json()).contains("long").doesNotContain("text");
    }
  }

  @Test
  void unforkedLogWithAnObjectThatTheLeaderDisabledIsIndexedAgain() throws IOException {
    home.startEpoch(1);
    promoteEast();
    home.write(INDEX, "tail", "{'detail':{'code':7}}");
    east.mergeMapping(
        "{'properties':{'detail':{'enabled':false,'properties':{'code':{'type':'long'}}}}}"
            .replace('\'', '"'));

    east.importTail(home);

    expectedSources.put("tail", "{'detail':{'code':7}}");
    assertContents(east);
    try (ShardSnapshot snapshot = east.index.acquireSnapshot()) {
      assertThat(snapshot.getMapping().json()).contains("\"enabled\":false");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterOriginWinsWhateverTheContent(boolean hasInitialLevelTail) throws IOException {
    if (hasInitialLevelTail) {
      home.startTerm(1, 1);
    } else {
      home.startEpoch(1);
    }
    for (String id : List.of("updated", "deleted", "restored", "revived")) {
      home.write(INDEX, id, "{'v':0}");
    }
    promoteEast();
    for (String id : List.of("updated", "restored", "retried", "unseen")) {
      home.write(INDEX, id, "{'v':1}");
    }
    home.write(DELETE, "deleted", "");
    home.write(DELETE, "revived", "");
    east.write(INDEX, "restored", "{'v':2}");
    east.write(INDEX, "restored", "{'v':0}");
    east.write(INDEX, "revived", "{'v':0}");
    east.write(CREATE, "retried", "{'v':1}");
    east.write(DELETE, "retried", "");
    east.write(DELETE, "unseen", "");

    east.importTail(home);

    expectedSources.putAll(
        Map.of("updated", "{'v':1}", "restored", "{'v':0}", "revived", "{'v':0}"));
    assertContents(east);
    assertThat(east.listConflicts()).containsExactly("restored{'v':1}");
  }

  @Test
  void joinMapsAFieldThatTheCatalogOfTheHolderLacks() throws IOException {
    home.startEpoch(1);
    promoteEast();
    home.write(INDEX, "word", "{'weight':'heavy'}");
    west.follow(home, ALL_RECORDS);
    east.write(INDEX, "fork", "{}");

    east.importTail(west);

    try (ShardSnapshot snapshot = east.index.acquireSnapshot()) {
      assertThat(snapshot.getMapping().json()).contains("weight", "text");
    }
  }

  @Test
  void updatesJoinByFieldAndANoopCounts() throws IOException {
    home.startEpoch(1);
    var created = (WriteResult.Success) home.write(INDEX, "a", "{'x':0,'y':0,'z':{'p':1.50}}");
    promoteEast();
    home.write(UPDATE, "a", "{'doc':{'x':1,'y':1}}");
    var noop = (WriteResult.Success) east.write(UPDATE, "a", "{'doc':{'y':0}}");
    east.write(UPDATE, "a", "{'doc':{'z':{'q':2}}}");

    east.importTail(home);

    assertThat(noop)
        .isEqualTo(new WriteResult.Success(WriteResult.Outcome.NOOP, 2, created.term(), 0, 1));
    assertThat(east.findSource("a")).isEqualTo("{'x':1,'y':0,'z':{'p':1.50,'q':2}}");
    assertThat(east.listConflicts()).containsExactly("a{'x':1,'y':1,'z':{'p':1.50}}");
  }

  @Test
  void secondSourceDoesNotResurrectADeletedDocument() throws IOException {
    home.startEpoch(1);
    promoteEast();
    home.write(CREATE, "a", "{'v':1}");
    west.follow(home, ALL_RECORDS);
    appendDocument(east);
    east.importTail(west);
    assertThat(east.findSource("a")).isEqualTo("{'v':1}");
    east.write(DELETE, "a", "");

    east.importTail(home);

    assertContents(east);
  }

  @Test
  void holderKeepsItsCopyUntilTheLeaderCoversIt() throws IOException {
    home.startEpoch(1);
    promoteEast();
    appendDocument(home);
    appendDocument(east);

    assertThatThrownBy(() -> home.follow(east, 0)).hasMessageContaining("has not merged");
    east.importTail(home);
    home.follow(east, 0);

    assertContents(home);
  }

  @Test
  void eachRecordOfAForkedTailCrossesOnce() throws IOException {
    home.startEpoch(1);
    writeParcels(home, 0, 100);
    promoteEast();
    long fork = home.index.getAppliedEnd();
    writeParcels(home, 50, 2_000);
    west.follow(home, 1_000);
    writeParcels(east, 1_000, 1_010);
    long tailBytes = home.index.readHistory(fork, Integer.MAX_VALUE).batch().bytes().length;

    east.importTail(west);
    east.importTail(home);
    home.follow(east, 0);

    assertThat(east.receivedDocumentCount).isEqualTo(1_950);
    assertThat(east.receivedBytes).isLessThan(tailBytes / 2);
    assertThat(home.receivedBytes).isLessThan(tailBytes / 2);
    assertThat(east.conflicts).hasSize(10);
    assertThat(home.readDigest()).isEqualTo(east.readDigest());
    assertContents(home);
  }

  /** Home and west hold one history of epoch 1 and east another, as after a restore of home. */
  @ParameterizedTest
  @ValueSource(ints = {3, 7, 12})
  void twoHistoriesOfOneEpochAreMergedOnce(int replacementCount) throws IOException {
    home.startTerm(1, 1);
    IntStream.range(0, 5).forEach(_ -> appendDocument(home));
    east.follow(home, ALL_RECORDS);
    east.startTerm(1, 1);
    IntStream.range(0, 7).forEach(_ -> appendDocument(east));
    home.startTerm(1, 2);
    home.write(CREATE, "deleted", "{'v':1}");
    IntStream.range(1, replacementCount).forEach(_ -> appendDocument(home));
    west.follow(home, ALL_RECORDS);
    east.startEpoch(2);

    east.importTail(home);
    assertThat(east.findSource("deleted")).isEqualTo("{'v':1}");
    east.write(DELETE, "deleted", "");
    east.importTail(west);
    west.follow(east, ALL_RECORDS);

    assertContents(west);
    assertThat(east.conflicts).isEmpty();
  }

  @Test
  void anotherIndexOfTheSameNameIsJoinedById() throws IOException {
    try (var other = new Region(directory, new ShardId(77, 0))) {
      other.startEpoch(1);
      east.startEpoch(2);
      appendDocument(other);
      other.write(INDEX, "a", "{'v':1}");
      east.write(INDEX, "a", "{'v':2}");

      east.importTail(other);
      long mergedEnd = east.index.getAppliedEnd();
      east.importTail(other);

      expectedSources.put("a", "{'v':2}");
      assertContents(east);
      assertThat(east.index.getAppliedEnd()).isEqualTo(mergedEnd);
      assertThat(east.index.getLineage().getMarks().covers(other.index.getLineage().getMarks()))
          .isTrue();
    }
  }

  @Test
  void markOfABranchWithRecordsInBothIndicesHidesNoConflict() throws IOException {
    try (var other = new Region(directory, new ShardId(77, 0))) {
      east.startEpoch(2);
      east.write(INDEX, "a", "{'v':1}");
      logRecordOfHiddenIndex(other, 2);
      other.startEpoch(3);
      other.write(INDEX, "b", "{'v':1}");
      other.write(INDEX, "a", "{'v':2}");
      logRecordOfHiddenIndex(east, 3);
      east.startEpoch(4);
      east.write(INDEX, "b", "{'v':2}");

      east.importTail(other);

      assertThat(east.listConflicts()).containsExactlyInAnyOrder("a{'v':1}", "b{'v':1}");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void markOfABranchInWhichAnIndexWasHiddenHidesNoConflict(boolean isReversed) throws IOException {
    try (var other = new Region(directory, new ShardId(77, 0))) {
      // West gets the mark of epoch 2 through a join, and so has no record of that epoch.
      logRecordOfHiddenIndex(home, 2);
      west.startEpoch(3);
      west.write(INDEX, "a", "{'v':2}");
      west.importTail(home);
      west.addHiddenEpoch(2);
      other.startEpoch(2);
      other.write(INDEX, "a", "{'v':1}");
      Region target = isReversed ? west : other;
      Region source = isReversed ? other : west;
      target.startEpoch(4);
      target.listIndexOf(source);

      target.importTail(source);

      assertThat(target.listConflicts()).containsExactly("a{'v':1}");
    }
  }

  /** Its marks then cover origins of the visible index, which has records of the same branch. */
  private static void logRecordOfHiddenIndex(Region hidden, long epoch) {
    hidden.startEpoch(epoch);
    hidden.write(DELETE, "absent", "");
  }

  @Test
  void documentsOfAJoinerAreStoredOnceAsNewWrites() throws IOException {
    try (var joiner = new Region(directory, new ShardId(77, 0))) {
      joiner.startEpoch(5);
      home.startEpoch(1);
      home.write(INDEX, "kept", "{'v':0}");
      joiner.write(DELETE, "kept", "");
      joiner.write(INDEX, "a", "{'v':1}");
      joiner.write(INDEX, "b", "{'v':1}");

      home.importTail(joiner, /* isFromJoiner= */ true);
      home.write(DELETE, "b", "");
      home.importTail(joiner, /* isFromJoiner= */ true);

      expectedSources.putAll(Map.of("kept", "{'v':0}", "a", "{'v':1}"));
      assertContents(home);
    }
  }

  @Test
  void repeatedMergeOfAJoinerUndoesNoLaterWriteAndVoidsNoDeletion() throws IOException {
    try (var joiner = new Region(directory, new ShardId(77, 0))) {
      joiner.startEpoch(1);
      for (String id : List.of("kept", "deleted", "updated", "replaced")) {
        joiner.write(INDEX, id, "{'v':1}");
      }
      home.startEpoch(1);
      home.write(INDEX, "replaced", "{'v':0}");
      east.follow(home, ALL_RECORDS);
      home.hideIndexOf(joiner);
      home.importTail(joiner, /* isFromJoiner= */ true);
      home.write(DELETE, "deleted", "");
      home.write(UPDATE, "updated", "{'doc':{'w':2}}");

      east.startEpoch(2);
      east.copyHiddenEntry(home);
      east.importTail(joiner, /* isFromJoiner= */ true);

      Branch deleter = home.index.getLineage().getLastBranch();
      IndexInfo.Builder deleted = IndexInfo.newBuilder();
      deleted
          .getPendingDeletionBuilder()
          .getOriginBuilder()
          .setEpoch(deleter.epoch())
          .setIncarnation(deleter.incarnation());
      assertThat(
              DeletionCheck.createReport(
                      deleted.build(), ShardPlacement.getDefaultInstance(), east.index)
                  .getWrittenAfterDeletion())
          .isFalse();
      east.importTail(home);
      expectedSources.putAll(
          Map.of("kept", "{'v':1}", "updated", "{'v':1,'w':2}", "replaced", "{'v':1}"));
      assertContents(east);
      assertThat(east.listConflicts()).containsExactly("replaced{'v':0}");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedIndexOfARestoredJoinerGetsOnlyTheLaterWrites(boolean isAdopter) throws IOException {
    west.startEpoch(1);
    west.write(INDEX, "deleted", "{'v':1}");
    home.markDeleted(west);
    west.startEpoch(2);
    west.write(INDEX, "later", "{'v':2}");
    home.startEpoch(3);

    home.importTail(west, /* isFromJoiner= */ isAdopter);

    expectedSources.put("later", "{'v':2}");
    assertContents(home);
    west.follow(home, ALL_RECORDS);
    assertContents(west);
  }

  @Test
  void operationThatTheFirstReleaseReappliedKeepsItsOrigin() throws IOException {
    home.startTerm(1, 1);
    home.write(DELETE, "a", "");
    home.write(INDEX, "a", "{'v':1}");
    east.startTerm(2, 1);
    appendDocument(east);
    // The delete of "a", with the origin (epoch 1, sequence number 0).
    byte[] operation = {11, 0b10101, 4, 'a', 1, 0};
    var body = new ByteWriter(operation.length);
    body.writeBytes(operation, 0, operation.length);
    east.index.apply(RecordBatch.ofRecord(1, 1, 2, 1, RequestId.INTERNAL, body));
    east.startEpoch(2);

    east.importTail(home);

    assertThat(east.findSource("a")).isEqualTo("{'v':1}");
  }

  private void promoteEast() throws IOException {
    east.follow(home, ALL_RECORDS);
    east.startEpoch(2);
  }

  private void writeParcels(Region leader, int firstNumber, int endNumber) {
    var random = new Random(endNumber);
    for (int number = firstNumber; number < endNumber; number++) {
      String source =
          "{'v':'"
              + Character.toString('a' + number / 100).repeat(5)
              + random.nextInt(100_000)
              + "'}";
      leader.write(INDEX, "parcel-" + number, source);
      expectedSources.put("parcel-" + number, source);
    }
  }

  private void appendDocument(Region leader) {
    var result = (WriteResult.Success) leader.write(CREATE, null, "{'v':0}");
    expectedSources.put(
        new GeneratedId(leader.shardId, result.epoch(), result.term(), result.seqNo()).toString(),
        "{'v':0}");
  }

  private void assertContents(Region region) throws IOException {
    assertThat(region.index.getStatistics().documentCount()).isEqualTo(expectedSources.size());
    for (var entry : expectedSources.entrySet()) {
      assertThat(region.findSource(entry.getKey())).as(entry.getKey()).isEqualTo(entry.getValue());
    }
  }
}
