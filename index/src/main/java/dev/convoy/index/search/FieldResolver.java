package dev.convoy.index.search;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.mapping.Conversion;
import dev.convoy.index.mapping.DateFormat;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.CompilationAccount;
import dev.convoy.index.search.common.FieldDefinitions;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.ShardReadException;
import dev.convoy.index.search.hit.SortKey;
import dev.convoy.index.search.query.QuerySize;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Resolves the fields of a search once, on its coordinator, over all mappings of the target. Nodes
 * need the result because each sees only the mappings of its own shards.
 */
public final class FieldResolver {
  /**
   * Bounds the coordinator's work. Nodes compile the other mappings, within the search's budget.
   */
  private static final long MAX_COMPILED_BYTES = 64 << 20;

  private final List<Mapping> newestFirst;
  private final FieldDefinitions definitions;
  private final Set<String> resolvedNames = new HashSet<>();

  private FieldResolver(List<Mapping> newestFirst) {
    this.definitions = new FieldDefinitions(/* usesKeywordText= */ true);
    this.newestFirst = newestFirst;
  }

  /**
   * Returns {@code request} with the definitions of its fields, or itself if the indices have one
   * mapping. Throws a 400 for a part of the request that no mapping accepts.
   *
   * @param indices the target, with each stream's generations from the oldest to the newest
   */
  public static SearchRequest resolveFields(SearchRequest request, List<IndexInfo> indices) {
    for (IndexInfo index : indices) {
      if (!index.getMappingJson().equals(indices.getFirst().getMappingJson())) {
        return resolveMappings(
            request,
            indices.reversed().stream().map(IndexInfo::getMappingJson).distinct().toList());
      }
    }
    return request;
  }

  /** As {@link #resolveFields}, for the JSON of a target's distinct mappings. */
  public static SearchRequest resolveMappings(SearchRequest request, List<String> newestFirst) {
    if (newestFirst.size() < 2) {
      return request;
    }
    List<Mapping> mappings = new ArrayList<>(newestFirst.size());
    for (String json : newestFirst) {
      Mapping mapping = Mapping.parse(json);
      CompilationAccount.chargeSharedStep(mapping, mapping.estimateHeapBytes());
      mappings.add(mapping);
    }
    var resolver = new FieldResolver(mappings);
    resolver.resolveDateFormats();
    for (SortKey key : request.hits().sort()) {
      resolver.listDefinitions(key.field());
      resolver.listDefinitions(key.field() + Conversion.NanosDate.SUFFIX);
    }
    Stream.ofNullable(request.hits().collapseField()).forEach(resolver::listDefinitions);
    resolver.validateRequest(request);
    return request.withResolution(resolver.definitions, request.aliases());
  }

  /** Returns the mapping under which {@code snapshot} is searched. */
  public static Mapping getSearchMapping(IndexInfo index, ShardSnapshot snapshot) {
    return ShardReadException.attributeFailure(
        snapshot.getShardId(), () -> ShardLayout.getOrCreate(index, snapshot).getMapping(snapshot));
  }

  /** Returns the indices of {@code shardIds} in an order that {@link #resolveFields} accepts. */
  public static List<IndexInfo> listIndices(ClusterState state, Collection<ShardId> shardIds) {
    return shardIds.stream()
        .map(ShardId::indexUuid)
        .distinct()
        .flatMap(uuid -> Stream.ofNullable(state.indices().get(uuid)))
        .sorted(Comparator.comparing(IndexInfo::getName))
        .toList();
  }

  /**
   * Compiling may not reach a date field, because the compiled mappings lack it or are rejected
   * first. Its generations must still know each other's formats.
   */
  private void resolveDateFormats() {
    for (Mapping mapping : newestFirst) {
      for (MappedField field : mapping.listVisibleFields()) {
        if (field.type() == FieldType.DATE && !field.dateFormat().equals(DateFormat.DEFAULT)) {
          var _ = listDefinitions(field.name());
        }
      }
    }
  }

  /** Compiles until no mismatch is common to all mappings, which the newest usually settles. */
  private void validateRequest(SearchRequest request) {
    Map<String, ConvoyException> commonMismatches = null;
    ConvoyException firstRejection = null;
    long compiledBytes = 0;
    for (Mapping mapping : newestFirst) {
      if (compiledBytes > MAX_COMPILED_BYTES) {
        return;
      }
      var size = new QuerySize();
      var lookup = new FieldLookup(mapping, this::listDefinitions);
      try {
        var _ = SearchPlan.compile(request, lookup, size);
      } catch (ConvoyException rejection) {
        firstRejection = Objects.requireNonNullElse(firstRejection, rejection);
        continue;
      } finally {
        compiledBytes += size.getByteCount();
      }
      commonMismatches = Objects.requireNonNullElse(commonMismatches, lookup.getMismatches());
      commonMismatches.keySet().retainAll(lookup.getMismatches().keySet());
      if (commonMismatches.isEmpty()) {
        return;
      }
    }
    throw firstRejection != null
        ? firstRejection
        : Objects.requireNonNull(commonMismatches).values().iterator().next();
  }

  private List<MappedField> listDefinitions(String name) {
    if (resolvedNames.add(name)) {
      for (Mapping mapping : newestFirst) {
        MappedField field = mapping.findField(name);
        if (field != null && field.type() != FieldType.TEXT) {
          definitions.add(field);
        }
      }
    }
    return definitions.listDefinitions(name);
  }
}
