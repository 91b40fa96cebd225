package dev.convoy.server.reconcile;

import static dev.convoy.model.WriteItem.Type.CREATE;
import static dev.convoy.model.WriteItem.Type.DELETE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static dev.convoy.model.WriteItem.Type.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.Origin;
import dev.convoy.model.WriteErrors;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.Lifetime;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.RecordRequest;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every region has document {@code a} of epoch 1, and east leads epoch 2 without home's tail. */
class LifetimeMergeTest extends ThreeRegionTestCase {
  private static final String SOURCE = "{'@timestamp':1000,'n':1}";

  @BeforeEach
  void promoteEast() throws IOException {
    for (Region region : new Region[] {home, east, west}) {
      region.mergeMapping(
          "{\"properties\":{\"@timestamp\":{\"type\":\"date\"},\"n\":{\"type\":\"long\"}}}");
    }
    home.startEpoch(1);
    home.write(CREATE, "a", SOURCE);
    east.follow(home, ALL_RECORDS);
    west.follow(home, ALL_RECORDS);
    east.startEpoch(2);
    east.setTailOutstanding(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayUndoesADeleteInTheTail(boolean isCompacted) throws IOException {
    home.write(DELETE, "a", "");
    replayCreate();
    if (isCompacted) {
      compactLog(east);
    }

    east.importTail(home);

    assertThat(east.findSource("a")).isEqualTo(SOURCE);
    assertThat(east.listConflicts()).isEmpty();
  }

  @Test
  void replayInATailUndoesAnEarlierDelete() throws IOException {
    home.write(DELETE, "a", "");
    replayCreate();
    home.startEpoch(3);

    home.importTail(east);

    assertThat(home.findSource("a")).isEqualTo(SOURCE);
  }

  @Test
  void updateAfterTheReplayAppliesToTheWholeDocument() throws IOException {
    home.write(DELETE, "a", "");
    replayCreate();
    east.write(UPDATE, "a", "{'doc':{'n':2}}");

    east.importTail(home);

    assertThat(east.findSource("a")).isEqualTo("{'@timestamp':1000,'n':2}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayLeavesADocumentThatTheTailWrote(boolean isDeletedFirst) throws IOException {
    if (isDeletedFirst) {
      home.write(DELETE, "a", "");
    }
    home.write(INDEX, "a", "{'n':2}");
    replayCreate();

    east.importTail(home);

    assertThat(east.findSource("a")).isEqualTo("{'n':2}");
    assertThat(east.listConflicts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void putInASecondTailUndoesTheRevival(boolean isCompacted) throws IOException {
    east.write(INDEX, "a", "{'n':3}");
    reviveInWest();
    if (isCompacted) {
      compactLog(west);
    }

    west.importTail(east);

    assertThat(west.findSource("a")).isEqualTo("{'n':3}");
    assertThat(west.listConflicts()).isEmpty();
  }

  @Test
  void revivalInATailLeavesAnEarlierPut() throws IOException {
    east.write(INDEX, "a", "{'n':3}");
    reviveInWest();
    east.startEpoch(4);

    east.importTail(west);

    assertThat(east.findSource("a")).isEqualTo("{'n':3}");
    assertThat(east.listConflicts()).isEmpty();
  }

  @Test
  void updateInASecondTailUndoesTheRevival() throws IOException {
    east.write(UPDATE, "a", "{'doc':{'@timestamp':3000}}");
    reviveInWest();

    west.importTail(east);

    assertThat(west.findSource("a")).isEqualTo("{'@timestamp':3000}");
  }

  @Test
  void updateAfterAnUndoneRevivalAppliesToThePut() throws IOException {
    east.write(INDEX, "a", "{'@timestamp':3000}");
    reviveInWest();
    west.write(UPDATE, "a", "{'doc':{'n':4}}");

    west.importTail(east);

    assertThat(west.findSource("a")).isEqualTo("{'@timestamp':3000,'n':4}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"INDEX|{'n':2}", "UPDATE|{'doc':{'n':2}}"})
  void replayKeepsItsSourceIfASecondTailDeletesTheVersionOfTheFirst(
      WriteItem.Type type, String source) throws IOException {
    home.write(type, "a", source);
    east.write(DELETE, "a", "");
    replayInWest(east);

    west.importTail(home);
    west.importTail(east);

    assertThat(west.findSource("a")).isEqualTo(SOURCE);
    assertThat(west.listConflicts()).isEmpty();
  }

  @Test
  void replayInATailKeepsItsSourceIfAnotherTailDeletesTheLeadersVersion() throws IOException {
    home.write(INDEX, "a", "{'n':2}");
    east.write(DELETE, "a", "");
    replayInWest(east);
    home.startEpoch(4);
    home.awaitFormerLeader(2, east);

    home.importTail(west);
    home.importTail(east);

    assertThat(home.findSource("a")).isEqualTo(SOURCE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinReplacesAReplayedSourceOnceTheFormerLeaderAnswersOrIsGivenUp(boolean isLost)
      throws IOException {
    home.write(INDEX, "a", "{'n':2}");
    replayInWest(null);
    west.enableCapabilities();
    assertThatThrownBy(() -> west.importTail(home)).hasMessageContaining("cluster [former]");
    assertThat(west.findSource("a")).isEqualTo(SOURCE);

    if (isLost) {
      west.acceptLoss();
    } else {
      west.awaitFormerLeader(2, east);
    }
    west.continueImport();

    assertThat(west.findSource("a")).isEqualTo("{'n':2}");
    assertThat(west.findOrigins("a").lifetime().replayedSource().isEmpty()).isEqualTo(!isLost);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"INDEX|{'n':2}|false", "INDEX|{'n':2}|true", "UPDATE|{'doc':{'n':2}}|true"})
  void replayKeepsItsSourceIfTheDeleteArrivesAfterItsLossWasAccepted(
      WriteItem.Type type, String source, boolean isCompacted) throws IOException {
    replaceReplayedSource(type, source);
    if (isCompacted) {
      compactLog(west);
    }

    west.importTail(east);

    assertThat(west.findSource("a")).isEqualTo(SOURCE);
    assertThat(west.findOrigins("a").lifetime().replayedSource()).isEmpty();
  }

  @Test
  void secondReplayWaitsWhileALateDeleteCanRestoreTheFirst() throws IOException {
    replaceReplayedSource(INDEX, "{'n':2}");
    west.startEpoch(4);
    west.setTailOutstanding(true);

    WriteResult result = west.write(CREATE, "a", "{'n':2}");
    west.importTail(east);

    assertThat(west.findSource("a")).isEqualTo(SOURCE);
    assertThat(WriteErrors.hasCode(result, ErrorCode.TAIL_OUTSTANDING)).isTrue();
  }

  @Test
  void updateAppliesToAReplayedSourceThatALateDeleteRestores() throws IOException {
    replaceReplayedSource(INDEX, "{'n':2}");
    west.write(UPDATE, "a", "{'doc':{'@timestamp':3000}}");

    west.importTail(east);

    assertThat(west.findSource("a")).isEqualTo("{'@timestamp':3000,'n':1}");
  }

  @Test
  void replayedSourceMovesWithItsRecordToTheNextLeader() throws IOException {
    replaceReplayedSource(INDEX, "{'n':2}");
    east.startEpoch(4);

    east.importTail(west);

    assertThat(east.findSource("a")).isEqualTo(SOURCE);
  }

  @ParameterizedTest
  @CsvSource({"INDEX, {}", "DELETE, ''"})
  void putOrDeleteDropsAReplayedSource(WriteItem.Type type, String source) throws IOException {
    replaceReplayedSource(INDEX, "{'n':2}");
    assertThat(west.findOrigins("a").lifetime().replayedSource()).isNotEmpty();

    west.write(type, "a", source);

    assertThat(west.findOrigins("a").lifetime().replayedSource()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void deleteInASecondTailRefusesTheRepetitionOfAnExternalVersion(
      boolean isJoined, boolean isCompacted) throws IOException {
    var version = new ExternalVersion(7, true);
    home.putVersioned("b", version);
    east.write(DELETE, "b", "");
    if (!isJoined) {
      west.follow(home, ALL_RECORDS);
    }
    west.startEpoch(3);
    west.putVersioned("b", version);
    west.putVersioned("b", version);
    west.importTail(home);
    if (isCompacted) {
      compactLog(west);
    }
    assertThat(west.findSource("b")).isNotNull();

    west.importTail(east);

    assertThat(west.findSource("b")).isNull();
  }

  @Test
  void deleteAfterTheReplayHolds() throws IOException {
    replayCreate();
    west.startEpoch(3);
    west.write(DELETE, "a", "");

    west.importTail(east);

    assertThat(west.findSource("a")).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tombstoneKeepsTheCreateAndTheFirstDeleteOfItsEvent(boolean isCompacted) throws IOException {
    Origin create = home.findOrigins("a").base();
    home.recordLifetimes();
    home.write(DELETE, "a", "");
    east.recordLifetimes();
    for (int n : new int[] {2, 2, 3}) {
      east.write(UPDATE, "a", "{'doc':{'n':" + n + "}}");
      if (isCompacted) {
        compactLog(east);
      }
    }
    east.write(DELETE, "a", "");
    assertThat(east.findOrigins("a").getCreateOrigin()).isEqualTo(create);

    east.importTail(home);
    east.write(CREATE, "a", SOURCE);
    if (isCompacted) {
      compactLog(east);
    }

    DocumentOrigins origins = east.findOrigins("a");
    assertThat(origins.getCreateOrigin()).isEqualTo(origins.base());
    assertThat(origins.lifetime().firstDelete()).isEqualTo(home.findOrigins("a").lastDelete());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderThatNeverHadARemovedDuplicateGetsItsSource(boolean wasPutCompacted)
      throws IOException {
    home.write(CREATE, "b", SOURCE);
    if (wasPutCompacted) {
      compactLog(home);
    }
    DocumentOrigins origins = home.findOrigins("b");
    Lifetime lifetime = origins.lifetime().withSurvivorUuid(Region.SHARD_ID.indexUuid());
    var removal = new DocumentRecord("b", origins.withLifetime(lifetime), 1, ByteString.EMPTY);
    home.answerRecordRequest(RecordRequest.newBuilder().addRemovals(removal.toMessage()));
    assertThat(home.findSource("b")).isNull();
    try (RecordSnapshot snapshot = home.index.acquireRecords()) {
      assertThat(snapshot.holdsRestorableValues(Long.MAX_VALUE)).isTrue();
    }
    east.write(CREATE, "c", SOURCE);

    east.importTail(home);

    // A second page can repeat the record, and then removes the document that the first one stored.
    try (RecordSnapshot snapshot = east.index.acquireRecords()) {
      DocumentRecord record = snapshot.findRecord("b");
      ByteString source = record.isLive() ? record.source() : snapshot.findRemovedSource(record);
      assertThat(source.toStringUtf8().replace('"', '\'')).isEqualTo(SOURCE);
    }
    assertThat(east.findOrigins("b").base()).isEqualTo(origins.base());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactedRemovalIsUndoneFromAHolderIfTheRemainingCopyIsLost(boolean isLost)
      throws IOException {
    DocumentOrigins origins = east.findOrigins("a");
    IndexOrigin unseenOrigin =
        IndexOrigin.newBuilder().setEpoch(2).setIncarnation(1L << 50).setVersion(1).build();
    // This shard stands in for a generation that has a record of the id.
    long survivorUuid = Region.SHARD_ID.indexUuid() + (isLost ? 1 : 0);
    Lifetime lifetime = origins.lifetime().withSurvivor(survivorUuid, unseenOrigin);
    var removal = new DocumentRecord("a", origins.withLifetime(lifetime), 1, ByteString.EMPTY);
    east.answerRecordRequest(RecordRequest.newBuilder().addRemovals(removal.toMessage()));
    east.logReset();
    west.follow(east, ALL_RECORDS);
    west.compactLog();
    west.startEpoch(3);
    west.enableSafetyRules();
    west.recordLifetimes();
    assertThat(west.findSource("a")).isNull();

    west.importTail(home);

    assertThat(west.findSource("a")).isEqualTo(isLost ? SOURCE : null);
    assertThat(west.findOrigins("a").base()).isEqualTo(origins.base());
  }

  /** West leads epoch 3, and its replay undoes home's delete before east's tail arrives. */
  private void reviveInWest() throws IOException {
    home.write(DELETE, "a", "");
    west.startEpoch(3);
    west.setTailOutstanding(true);
    replayCreate(west);
    west.importTail(home);
    assertThat(west.findSource("a")).isEqualTo(SOURCE);
  }

  /** West leads epoch 3, and awaits the leader of epoch 2, which is unreachable if it is null. */
  private void replayInWest(Region formerLeader) {
    west.startEpoch(3);
    west.setTailOutstanding(true);
    west.awaitFormerLeader(2, formerLeader);
    replayCreate(west);
  }

  /** West joins home's write after it has given up east, which has deleted the document. */
  private void replaceReplayedSource(WriteItem.Type type, String source) throws IOException {
    home.write(type, "a", source);
    east.write(DELETE, "a", "");
    replayInWest(null);
    west.enableCapabilities();
    west.acceptLoss();
    west.importTail(home);
    assertThat(west.findSource("a")).contains("'n':2");
  }

  private void replayCreate() {
    replayCreate(east);
  }

  private static void replayCreate(Region region) {
    assertThat(WriteErrors.hasCode(region.write(CREATE, "a", SOURCE), ErrorCode.VERSION_CONFLICT))
        .isTrue();
  }

  private static void compactLog(Region region) throws IOException {
    region.logReset();
    region.compactLog();
  }
}
