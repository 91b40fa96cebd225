package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.Leadership;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Changes credentials, settings and aliases and deletes streams, in every region that takes itself
 * for the leader. Its streams get no writes.
 */
final class CatalogWorkload {
  static final String STREAM_PREFIX = "stream-deletable-";

  private static final String SETTING = "index.max_result_window";
  private static final int NAME_COUNT = 2;

  private final World world;
  private final String indexName;
  private int lastValue;

  /** One change, with the value that {@code readValue} returns while it is in effect. */
  record Change(
      String key,
      String value,
      Function<ClusterState, String> readValue,
      Command.Builder command) {}

  /** {@code indexName} is the index whose settings and aliases change. */
  CatalogWorkload(World world, String indexName) {
    this.world = world;
    this.indexName = indexName;
  }

  /** Sends changes at random times while {@code isActive} holds. */
  void scheduleChanges(BooleanSupplier isActive) {
    world.scheduler.schedule(
        (long) (world.scheduler.random.nextExponential() * SECOND),
        () -> {
          if (isActive.getAsBoolean()) {
            world.regions.stream()
                .map(Region::getController)
                .forEach(
                    process ->
                        process.loop.execute(() -> process.submitTask(() -> runChange(process))));
          }
          scheduleChanges(isActive);
        });
  }

  private void runChange(ControllerProcess process) {
    ClusterState state = process.controller.getState();
    IndexInfo index = state.indicesByName().get(indexName);
    if (index == null
        || !Leadership.isLeader(state.cluster())
        || !world.catalogs.changes.isChecked(state.cluster())) {
      return;
    }
    Change change = sampleChange(index);
    CommandResult result;
    try {
      result =
          process.controller.execute(change.command().build(), process.loop.getWallTimeMillis());
    } catch (ConvoyException refusal) {
      return;
    }
    world.scheduler.trace(
        process.loop.host, () -> "sets " + change.key() + " to " + change.value());
    Runnable onAcknowledged = world.catalogs.changes.recordChange(process, change);
    // The creation of a stream is acknowledged without a majority, and promises nothing here.
    if (!change.command().hasCreateStream()) {
      process.runAfterCommit(() -> process.catalog.waitForMajority(result, onAcknowledged));
    }
  }

  private Change sampleChange(IndexInfo index) {
    int number = world.scheduler.random.nextInt(NAME_COUNT);
    boolean isPut = world.scheduler.random.nextBoolean();
    return switch (world.scheduler.random.nextInt(4)) {
      case 0 -> createCredentialChange("key-" + number, isPut ? Integer.toString(++lastValue) : "");
      case 1 -> createSettingChange(index.getUuid(), Integer.toString(++lastValue));
      case 2 -> createAliasChange("alias-" + number, isPut);
      default -> createStreamChange(STREAM_PREFIX + number, isPut);
    };
  }

  private static Change createCredentialChange(String name, String json) {
    Resource credential =
        Resource.newBuilder().setKind(Resource.Kind.CREDENTIAL).setName(name).setJson(json).build();
    return new Change(
        name,
        json,
        state ->
            Optional.ofNullable(state.findResource(credential.getKind(), name))
                .map(Resource::getJson)
                .orElse(""),
        json.isEmpty()
            ? Command.newBuilder().setDeleteResource(credential)
            : Command.newBuilder().setPutResource(credential));
  }

  private static Change createSettingChange(long indexUuid, String value) {
    Command.Builder command = Command.newBuilder();
    command
        .getUpdateIndexSettingsBuilder()
        .addIndexUuids(indexUuid)
        .getChangeBuilder()
        .putUpdated(SETTING, value);
    return new Change(
        indexUuid + "/" + SETTING,
        value,
        state ->
            state
                .indices()
                .getOrDefault(indexUuid, IndexInfo.getDefaultInstance())
                .getSettingsOrDefault(SETTING, ""),
        command);
  }

  private Change createAliasChange(String alias, boolean isIncluded) {
    Command.Builder command = Command.newBuilder();
    command
        .getUpdateAliasesBuilder()
        .addChangesBuilder()
        .setAlias(alias)
        .setTarget(indexName)
        .setRemove(!isIncluded);
    return new Change(
        alias,
        Boolean.toString(isIncluded),
        state -> Boolean.toString(state.findResource(Resource.Kind.ALIAS, alias) != null),
        command);
  }

  private static Change createStreamChange(String stream, boolean exists) {
    return new Change(
        stream,
        Boolean.toString(exists),
        state ->
            Boolean.toString(
                state.indices().values().stream()
                    .anyMatch(
                        index -> index.getStream().equals(stream) && !index.hasPendingDeletion())),
        exists
            ? Command.newBuilder().setCreateStream(stream)
            : Command.newBuilder().setDeleteStream(stream));
  }
}
