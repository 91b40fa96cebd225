package dev.convoy.server.shard;

import dev.convoy.index.engine.ShardEngine;
import dev.convoy.model.Quantities;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.ShardReports;
import dev.convoy.protocol.replication.CopyHost;
import dev.convoy.protocol.replication.ReplicationHost;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Carries out the protocol's node-wide effects with real clocks, sockets and disks. */
final class NodeReplicationHost implements ReplicationHost {
  private static final String LEASE_PERIOD_SETTING = "index.retention_lease.period";
  private static final int MAX_PENDING_REPORT_COMMANDS = 8;

  private final ShardContext context;
  private final Transport transport;
  private final FlushScheduler flushScheduler;
  private final AtomicInteger pendingReportCommands = new AtomicInteger();

  NodeReplicationHost(ShardContext context, Transport transport, FlushScheduler flushScheduler) {
    this.context = context;
    this.transport = transport;
    this.flushScheduler = flushScheduler;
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
    transport.send(address, crossCluster ? Action.FOLLOW : Action.REPLICATE, frame);
  }

  @Override
  public void writeLog(byte[] frame, long ticket) {
    flushScheduler.writeFrame(frame, ticket);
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
    long copyId = context.allocateCopyId();
    try {
      Path directory = context.directory.getCopyDirectory(shardId, copyId);
      return HostedCopy.install(
          context, shardId, copyId, ShardEngine.open(directory, shardId, context.engineResources));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public boolean hasWriteLease() {
    return context.metadata.hasWriteLease();
  }

  @Override
  public boolean isCongested() {
    return context.isCongested();
  }

  @Override
  public long getLeasePeriodMillis(IndexInfo index) {
    String period = index.getSettingsMap().getOrDefault(LEASE_PERIOD_SETTING, "12h");
    return Quantities.parseDuration(LEASE_PERIOD_SETTING, period).toMillis();
  }
}
