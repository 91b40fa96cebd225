package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.leadership.Leadership;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Changes credentials, settings and aliases, and creates, writes to and deletes a stream and an
 * index, in every region that takes itself for the leader.
 */
final class CatalogWorkload {
  static final List<String> DELETABLE_NAMES = List.of("stream-deletable", "deletable");

  private static final String SETTING = "index.max_result_window";
  private static final int NAME_COUNT = 2;

  private final World world;
  private final String indexName;
  private final Map<Long, Role> rolesByIncarnation = new HashMap<>();
  private int lastValue;

  private enum Role {
    WRITER,
    DELETER,
    BOTH
  }

  /** One change, with the value that {@code readValue} returns while it is in effect. */
  record Change(
      String key, String value, Function<ClusterState, String> readValue, Command.Builder command) {
    boolean isResource() {
      return command.hasPutResource() || command.hasDeleteResource() || command.hasUpdateAliases();
    }
  }

  /** {@code indexName} is the index whose settings and aliases change. */
  CatalogWorkload(World world, String indexName) {
    this.world = world;
    this.indexName = indexName;
  }

  /** Sends changes at random times while {@code isActive} holds. */
  void scheduleChanges(BooleanSupplier isActive) {
    scheduleTasks(world, isActive, this::runChange);
  }

