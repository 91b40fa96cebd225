package dev.convoy.protocol.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.ShardPlacement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each letter of a string is a node. */
class QuorumTest {
  @ParameterizedTest
  @CsvSource({
    "a, '', 1",
    "ab, '', 1",
    "abc, '', 2",
    "abcd, '', 2",
    "abcde, '', 3",
    "cde, abc, 2",
    "abc, cde, 2"
  })
  void findsTheValueThatAMajorityOfBothSetsHasReached(
      String voters, String outgoing, long expected) {
    assertThat(
            Quorum.findMajorityValue(
                createPlacement(voters, outgoing, ""), voter -> voter.charAt(0) - 'a' + 1))
        .isEqualTo(expected);
  }

  @Test
  void unanimityIncludesOutgoingVoters() {
    ShardPlacement placement = createPlacement("ab", "abc", "");
    assertThat(Quorum.isUnanimous(placement, "ab"::contains)).isFalse();
    assertThat(Quorum.isUnanimous(placement, "abc"::contains)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    // voters, outgoing, leaving, holders, expected
    "abc, '', '', a, false",
    "abc, '', '', ac, true",
    "ab, '', '', a, false",
    "ab, a, '', a, true",
    "a, ab, '', a, false",
    "abcd, abc, c, ab, true",
    "abc, ab, c, ac, true"
  })
  void onlyAMajorityOfTheOriginalVotersCanBeTheOnlyHolders(
      String voters, String outgoing, String leaving, String holders, boolean expected) {
    assertThat(
            Quorum.couldHaveCommitted(
                createPlacement(voters, outgoing, leaving), holders::contains))
        .isEqualTo(expected);
  }

  private static ShardPlacement createPlacement(String voters, String outgoing, String leaving) {
    return ShardPlacement.newBuilder()
        .addAllVoters(voters.chars().mapToObj(Character::toString).toList())
        .addAllOutgoingVoters(outgoing.chars().mapToObj(Character::toString).toList())
        .setLeavingVoter(leaving)
        .build();
  }
}
