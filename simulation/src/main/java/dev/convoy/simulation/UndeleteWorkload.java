package dev.convoy.simulation;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.RequestId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Rollover;
import dev.convoy.model.proto.SnapshotCommand;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.write.ShardWriteResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates, writes to, deletes, restores and purges a stream and an index on every leader. */
final class UndeleteWorkload {
  private static final List<String> NAMES = List.of("undelete", "stream-undelete");
  private static final int MAX_INDEX_COUNT = 10;

  final UndeleteChecker checker;
  boolean isActive = true;

  private final World world;
  private final Scheduler scheduler;
  private int lastValue;

  UndeleteWorkload(World world) {
    this.world = world;
    scheduler = world.scheduler;
    checker = new UndeleteChecker(world);
  }

  static boolean includesIndex(IndexInfo index) {
    // A deleted generation is in no stream.
    return NAMES.stream()
        .anyMatch(ClusterState.getAccessName(index).replaceFirst("^\\.ds-", "")::startsWith);
  }

  void scheduleOperations() {
    CatalogWorkload.scheduleTasks(world, () -> isActive, this::runCommand);
    scheduleNodeWork();
  }

  private void scheduleNodeWork() {
    scheduler.schedule(
        scheduler.sampleNanos(20 * Scheduler.MILLISECOND, Scheduler.SECOND / 2),
        () -> {
          for (Region region : world.regions) {
            region.machines.forEach(machine -> machine.execute(this::runNodeWork));
            checker.checkRegion(region);
          }
          scheduleNodeWork();
        });
  }

  private void runNodeWork(NodeProcess node) {
    new SimulatedSnapshotWorker(node).startJobs();
    if (isActive) {
      List.copyOf(node.copies.values()).forEach(this::writeDocument);
    }
  }

  /** The conditions on the index are those of {@code WriteAdmission}. */
  private void writeDocument(SimulatedCopy copy) {
    IndexInfo index = copy.node.getState().findIndex(copy.shardId.indexUuid());
    SimulatedWriter writer = copy.getWriter();
    if (index == null
        || writer == null
        || !includesIndex(index)
        || !ClusterState.isVisible(index)
        || index.hasPendingDeletion()
        || index.getRolledOverMillis() != 0
        || scheduler.sampleBoolean(0.5)) {
      return;
    }
    SimulatedRecord plan = writer.startRecord();
    if (plan != null) {
      byte[] source = ("{\"@timestamp\":" + ++lastValue + "}").getBytes(StandardCharsets.UTF_8);
      plan.addItem(
          new WriteItem(
              WriteItem.Type.CREATE,
              "undelete/" + lastValue,
              WriteItem.UNCONDITIONAL,
              WriteItem.UNCONDITIONAL,
              source,
              0,
              source.length));
      for (History log : plan.createRecords(RequestId.INTERNAL)) {
        writer.appendRecord(log);
        checker.recordWrite(copy.shardId, log);
        writer.primary.enqueueAnswer(
            null,
            List.of(),
            response -> {
              if (response instanceof ShardWriteResponse.Committed) {
                checker.recordAcknowledged(log);
              }
            });
      }
    }
  }

  private void runCommand(ControllerProcess process) {
    ClusterState state = process.controller.getState();
    Command.Builder command = Leadership.isLeader(state.cluster()) ? sampleCommand(state) : null;
    if (command == null) {
      return;
    }
    try {
      process.controller.execute(command.build(), process.loop.getWallTimeMillis());
    } catch (ConvoyException refusal) {
      return;
    }
    scheduler.trace(process.loop.host, () -> "runs " + PolicyCommands.format(command.build()));
    checker.recordCommand(state, process.controller.getState());
  }

  private Command.@Nullable Builder sampleCommand(ClusterState state) {
    List<IndexInfo> indices =
        state.indicesByName().values().stream().filter(UndeleteWorkload::includesIndex).toList();
    List<DeletedSnapshot> snapshots =
        DeletedSnapshot.listSnapshots(state).values().stream()
            .filter(snapshot -> includesIndex(snapshot.indices().getFirst().getIndex()))
            .toList();
    boolean mayGrow = indices.size() < MAX_INDEX_COUNT;
    Command.Builder command = Command.newBuilder();
    int choice = scheduler.random.nextInt(20);
    if (choice < 2 && mayGrow) {
      return command.setAutoCreate(scheduler.sampleElement(NAMES));
    } else if (choice < 5 && !indices.isEmpty()) {
      IndexInfo index = scheduler.sampleElement(indices);
      command.setPurge(scheduler.sampleBoolean(0.1));
      return index.getStream().isEmpty() || scheduler.sampleBoolean(0.3)
          ? command.setDeleteIndex(index.getUuid())
          : command.setDeleteStream(index.getStream());
    } else if (choice < 6 && mayGrow && !indices.isEmpty()) {
      return command.setRollover(
          Rollover.newBuilder().setStream(scheduler.sampleElement(indices).getStream()));
    } else if (choice < 10 && mayGrow && !snapshots.isEmpty()) {
      DeletedSnapshot snapshot = scheduler.sampleElement(snapshots);
      String name = NAMES.get(snapshot.indices().getFirst().hasStream() ? 1 : 0);
      command
          .getSnapshotBuilder()
          .getStartRestoreBuilder()
          .setId(scheduler.random.nextLong())
          .setSnapshot(snapshot.getName())
          .setTarget(scheduler.random.nextBoolean() ? name : name + "-" + ++lastValue)
          .setAllowsPartial(scheduler.sampleBoolean(0.3));
      return command;
    } else if (choice == 10 && snapshots.size() > 2) {
      return command.setSnapshot(
          SnapshotCommand.newBuilder()
              .setPurgeSnapshot(scheduler.sampleElement(snapshots).getName()));
    }
    return null;
  }
}
