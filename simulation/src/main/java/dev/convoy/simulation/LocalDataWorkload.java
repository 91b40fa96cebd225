package dev.convoy.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.FailoverGroup;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Rollover;
import dev.convoy.protocol.controller.leadership.UnfollowedIndexGuard;
import java.util.List;

/**
 * Creates, writes to, rolls over, unfollows and deletes streams and indices of a few names in every
 * region, whether it leads or follows, and changes the followers' patterns.
 */
final class LocalDataWorkload {
  private static final List<String> NAMES = List.of("local-0", "local-1", "stream-local");

  final LocalDataChecker checker;
  boolean isActive = true;
  boolean changesCatalog = true;

  private final World world;
  private final Scheduler scheduler;

  /** A deletion hides the losses before it, so some runs have few or none. */
  private final double deletionProbability;

  private int lastValue;

  LocalDataWorkload(World world) {
    this.world = world;
    scheduler = world.scheduler;
    checker = new LocalDataChecker(world);
    deletionProbability = scheduler.sampleElement(List.of(0.0, 0.15, 0.5));
  }

  static boolean includesIndex(IndexInfo index) {
    return NAMES.stream().anyMatch(ClusterState.getAccessName(index)::startsWith);
  }

  void scheduleOperations() {
    CatalogWorkload.scheduleTasks(world, () -> isActive, this::runOperations);
  }

  /** Puts the group. If it is refused, deletes the unfollowed indices, as the error asks. */
  void enterGroup(ControllerProcess process) {
    Command putGroup =
        Command.newBuilder()
            .setSetFailoverGroup(FailoverGroup.newBuilder().addAllClusters(World.REGION_NAMES))
            .build();
    try {
      process.controller.execute(putGroup, process.loop.getWallTimeMillis());
    } catch (ConvoyException refusal) {
      world.countEvent("refused groups");
      deleteUnfollowedIndices(process);
    }
  }

  /** Deletes the unfollowed indices and repeats the promotion, as its error asks. */
  void retryPromotion(ControllerProcess process) {
    world.countEvent("refused promotions");
    deleteUnfollowedIndices(process);
    if (!UnfollowedIndexGuard.blocksPromotion(process.controller.getState())) {
      process.failover.requestPromotion(false);
    }
  }

  /** Repeats a refused promotion with {@code force}, which joins the copies of those indices. */
  void forcePromotion(ControllerProcess process) {
    world.countEvent("forced promotions");
    process.failover.requestPromotion(true);
  }

  private void deleteUnfollowedIndices(ControllerProcess process) {
    for (IndexInfo index : process.controller.getState().indicesByName().values()) {
      if (!index.hasFollow() && index.getUnfollowIdsCount() > 0) {
        runCommand(
            process,
            index.getStream().isEmpty()
                ? Command.newBuilder().setDeleteIndex(index.getUuid()).build()
                : Command.newBuilder().setDeleteStream(index.getStream()).build());
      }
    }
  }

  private void runOperations(ControllerProcess process) {
    ClusterState state = process.controller.getState();
    String name = scheduler.sampleElement(NAMES);
    List<IndexInfo> indices =
        state.indicesByName().values().stream()
            .filter(index -> ClusterState.getAccessName(index).startsWith(name))
            .toList();
    for (IndexInfo index : indices) {
      if (index.getRolledOverMillis() == 0) {
        var shardId = new ShardId(index.getUuid(), 0);
        process.region.machines.getFirst().execute(node -> writeDocument(node, shardId, name));
      }
    }
    if (!changesCatalog || scheduler.sampleBoolean(0.6)) {
      return;
    }
    Command.Builder command;
    if (scheduler.random.nextBoolean()) {
      IndexInfo index = indices.isEmpty() ? null : scheduler.sampleElement(indices);
      command = FollowerCommands.sampleCommand(scheduler.random, state, NAMES, index);
    } else if (state.streams().containsKey(name) && indices.size() < 4) {
      command = Command.newBuilder().setRollover(Rollover.newBuilder().setStream(name));
    } else {
      command = Command.newBuilder().setAutoCreate(name);
    }
    if (command != null
        && (!(command.hasDeleteIndex() || command.hasDeleteStream())
            || scheduler.sampleBoolean(deletionProbability))) {
      runCommand(process, command.build());
    }
  }

  private void runCommand(ControllerProcess process, Command command) {
    ClusterState before = process.controller.getState();
    try {
      process.controller.execute(command, process.loop.getWallTimeMillis());
    } catch (ConvoyException refusal) {
      return;
    }
    scheduler.trace(process.loop.host, () -> "runs " + PolicyCommands.format(command));
    checker.recordCommand(process, command, before);
  }

  private void writeDocument(NodeProcess node, ShardId shardId, String name) {
    SimulatedCopy copy = node.copies.get(shardId);
    // A deposed controller can select an index that this node knows to be deleted.
    boolean isAdmitted =
        copy != null
            && !copy.getIndex().hasPendingDeletion()
            && node.getState().findIndex(shardId.indexUuid()) != null;
    SimulatedWriter writer = copy != null && isAdmitted ? copy.getWriter() : null;
    SimulatedRecord plan = writer == null ? null : writer.startRecord();
    if (copy == null || writer == null || plan == null) {
      return;
    }
    // The contended ids change over time, so that later writes do not hide every loss.
    boolean isEvent = !copy.getIndex().getStream().isEmpty();
    int value = ++lastValue;
    String id = name + "/" + (isEvent ? value : value / 30 + scheduler.random.nextInt(4));
    WriteItem.Type type =
        isEvent
            ? WriteItem.Type.CREATE
            : scheduler.sampleBoolean(0.2) ? WriteItem.Type.DELETE : WriteItem.Type.INDEX;
    byte[] source =
        (type == WriteItem.Type.DELETE ? "" : "{\"@timestamp\":" + value + "}").getBytes(UTF_8);
    long condition = WriteItem.UNCONDITIONAL;
    DocumentRecord current = plan.findRecord(id);
    // An update sets the only field, so its result is as unique as the source of a put.
    if (type == WriteItem.Type.INDEX && value % 4 == 0) {
      type = WriteItem.Type.UPDATE;
    } else if (type == WriteItem.Type.INDEX && value % 4 == 1 && current.isLive()) {
      condition = current.version();
    }
    plan.addItem(new WriteItem(type, id, condition, condition, source, 0, source.length));
    for (History log : plan.createRecords(RequestId.INTERNAL)) {
      writer.appendRecord(log);
      checker.recordWrite(copy, id, log);
    }
  }
}
