package dev.convoy.server.admin;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.convoy.model.Branch;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CopyRequest;
import dev.convoy.model.proto.CopyRequest.Operation;
import dev.convoy.model.proto.CopyResponse;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.server.admin.CopyReport.Role;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.TargetResolver;
import dev.convoy.server.runtime.Futures;
import dev.convoy.transport.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs an operation on every copy of some shards, with one request per node. */
public final class CopyClient {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAINTENANCE_TIMEOUT = Duration.ofHours(12);

  /** An operation on more shards is too long for an I/O thread. */
  static final int MAX_INLINE_SHARDS = 256;

  private static final Comparator<CopyReport> SHARD_ORDER =
      Comparator.comparing((CopyReport copy) -> copy.index().getName())
          .thenComparing(CopyReport::shardId);
  private static final Comparator<CopyReport> COPY_ORDER =
      Comparator.comparing(CopyReport::role).thenComparing(CopyReport::node);

  private final MetadataService metadata;
  private final NodeClient nodes;
  private final Executor listingExecutor;

  public CopyClient(MetadataService metadata, NodeClient nodes, Executor listingExecutor) {
    this.listingExecutor = listingExecutor;
    this.metadata = metadata;
    this.nodes = nodes;
  }

  /**
   * Makes one attempt to bring every copy to {@code token}, in which position 0 stands for all that
   * the shard has committed. Reports errors as {@link #run}.
   */
  public CompletableFuture<List<CopyReport>> waitUntilApplied(CheckpointToken token) {
    Map<ShardId, Long> unknownEnds = new HashMap<>(token.committedEnds());
    unknownEnds.values().removeIf(end -> end != 0);
    return run(Operation.READ_STATE, unknownEnds)
        .thenCompose(
            states -> {
              Map<ShardId, Long> ends = new HashMap<>(token.committedEnds());
              ends.putAll(getCommittedEnds(states));
              // A copy that gave no state may know of a later end.
              return waitUntilApplied(token, ends)
                  .thenApply(
                      reports ->
                          Stream.concat(
                                  reports.stream(), states.stream().filter(CopyReport::hasFailed))
                              .toList());
            });
  }

  /**
   * Makes one attempt to bring every copy of {@code indices} to all that its shard has committed,
   * and another for each shard that has got a new copy meanwhile. A copy can have several reports.
   */
  public CompletableFuture<List<CopyReport>> waitUntilCommittedIsApplied(List<IndexInfo> indices) {
    return waitUntilCommittedIsApplied(mapShards(indices, 0));
  }

  private CompletableFuture<List<CopyReport>> waitUntilCommittedIsApplied(
      Map<ShardId, Long> unknownEnds) {
    return waitUntilApplied(new CheckpointToken(CheckpointToken.NO_EPOCH, unknownEnds))
        .thenComposeAsync(
            reports -> {
              Set<List<Object>> askedCopies =
                  reports.stream().map(CopyReport::getKey).collect(Collectors.toSet());
              ClusterState state = metadata.getState();
              Map<ShardId, Long> changedShards = new HashMap<>(unknownEnds);
              changedShards
                  .keySet()
                  .removeIf(
                      shardId ->
                          listCopies(state, shardId).stream()
                              .allMatch(copy -> askedCopies.contains(copy.getKey())));
              return changedShards.isEmpty()
                  ? CompletableFuture.completedFuture(reports)
                  : waitUntilCommittedIsApplied(changedShards)
                      .thenApply(later -> Stream.concat(reports.stream(), later.stream()).toList());
            },
            selectExecutor(unknownEnds.size()));
  }

  /** Returns the highest committed end that any of {@code reports} has for each shard. */
  public static Map<ShardId, Long> getCommittedEnds(List<CopyReport> reports) {
    Map<ShardId, Long> ends = new HashMap<>();
    reports.forEach(
        copy -> ends.merge(copy.shardId(), copy.status().getKnownCommittedEnd(), Math::max));
    return ends;
  }

