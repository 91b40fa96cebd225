package dev.convoy.protocol.controller.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.BootStamp;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RetentionLease;
import dev.convoy.protocol.controller.TwoClusterTestCase;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.merge.TailSources;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retention keeps a generation while a disconnected successor may lack its writes. */
class UnreplicatedGenerationsTest extends TwoClusterTestCase {
  private static final String GENERATION = ".ds-events-0-000001";
  private static final String EAST_UUID = "east-uuid";

  @BeforeEach
  void createRolledOverGeneration() {
    home.update(Completeness::trackLineage);
    putStreamPolicy(home, "policy", 1);
    putStreamTemplate(home, "events", "events-*", "policy");
    home.create("events-0");
    BootStamp boot = BootStamp.newBuilder().setClusterUuid(EAST_UUID).build();
    home.update(
        transaction -> Members.updateMember(transaction, "east", member -> member.setBoot(boot)));
    home.rollOver("events-0");
    home.recordSample(GENERATION, 10);
  }

  @ParameterizedTest
  @CsvSource({
    "east-uuid, 9, true, true, true",
    "east-uuid, 9, false, false, true",
    "east-uuid, 9, false, true, false",
    "east-uuid, 10, true, false, false",
    "other-uuid, 9, true, true, false",
    "other-uuid, 10, false, false, true"
  })
  void expiryWaitsOnlyForADisconnectedSuccessorThatLacksWrites(
      String uuid, long retainedFrom, boolean isIdle, boolean isMirrored, boolean expectedKept) {
    home.update(transaction -> transaction.setMirrorPredicate((_, _) -> isMirrored));
    putLease(uuid, retainedFrom, isIdle);

    home.advance(Duration.ofHours(2));

    assertThat(isGenerationKept()).isEqualTo(expectedKept);
  }

  @Test
  void leasePeriodEndsTheDelay() {
    putLease(EAST_UUID, 9, false);

    home.advance(Duration.ofHours(13).minusMinutes(1));
    assertThat(isGenerationKept()).isTrue();
    home.advance(Duration.ofMinutes(2));
    assertThat(isGenerationKept()).isFalse();
  }

  @Test
  void missingLeaseExpiresOnePeriodAfterTheCreation() {
    home.advance(Duration.ofHours(12).minusMinutes(1));
    assertThat(isGenerationKept()).isTrue();
    home.advance(Duration.ofMinutes(2));
    assertThat(home.getState().listDeletedIndices()).noneMatch(this::isKeptForSuccessor);
    assertThat(isGenerationKept()).isFalse();
  }

  @Test
  void connectedFollowerWithoutALeaseKeepsTheCopies() {
    home.update(transaction -> transaction.setMirrorPredicate((_, _) -> true));
    home.advanceWithoutTick(Duration.ofHours(2));

    home.update(
        transaction -> Retention.removeExpiredIndex(transaction, home.getIndex(GENERATION)));

    assertThat(home.getState().listDeletedIndices())
        .singleElement()
        .matches(this::isKeptForSuccessor);
  }

  @Test
  void returningFollowerEndsTheDelay() {
    delayExpiry();
    home.update(transaction -> transaction.setMirrorPredicate((_, _) -> true));
    putLease(EAST_UUID, 9, false);
    assertDeletedAtNextRetry();
  }

  @Test
  void acceptedLossEndsTheDelay() {
    delayExpiry();
    home.update(TailSources::acceptLoss);
    assertDeletedAtNextRetry();
  }

  @Test
  void lowDiskEndsTheDelay() {
    delayExpiry();
    Command.Builder command = Command.newBuilder();
    command
        .getSetDiskLevelBuilder()
        .setNode(home.getShard(GENERATION).getPrimary())
        .setLevel(NodeInfo.DiskLevel.LOW);
    home.execute(command);
    assertDeletedAtNextRetry();
  }

  private void delayExpiry() {
    putLease(EAST_UUID, 9, true);
    home.advance(Duration.ofHours(2));
    assertThat(isGenerationKept()).isTrue();
  }

  private void assertDeletedAtNextRetry() {
    home.advance(Duration.ofSeconds(1));
    assertThat(isGenerationKept()).isFalse();
  }

  private void putLease(String clusterUuid, long retainedFrom, boolean isIdle) {
    RetentionLease.Builder lease =
        RetentionLease.newBuilder()
            .setClusterUuid(clusterUuid)
            .setRetainedFrom(retainedFrom)
            .setIdleSinceMillis(isIdle ? 1 : 0);
    home.update(
        transaction ->
            transaction.putShard(
                home.getShard(GENERATION).toBuilder().clearLeases().addLeases(lease)));
  }

  private boolean isKeptForSuccessor(IndexInfo index) {
    return !index.getRetainedDeletion().getIsForUploadOnly();
  }

  private boolean isGenerationKept() {
    return home.listBackingIndices("events-0").contains(GENERATION);
  }
}
