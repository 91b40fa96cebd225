package dev.convoy.protocol.write;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteErrors;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.protocol.request.LeaseRenewer;
import dev.convoy.protocol.request.RequestLeases;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the items that a follower refused as read-only to its leader cluster, in consecutive parts
 * and one part at a time, which keeps their order. Not thread-safe.
 *
 * <p>An item makes one hop and is never sent again once it may have arrived, because the leader
 * could not recognize the repetition. A part without an answer fails once its {@linkplain
 * RequestLeases lease} has ended.
 */
public final class ForwardedWrite {
  private static final int MAX_ITEMS_PER_PART = 10_000;

  /** How long a former leader may take to say what became of a part. */
  private static final Duration LAST_ANSWER_TIMEOUT = Duration.ofSeconds(3);

  private final Host host;
  private final long maxPartBytes;
  private final CheckpointToken.Builder token;
  private final Consumer<CheckpointToken> completion;
  private List<BulkItem> part = List.of();
  private List<BulkItem> remainingItems;

  /** The unanswered request, unless its leader was replaced. */
  private @Nullable Attempt currentAttempt;

  /** The follower's node. It runs the callbacks of one write one at a time. */
  public interface Host extends LeaseRenewer.Sender {
    ClusterState getState();

    int drawRandomInt();

    RequestLeases getLeases();

    /** Returns how long {@link #sendToLeader} waits for a response. */
    Duration getResponseTimeout();

    /**
     * Delivers {@code request} at most once, and leaves its items unchanged. The clock reading in
     * the answer goes to {@link #getLeases} first.
     */
    void sendToLeader(
        String address, Request request, LeaseGrant lease, Consumer<Response> callback);

    /** Runs {@code items} in this cluster, without forwarding. */
    void writeLocally(List<BulkItem> items, Consumer<Response> callback);

    void scheduleTask(Duration delay, Runnable task);
  }

  /**
   * Items for the cluster {@code leaderUuid}, which the sender knows as leader of {@code epoch}.
   */
  public record Request(String leaderUuid, long epoch, List<BulkItem> items) {
    /** The sender may have heard of the receiver's promotion before the receiving node. */
    public boolean isEpochKnown(ClusterState receiver) {
      return receiver.cluster().getEpoch() >= epoch;
    }

    /**
     * Call it before {@code receiver} runs the items, which it must not forward. Throws a 503 in
     * another cluster than the named one, and fails the items in a former leader.
     */
    public void admitItems(ClusterInfo receiver) {
      if (leaderUuid.isEmpty() || !receiver.getUuid().equals(leaderUuid)) {
        throw new ConvoyException(
            ErrorCode.NO_WRITABLE_LEADER,
            "its address belongs to cluster UUID [%s], not [%s]"
                .formatted(receiver.getUuid(), leaderUuid));
      }
      // A name that the catalog lacks must not become a local index of a former leader.
      if (!Leadership.isLeader(receiver)) {
        items.forEach(item -> item.fail(Following.createWriteError(receiver, item.getTarget())));
      }
    }
  }

  /** The outcome of a whole request. */
  public sealed interface Response {}

  /** {@code items} have their results, in the order of the request. */
  public record Answered(List<BulkItem> items, CheckpointToken token) implements Response {}

  /** The receiver refused the request or failed. */
  public record Failed(ConvoyException error) implements Response {}

  /** No answer arrived. */
  public record Lost(String reason, boolean possiblyDelivered) implements Response {}

  /**
   * Creates the forwarding of {@code items}, a result of {@link #listForwardedItems}.
   *
   * @param completion gets a token that covers {@code localToken} and every result
   */
  public ForwardedWrite(
      Host host,
      List<BulkItem> items,
      long maxPartBytes,
      CheckpointToken localToken,
      Consumer<CheckpointToken> completion) {
    this.host = host;
    this.remainingItems = items;
    this.maxPartBytes = maxPartBytes;
    this.completion = completion;
    token = new CheckpointToken.Builder(localToken.epoch());
    token.addToken(localToken);
  }

  public static boolean isEnabled(ClusterInfo cluster) {
    return ClusterSettings.areFollowerWritesForwarded(cluster);
  }

  /** Returns the items to forward, out of those that {@code cluster} has run itself. */
  public static List<BulkItem> listForwardedItems(ClusterInfo cluster, List<BulkItem> items) {
    List<BulkItem> refused = listReadOnlyItems(items);
    if (refused.isEmpty() || !isEnabled(cluster)) {
      return List.of();
    }

    return refused;
  }