  private CompletableFuture<List<CopyReport>> waitUntilApplied(
      CheckpointToken token, Map<ShardId, Long> ends) {
    ClusterState state = metadata.getState();
    Set<Branch> ownBranches = Set.of(Branch.of(state.cluster(), 0));
    return sendRequests(
        Operation.WAIT_UNTIL_APPLIED,
        ends,
        shardId -> {
          // A position identifies a write only in the branch that this cluster writes. A follower's
          // forked log reaches it with other records, as does a log after a promotion or unfollow.
          IndexInfo index = state.indices().get(shardId.indexUuid());
          HighWaterMarks marks = token.marks().get(shardId);
          return index != null
                  && marks != null
                  && (index.hasFollow() || !marks.getEnds().keySet().equals(ownBranches))
              ? ByteString.copyFrom(marks.toBytes())
              : ByteString.EMPTY;
        });
  }

  /** Runs on the shards of the request's target. */
  public CompletableFuture<List<CopyReport>> run(Operation operation, RestRequest request) {
    return run(operation, TargetResolver.resolveIndices(metadata.getState(), request), 0);
  }

  public CompletableFuture<List<CopyReport>> run(
      Operation operation, List<IndexInfo> indices, long argument) {
    return run(operation, mapShards(indices, argument));
  }

  private static Map<ShardId, Long> mapShards(List<IndexInfo> indices, long argument) {
    Map<ShardId, Long> argumentsByShard = new HashMap<>();
    for (IndexInfo index : indices) {
      for (int shard = 0; shard < index.getShardCount(); shard++) {
        argumentsByShard.put(new ShardId(index.getUuid(), shard), argument);
      }
    }
    return argumentsByShard;
  }

  /**
   * The report of a copy that did not answer holds the error. Fails only with a 429, if the
   * operation has over {@link #MAX_INLINE_SHARDS} shards and too many such requests wait.
   */
  public CompletableFuture<List<CopyReport>> run(
      Operation operation, Map<ShardId, Long> argumentsByShard) {
    return sendRequests(operation, argumentsByShard, _ -> ByteString.EMPTY);
  }

  private CompletableFuture<List<CopyReport>> sendRequests(
      Operation operation,
      Map<ShardId, Long> argumentsByShard,
      Function<ShardId, ByteString> marksEncoder) {
    Executor executor = selectExecutor(argumentsByShard.size());
    return CompletableFuture.completedFuture(metadata.getState())
        .thenApplyAsync(
            state -> listCopiesInOrder(state, operation, argumentsByShard.keySet()), executor)
        .thenCompose(
            copies -> {
              Map<String, NodeRequest> requests = new HashMap<>();
              for (int position = 0; position < copies.size(); position++) {
                ShardId shardId = copies.get(position).shardId();
                NodeRequest request =
                    requests.computeIfAbsent(copies.get(position).node(), NodeRequest::new);
                request.positions.add(position);
                request.message.addTargets(
                    CopyRequest.Target.newBuilder()
                        .setKey(shardId.toKey())
                        .setArgument(requireNonNull(argumentsByShard.get(shardId)))
                        .setMarks(marksEncoder.apply(shardId)));
              }
              return Futures.collectResults(
                      requests.values().stream()
                          .map(request -> sendRequest(operation, request))
                          .toList())
                  .thenApplyAsync(responses -> addStatuses(copies, responses), executor);
            });
  }

  /** Returns the executor for work that takes time in {@code shardCount}. */
  Executor selectExecutor(int shardCount) {
    return shardCount > MAX_INLINE_SHARDS ? listingExecutor : Runnable::run;
  }

  private static List<CopyReport> listCopiesInOrder(
      ClusterState state, Operation operation, Set<ShardId> shardIds) {
    return shardIds.stream()
        .map(shardId -> listCopies(state, shardId))
        .filter(copies -> !copies.isEmpty())
        .sorted(Comparator.comparing(List::getFirst, SHARD_ORDER))
        .map(
            copies ->
                operation == Operation.READ_ERASURE ? addOtherDataNodes(state, copies) : copies)
        .flatMap(copies -> copies.stream().sorted(COPY_ORDER))
        .toList();
  }

