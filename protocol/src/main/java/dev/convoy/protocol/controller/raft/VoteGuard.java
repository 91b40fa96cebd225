package dev.convoy.protocol.controller.raft;

import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.RaftBootMessage;
import dev.convoy.model.proto.RaftEntryId;
import dev.convoy.model.proto.RaftIdentity;
import dev.convoy.model.proto.RaftStopRecord;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a controller that booted from an old or empty disk from electing a Raft leader that lacks
 * committed entries. One instance serves one boot. Thread-safe.
 *
 * <p>A boot cannot tell whether its disk is current. It first polls enough other members to meet
 * every majority that it may have been part of, and then supports only candidates, itself included,
 * whose log reaches the best one that it saw.
 *
 * <p>The answer of a peer with an empty disk does not count once this controller has seen a commit:
 * the two may have committed further entries, of which no disk has a trace if this one is old. A
 * peer that can name the last entry of its lost log counts as a log that ends there. So does one
 * that still has its disk from before the first commit, because it has lost nothing.
 *
 * <p>A clean stop can replace the poll. The stopping controller names witnesses, so many that every
 * complete poll includes one. If all of them confirm that no boot has followed the stop that the
 * disk records, the controller has not taken part in Raft since, and the disk is current.
 */
public final class VoteGuard {
  private static final LogEntryId FIRST_ENTRY = new LogEntryId(1, 0);
  private static final String TRUST_REQUEST =
      "POST /_cluster/controllers/_trust_local_log?accept_data_loss=true";

  private final String nodeName;
  private final Set<String> polledPeers = new TreeSet<>();
  private final Set<String> peersWithData = new TreeSet<>();
  private final Set<String> confirmingPeers = new TreeSet<>();
  private Set<Long> initialDiskIds = Set.of();
  private RaftStopRecord stop = RaftStopRecord.getDefaultInstance();

  /** The Raft members according to the log that ends at {@link #membersEntry}. */
  private Set<String> members = Set.of();

  private LogEntryId membersEntry = LogEntryId.NONE;
  private LogEntryId minLastEntry = LogEntryId.NONE;

  /** The part of {@link #minLastEntry} that {@link #trustDisk} does not override. */
  private LogEntryId baseEntry = LogEntryId.NONE;

  /** The greatest entry that a peer has lost. */
  private LogEntryId lostEntry = LogEntryId.NONE;

  /** The last entries of the peers that have answered their latest probe. */
  private final Map<String, LogEntryId> lastEntriesByPeer = new HashMap<>();

  private long highestTerm;
  private long localTerm;
  private boolean hasSeenCommit;
  private boolean hasSeenLog;
  private boolean isDiskTrusted;

  /** The local log's last entry at {@link #trustDisk}. Null once the log has a later change. */
  private @Nullable LogEntryId trustedEntry;

  private boolean isTrustUsed;

  /** The local log's last entry when {@link #recordRefusedVote} was last called. */
  private @Nullable LogEntryId unelectedEntry;

  /** Abstains until {@link #recordLocalLog} has been called and the poll is complete. */
  public VoteGuard(String nodeName) {
    this.nodeName = nodeName;
  }

  /**
   * Returns what a clean stop writes to the disk, or null if too few of {@code members} are among
   * the {@code informedPeers} that have answered its announcement. Requires {@link #isLogCurrent}.
   */
  public static @Nullable RaftStopRecord createStopRecord(
      long stopId,
      Collection<String> members,
      long term,
      LogEntryId lastEntry,
      Collection<String> informedPeers) {
    int witnessCount = members.size() - getRequiredPeerCount(members.size());
    List<String> witnesses =
        informedPeers.stream().filter(members::contains).limit(witnessCount).toList();
    return witnesses.size() < witnessCount
        ? null
        : RaftStopRecord.newBuilder()
            .setStopId(stopId)
            .addAllWitnesses(witnesses)
            .setTerm(term)
            .setLastLogIndex(lastEntry.index())
            .build();
  }

