package dev.convoy.server.shard;

import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.ShardReports;
import dev.convoy.protocol.replication.CopyHost;
import dev.convoy.protocol.replication.RebuildHost;
import dev.convoy.protocol.replication.RecordRequest;
import dev.convoy.protocol.replication.ReplicationHost;
import dev.convoy.protocol.replication.log.LostLog;
import dev.convoy.protocol.replication.message.ReplicationEvent;
import dev.convoy.protocol.replication.message.SourceFrame;
import dev.convoy.transport.Action;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Carries out the protocol's node-wide effects with real clocks, sockets and disks. */
final class NodeReplicationHost implements ReplicationHost {

  private static final int MAX_PENDING_REPORT_COMMANDS = 8;

  private final ShardContext context;
  private final NodeLog log;
  private final SetAsideQueue setAsideQueue;
  private final ReplicationMonitor monitor;
  private final AtomicInteger pendingReportCommands = new AtomicInteger();

  NodeReplicationHost(
      ShardContext context, NodeLog log, SetAsideQueue setAsideQueue, ReplicationMonitor monitor) {
    this.context = context;
    this.log = log;
    this.setAsideQueue = setAsideQueue;
    this.monitor = monitor;
    // Until the boot has come this far, a request fails and its sender repeats it.
    context.transport.registerRequestHandler(
        Action.REPAIR_FETCH, (_, payload) -> RepairRecords.answerRequest(context, payload));
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getWallTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void send(String address, boolean crossCluster, byte[] frame) {
    context.transport.send(address, crossCluster ? Action.FOLLOW : Action.REPLICATE, frame);
  }

  @Override
  public void sendFromSource(String address, boolean crossCluster, SourceFrame frame) {
    if (!Capability.PACKED_FRAMES.isActive(context.protocol.getState().cluster())) {
      send(address, crossCluster, frame.bytes());
    } else if (crossCluster) {
      context.packing.sendToFollower(address, frame, getNanoTime());
    } else {
      context.packing.sendInCluster(address, frame);
    }
  }

  @Override
  public void writeLog(byte[] frame, long ticket, boolean syncsPosition) {
    log.writeFrame(frame, ticket, syncsPosition);
  }

  @Override
  public void report(List<ShardReport> reports) {
    // The protocol repeats reports, so they need not queue up while the controllers are down.
    if (pendingReportCommands.get() < MAX_PENDING_REPORT_COMMANDS) {
      pendingReportCommands.incrementAndGet();
      Command command =
          Command.newBuilder()
              .setReportShards(ShardReports.newBuilder().addAllReports(reports))
              .build();
      var _ =
          context
              .metadata
              .submit(command)
              .whenComplete((_, _) -> pendingReportCommands.decrementAndGet());
    }
  }

  @Override
  public CopyHost createCopy(ShardId shardId) {
    return CopyHostAdapter.publishEmptyCopy(context, shardId, context.protocol.allocateCopyId());
  }

  @Override
  public RebuildHost createRebuildHost(ShardId shardId) {
    return new CopyRebuild(context, context.copies.get(shardId));
  }

  @Override
  public void setAside(ShardId shardId, long copyId, long flushedEnd, Consumer<LostLog> callback) {
    setAsideQueue.setAside(shardId, copyId, flushedEnd, callback);
  }

  @Override
  public void deleteSetAside(ShardId shardId) {
    setAsideQueue.deleteSetAside(shardId);
  }

  @Override
  public void fetchCommittedRecords(
      String address, RecordRequest request, RebuildHost.Callback<RecordBatch> callback) {
    var _ =
        RepairRecords.fetchRecords(context.transport, address, request)
            .whenCompleteAsync(
                (records, failure) -> {
                  if (failure == null) {
                    callback.onSuccess(records);
                  } else {
                    callback.onFailure(failure.toString());
                  }
                },
                context.loop);
  }

  @Override
  public void onEvent(ReplicationEvent event) {
    monitor.recordEvent(event);
  }

  @Override
  public boolean isDiskFull() {
    return context.diskSpace.isExhausted();
  }

  @Override
  public long getResumedAtNanos() {
    return context.metadata.getResumedAtNanos();
  }

  @Override
  public boolean hasWriteLease() {
    return context.metadata.hasWriteLease();
  }

  @Override
  public boolean isCongested() {
    return context.memory.isCongested();
  }
}
