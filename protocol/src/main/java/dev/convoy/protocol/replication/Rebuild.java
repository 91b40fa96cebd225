package dev.convoy.protocol.replication;

import dev.convoy.model.AbandonedBranches;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.controller.following.AbandonedTails;
import dev.convoy.protocol.replication.log.Quorum;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import dev.convoy.protocol.replication.message.ReplicationEvent;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds a replacement beside a copy and then swaps the two. Meanwhile the copy stays readable, but
 * it neither takes records nor votes.
 *
 * <pre>
 * ordered by an upstream: store the shared prefix, or else import; download; compare marks; install
 * ordered in the cluster: download; install
 * salvage:                stage the intact files, or else download; in a repair, fetch what is
 *                         missing from any copy; replay the saved log; install
 * </pre>
 */
final class Rebuild {
  private final NodeContext node;
  private final ShardCopy copy;
  private final RebuildHost host;

  /** Null for a salvage. */
  private final @Nullable RebuildRequest request;

  private final long startAtNanos;

  /** The leader's incarnation at the request. A later one may lack what this rebuild imports. */
  private final long leaderIncarnation;

  private Phase phase = Phase.DELAYED;
  private boolean renewsLease = true;

  private enum Phase {
    /** Backs off after a failed rebuild. */
    DELAYED,
    STAGING,
    /** A restart prefers the newest copy on the disk, so this phase cannot be cancelled. */
    INSTALLING,
    ENDED
  }

  Rebuild(NodeContext node, ShardCopy copy, @Nullable RebuildRequest request, long startAtNanos) {
    this.node = node;
    this.copy = copy;
    this.host = node.host.createRebuildHost(copy.shardId);
    this.request = request;
    this.startAtNanos = startAtNanos;
    leaderIncarnation = getLeaderIncarnation();
  }

  void startIfDue() {
    if (phase != Phase.DELAYED || node.host.getNanoTime() - startAtNanos < 0) {
      return;
    }
    phase = Phase.STAGING;
    if (request == null) {
      copy.emitEvent(ReplicationEvent.Type.REBUILD, "salvaging the copy that was set aside");
      salvageCopy(copy.getPlacement().getTerm());
      return;
    }
    copy.emitEvent(
        ReplicationEvent.Type.REBUILD,
        (request.diverged() ? "the history diverged" : "the needed history is not retained")
            + "; the source's stored commit has end "
            + request.commit().getEnd());
    if (copy.getRole() instanceof Candidate candidate && candidate.mayDiscardDamagedCommit()) {
      restoreIntactStoredFiles(candidate, request.commit());
    } else if (request.remoteCluster() == null) {
      host.stageStoredCommit(continueWith(staged -> install(staged.copy())));
    } else {
      adoptUpstreamHistory(request.withAbandonedBranches(getAbandonedBranches()));
    }
  }

  /** Returns whether a backup should continue this rebuild under another primary. */
  boolean isUsefulInNextTerm() {
    return phase != Phase.DELAYED && (request == null || !request.diverged());
  }

  boolean isFromFormerUpstream() {
    String remoteCluster = request == null ? null : request.remoteCluster();
    return remoteCluster != null
        && !(remoteCluster.equals(copy.getIndex().getFollow().getRemoteCluster())
            && leaderIncarnation == getLeaderIncarnation());
  }

  /** Returns whether a follower's download depends on the history after its upstream's commit. */
  boolean needsLease() {
    return renewsLease
        && !isInstalling()
        && request != null
        && request.remoteCluster() != null
        && !request.diverged();
  }

  void stopRenewingLease() {
    renewsLease = false;
  }

  boolean isInstalling() {
    return phase == Phase.INSTALLING;
  }

  /** Returns false if the replacement is already being installed. */
  boolean tryCancel() {
    if (isInstalling()) {
      return false;
    }
    end();
    return true;
  }

  /** Tells {@code candidate} if nothing that is intact of {@code commit} would improve its log. */
  private void restoreIntactStoredFiles(Candidate candidate, StoredCommit commit) {
    host.stageIntactStoredFiles(
        continueWith(
            staged -> {
              long end = staged.copy().getEnd();
              if (end >= commit.getEnd()) {
                install(staged.copy());
                return;
              }
              readRequiredMarks(
                  marks -> {
                    if (end > copy.log.getEnd() && staged.marks().covers(marks)) {
                      install(staged.copy());
                    } else {
                      candidate.recordDamagedCommit(commit);
                      fail("the stored commit is intact only up to end " + end);
                    }
                  });
            }));
  }

  private void adoptUpstreamHistory(RebuildRequest upstreamRequest) {
    Runnable download =
        () ->
            host.stageStoredCommit(
                continueWith(
                    staged -> {
                      if (hasEnteredLaterEpoch(staged, upstreamRequest)) {
                        fail("the upstream has entered the later epoch " + staged.lastEpoch());
                      } else {
                        installUnlessTailIsLost(staged);
                      }
                    }));
    host.storeSharedPrefix(
        upstreamRequest,
        continueWith(
            isStored -> {
              if (isStored) {
                download.run();
              } else {
                copy.status.setImportIncarnation(leaderIncarnation);
                readRequiredMarks(
                    marks ->
                        host.importCommit(
                            upstreamRequest, marks, continueWith(_ -> download.run())));
              }
            }));
  }

