package dev.convoy.server.reconcile;

import static dev.convoy.model.WriteItem.Type.DELETE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.TimeRanges;
import dev.convoy.model.proto.TimeRangeSet;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rollback and the time ranges of a shard that has records after its sealed files. */
class CompactedShardTest extends ThreeRegionTestCase {
  @BeforeEach
  void writeDocuments() throws IOException {
    home.startEpoch(1);
    home.writeAll(INDEX, List.of("deleted", "kept"), "{'v':0}");
  }

  @Test
  void holderThatWasCompactedBeforeTheForkRollsBackOntoItsSealedFiles() throws IOException {
    home.write(DELETE, "deleted", "");
    home.logReset();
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
    home.logReset();
    home.compactLog();
    home.write(INDEX, "later", "{'@timestamp':9000000}");

    TimeRangeSet ranges = home.index.scanTimeRanges(TimeRangeSet.getDefaultInstance());

    assertThat(List.of(1_000_000L, 9_000_000L))
        .allMatch(millis -> TimeRanges.contains(ranges, millis));
  }
}