  /**
   * Returns whether a current catalog may lack an index of {@code token} because a failover came
   * before its creation arrived. Otherwise an absent index was deleted or is not followed.
   */
  public static boolean mayLackIndexAfterFailover(ClusterState state, CheckpointToken token) {
    ClusterInfo cluster = state.cluster();
    return token.epoch() != cluster.getEpoch()
        && token.committedEnds().keySet().stream()
            .map(ShardId::indexUuid)
            .anyMatch(uuid -> uuid != BulkItem.ANY_INDEX && state.findIndex(uuid) == null)
        && token.indexOrigins().stream()
            .anyMatch(
                origin ->
                    origin.getVersion() != 0
                        && !CatalogMarks.covers(cluster.getCatalog().getSeenVersionsMap(), origin));
  }

  public void start() {
    sendNextPart();
  }

  /**
   * Call it for each new state, and about ten times a second. A dark leader answers nothing, so its
   * replacement ends the wait.
   */
  public void checkProgress() {
    Attempt attempt = currentAttempt;
    if (attempt != null && attempt.request.epoch != host.getState().cluster().getEpoch()) {
      currentAttempt = null;
      attempt.renewer.stop();
      host.scheduleTask(
          LAST_ANSWER_TIMEOUT, () -> attempt.handleResponse(new Lost("it was replaced", true)));
    } else if (attempt != null) {
      attempt.renewer.renewIfDue();
    }
  }

  /** These items passed the access check, and are known not to be stored. */
  private static List<BulkItem> listReadOnlyItems(List<BulkItem> items) {
    return items.stream().filter(item -> item.hasFailedWith(ErrorCode.FOLLOWER_READ_ONLY)).toList();
  }

  private void sendNextPart() {
    if (remainingItems.isEmpty()) {
      completion.accept(token.build());
      return;
    }
    part = remainingItems.subList(0, measurePart());
    remainingItems = remainingItems.subList(part.size(), remainingItems.size());
    ClusterState state = host.getState();
    ClusterInfo cluster = state.cluster();
    List<String> addresses = listLeaderAddresses(state, part.getFirst().getTarget());
    if (addresses.isEmpty()) {
      failItems(createLeaderError("no address of it is known"), false);
    } else {
      part.forEach(item -> item.setForwardedTo(cluster.getLeader()));
      sendRequest(
          new Request(Leadership.getLeaderUuid(cluster), cluster.getEpoch(), part), addresses);
    }
  }

  private void sendRequest(Request request, List<String> addresses) {
    var attempt =
        new Attempt(request, addresses.getFirst(), addresses.subList(1, addresses.size()));
    currentAttempt = attempt;
    host.sendToLeader(
        addresses.getFirst(), request, attempt.lease.getGrant(), attempt::handleResponse);
    checkProgress();
  }

  /** A switchover ends with the former leader refusing the writes that waited there. */
  private void writeRefusedItemsLocally() {
    part = listReadOnlyItems(part);
    if (part.isEmpty()) {
      sendNextPart();
      return;
    }
    part.forEach(BulkItem::clearResult);
    host.writeLocally(part, response -> applyResponse(response, this::failRefusedItems));
  }

  private void failRefusedItems() {
    ConvoyException error = createLeaderError("it no longer leads");
    listReadOnlyItems(part).forEach(item -> item.fail(error));
    failSuccessorsOfPart();
    sendNextPart();
  }

  private void failSuccessorsOfPart() {
    var order = new ItemOrder(host.getState());
    order.addResults(part);
    if (order.hasFailures()) {
      remainingItems = order.failSuccessors(remainingItems);
    }
  }

  private void applyResponse(Response response, Runnable onAnswer) {
    switch (response) {
      case Answered answer -> {
        copyResults(answer.items);
        token.addToken(answer.token);
        failSuccessorsOfPart();
        onAnswer.run();
      }
      case Failed(ConvoyException error) when !error.isServerFailure() -> failItems(error, false);
      case Failed(ConvoyException error) ->
          failItems(createLeaderError(error.getReason()), isOutcomeUnknown(response));
      case Lost lost -> failItems(createLeaderError(lost.reason), isOutcomeUnknown(response));
    }
  }

  private static boolean isOutcomeUnknown(Response response) {
    return switch (response) {
      case Answered _ -> false;
      case Failed(ConvoyException error) ->
          error.isServerFailure() && !error.hasCode(ErrorCode.NO_WRITABLE_LEADER);
      case Lost lost -> lost.possiblyDelivered;
    };
  }

