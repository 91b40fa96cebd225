package dev.convoy.protocol.replication;

/**
 * Limits of the replication protocol. The simulator shrinks them to reach rare paths.
 *
 * @param sessionWindowBytes unconsumed bytes per node pair; catching up may use half
 * @param chunkBytes the target size of a frame and of a history read
 * @param retainedBytes applied history that a copy keeps in memory for a lagging subscriber
 * @param maxBufferedBytes unapplied history beyond which a follower primary stops pulling
 * @param nodeBufferedBytes the limit of {@link WindowMemory}, for all copies together
 * @param maxReplayOperations a copy further than this behind the stored commit, and by more than
 *     half of its own size, downloads the commit instead of replaying history
 * @param frozenTasksPerTick the least limit of the {@link FrozenCopyPacer}
 */
public record ReplicationSettings(
    int sessionWindowBytes,
    int chunkBytes,
    int retainedBytes,
    int maxBufferedBytes,
    long nodeBufferedBytes,
    long maxReplayOperations,
    int frozenTasksPerTick) {
  public static final ReplicationSettings DEFAULT = createDefault(128 << 20);

  public static ReplicationSettings createDefault(long nodeBufferedBytes) {
    return new ReplicationSettings(
        16 << 20, 512 << 10, 1 << 20, 64 << 20, nodeBufferedBytes, 1_000_000, 200);
  }
}
