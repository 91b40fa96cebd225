package dev.convoy.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.Branch;
import dev.convoy.model.Origin;
import dev.convoy.model.proto.IndexInfo;
import java.util.List;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class ReorderCheckerTest {
  private static final IndexInfo INDEX = IndexInfo.newBuilder().setUuid(1).build();
  private static final Origin STORED = new Origin(new Branch(1, Branch.MIN_INCARNATION + 1), 0);
  private static final Origin FORGOTTEN = new Origin(new Branch(1, Branch.MIN_INCARNATION + 2), 0);
  private static final Origin OTHER_LEADER =
      new Origin(new Branch(2, Branch.MIN_INCARNATION + 3), 0);

  private final ReorderChecker checker = new ReorderChecker();

  @Test
  void acceptsANewOriginAboveEarlierOperations() {
    checker.recordLogged("home", INDEX, "id", FORGOTTEN);
    checker.recordLogged("east", INDEX, "id", OTHER_LEADER);
    checker.recordLogged("home", INDEX, "id", STORED);

    assertThatCode(() -> reorderWrite()).doesNotThrowAnyException();
  }

  @Test
  void rejectsANewOriginAboveALaterOperationOfAnotherLeader() {
    checker.recordLogged("home", INDEX, "id", FORGOTTEN);
    checker.recordLogged("home", INDEX, "id", STORED);
    checker.recordLogged("east", INDEX, "id", OTHER_LEADER);

    assertThatThrownBy(this::reorderWrite).hasMessageContaining("past the later operation");
    assertThatCode(() -> reorderWrite(epoch -> epoch == OTHER_LEADER.branch().epoch()))
        .doesNotThrowAnyException();
  }

  @Test
  void rejectsAForgottenWriteOfAnotherIndex() {
    checker.recordLogged("home", INDEX.toBuilder().setUuid(2).build(), "id", FORGOTTEN);
    checker.recordLogged("home", INDEX, "id", STORED);

    assertThatThrownBy(this::reorderWrite).hasMessageContaining("follows no forgotten write");
  }

  private void reorderWrite() {
    reorderWrite(_ -> false);
  }

  private void reorderWrite(LongPredicate isConcurrentEpoch) {
    checker.checkReorder(
        "home",
        INDEX,
        "id",
        List.of(STORED),
        new Origin(new Branch(3, Branch.MIN_INCARNATION + 4), 1),
        isConcurrentEpoch);
  }
}