  /**
   * Runs {@code task} on every region's controller at random times while {@code isActive} holds.
   */
  static void scheduleTasks(
      World world, BooleanSupplier isActive, Consumer<ControllerProcess> task) {
    world.scheduler.schedule(
        (long) (world.scheduler.random.nextExponential() * SECOND / 2),
        () -> {
          if (isActive.getAsBoolean()) {
            world.regions.stream()
                .map(Region::getController)
                .forEach(
                    process ->
                        process.loop.execute(() -> process.submitTask(() -> task.accept(process))));
          }
          scheduleTasks(world, isActive, task);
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
    Change change =
        world.scheduler.sampleBoolean(0.3)
            ? sampleChange(index)
            : useDeletableTarget(process.region, state);
    if (change != null) {
      applyChange(process, change);
    }
  }

  /**
   * Executes {@code change} and records it for the checker. Call it in a task of {@code process}.
   */
  static void applyChange(ControllerProcess process, Change change) {
    World world = process.region.world;
    ClusterState state = process.controller.getState();
    CommandResult result;
    try {
      result =
          process.controller.execute(change.command().build(), process.loop.getWallTimeMillis());
    } catch (ConvoyException refusal) {
      return;
    }
    world.scheduler.trace(
        process.loop.host, () -> "sets " + change.key() + " to " + change.value());
    Runnable onAcknowledged =
        world.catalogs.changes.recordChange(process, change, result.getCatalogOrigin(), state);
    // The creation of a target is acknowledged without a majority, and promises nothing here.
    if (!change.command().hasAutoCreate()) {
      process.runAfterCommit(() -> process.catalog.waitForMajority(result, onAcknowledged));
    }
  }

  private Change sampleChange(IndexInfo index) {
    int number = world.scheduler.random.nextInt(NAME_COUNT);
    boolean isPut = world.scheduler.random.nextBoolean();
    return switch (world.scheduler.random.nextInt(3)) {
      case 0 -> createCredentialChange("key-" + number, isPut ? Integer.toString(++lastValue) : "");
      case 1 -> createSettingChange(index.getUuid(), Integer.toString(++lastValue));
      default -> createAliasChange("alias-" + number, index.getUuid(), isPut);
    };
  }

  /** Writes to a deletable target, or returns its creation or deletion. */
  private @Nullable Change useDeletableTarget(Region region, ClusterState state) {
    // A later deletion would hide a lost write, and a later write a lost deletion. Most leaders
    // after the first therefore do only one of the two.
    Role role =
        rolesByIncarnation.computeIfAbsent(
            state.cluster().getIncarnation(),
            _ ->
                rolesByIncarnation.isEmpty()
                    ? Role.BOTH
                    : world.scheduler.sampleElement(
                        List.of(Role.WRITER, Role.WRITER, Role.DELETER, Role.BOTH)));
    String name = world.scheduler.sampleElement(DELETABLE_NAMES);
    if (!state.streams().containsKey(name) && !state.indicesByName().containsKey(name)) {
      return role == Role.DELETER ? null : createTargetChange(state, name, true);
    }
    if (role != Role.WRITER && world.scheduler.sampleBoolean(role == Role.BOTH ? 0.5 : 0.2)) {
      return createTargetChange(state, name, false);
    }
    if (role != Role.DELETER) {
      writeDocument(region, state, name);
    }
    return null;
  }

  static Change createCredentialChange(String name, String json) {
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

  static Change createSettingChange(long indexUuid, String value) {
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

  /**
   * Returns whether {@code alias} includes index {@code uuid}, which a merge may have renamed. A
   * removal leaves the alias on any other index that once had the same name.
   */
  private static boolean includesIndex(ClusterState state, String alias, long uuid) {
    Resource resource = state.findResource(Resource.Kind.ALIAS, alias);
    IndexInfo index = state.findIndex(uuid);
    return resource != null
        && (index == null || Aliases.listTargets(resource).contains(index.getName()));
  }

  Change createAliasChange(String alias, long indexUuid, boolean isIncluded) {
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
        state ->
            Boolean.toString(
                isIncluded
                    ? state.findResource(Resource.Kind.ALIAS, alias) != null
                    : includesIndex(state, alias, indexUuid)),
        command);
  }

  static Change createTargetChange(ClusterState current, String name, boolean exists) {
    Command.Builder command = Command.newBuilder();
    IndexInfo plainIndex = current.indicesByName().get(name);
    if (exists) {
      command.setAutoCreate(name);
    } else if (plainIndex != null) {
      command.setDeleteIndex(plainIndex.getUuid());
    } else {
      command.setDeleteStream(name);
    }
    return new Change(
        name,
        Boolean.toString(exists),
        state ->
            Boolean.toString(
                state.indicesByName().values().stream()
                    .anyMatch(
                        index ->
                            ClusterState.getAccessName(index).equals(name)
                                && !index.hasPendingDeletion())),
        command);
  }

  private void writeDocument(Region region, ClusterState state, String name) {
    StreamInfo stream = state.streams().get(name);
    IndexInfo index =
        stream == null
            ? state.indicesByName().get(name)
            : state.indices().get(stream.getIndexUuidsList().getLast());
    if (index != null) {
      var shardId = new ShardId(index.getUuid(), 0);
      region.machines.forEach(machine -> machine.execute(node -> logDocument(node, shardId, name)));
    }
  }

  private void logDocument(NodeProcess node, ShardId shardId, String name) {
    SimulatedCopy copy = node.copies.get(shardId);
    // A deposed controller can select an index that this node knows to be deleted.
    boolean isAdmitted =
        copy != null
            && !copy.getIndex().hasPendingDeletion()
            && node.getState().findIndex(shardId.indexUuid()) != null;
    SimulatedWriter writer = copy != null && isAdmitted ? copy.getWriter() : null;
    SimulatedRecord record = writer == null ? null : writer.startRecord();
    if (copy == null || writer == null || record == null) {
      return;
    }
    String id = "deletable-" + ++lastValue;
    byte[] source = "{\"@timestamp\":1}".getBytes(StandardCharsets.UTF_8);
    record.addItem(new WriteItem(WriteItem.Type.CREATE, id, -1, -1, source, 0, source.length));
    for (History history : record.createRecords(RequestId.INTERNAL)) {
      world.scheduler.trace(copy, () -> "writes " + id + " to " + name);
      writer.appendRecord(history);
      world.catalogs.changes.recordWrite(
          copy, createTargetChange(node.getState(), name, true), id, history);
      world.exemptions.recordLogged(copy, history);
    }
  }
}
