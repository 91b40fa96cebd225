package dev.convoy.protocol.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.Command;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.TwoClusterTestCase;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.write.TargetResolution.Preparation;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TargetResolutionTest extends TwoClusterTestCase {
  @BeforeEach
  void trackEpochs() {
    home.update(Completeness::trackLineage);
  }

  @Test
  void deleteCreatesOnlyAPlainIndexAndOnlyForAnExternalVersion() {
    home.putStreamTemplate("{}");

    assertThat(findPreparation(home, createVersionedDelete("orders")))
        .isEqualTo(Preparation.CREATE_STREAM_OR_INDEX);
    assertThat(
            List.of(
                BulkWriteTest.createItem(WriteItem.Type.DELETE, "orders", "a"),
                createVersionedDelete("events-0"),
                createVersionedDelete(".ds-gone-000001"),
                require(TargetRequirement.ALIAS, createVersionedDelete("orders"))))
        .allMatch(item -> findPreparation(home, item) == Preparation.CONFIRM_CATALOG);
  }

  @Test
  void versionedDeleteCreatesNothingWhileAFormerLeaderIsAwaited() {
    east.follow(home, "*");
    east.promote(2);
    BulkItem delete = createVersionedDelete("orders");
    assertThat(findPreparation(east, delete)).isEqualTo(Preparation.CONFIRM_CATALOG);

    east.execute(Command.newBuilder().setAcceptLoss(true));
    new TargetResolution(east.getState(), WriteAccess.UNRESTRICTED)
        .resolveItemsAgain(List.of(delete));

    assertThat(delete.hasFailedWith(ErrorCode.SHARD_UNAVAILABLE)).isTrue();
  }

  @Test
  void requirementCreatesNoPlainIndex() {
    home.putStreamTemplate("{}");
    BulkItem toAlias = require(TargetRequirement.ALIAS, createPut("orders"));
    assertThat(findPreparation(home, toAlias)).isEqualTo(Preparation.CONFIRM_CATALOG);
    assertThat(findPreparation(home, require(TargetRequirement.DATA_STREAM, createPut("events-0"))))
        .isEqualTo(Preparation.CREATE_STREAM);

    // The controller may no longer have the template that the node saw.
    home.execute(Preparation.CREATE_STREAM.createCommand("orders").toBuilder());

    assertThat(home.getState().indices()).isEmpty();
    assertThat(resolve(home, toAlias).hasFailedWith(ErrorCode.INDEX_NOT_FOUND)).isTrue();
  }

  @Test
  void creationOfAnAliasHasNoEffect() {
    home.create("orders-1");
    addAlias(home, "orders", "orders-1");

    home.create("orders");

    assertThat(resolve(home, createPut("orders")).getTarget()).isEqualTo("orders-1");
  }

  @Test
  void memberOfAnAliasIsNotCreatedAndItsAbsenceIsRetryable() {
    BulkItem item = createPut("orders");
    item.resolveAlias("orders-1");
    assertThat(findPreparation(home, item)).isEqualTo(Preparation.CONFIRM_CATALOG);

    item.fail(ConvoyException.indexNotFound("orders-1"));

    assertThat(item.hasFailedWith(ErrorCode.SHARD_UNAVAILABLE)).isTrue();
  }

  @Test
  void followerNeedsItsLeaderBeforeItRefusesOrCreatesAName() {
    home.create("orders-1");
    east.follow(home, "orders-*");
    List<BulkItem> waiting =
        List.of(
            createPut("depot"),
            require(TargetRequirement.ALIAS, createPut("orders-2")),
            BulkWriteTest.createItem(WriteItem.Type.DELETE, "orders-2", "a"));
    var resolution = new TargetResolution(east.getState(), WriteAccess.UNRESTRICTED);

    assertThat(resolution.listItemsNeedingLeader(waiting)).isEqualTo(waiting);
    assertThat(
            resolution.listItemsNeedingLeader(
                List.of(createPut("orders-1"), createPut("orders-2"))))
        .isEmpty();
  }

  @Test
  void followerLeavesThePrivilegeOnAMirroredAliasMemberToTheLeader() {
    home.create("orders-1");
    addAlias(home, "orders", "orders-1");
    east.follow(home, "*");
    WriteAccess aliasOnly = (name, _) -> name.equals("orders");
    BulkItem item = createPut("orders");

    new TargetResolution(east.getState(), aliasOnly).resolveItems(List.of(item));
    assertThat(item.getResult()).isNull();
    new TargetResolution(home.getState(), aliasOnly).resolveItems(List.of(item));
    assertThat(item.hasFailedWith(ErrorCode.ACCESS_DENIED)).isTrue();
  }

  @Test
  void disabledCreationGives404OnlyWithTheWholeCatalog() {
    east.follow(home, "*");
    east.putSetting("action.auto_create_index", "false");
    assertThatThrownBy(() -> east.create("orders"))
        .matches(error -> ((ConvoyException) error).hasCode(ErrorCode.FOLLOWER_READ_ONLY));

    east.promote(2);
    assertThatThrownBy(() -> east.create("orders"))
        .matches(error -> ((ConvoyException) error).hasCode(ErrorCode.TAIL_OUTSTANDING));
  }

  @Test
  void writeToAPendingAliasWaitsForTheTail() {
    home.create("orders-1");
    addAlias(home, "orders", "orders-1");
    east.follow(home, "*");
    home.create("orders-2");
    addAlias(home, "orders", "orders-2");
    east.promote(2);
    mergeChangesOfHome();

    assertThat(resolve(east, createPut("orders")).hasFailedWith(ErrorCode.TAIL_OUTSTANDING))
        .isTrue();
  }

  private static @Nullable Preparation findPreparation(ControllerFixture cluster, BulkItem item) {
    return new TargetResolution(cluster.getState(), WriteAccess.UNRESTRICTED)
        .listPreparations(List.of(item))
        .get(item.getTarget());
  }

  private static BulkItem resolve(ControllerFixture cluster, BulkItem item) {
    new TargetResolution(cluster.getState(), WriteAccess.UNRESTRICTED).resolveItems(List.of(item));
    return item;
  }

  private static BulkItem require(TargetRequirement requirement, BulkItem item) {
    item.setRequirements(Map.of(requirement, true));
    return item;
  }

  private static BulkItem createPut(String target) {
    return BulkWriteTest.createItem(WriteItem.Type.INDEX, target, "a");
  }

  private static BulkItem createVersionedDelete(String target) {
    WriteItem delete = BulkWriteTest.createItem(WriteItem.Type.DELETE, target, "a").getWrite();
    return new BulkItem(target, delete.withExternalVersion(new ExternalVersion(9, false)));
  }
}