  /**
   * Returns whether {@code staged} ends with a record that {@link FeedAdmission} would not serve.
   * The commit that the upstream named in this epoch is exempt: it may hold a joiner's epochs.
   */
  private boolean hasEnteredLaterEpoch(
      RebuildHost.StagedCommit staged, RebuildRequest upstreamRequest) {
    return staged.lastEpoch() > node.state.cluster().getEpoch()
        && staged.copy().getEnd() != upstreamRequest.commit().getEnd();
  }

  /**
   * What a copy holds above the replacement's marks may be the last trace of acknowledged writes.
   */
  private void installUnlessTailIsLost(RebuildHost.StagedCommit staged) {
    readRequiredMarks(
        marks -> {
          if (staged.marks().covers(marks)) {
            install(staged.copy());
          } else {
            fail(
                "the copy holds a tail: its marks "
                    + marks
                    + " exceed the replacement's "
                    + staged.marks());
          }
        });
  }

  private void readRequiredMarks(Consumer<HighWaterMarks> nextStep) {
    host.readReplacedMarks(
        continueWith(marks -> nextStep.accept(marks.removeBranches(getAbandonedBranches()))));
  }

  /** Only an upstream's history may replace a tail. */
  private AbandonedBranches getAbandonedBranches() {
    return request == null || request.remoteCluster() == null
        ? AbandonedBranches.NONE
        : AbandonedTails.getBranches(node.state.cluster());
  }

  private void salvageCopy(long term) {
    Consumer<RebuildHost.StagedCommit> replay =
        staged ->
            host.replaySavedLog(
                staged.copy(), continueWith(salvaged -> finishSalvage(salvaged, term)));
    boolean collectsRecords = CopyFailurePolicy.shouldCollectRecords(copy, node.state.cluster());
    UnaryOperator<Consumer<RebuildHost.StagedCommit>> extendBefore =
        nextStep ->
            collectsRecords
                ? _ -> host.extendStagedCommit(listHolderAddresses(), continueWith(nextStep))
                : nextStep;
    Consumer<String> fallBackToIntactFiles =
        cause -> {
          // An unreachable store may come back with more than the copies hold.
          Consumer<RebuildHost.StagedCommit> replayUnlessShorter =
              staged -> {
                if (staged.copy().getEnd() >= copy.getPlacement().getCommit().getEnd()) {
                  replay.accept(staged);
                } else {
                  fail(cause);
                }
              };
          if (collectsRecords) {
            host.stageIntactFiles(continueWith(extendBefore.apply(replayUnlessShorter)));
          } else {
            fail(cause);
          }
        };
    Consumer<RebuildHost.StagedCommit> extendAndReplay = extendBefore.apply(replay);
    host.stageIntactFiles(
        continueWith(
            intact -> {
              long intactEnd = Math.max(intact.copy().getEnd(), copy.log.getEnd());
              if (!CopyFailurePolicy.shouldSalvageFromStore(
                  copy.getPlacement(), copy.getIndex(), intactEnd)) {
                extendAndReplay.accept(intact);
                return;
              }
              host.stageIntactStoredFiles(
                  createCallback(
                      stored -> {
                        if (stored.copy().getEnd() > intact.copy().getEnd()) {
                          extendAndReplay.accept(stored);
                        } else {
                          host.stageIntactFiles(continueWith(extendAndReplay));
                        }
                      },
                      fallBackToIntactFiles));
            }));
  }

  /** This node comes first, because its own files belong to the history of its saved log. */
  private List<String> listHolderAddresses() {
    return Stream.concat(Stream.of(node.nodeName), Quorum.listHolders(copy.getPlacement()).stream())
        .distinct()
        .flatMap(holder -> Stream.ofNullable(node.state.nodes().get(holder)))
        .filter(NodeInfo::getAlive)
        .map(NodeInfo::getTransportAddress)
        .toList();
  }

  private void finishSalvage(RecoveredCopy salvaged, long term) {
    node.damagedShards.recordSalvage(copy.shardId, term);
    if (CopyFailurePolicy.shouldInstallSalvage(copy, salvaged.summarizeLog())) {
      install(salvaged);
    } else {
      end();
      copy.intake.finishRebuild(false);
    }
  }

  private void install(RecoveredCopy replacement) {
    phase = Phase.INSTALLING;
    host.install(
        continueWith(
            replacementHost -> {
              end();
              copy.intake.finishRebuild(false);
              if (copy.isClosed()) {
                replacementHost.delete();
              } else {
                copy.replaceWith(replacement, replacementHost, true);
                copy.host.delete();
              }
            }));
  }

  private long getLeaderIncarnation() {
    return node.state.cluster().getCatalog().getLatestBranch().getIncarnation();
  }

  private void end() {
    phase = Phase.ENDED;
    copy.status.setImportIncarnation(0);
    host.close();
  }

  private void fail(String cause) {
    end();
    copy.emitEvent(ReplicationEvent.Type.REBUILD_FAILURE, cause);
    copy.intake.finishRebuild(true);
  }

  private <T> RebuildHost.Callback<T> continueWith(Consumer<T> nextStep) {
    return createCallback(nextStep, this::fail);
  }

  private <T> RebuildHost.Callback<T> createCallback(
      Consumer<T> nextStep, Consumer<String> failureStep) {
    return new RebuildHost.Callback<>() {
      @Override
      public void onSuccess(T result) {
        runStep(() -> nextStep.accept(result));
      }

      @Override
      public void onFailure(String cause) {
        runStep(() -> failureStep.accept(cause));
      }
    };
  }

  private void runStep(Runnable step) {
    if (phase != Phase.ENDED) {
      node.runGuarded(() -> copy.handleEvent(step));
    }
  }
}