  /**
   * Returns the disk ids for {@link #recordInitialDisks}, or none if any controller may have seen a
   * commit.
   *
   * @param statuses the answers so far of the {@code peerCount} other controllers
   */
  public static List<Long> listInitialDiskIds(
      RaftIdentity identity, Collection<ControllerStatus> statuses, int peerCount) {
    List<Long> diskIds = statuses.stream().map(status -> status.getMember().getDiskId()).toList();
    return identity.getClusterUuid().isEmpty()
            && diskIds.size() == peerCount
            && !diskIds.contains(0L)
        ? diskIds
        : List.of();
  }

  /** Takes the stored result of {@link #listInitialDiskIds}. */
  public synchronized void recordInitialDisks(Collection<Long> diskIds) {
    initialDiskIds = Set.copyOf(diskIds);
  }

  /** Returns the request of the poll, for the peers' {@link StopWitness}. */
  public synchronized RaftBootMessage createPollMessage(long bootId) {
    return RaftBootMessage.newBuilder().setBootId(bootId).setStopId(stop.getStopId()).build();
  }

  /** {@code storedStop} counts only if it was written with this same log. */
  public synchronized void recordLocalLog(
      RaftIdentity identity,
      Collection<String> localMembers,
      long term,
      LogEntryId lastEntry,
      @Nullable RaftStopRecord storedStop) {
    localTerm = term;
    hasSeenLog |= !lastEntry.isEmptyLog();
    hasSeenCommit = !lastEntry.isEmptyLog() && !identity.getClusterUuid().isEmpty();
    if (lastEntry.compareTo(membersEntry) >= 0) {
      members = Set.copyOf(localMembers);
      membersEntry = lastEntry;
    }
    if (storedStop != null
        && storedStop.getTerm() == term
        && storedStop.getLastLogIndex() <= lastEntry.index()) {
      stop = storedStop;
    }
  }

  public synchronized void recordPeer(String name, ControllerStatus status) {
    LogEntryId lastEntry = LogEntryId.fromStatus(status);
    lastEntriesByPeer.put(name, lastEntry);
    if (isPollComplete()) {
      return;
    }
    polledPeers.add(name);
    if (initialDiskIds.contains(status.getMember().getDiskId())) {
      peersWithData.add(name);
    }
    hasSeenLog |= !lastEntry.isEmptyLog();
    if (!lastEntry.isEmptyLog() || status.getMember().hasLostEntry()) {
      peersWithData.add(name);
    }
    if (status.getMember().hasLostEntry()) {
      lostEntry = max(lostEntry, LogEntryId.fromProto(status.getMember().getLostEntry()));
    }
    if (status.getMember().getStopConfirmed()) {
      confirmingPeers.add(name);
    }
    minLastEntry = max(minLastEntry, lastEntry);
    if (lastEntry.compareTo(membersEntry) > 0 && status.getMember().getMembersCount() > 0) {
      members = Set.copyOf(status.getMember().getMembersList());
      membersEntry = lastEntry;
    }
    highestTerm = Math.max(highestTerm, status.getRaftTerm());
  }

  /** Call it if a probe of {@code name} has failed. */
  public synchronized void recordSilentPeer(String name) {
    lastEntriesByPeer.remove(name);
  }

  /**
   * Call when joining a revival, which overrides the logs and terms that the poll has shown. A
   * candidate still needs {@code baseEntry}, the last entry of the log that was revived.
   */
  public synchronized void discardPeerLogs(LogEntryId baseEntry) {
    this.baseEntry = baseEntry;
    minLastEntry = baseEntry;
    lostEntry = LogEntryId.NONE;
    highestTerm = 0;
  }

  /** Call after discarding a corrupt log, so that controllers cannot found a new, empty cluster. */
  public synchronized void requireExistingLog() {
    baseEntry = max(baseEntry, FIRST_ENTRY);
    minLastEntry = max(minLastEntry, FIRST_ENTRY);
  }

  /** Ends the poll on an operator's word. The logs of the peers that still answer apply. */
  public synchronized void trustDisk() {
    trustDisk(LogEntryId.NONE);
  }

  /** As {@link #trustDisk()}, for a running member whose log ends at {@code lastEntry}. */
  public synchronized void trustDisk(LogEntryId lastEntry) {
    if (!minLastEntry.isEmptyLog()) {
      requireExistingLog();
    }
    LogEntryId availableEntry = max(baseEntry, getBestPeerEntry());
    if (availableEntry.compareTo(minLastEntry) < 0) {
      minLastEntry = availableEntry;
    }
    lostEntry = LogEntryId.NONE;
    isDiskTrusted = true;
    trustedEntry = lastEntry;
    isTrustUsed = false;
    unelectedEntry = null;
  }

