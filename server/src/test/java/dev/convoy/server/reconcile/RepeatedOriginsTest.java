package dev.convoy.server.reconcile;

import static dev.convoy.model.WriteItem.Type.CREATE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static dev.convoy.model.WriteItem.Type.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** East has unfollowed the index at feature level 2, and so writes in home's branch. */
class RepeatedOriginsTest extends ThreeRegionTestCase {
  @BeforeEach
  void unfollowOnEast() throws IOException {
    home.startEpoch(1);
    home.write(INDEX, "shared", "{'v':0}");
    east.follow(home, ALL_RECORDS);
    east.startEpoch(1);
  }

  @ParameterizedTest
  @CsvSource({"2, none", "3, none", "5, none", "2, home", "3, east", "5, home"})
  void documentsOfBothSidesSurvive(int homeCount, String compactedRegion) throws IOException {
    for (int i = 0; i < homeCount; i++) {
      home.write(INDEX, "home" + i, "{'v':1}");
    }
    for (int i = 0; i < 3; i++) {
      east.write(INDEX, "east" + i, "{'v':2}");
    }
    east.startEpoch(2);
    east.write(INDEX, "promoted", "{'v':3}");
    if (!compactedRegion.equals("none")) {
      home.write(INDEX, "last", "{'v':1}");
      east.markCreatedOutsideCatalog();
      Region compacted = compactedRegion.equals("home") ? home : east;
      compacted.logReset();
      compacted.compactLog();
    }

    east.importTail(home);

    for (int i = 0; i < homeCount; i++) {
      assertThat(east.findSource("home" + i)).isEqualTo("{'v':1}");
    }
    assertThat(east.findSource("east2")).isEqualTo("{'v':2}");
    assertThat(east.findSource("shared")).isEqualTo("{'v':0}");
    assertThat(east.listConflicts()).isEmpty();
  }

  @Test
  void everyDisplacedVersionIsAConflictAndTheHolderFollows() throws IOException {
    home.write(INDEX, "same-origin", "{'v':1}");
    east.write(INDEX, "same-origin", "{'v':2}");
    home.write(INDEX, "a", "{'v':1}");
    east.write(INDEX, "b", "{'v':2}");
    home.write(INDEX, "b", "{'v':1}");
    east.write(INDEX, "a", "{'v':2}");
    home.write(UPDATE, "shared", "{'doc':{'x':1}}");
    east.write(UPDATE, "shared", "{'doc':{'y':2}}");
    east.startEpoch(2);

    east.importTail(home);
    home.follow(east, ALL_RECORDS);

    assertThat(east.listConflicts()).contains("same-origin{'v':1}", "a{'v':1}", "b{'v':2}");
    assertThat(home.readDigest()).isEqualTo(east.readDigest());
    assertThat(home.findSource("same-origin")).isEqualTo("{'v':2}");
    assertThat(home.findSource("a")).isEqualTo("{'v':2}");
    assertThat(home.findSource("b")).isEqualTo("{'v':1}");
    assertThat(home.findSource("shared")).contains("'x':1", "'y':2");
  }

  @Test
  void recordOfTheHolderThatSpansTheLeadersEndIsMerged() throws IOException {
    home.writeAll(INDEX, List.of("a", "b", "c"), "{'v':1}");
    east.write(INDEX, "d", "{'v':2}");
    east.startEpoch(2);
    east.write(INDEX, "e", "{'v':3}");

    east.importTail(home);

    assertThat(east.findSource("a")).isEqualTo("{'v':1}");
  }

  @Test
  void documentWhoseGeneratedIdWasGivenOutTwiceIsAConflict() throws IOException {
    home.write(CREATE, null, "{'v':1}");
    east.write(CREATE, null, "{'v':2}");
    east.startEpoch(2);

    east.importTail(home);

    assertThat(east.listConflicts()).singleElement().asString().endsWith("{'v':1}");
  }
}
