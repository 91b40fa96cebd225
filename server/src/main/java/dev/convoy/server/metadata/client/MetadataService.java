package dev.convoy.server.metadata.client;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RegisterNode;
import dev.convoy.protocol.failover.CatalogLeases;
import dev.convoy.protocol.failover.NodeLeaseTracker;
import dev.convoy.protocol.failover.WriteObstacle;
import dev.convoy.protocol.read.ReadAdmission;
import dev.convoy.protocol.replication.CopyStatus;
import dev.convoy.protocol.request.RequestLeases;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node's view of the cluster state, and its channel to the controller. No method blocks. */
public interface MetadataService {
  /** Returns the newest state known here: {@link ClusterState#EMPTY} until the node registered. */
  ClusterState getState();

  /**
   * Registers this boot with the controller, and starts heartbeats. It retries until it succeeds,
   * unless the disk is another cluster's. Listeners never see a state older than the one that holds
   * the registration.
   *
   * @param disk what the data directory has recorded. Its {@code node} is ignored.
   */
  CompletableFuture<Registration> register(RegisterNode disk);

  /** Listeners run in order on one thread, after {@link #getState} changed, and must not block. */
  void addListener(Listener listener);

  /** Like {@link #addListener}, but it learns of each further state before any reader does. */
  void addEarlyListener(Listener listener);

  /**
   * Runs a command, retrying through a controller failover for up to 30 seconds. Completes once
   * {@link #getState} includes the change, or fails with a {@code ConvoyException}. A user's change
   * also waits for the other nodes; see {@link CatalogLeases}.
   */
  CompletableFuture<CommandResult> submit(Command command);

  /**
   * Completes once this node, and every other that holds a catalog lease, has all that this cluster
   * committed before the call. It costs one Raft entry.
   */
  CompletableFuture<?> synchronizeState();

  /**
   * As {@link #synchronizeState}. On the leader of a failover group, a majority of the clusters
   * then also holds the catalog changes that it made before the call.
   */
  CompletableFuture<?> synchronizeGroup();

  /**
   * As {@link #synchronizeGroup}. On the leader, the other clusters then refuse every API key that
   * was revoked before the call, except for those in the result.
   */
  CompletableFuture<List<String>> synchronizeRevocations();

  /** See {@link NodeLeaseTracker#getKeysFreshAtNanos}. */
  long getKeysFreshAtNanos();

  /**
   * Returns a {@link System#nanoTime} such that {@link #getState}, read afterwards, holds every
   * catalog change that the leader cluster committed before that time, or {@link CopyStatus#NEVER}.
   */
  long getCatalogFreshAtNanos();

  /**
   * Returns a {@link System#nanoTime} after this machine's last suspension, or {@link
   * CopyStatus#NEVER}. The age of an earlier time is unknown.
   */
  default long getResumedAtNanos() {
    return CopyStatus.NEVER;
  }

  /** Returns the leases of all requests that this node sends and receives. */
  RequestLeases getRequestLeases();

  /** Returns what reads on this node may claim now. */
  ReadAdmission createReadAdmission();

  /**
   * Returns for how much longer this cluster may acknowledge writes: zero or less without the write
   * lease, and {@link Long#MAX_VALUE} outside a failover group.
   */
  long getWriteLeaseRemainingNanos();

  /** See {@link NodeLeaseTracker#hasWriteLease}. */
  boolean hasWriteLease();

  /** See {@link NodeLeaseTracker#hasCatalogLease}. */
  boolean hasCatalogLease();

  /**
   * Returns the name of the controller that this node takes for the Raft leader, or null if that
   * controller has not registered. Only a {@linkplain #hasCatalogLease catalog lease} shows that a
   * Raft leader exists.
   */
  default @Nullable String findControllerLeaderName() {
    return null;
  }

  /** See {@link NodeLeaseTracker#hasLostControllers}. */
  default boolean hasLostControllers() {
    return false;
  }

  /**
   * Counts a search of this node's copies, for the placement of the stream of {@code indexUuid}.
   */
  default void countSearch(long indexUuid) {}

  /** See {@link NodeLeaseTracker#isWriteLeaseLost}. */
  boolean isWriteLeaseLost();

  /** Returns why this cluster does not itself take writes, or null if it does. */
  @Nullable WriteObstacle findWriteObstacle();

  /**
   * The controller's answer to a boot.
   *
   * @param diskIsCurrent whether {@code previousSessionId} was this node's latest session
   */
  record Registration(long sessionId, boolean diskIsCurrent) {}

  /** Observes state changes. */
  @FunctionalInterface
  interface Listener {
    /** {@code delta} lists every entity that was added, changed or removed since the last call. */
    void onStateChanged(ClusterState state, MetadataDelta delta);
  }
}
