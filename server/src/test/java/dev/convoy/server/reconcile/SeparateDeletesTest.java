package dev.convoy.server.reconcile;

import static dev.convoy.model.WriteItem.Type.DELETE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Origin;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.proto.RecordRequest;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** East has unfollowed the index, and the two copies are one index again from epoch 3 on. */
class SeparateDeletesTest extends ThreeRegionTestCase {
  @BeforeEach
  void shareDocument() throws IOException {
    home.startEpoch(1);
    home.write(INDEX, "shared", "{'v':0}");
    east.follow(home, ALL_RECORDS);
    home.setSeparateUntil(3);
    east.setSeparateUntil(3);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void deleteSparesTheDocumentsOfTheOtherCopy(boolean repeatsOrigins, boolean isHomeLeader)
      throws IOException {
    east.startEpoch(repeatsOrigins ? 1 : 2);
    home.write(INDEX, "unseen", "{'v':1}");
    east.write(DELETE, "shared", "");
    east.write(DELETE, "unseen", "");
    Region leader = isHomeLeader ? home : east;
    Region holder = isHomeLeader ? east : home;
    leader.startEpoch(3);

    leader.importTail(holder);
    leader.importTail(holder);
    holder.follow(leader, ALL_RECORDS);

    assertThat(holder.findSource("unseen")).isEqualTo("{'v':1}");
    assertThat(holder.findSource("shared")).isEqualTo(repeatsOrigins ? "{'v':0}" : null);
    assertThat(holder.readDigest()).isEqualTo(leader.readDigest());
  }

  @Test
  void versionThatAPutAfterADeleteDisplacesIsAConflict() throws IOException {
    east.startEpoch(2);
    home.write(INDEX, "id", "{'v':1}");
    east.write(DELETE, "id", "");
    east.write(INDEX, "id", "{'v':2}");
    east.startEpoch(3);

    east.importTail(home);

    assertThat(east.findSource("id")).isEqualTo("{'v':2}");
    assertThat(east.listConflicts()).containsExactly("id{'v':1}");
    DocumentRecord record =
        DocumentRecord.fromMessage(
            east.answerRecordRequest(RecordRequest.newBuilder().addIds("id")).getDocuments(0));
    assertThat(record.origins().lastDelete()).as("would erase the entry").isEqualTo(Origin.NONE);
  }

  @Test
  void deleteSparesTheDocumentOfAHiddenIndex() throws IOException {
    try (var hidden = new Region(directory, new ShardId(77, 0))) {
      east.setSeparateUntil(4);
      hidden.startEpoch(2);
      hidden.write(INDEX, "unseen", "{'v':1}");
      east.startEpoch(3);
      east.write(DELETE, "unseen", "");
      east.startEpoch(4);

      east.importTail(hidden);

      assertThat(east.findSource("unseen")).isEqualTo("{'v':1}");
    }
  }

  @Test
  void deleteInAHiddenIndexRemovesOnlyItsOwnVersionsFromTheTarget() throws IOException {
    try (var target = new Region(directory, new ShardId(77, 0))) {
      target.startEpoch(2);
      target.write(INDEX, "unseen", "{'v':1}");
      target.importTail(home);
      // The mark of this erasure covers the target's version.
      home.startEpoch(2);
      home.write(DELETE, "erased", "");
      east.startEpoch(3);
      east.write(DELETE, "shared", "");
      east.write(DELETE, "unseen", "");
      east.importTail(home);
      east.addHiddenEpoch(2);
      target.setSeparateUntil(4);
      target.startEpoch(4);
      target.listIndexOf(east);

      target.importTail(east);

      assertThat(target.findSource("unseen")).isEqualTo("{'v':1}");
      assertThat(target.findSource("shared")).isNull();
    }
  }

  @Test
  void tailOfAnIndexThatWasHiddenKeepsAVersionOfItsFormerTarget() throws IOException {
    try (var formerTarget = new Region(directory, new ShardId(77, 0))) {
      home.write(INDEX, "id", "{'v':1}");
      formerTarget.startEpoch(2);
      formerTarget.write(INDEX, "id", "{'v':2}");
      // The mark of this erasure covers the former target's version.
      home.startEpoch(2);
      home.write(DELETE, "erased", "");
      east.addHiddenEpoch(2);
      east.startEpoch(3);
      east.importTail(formerTarget);

      east.importTail(home);

      assertThat(east.findSource("id")).isEqualTo("{'v':2}");
    }
  }

  @Test
  void deleteRemovesASeenVersionWhoseRecordHasMergedAnUnseenDelete() throws IOException {
    west.follow(home, ALL_RECORDS);
    west.startEpoch(1);
    west.write(DELETE, "id", "");
    home.startEpoch(2);
    home.write(INDEX, "id", "{'v':1}");
    east.follow(home, ALL_RECORDS);
    east.startEpoch(3);
    east.write(DELETE, "id", "");
    home.startEpoch(4);
    home.setSeparateUntil(0);
    home.importTail(west);
    home.setSeparateUntil(4);

    home.importTail(east);

    assertThat(home.findSource("id")).isNull();
  }

  @Test
  void droppedDeleteReachesACopyThatHasMergedTheSparedVersion() throws IOException {
    home.setSeparateUntil(4);
    east.setSeparateUntil(4);
    west.follow(home, ALL_RECORDS);
    west.startEpoch(2);
    west.write(INDEX, "id", "{'v':1}");
    east.startEpoch(3);
    east.write(INDEX, "id", "{'v':2}");
    home.follow(east, ALL_RECORDS);
    east.write(DELETE, "id", "");
    east.startEpoch(4);
    east.importTail(west);
    home.startEpoch(5);
    home.importTail(west);

    home.importTail(east);

    assertThat(home.findSource("id")).isEqualTo("{'v':1}");
  }

  @Test
  void deleteSparesAnUnseenVersionThatPrecedesADisplacedOne() throws IOException {
    west.follow(home, ALL_RECORDS);
    home.write(INDEX, "id", "{'home':1}");
    east.startEpoch(2);
    east.write(INDEX, "id", "{'east':1}");
    west.startEpoch(3);
    west.write(INDEX, "id", "{'west':1}");
    west.startEpoch(4);
    west.setSeparateUntil(4);
    west.importTail(east);
    east.follow(west, ALL_RECORDS);
    east.startEpoch(5);
    east.write(DELETE, "id", "");
    east.startEpoch(6);
    east.setSeparateUntil(6);

    east.importTail(home);

    assertThat(west.listConflicts()).containsExactly("id{'east':1}");
    assertThat(east.findSource("id")).isEqualTo("{'home':1}");
  }

  /** A put replaces home's version. An update joins it, into a version that east has not seen. */
  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      delimiter = '|',
      value = {"INDEX |", "UPDATE | {'home':1,'west':1}"})
  void deleteRemovesASeenWriteUnlessItIsJoinedWithAnUnseenPut(
      WriteItem.Type type, @Nullable String expectedSource) throws IOException {
    east.setSeparateUntil(4);
    west.follow(home, ALL_RECORDS);
    west.startEpoch(2);
    west.write(type, "shared", type == INDEX ? "{'west':1}" : "{'doc':{'west':1}}");
    east.follow(west, ALL_RECORDS);
    home.write(INDEX, "shared", "{'home':1}");
    east.startEpoch(3);
    east.write(INDEX, "shared", "{'east':1}");
    east.write(DELETE, "shared", "");
    west.importTail(home);
    east.startEpoch(4);

    east.importTail(west);

    assertThat(east.findSource("shared")).isEqualTo(expectedSource);
  }

  @Test
  void coveredVersionOfAnOfferedCopyDoesNotBecomeANewWrite() throws IOException {
    home.write(INDEX, "id", "{'v':1}");
    east.startEpoch(2);
    east.write(INDEX, "own", "{'v':1}");
    east.importTail(home);
    home.startEpoch(3);
    home.write(INDEX, "id", "{'v':2}");

    home.importTail(east, /* isFromJoiner= */ true);

    assertThat(home.findSource("id")).isEqualTo("{'v':2}");
    assertThat(home.findSource("own")).isEqualTo("{'v':1}");
  }

  @Test
  void followerOffersNoTailOfAnUnfollowedCopy() throws IOException {
    east.startEpoch(2);
    east.write(DELETE, "shared", "");
    east.markUnfollowed();
    home.startEpoch(3);

    home.importTail(east);

    assertThat(home.findSource("shared")).isEqualTo("{'v':0}");
  }

  @Test
  void deleteAfterThePromotionRemovesTheDocumentOfEitherCopy() throws IOException {
    home.write(INDEX, "id", "{'v':1}");
    east.startEpoch(3);
    east.write(DELETE, "id", "");

    east.importTail(home);

    assertThat(east.findSource("id")).isNull();
  }
}
