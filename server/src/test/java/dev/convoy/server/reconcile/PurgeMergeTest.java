package dev.convoy.server.reconcile;

import static dev.convoy.model.WriteItem.Type.DELETE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static dev.convoy.model.WriteItem.Type.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.TimeRanges;
import dev.convoy.model.proto.TimeRangeSet;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Merges in which one side has dropped its tombstones. East follows home's first two documents. */
class PurgeMergeTest extends ThreeRegionTestCase {
  @BeforeEach
  void promoteEast() throws IOException {
    home.startEpoch(1);
    home.writeAll(INDEX, List.of("deleted", "kept"), "{'v':0}");
    east.follow(home, ALL_RECORDS);
    east.startEpoch(2);
  }

  @Test
  void purgedDeleteInATailStillRemovesTheLeadersDocument() throws IOException {
    home.write(DELETE, "deleted", "");
    home.purgeAndCompact();
    assertThat(home.index.getCompactionStatus().tombstoneCount()).isZero();
    east.write(INDEX, "later", "{'v':1}");

    east.importTail(home);

    assertThat(east.findSource("deleted")).isNull();
    assertThat(east.index.getStatistics().documentCount()).isEqualTo(2);
    assertThat(east.conflicts).isEmpty();
  }

  @Test
  void updateAfterAPurgedDeleteKeepsOnlyItsOwnFields() throws IOException {
    home.write(DELETE, "deleted", "");
    home.purgeAndCompact();
    east.write(UPDATE, "deleted", "{'doc':{'w':1}}");

    east.importTail(home);

    assertThat(east.findSource("deleted")).isEqualTo("{'w':1}");
  }

  @Test
  void writeBeforeTheLeadersHorizonReachesOnlyTheConflictStream() throws IOException {
    home.write(INDEX, "deleted", "{'v':1}");
    east.write(DELETE, "deleted", "");
    east.purgeAndCompact();

    east.importTail(home);

    assertThat(east.findSource("deleted")).isNull();
    assertThat(east.listConflicts()).containsExactly("deleted{'v':1}");
  }

  @Test
  void holderThatWasCompactedBeforeTheForkRollsBackOntoItsSealedFiles() throws IOException {
    home.write(DELETE, "deleted", "");
    home.logPurge();
    west.follow(home, ALL_RECORDS);
    home.compactLog();
    home.write(INDEX, "tail", "{'v':1}");
    west.startEpoch(2);
    west.write(INDEX, "later", "{'v':2}");

    west.importTail(home);
    home.follow(west, ALL_RECORDS);

    assertThat(home.index.getHistoryStart()).isPositive();
    assertThat(home.readDigest()).isEqualTo(west.readDigest());
    assertThat(home.index.getStatistics().documentCount()).isEqualTo(3);
  }

  @Test
  void timeRangesOfACompactedShardIncludeItsLaterEvents() throws IOException {
    home.mergeMapping("{\"properties\":{\"@timestamp\":{\"type\":\"date\"}}}");
    home.write(INDEX, "sealed", "{'@timestamp':1000000}");
    home.purgeAndCompact();
    home.write(INDEX, "later", "{'@timestamp':9000000}");

    TimeRangeSet ranges = home.index.scanTimeRanges(TimeRangeSet.getDefaultInstance());

    assertThat(List.of(1_000_000L, 9_000_000L))
        .allMatch(millis -> TimeRanges.contains(ranges, millis));
  }

  @Test
  void otherIndexDoesNotReturnAVersionWhoseDeleteIsPurged() throws IOException {
    try (var other = new Region(directory, new ShardId(77, 0))) {
      other.startEpoch(2);
      other.importTail(home);
      home.write(DELETE, "deleted", "");
      home.purgeAndCompact();
      home.startEpoch(3);

      home.importTail(other);

      assertThat(home.findSource("deleted")).isNull();
      assertThat(home.conflicts).isEmpty();
    }
  }

  @Test
  void purgeOfAJoinerHasNoEffect() throws IOException {
    west.startEpoch(5);
    west.write(DELETE, "kept", "");
    west.purgeAndCompact();
    home.write(INDEX, "tail", "{'v':1}");

    east.importTail(west, /* isFromJoiner= */ true);
    east.importTail(home);

    assertThat(east.index.getStatistics().documentCount()).isEqualTo(3);
  }
}