  /**
   * An entry after {@link #trustDisk} shows an election, which uses up the operator's word. Even if
   * that leader has committed nothing, the other controllers may have since.
   *
   * @param lastChange {@code lastEntry}, apart from uncommitted entries that only begin a term
   */
  public synchronized void recordLastEntry(LogEntryId lastEntry, LogEntryId lastChange) {
    if (trustedEntry != null) {
      isTrustUsed |= lastEntry.compareTo(trustedEntry) > 0;
      trustedEntry = lastChange.compareTo(trustedEntry) > 0 ? null : trustedEntry;
    }
  }

  /**
   * Call it if {@link #mayCountVote} has refused a vote for a log that ends at {@code lastEntry}.
   */
  public synchronized void recordRefusedVote(LogEntryId lastEntry) {
    unelectedEntry = lastEntry;
  }

  /** Returns whether {@link #trustDisk} was called for a log that ends at {@code lastEntry}. */
  public synchronized boolean isTrustUnused(LogEntryId lastEntry) {
    return lastEntry.equals(trustedEntry);
  }

  public synchronized boolean isDiskTrusted() {
    return isDiskTrusted;
  }

  /**
   * Returns whether a vote from a log that ends at {@code lastEntry} rests on {@link #trustDisk}.
   * It no longer does once the log has an entry of a leader that was elected after this boot.
   */
  public synchronized boolean reliesOnTrust(LogEntryId lastEntry) {
    return isDiskTrusted && lastEntry.term() <= Math.max(localTerm, highestTerm);
  }

  /**
   * Returns whether this candidate may count the vote of a log that ends at {@code voterEntry}.
   * After the first commit, a candidate needs an empty log's vote only if no majority with logs
   * answers. Committed entries may then be lost, which only {@link #trustDisk} accepts.
   *
   * @param identity of the local files; it has a cluster UUID once they have seen a commit
   * @param isVoterTrusted whether an operator has accepted that the voter's present log is empty,
   *     which lets a winner that has committed nothing repeat its election
   */
  public synchronized boolean mayCountVote(
      RaftIdentity identity, LogEntryId voterEntry, boolean isVoterTrusted) {
    return !voterEntry.isEmptyLog()
        || (trustedEntry != null && (!isTrustUsed || isVoterTrusted))
        || identity.getClusterUuid().isEmpty();
  }

  /** Returns whether this candidate's election with that voter rests on {@link #trustDisk}. */
  public synchronized boolean requiresRevival(LogEntryId lastEntry, LogEntryId voterEntry) {
    return reliesOnTrust(lastEntry) || (isDiskTrusted && voterEntry.isEmptyLog());
  }

  public synchronized boolean isPollComplete() {
    return isDiskTrusted
        || (stop.getWitnessesCount() > 0 && confirmingPeers.containsAll(stop.getWitnessesList()))
        || (!members.isEmpty() && countMissingAnswers(getCountedPeers()) <= 0);
  }

  /** Returns whether the poll is incomplete only because peers have answered from empty disks. */
  public synchronized boolean isBlockedByEmptyDisks() {
    return hasSeenCommit && !isPollComplete() && countMissingAnswers(polledPeers) <= 0;
  }

  /** A disk that forgot a newer term would let a deposed leader of {@code term} commit again. */
  public synchronized boolean isTermCurrent(long term) {
    return isPollComplete() && term >= highestTerm;
  }

  /** Returns whether this controller may support a candidate, which may be itself. */
  public synchronized boolean maySupport(LogEntryId lastEntry, long term, boolean isPreVote) {
    // A lost disk may have held a vote in any term that a peer, or an earlier poll, has shown.
    return isPollComplete()
        && !isLogBehind(lastEntry)
        && (isPreVote || term > Math.max(highestTerm, localTerm));
  }

  /** Returns whether the local log holds all that the poll has shown, as a clean stop requires. */
  public synchronized boolean isLogCurrent(long term, LogEntryId lastEntry) {
    return isTermCurrent(term) && !isLogBehind(lastEntry);
  }

