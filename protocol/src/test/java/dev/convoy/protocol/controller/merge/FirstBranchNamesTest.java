package dev.convoy.protocol.controller.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.protocol.controller.TwoClusterTestCase;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Incarnations;
import dev.convoy.protocol.controller.leadership.Members;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FirstBranchNamesTest extends TwoClusterTestCase {
  @Test
  void followersThatJoinAnEmptyLeaderAddNoSuffixToBackingIndices() {
    home.update(Completeness::trackLineage);
    home.update(transaction -> Members.updateMember(transaction, "east", member -> member));
    assertThat(RetainedDeletions.listPossibleSuccessors(home.getState().cluster())).isNotEmpty();
    home.advance(Duration.ofSeconds(2));
    long joinerIncarnation = home.getState().cluster().getIncarnation() + 1;
    home.update(transaction -> Incarnations.observeIncarnation(transaction, joinerIncarnation));

    home.putStreamTemplate("{}");
    home.createStreams(1);

    assertThat(home.getState().indices().values())
        .singleElement()
        .satisfies(index -> assertThat(index.getName()).endsWith("-000001"));
  }
}