  /** Also binds the later items of an alias to the member that the leader chose for this part. */
  private void copyResults(List<BulkItem> answeredItems) {
    Map<String, String> membersByAlias = new HashMap<>();
    for (int i = 0; i < part.size(); i++) {
      BulkItem answered = answeredItems.get(i);
      BulkItem item = part.get(i);
      if (answered.isAliasMember() && !item.isAliasMember()) {
        membersByAlias.put(item.getTarget(), answered.getTarget());
        item.resolveAlias(answered.getTarget());
      }
      item.complete(requireNonNull(answered.getResult()), answered.getDestination());
    }
    for (BulkItem item : remainingItems) {
      String member = membersByAlias.get(item.getTarget());
      if (member != null
          && item.getIndexUuid() == BulkItem.ANY_INDEX
          && !item.hasRequirement(TargetRequirement.DATA_STREAM)) {
        item.resolveAlias(member);
      }
    }
  }

  /** Later parts are not sent, because they could overtake this one. */
  private void failItems(ConvoyException error, boolean mayPartBeStored) {
    ConvoyException partError = mayPartBeStored ? WriteErrors.createUnknownOutcome(error) : error;
    part.forEach(item -> item.fail(partError));
    remainingItems.forEach(item -> item.fail(error));
    remainingItems = List.of();
    sendNextPart();
  }

  /** A primary of {@code target} comes first, which spreads the load and can save a hop there. */
  private List<String> listLeaderAddresses(ClusterState state, String target) {
    String leader = state.cluster().getLeader();
    List<String> addresses =
        new ArrayList<>(
            ClusterSettings.getRemoteSeeds(state.cluster()).getOrDefault(leader, List.of()));
    Collections.rotate(addresses, host.drawRandomInt());
    StreamInfo stream = state.streams().get(target);
    IndexInfo index =
        stream == null
            ? state.indicesByName().get(target)
            : state.indices().get(stream.getIndexUuidsList().getLast());
    ShardPlacement shard =
        index == null ? null : state.shards().get(new ShardId(index.getUuid(), 0));
    if (shard != null && shard.getUpstream().getCluster().equals(leader)) {
      addresses.remove(shard.getUpstream().getTransportAddress());
      addresses.addFirst(shard.getUpstream().getTransportAddress());
    }
    return addresses;
  }

  private int measurePart() {
    int maxCount = Math.min(remainingItems.size(), MAX_ITEMS_PER_PART);
    long byteCount = 0;
    for (int count = 0; count < maxCount; count++) {
      byteCount += remainingItems.get(count).getWrite().sourceLength();
      if (byteCount > maxPartBytes) {
        return Math.max(1, count);
      }
    }
    return maxCount;
  }

  public static ConvoyException createLeaderError(String cause) {
    return new ConvoyException(
        ErrorCode.NO_WRITABLE_LEADER,
        "the leader cluster did not confirm the forwarded write: " + cause);
  }

  /** One request to one address. Only its first response counts. */
  private final class Attempt {
    final Request request;
    final RequestLeases.Lease lease;
    final LeaseRenewer renewer;
    private final List<String> otherAddresses;
    private boolean hasResponse;

    Attempt(Request request, String address, List<String> otherAddresses) {
      this.request = request;
      this.otherAddresses = otherAddresses;
      lease =
          host.getLeases()
              .grantLease(
                  RequestLeases.Kind.LEADER_WRITE, address, host.getResponseTimeout(), null);
      renewer = new LeaseRenewer(lease, host);
    }

    void handleResponse(Response response) {
      if (hasResponse) {
        return;
      }
      hasResponse = true;
      currentAttempt = null;
      renewer.stop();
      if (response instanceof Answered) {
        lease.recordResponse();
      }
      if (response instanceof Lost lost && !lost.possiblyDelivered && !otherAddresses.isEmpty()) {
        sendRequest(request, otherAddresses);
      } else {
        applyOnceFinal(response);
      }
    }

    private void applyOnceFinal(Response response) {
      long waitNanos = isOutcomeUnknown(response) ? lease.getRemainingNanos() : 0;
      if (waitNanos > 0) {
        host.scheduleTask(Duration.ofNanos(waitNanos), () -> applyOnceFinal(response));
      } else {
        applyResponse(response, ForwardedWrite.this::writeRefusedItemsLocally);
      }
    }
  }
}
