package dev.convoy.server;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RegisterNode;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.failover.WriteObstacle;
import dev.convoy.protocol.read.ReadAdmission;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.server.metadata.client.MetadataService;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * A cluster state that only the test changes. Commands are recorded, and by default all but a
 * boot's confirmation are refused.
 */
public final class ScriptedMetadata implements MetadataService {
  private final RequestLeases requestLeases = new RequestLeases(1, System::nanoTime);
  private volatile CompletableFuture<?> groupSynchronization =
      CompletableFuture.completedFuture(true);
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private final List<Listener> earlyListeners = new CopyOnWriteArrayList<>();
  private final List<Command> commands = new CopyOnWriteArrayList<>();
  private volatile ClusterState state = ClusterState.EMPTY;
  private volatile long catalogStalenessNanos;
  private volatile Function<Command, CompletableFuture<CommandResult>> commandHandler =
      command ->
          command.getReportShards().getConfirmedSessionId() != 0
              ? CompletableFuture.completedFuture(CommandResult.getDefaultInstance())
              : CompletableFuture.failedFuture(ConvoyException.illegalArgument("refused"));
  private volatile boolean hasCatalogLease = true;
  private volatile boolean hasLostControllers;
  private final AtomicInteger synchronizationCount = new AtomicInteger();

  public ScriptedMetadata(String... nodeNames) {
    var delta =
        MetadataDelta.newBuilder()
            .setCluster(ClusterInfo.newBuilder().setEpoch(1).setLeader("home"));
    for (String name : nodeNames) {
      delta.addNodes(NodeInfo.newBuilder().setName(name).setSessionId(1).setAlive(true));
    }
    applyDelta(delta);
  }

  public synchronized void applyDelta(MetadataDelta.Builder builder) {
    MetadataDelta delta = builder.setVersion(state.version() + 1).build();
    ClusterState next = state.apply(delta);
    earlyListeners.forEach(listener -> listener.onStateChanged(next, delta));
    state = next;
    listeners.forEach(listener -> listener.onStateChanged(state, delta));
  }

  /** Adds an index with one shard, as the write index of {@code stream} unless that is empty. */
  public void addIndex(long uuid, String name, String stream, String primary) {
    var delta =
        MetadataDelta.newBuilder()
            .addIndices(
                IndexInfo.newBuilder()
                    .setUuid(uuid)
                    .setName(name)
                    .setStream(stream)
                    .setShardCount(1));
    if (!stream.isEmpty()) {
      StreamInfo previous = state.streams().getOrDefault(stream, StreamInfo.getDefaultInstance());
      delta.addStreams(previous.toBuilder().setName(stream).addIndexUuids(uuid));
    }
    setPrimary(uuid, 1, primary);
    applyDelta(delta);
  }

  public void setPrimary(long uuid, long term, String primary) {
    applyDelta(
        MetadataDelta.newBuilder()
            .addShards(
                ShardPlacement.newBuilder()
                    .setKey(new ShardId(uuid, 0).toKey())
                    .setTerm(term)
                    .setPrimary(primary)
                    .addVoters(primary)));
  }

  public void setCatalogStalenessNanos(long nanos) {
    catalogStalenessNanos = nanos;
  }

  public void setCatalogLease(boolean isHeld) {
    hasCatalogLease = isHeld;
  }

  /** Ends the catalog lease, as if for longer than an election explains. */
  public void loseControllers() {
    hasCatalogLease = false;
    hasLostControllers = true;
  }

  @Override
  public boolean hasLostControllers() {
    return hasLostControllers;
  }

  public int getSynchronizationCount() {
    return synchronizationCount.get();
  }

  public void setCommandHandler(Function<Command, CompletableFuture<CommandResult>> handler) {
    commandHandler = handler;
  }

  public List<Command> listCommands() {
    return commands;
  }

  @Override
  public ClusterState getState() {
    return state;
  }

  @Override
  public CompletableFuture<Registration> register(RegisterNode disk) {
    return CompletableFuture.completedFuture(new Registration(1, true));
  }

  @Override
  public synchronized void addEarlyListener(Listener listener) {
    earlyListeners.add(listener);
    listener.onStateChanged(state, state.toSnapshot());
  }

  @Override
  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  @Override
  public CompletableFuture<CommandResult> submit(Command command) {
    commands.add(command);
    return commandHandler.apply(command);
  }

  @Override
  public long getCatalogFreshAtNanos() {
    return System.nanoTime() - catalogStalenessNanos;
  }

  @Override
  public CompletableFuture<?> synchronizeState() {
    synchronizationCount.incrementAndGet();
    return CompletableFuture.completedFuture(state);
  }

  @Override
  public CompletableFuture<List<String>> synchronizeRevocations() {
    return synchronizeGroup().thenApply(_ -> List.of());
  }

  @Override
  public long getKeysFreshAtNanos() {
    return getCatalogFreshAtNanos();
  }

  @Override
  public CompletableFuture<?> synchronizeGroup() {
    return groupSynchronization;
  }

  public void failGroupSynchronization(RuntimeException failure) {
    groupSynchronization = CompletableFuture.failedFuture(failure);
  }

  @Override
  public boolean hasCatalogLease() {
    return hasCatalogLease;
  }

  @Override
  public RequestLeases getRequestLeases() {
    return requestLeases;
  }

  @Override
  public boolean hasWriteLease() {
    return hasCatalogLease;
  }

  @Override
  public long getWriteLeaseRemainingNanos() {
    return Long.MAX_VALUE;
  }

  @Override
  public ReadAdmission createReadAdmission() {
    long nowNanos = System.nanoTime();
    return new ReadAdmission(nowNanos - catalogStalenessNanos, state, Long.MIN_VALUE, nowNanos);
  }

  @Override
  public boolean isWriteLeaseLost() {
    return false;
  }

  @Override
  public WriteObstacle findWriteObstacle() {
    return null;
  }
}
