package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CopyRoleTest {
  @Test
  void onlyACandidateBecomesPrimaryAndOnlyOncePerTerm() {
    for (CopyRole.Kind kind : CopyRole.Kind.values()) {
      assertThat(kind.canBecome(CopyRole.Kind.CANDIDATE, false))
          .isEqualTo(kind == CopyRole.Kind.UNASSIGNED);
      assertThat(kind.canBecome(CopyRole.Kind.CANDIDATE, true))
          .isEqualTo(kind != CopyRole.Kind.CLOSED);
      assertThat(kind.canBecome(CopyRole.Kind.ELECTED_PRIMARY, false))
          .isEqualTo(kind == CopyRole.Kind.CANDIDATE);
      assertThat(kind.canBecome(CopyRole.Kind.ACTIVE_PRIMARY, false))
          .isEqualTo(kind == CopyRole.Kind.ELECTED_PRIMARY);
      assertThat(kind.canBecome(CopyRole.Kind.ELECTED_PRIMARY, true)).isFalse();
      assertThat(kind.canBecome(CopyRole.Kind.ACTIVE_PRIMARY, true)).isFalse();
    }
  }
}
