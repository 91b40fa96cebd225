package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.protocol.read.IdleWatch;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class IdleWatchTest {
  private final AtomicLong changeCount = new AtomicLong();
  private final IdleGroup group = createGroup(10);

  @Test
  void freshnessFollowsEachGroup() {
    var watch = new IdleWatch(changeCount);
    assertThat(List.of(group, createGroup(20), group))
        .map(joined -> watch.addMember(createIdleCopy(joined)::watchIdleState))
        .containsExactly(0, 1, 0);
    assertThat(watch.getFreshAtNanos(0)).isEqualTo(10);
    group.recordFreshness(30);
    assertThat(watch.getFreshAtNanos(0)).isEqualTo(30);
    assertThat(watch.getFreshAtNanos(1)).isEqualTo(20);
  }

  @Test
  void copyThatLosesItsFreshnessEndsTheWatchAndJoinsNoOther() {
    List<Consumer<CopyStatus>> changes =
        List.of(
            status -> status.setIdleGroup(null),
            status -> status.setStale(true),
            status -> status.discardFreshnessBefore(11),
            CopyStatus::refuseReads);
    for (Consumer<CopyStatus> change : changes) {
      CopyStatus status = createIdleCopy(group);
      IdleWatch watch = watchCopies(createIdleCopy(group), status);
      change.accept(status);
      assertThat(watch.getFreshAtNanos(0)).isEqualTo(CopyStatus.NEVER);
      assertThat(new IdleWatch(changeCount).addMember(status::watchIdleState))
          .isEqualTo(IdleWatch.NO_GROUP);
    }
  }

  @Test
  void returnToTheGroupDoesNotRestoreAnyWatch() {
    CopyStatus status = createIdleCopy(group);
    IdleWatch first = watchCopies(status);
    IdleWatch second = watchCopies(status);
    assertThat(List.of(first, second)).allMatch(IdleWatch::isValid);
    status.setIdleGroup(null);
    status.setIdleGroup(group);
    assertThat(watchCopies(status).isValid()).isTrue();
    assertThat(List.of(first, second)).noneMatch(IdleWatch::isValid);
  }

  @Test
  void frozenCopyIsWatchedWhileItIsActiveAndUntilItIsUnfrozen() {
    CopyStatus status = createIdleCopy(group);
    status.setFrozenGroup(group);
    IdleWatch watch = watchCopies(status);
    status.setIdleGroup(null);
    assertThat(List.of(watch, watchCopies(status))).allMatch(IdleWatch::isValid);

    status.setFrozenGroup(null);

    assertThat(watch.isValid()).isFalse();
    assertThat(status.watchIdleState(changeCount)).isNull();
  }

  @Test
  void watchWithAnotherCounterEndsTheEarlierOne() {
    CopyStatus status = createIdleCopy(group);
    IdleWatch watch = watchCopies(status);
    assertThat(new IdleWatch(new AtomicLong()).addMember(status::watchIdleState)).isZero();
    assertThat(watch.isValid()).isFalse();
  }

  @Test
  void listenerLearnsOfEachActivation() {
    var status = new CopyStatus(changeCount::incrementAndGet);
    status.setIdleGroup(group);
    assertThat(status.isIdle()).isTrue();
    assertThat(changeCount).hasValue(0);
    status.setIdleGroup(null);
    assertThat(status.isIdle()).isFalse();
    assertThat(changeCount).hasValue(1);
  }

  private IdleWatch watchCopies(CopyStatus... copies) {
    var watch = new IdleWatch(changeCount);
    assertThat(copies).allMatch(status -> watch.addMember(status::watchIdleState) >= 0);
    return watch;
  }

  private static IdleGroup createGroup(long freshAtNanos) {
    return new IdleGroup(new IdleGroup.VoterSessions(Set.of(), 1), freshAtNanos);
  }

  private static CopyStatus createIdleCopy(IdleGroup idleGroup) {
    var status = new CopyStatus();
    status.allowReadsFrom(0);
    status.setIdleGroup(idleGroup);
    return status;
  }
}