  private static List<CopyReport> addStatuses(
      List<CopyReport> copies, List<NodeResponse> responses) {
    List<CopyReport> reports = new ArrayList<>(copies);
    for (NodeResponse response : responses) {
      for (int index = 0; index < response.positions.size(); index++) {
        int position = response.positions.get(index);
        reports.set(position, copies.get(position).withStatus(response.statuses.get(index)));
      }
    }
    return Collections.unmodifiableList(reports);
  }

  /** Returns what each data node has left of deleted indices. A silent node may have any file. */
  public CompletableFuture<List<Map.Entry<String, CopyResponse>>> readDeletedShards() {
    byte[] payload =
        CopyRequest.newBuilder().setOperation(Operation.READ_ERASURE).build().toByteArray();
    CopyResponse fallback = CopyResponse.newBuilder().setHasDeletedShardFiles(true).build();
    return Futures.collectResults(
        metadata.getState().nodes().values().stream()
            .filter(NodeInfo::getHoldsData)
            .map(NodeInfo::getName)
            .map(
                node ->
                    nodes
                        .request(node, Action.SHARD_ADMIN, payload, READ_TIMEOUT)
                        .thenApply(response -> NodeClient.parse(CopyResponse.parser(), response))
                        .exceptionally(_ -> fallback)
                        .thenApply(response -> Map.entry(node, response)))
            .toList());
  }

  static List<CopyReport> listCopies(ClusterState state, ShardId shardId) {
    IndexInfo index = state.indices().get(shardId.indexUuid());
    ShardPlacement placement = state.shards().get(shardId);
    if (index == null || placement == null) {
      return List.of();
    }
    Map<String, Role> rolesByNode = new LinkedHashMap<>();
    placement.getSearchReplicasList().forEach(node -> rolesByNode.put(node, Role.SEARCH));
    placement.getLearnersList().forEach(node -> rolesByNode.put(node, Role.LEARNER));
    placement.getOutgoingVotersList().forEach(node -> rolesByNode.put(node, Role.BACKUP));
    placement.getVotersList().forEach(node -> rolesByNode.put(node, Role.BACKUP));
    rolesByNode.replace(placement.getPrimary(), Role.PRIMARY);
    List<CopyReport> copies = new ArrayList<>();
    rolesByNode.forEach(
        (node, role) ->
            copies.add(
                new CopyReport(index, shardId, node, role, CopyStatus.getDefaultInstance())));
    return copies;
  }

  private static List<CopyReport> addOtherDataNodes(ClusterState state, List<CopyReport> copies) {
    List<CopyReport> reports = new ArrayList<>(copies);
    for (NodeInfo node : state.nodes().values()) {
      if (node.getHoldsData()
          && copies.stream().noneMatch(copy -> copy.node().equals(node.getName()))) {
        CopyReport first = copies.getFirst();
        reports.add(
            new CopyReport(
                first.index(), first.shardId(), node.getName(), Role.NONE, first.status()));
      }
    }
    return reports;
  }

  private CompletableFuture<NodeResponse> sendRequest(Operation operation, NodeRequest request) {
    Duration timeout =
        switch (operation) {
          case WAIT_UNTIL_APPLIED -> CopyService.APPLY_TIMEOUT.plus(READ_TIMEOUT);
          case FLUSH, FORCE_MERGE, FORCE_COMPACTION, FINISH_COMPACTION -> MAINTENANCE_TIMEOUT;
          default -> READ_TIMEOUT;
        };
    byte[] payload = request.message.setOperation(operation).build().toByteArray();

    return nodes
        .request(request.node, Action.SHARD_ADMIN, payload, timeout)
        .thenApply(response -> NodeClient.parse(CopyResponse.parser(), response).getCopiesList())
        .exceptionally(
            failure ->
                Collections.nCopies(request.positions.size(), CopyService.describeFailure(failure)))
        .thenApply(statuses -> new NodeResponse(request.positions, statuses));
  }

  private record NodeResponse(List<Integer> positions, List<CopyStatus> statuses) {}

  /** {@code positions} has the index of each target in the list of all reports. */
  private record NodeRequest(String node, List<Integer> positions, CopyRequest.Builder message) {
    NodeRequest(String node) {
      this(node, new ArrayList<>(), CopyRequest.newBuilder());
    }
  }
}
