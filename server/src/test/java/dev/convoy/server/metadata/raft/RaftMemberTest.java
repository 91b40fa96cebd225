package dev.convoy.server.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RaftMemberTest {
  @Test
  void leaderStepsDownOnlyForAMajorityOfFasterDisks() {
    assertThat(RaftMember.isBehindFollowers(7, new long[] {8, 8})).isTrue();
    assertThat(RaftMember.isBehindFollowers(7, new long[] {8, 8, 8, 2})).isTrue();

    assertThat(RaftMember.isBehindFollowers(7, new long[] {8, 7})).isFalse();
    assertThat(RaftMember.isBehindFollowers(7, new long[] {8, 8, 7, 7})).isFalse();
    assertThat(RaftMember.isBehindFollowers(7, new long[] {})).isFalse();
  }
}
