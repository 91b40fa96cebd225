package dev.convoy.server.metadata.raft;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.convoy.model.ClusterState;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.CommandReceipt;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.MetadataEntry;
import dev.convoy.server.metadata.client.MessageParts;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.server.metadata.raft.RaftSnapshots.Snapshot;
import dev.convoy.storage.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.function.CheckedConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies committed {@link MetadataEntry}s. It runs no controller logic, so replicas cannot differ.
 */
final class MetadataStateMachine extends BaseStateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataStateMachine.class);

  static final Message APPLIED = Message.valueOf("applied");

  /** Several times what the cluster can run within a client's retry timeout at peak. */
  private static final int MAX_RECEIPTS = 50_000;

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final StateHistory history;
  private final RaftSnapshots snapshots;
  private final DataApi fileSync;
  private final MessageParts parts = new MessageParts();
  private final CheckedConsumer<Set<String>, IOException> membersWriter;
  private final CheckedConsumer<ClusterInfo, IOException> clusterWriter;
  private final LinkedHashMap<String, CommandReceipt> receipts = new LinkedHashMap<>();

  private volatile boolean logFailed;
  private volatile @Nullable CorruptDataException corruption;
  private volatile long lastChangeTerm;
  private volatile Runnable leaderReadyListener = () -> {};

  /**
   * {@code membersWriter} durably stores the Raft members whenever an entry names them, and {@code
   * clusterWriter} what the files need of a committed cluster.
   */
  MetadataStateMachine(
      StateHistory history,
      RaftSnapshots snapshots,
      DataApi fileSync,
      CheckedConsumer<Set<String>, IOException> membersWriter,
      CheckedConsumer<ClusterInfo, IOException> clusterWriter) {
    this.clusterWriter = clusterWriter;
    this.membersWriter = membersWriter;
    this.history = history;
    this.snapshots = snapshots;
    this.fileSync = fileSync;
  }

  @Nullable CommandResult findResult(String commandId) {
    synchronized (receipts) {
      CommandReceipt receipt = receipts.get(commandId);
      return receipt == null ? null : receipt.getResult();
    }
  }

  /** Returns the Raft entries that together hold {@code entry}. */
  List<ByteString> encodeEntry(MetadataEntry entry) {
    return MessageParts.split(MetadataCodec.compress(entry));
  }

  void setLeaderReadyListener(Runnable listener) {
    leaderReadyListener = listener;
  }

  @Override
  public void notifyLeaderReady() {
    leaderReadyListener.run();
  }

  @Override
  public void notifyConfigurationChanged(
      long term, long index, RaftConfigurationProto configuration) {
    try {
      membersWriter.accept(RaftRecovery.listMembers(configuration));
    } catch (IOException failure) {
      // The supervisor restarts Raft. An exception here would keep a concurrent close from ending.
      LOGGER.error("cannot store the Raft members: {}", failure.toString());
      logFailed = true;
    }
  }

  /**
   * Returns the term of the last applied delta, or 0 if a snapshot of an earlier release has it.
   */
  long getLastChangeTerm() {
    return lastChangeTerm;
  }

  boolean hasLogFailed() {
    return logFailed;
  }

  /** Returns the evidence that the loaded snapshot lacks committed changes, or null. */
  @Nullable CorruptDataException findCorruption() {
    return corruption;
  }

  @Override
  public DataApi data() {
    return fileSync;
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    logFailed = true;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    storage.init(raftStorage);
    reinitialize();
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::loadSnapshot);
  }

  /** Ratis calls it between receiving a snapshot and replacing the local files by it. */
  @Override
  public void pause() {
    try {
      snapshots.syncReceivedFiles();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto logEntry = transaction.getLogEntry();
    MetadataEntry entry = decodeEntry(logEntry);
    if (entry.getRaftTerm() == logEntry.getTerm()) {
      checkBaseVersion(entry.getDelta(), logEntry.getIndex());
    }
    boolean isCurrent =
        entry.getRaftTerm() == logEntry.getTerm()
            && (!entry.hasDelta()
                || entry.getDelta().getBaseVersion() == history.getState().version());
    if (isCurrent) {
      addReceipts(entry);
      if (entry.hasDelta()) {
        writeCluster(entry.getDelta());
        history.append(entry.getDelta(), entry.getVersionTag());
        lastChangeTerm = entry.getRaftTerm();
      }
    }
    updateLastAppliedTermIndex(logEntry.getTerm(), logEntry.getIndex());
    return CompletableFuture.completedFuture(isCurrent ? APPLIED : Message.EMPTY);
  }

  @Override
  public long takeSnapshot() throws IOException {
    if (logFailed) {
      throw new IOException(
          "after a failed write, a snapshot could replace the only record of the members");
    }
    TermIndex applied = getLastAppliedTermIndex();
    StateHistory.Step whole = history.getChangeSince(0);
    MetadataEntry.Builder snapshot =
        MetadataEntry.newBuilder()
            .setDelta(whole.delta())
            .setVersionTag(whole.resultTag())
            .setRaftTerm(lastChangeTerm);
    synchronized (receipts) {
      snapshot.addAllReceipts(receipts.values());
    }
    snapshot.addAllPendingParts(parts.getPendingParts());
    ByteString bytes = MetadataCodec.compress(snapshot.build());
    File file = storage.getSnapshotFile(applied.getTerm(), applied.getIndex());
    var output = new AtomicFileOutputStream(file);
    try {
      bytes.writeTo(output);
    } catch (IOException failure) {
      // Closing would publish the partial file.
      output.abort();
      throw failure;
    }
    output.close();
    MD5Hash digest = MD5FileUtil.computeAndSaveMd5ForFile(file);
    DurableFiles.syncDirectory(requireNonNull(file.toPath().getParent()));
    storage.updateLatestSnapshot(
        new SingleFileSnapshotInfo(new FileInfo(file.toPath(), digest), applied));
    return applied.getIndex();
  }

  private void loadSnapshot() throws IOException {
    Snapshot latest = snapshots.readLatest();
    if (latest == null) {
      return;
    }
    MetadataEntry snapshot =
        MetadataCodec.decompress(ByteString.copyFrom(latest.content()), MetadataEntry.newBuilder())
            .build();
    writeCluster(snapshot.getDelta());
    parts.setPendingParts(snapshot.getPendingPartsList());
    addReceipts(snapshot);
    history.reset(ClusterState.EMPTY.apply(snapshot.getDelta()), snapshot.getVersionTag());
    lastChangeTerm = snapshot.getRaftTerm();
    TermIndex applied = TermIndex.valueOf(latest.lastEntry().term(), latest.lastEntry().index());
    setLastAppliedTermIndex(applied);
    // Ratis resumes after the snapshot that the storage names.
    storage.updateLatestSnapshot(
        new SingleFileSnapshotInfo(new FileInfo(latest.path(), latest.digest()), applied));
  }

  /** A leader bases each delta on entries that it has applied, so none can be missing here. */
  private void checkBaseVersion(MetadataDelta delta, long index) {
    long version = history.getState().version();
    if (delta.getBaseVersion() > version && !logFailed) {
      corruption =
          new CorruptDataException(
              "Raft entry %d changes metadata version %d, but the Raft files lead to version %d"
                  .formatted(index, delta.getBaseVersion(), version));
      logFailed = true;
    }
  }

  /** Returns an entry without effect for a part other than the last, and for an undecodable one. */
  private MetadataEntry decodeEntry(LogEntryProto logEntry) {
    try {
      ByteString bytes =
          parts.add(
              ByteString.copyFrom(
                  logEntry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer()));
      return bytes == null
          ? MetadataEntry.getDefaultInstance()
          : MetadataCodec.decompress(bytes, MetadataEntry.newBuilder()).build();
    } catch (RuntimeException failure) {
      // Raft stops as after a failed write. Later deltas lack their base, and are not applied.
      LOGGER.error("cannot decode Raft entry {}", logEntry.getIndex(), failure);
      logFailed = true;
      return MetadataEntry.getDefaultInstance();
    }
  }

  /** Call it before the delta becomes visible, so before any entry of a new feature level. */
  private void writeCluster(MetadataDelta delta) {
    try {
      if (delta.hasCluster()) {
        clusterWriter.accept(delta.getCluster());
      }
    } catch (IOException failure) {
      LOGGER.error("cannot store the cluster's UUID and feature level: {}", failure.toString());
      logFailed = true;
    }
  }

  private void addReceipts(MetadataEntry entry) {
    synchronized (receipts) {
      entry.getReceiptsList().forEach(receipt -> receipts.put(receipt.getCommandId(), receipt));
      while (receipts.size() > MAX_RECEIPTS) {
        receipts.pollFirstEntry();
      }
    }
  }
}