  /** Returns whether the poll has shown an entry after {@code lastEntry}. */
  public synchronized boolean isLogBehind(LogEntryId lastEntry) {
    return lastEntry.compareTo(getRequiredEntry()) < 0;
  }

  /** Returns why neither the local log nor an answering peer's can get this vote, or null. */
  public synchronized @Nullable String describeMissingEntry(LogEntryId lastEntry) {
    if (!isLogBehind(max(lastEntry, getBestPeerEntry()))) {
      return null;
    }
    LogEntryId required = getRequiredEntry();
    String advice =
        required.equals(max(baseEntry, FIRST_ENTRY))
            ? "or restore its Raft files"
            : "or send " + TRUST_REQUEST + " to this controller";
    return "no controller that answers has Raft entry %d of term %d; start one that has it, %s"
        .formatted(required.index(), required.term(), advice);
  }

  /** Returns why a log that still ends at {@code lastEntry} has won no election, or null. */
  public synchronized @Nullable String describeRefusedVote(LogEntryId lastEntry) {
    return lastEntry.equals(unelectedEntry)
        ? "the controller does not count votes from empty Raft logs; start every controller, and"
            + " if no leader is elected, send "
            + TRUST_REQUEST
            + " to the one with the highest [last_log_term] and then [last_log_index]"
        : null;
  }

  /** Returns why the poll is incomplete, or null if it is complete. */
  public synchronized @Nullable String describeAbstention() {
    if (isPollComplete()) {
      return null;
    }
    Set<String> silentPeers = new TreeSet<>(members);
    silentPeers.remove(nodeName);
    silentPeers.removeAll(getCountedPeers());
    String advice =
        isBlockedByEmptyDisks()
            ? " from a disk that is not empty; restore that disk, or send "
                + TRUST_REQUEST
                + " to this controller"
            : "";
    return "the controller abstains until %d of the controllers %s have answered%s"
        .formatted(countMissingAnswers(getCountedPeers()), silentPeers, advice);
  }

  /** Only a controller with a log requires a lost entry, since an empty log's vote cannot count. */
  private LogEntryId getRequiredEntry() {
    return hasSeenCommit ? max(minLastEntry, lostEntry) : minLastEntry;
  }

  private LogEntryId getBestPeerEntry() {
    return lastEntriesByPeer.values().stream().reduce(LogEntryId.NONE, VoteGuard::max);
  }

  private static LogEntryId max(LogEntryId first, LogEntryId second) {
    return first.compareTo(second) >= 0 ? first : second;
  }

  private Set<String> getCountedPeers() {
    return hasSeenCommit ? peersWithData : polledPeers;
  }

  private long countMissingAnswers(Set<String> peers) {
    int memberCount = members.size() + (members.contains(nodeName) ? 0 : 1);
    // Empty logs would found a new cluster, although a silent member may hold the existing one.
    int requiredCount = hasSeenLog ? getRequiredPeerCount(memberCount) : memberCount - 1;
    return requiredCount - peers.stream().filter(members::contains).count();
  }

  private static int getRequiredPeerCount(int memberCount) {
    int majority = memberCount / 2 + 1;
    return Math.min(memberCount - 1, memberCount - majority + 1);
  }

  /** The term and index of a Raft entry. Raft prefers the log whose last entry is greater. */
  public record LogEntryId(long term, long index) implements Comparable<LogEntryId> {
    /** The last entry of an empty log. */
    public static final LogEntryId NONE = new LogEntryId(0, -1);

    private static final Comparator<LogEntryId> ORDER =
        Comparator.comparingLong(LogEntryId::term).thenComparingLong(LogEntryId::index);

    public static LogEntryId fromStatus(ControllerStatus status) {
      return new LogEntryId(status.getLastLogTerm(), status.getLastLogIndex());
    }

    public static LogEntryId fromProto(RaftEntryId entry) {
      return new LogEntryId(entry.getTerm(), entry.getIndex());
    }

    public RaftEntryId toProto() {
      return RaftEntryId.newBuilder().setTerm(term).setIndex(index).build();
    }

    private boolean isEmptyLog() {
      return index < 0;
    }

    @Override
    public int compareTo(LogEntryId other) {
      return ORDER.compare(this, other);
    }
  }
}
