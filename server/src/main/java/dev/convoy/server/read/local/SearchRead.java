package dev.convoy.server.read.local;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.FieldMentions;
import dev.convoy.index.search.FieldResolver;
import dev.convoy.index.search.IndexAliases;
import dev.convoy.index.search.PartialResult;
import dev.convoy.index.search.SearchExecution;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.transport.Action;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A search as one node runs it. Only a local read can be {@link #findFinalRead final}. */
public record SearchRead(SearchRequest request, boolean isFinal)
    implements ShardRead<PartialResult> {
  private static final int MAX_SHORT_WINDOW_SIZE = 100;

  public SearchRead(SearchRequest request) {
    this(request, false);
  }

  /** {@code indices} must include the newest index of each mapping of the target, oldest first. */
  public static SearchRead create(
      SearchRequest search, ClusterState state, List<IndexInfo> indices) {
    return new SearchRead(FieldResolver.resolveFields(addAliases(search, state), indices));
  }

  /** Returns {@code search} with the aliases that it may query. */
  public static SearchRequest addAliases(SearchRequest search, ClusterState state) {
    if (!mayQueryAliases(search, state)) {
      return search;
    }
    Map<String, List<String>> aliasesByTarget = new HashMap<>();
    for (Resource alias : state.listResources(Resource.Kind.ALIAS)) {
      for (String target : Aliases.listTargets(alias)) {
        aliasesByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(alias.getName());
      }
    }
    return search.withResolution(search.targetFields(), new IndexAliases(aliasesByTarget));
  }

  public static boolean mayQueryAliases(SearchRequest search, ClusterState state) {
    return IndexAliases.mayBeQueriedBy(search.body())
        && !state.listResources(Resource.Kind.ALIAS).isEmpty();
  }

  @Override
  public boolean mayReadPath(IndexInfo index, String path) {
    return FieldMentions.mayReadPath(request.body(), Mapping.parse(index.getMappingJson()), path);
  }

  @Override
  public boolean mayQueryAliases() {
    return IndexAliases.mayBeQueriedBy(request.body());
  }

  @Override
  public Action getAction() {
    return Action.SEARCH;
  }

  @Override
  public void writeTo(ByteWriter output) {
    request.writeTo(output);
  }

  @Override
  public boolean isShort() {
    return request.aggregations().isEmpty()
        && !request.body().has("highlight")
        && request.hits().getWindowSize() <= MAX_SHORT_WINDOW_SIZE;
  }

  @Override
  public @Nullable SearchRead findFinalRead() {
    return request.hits().from() > 0 || !request.aggregations().isEmpty()
        ? new SearchRead(request, true)
        : null;
  }

  @Override
  public List<ShardTarget> orderTargets(List<ShardTarget> targets) {
    return request.hits().favorsOldDocuments() ? targets.reversed() : targets;
  }

  @Override
  public PartialResult execute(ShardBatches shards, SearchBudget budget) {
    try (SearchBudget checkedBudget = budget.createChild(new RetiredTailCheck(shards, budget))) {
      var execution = new SearchExecution(request, checkedBudget, isFinal);
      shards.selectIdleShards(execution);
      for (int position = 0; ; ) {
        List<SearchExecution.Shard> opened = new ArrayList<>(shards.getBatch().size() - position);
        while (position < shards.getBatch().size()) {
          OpenShard shard = shards.getBatch().get(position++);
          opened.add(new SearchExecution.Shard(shard.index(), shard.getSnapshot()));
        }
        execution.searchShards(opened, shards.getTargetCount());
        shards.resumeDeferredShards(execution);
        if (shards.isLastBatch()) {
          break;
        }
        if (shards.isBatchFull()) {
          execution.releaseSnapshots();
          shards.openNextBatch();
          position = 0;
        } else {
          shards.extendBatch();
        }
      }
      PartialResult result = execution.finish();
      budget.adoptMemory(checkedBudget);
      return result;
    }
  }

  @Override
  public void writeResult(PartialResult result, ByteWriter output) {
    result.writeTo(output);
  }

  @Override
  public PartialResult readResult(ByteReader input) {
    return PartialResult.readFrom(input);
  }
}
