package dev.convoy.server.rest;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Wildcards;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.Aliases;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.http.RestRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Resolves a target expression: comma-separated index names, stream names, aliases, {@code *}
 * wildcards, {@code -} exclusions and {@code _all}.
 *
 * <p>Privileges on a backing index are those on its stream, and an alias grants none. A wildcard
 * skips what the caller may not access; a concrete name fails with 403, whether or not it exists.
 */
public final class TargetResolver {
  /** The query parameters that the resolver reads. */
  public static final Set<String> PARAMETERS =
      Set.of("ignore_unavailable", "allow_no_indices", "expand_wildcards");

  private static final LoadingCache<Resource, List<String>> ALIAS_TARGETS =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(Aliases::listTargets);

  private TargetResolver() {}

  /** Resolves the {@code {target}} path parameter, which defaults to all indices. */
  public static List<IndexInfo> resolveIndices(ClusterState state, RestRequest request) {
    return resolveIndices(state, request, request.getParameter("target", "*"));
  }

  /** Returns distinct indices in expression order, with a stream's oldest index first. */
  public static List<IndexInfo> resolveIndices(
      ClusterState state, RestRequest request, String expression) {
    StreamInfo stream = state.streams().get(expression);
    if (stream != null) {
      request.checkAccess(expression);
      return listBackingIndices(state, stream);
    }
    Map<Long, IndexInfo> indices = new LinkedHashMap<>();
    for (String part : expression.split(",", -1)) {
      if (part.startsWith("-")) {
        expandWildcard(state, request, part.substring(1))
            .forEach(index -> indices.remove(index.getUuid()));
      } else {
        resolvePart(state, request, part).forEach(index -> indices.put(index.getUuid(), index));
      }
    }
    if (indices.isEmpty() && !request.getBoolean("allow_no_indices", true)) {
      throw ConvoyException.indexNotFound(expression);
    }
    return List.copyOf(indices.values());
  }

  public static List<Long> resolveUuids(ClusterState state, RestRequest request) {
    return resolveIndices(state, request).stream().map(IndexInfo::getUuid).toList();
  }

  /** Resolves the {@code {target}} path parameter to streams only. It defaults to all. */
  public static List<StreamInfo> resolveStreams(ClusterState state, RestRequest request) {
    Map<String, StreamInfo> streams = new TreeMap<>();
    for (String part : request.getParameter("target", "*").split(",", -1)) {
      List<StreamInfo> matches = findMatches(state.streams(), part.equals("_all") ? "*" : part);
      if (!isWildcard(part)) {
        request.checkAccess(part);
        if (matches.isEmpty()) {
          throw ConvoyException.indexNotFound(part);
        }
      }
      matches.forEach(stream -> streams.put(stream.getName(), stream));
    }
    streams.keySet().removeIf(request.permittedNames().negate());
    return List.copyOf(streams.values());
  }

  /** Returns a stream's indices, oldest first. */
  public static List<IndexInfo> listBackingIndices(ClusterState state, StreamInfo stream) {
    List<IndexInfo> indices = new ArrayList<>(stream.getIndexUuidsCount());
    for (int i = 0; i < stream.getIndexUuidsCount(); i++) {
      indices.add(Objects.requireNonNull(IndexLookup.findIndex(state, stream.getIndexUuids(i))));
    }
    return indices;
  }

  public static IndexInfo getWriteIndex(ClusterState state, StreamInfo stream) {
    long uuid = stream.getIndexUuids(stream.getIndexUuidsCount() - 1);
    return Objects.requireNonNull(state.indices().get(uuid));
  }

  public static boolean isWildcard(String part) {
    return part.contains("*") || part.equals("_all");
  }

  /** Returns the values whose key matches, reading only the range of the pattern's prefix. */
  private static <V> List<V> findMatches(SortedMap<String, V> valuesByName, String pattern) {
    int starIndex = pattern.indexOf('*');
    String prefix = starIndex < 0 ? pattern : pattern.substring(0, starIndex);
    return valuesByName.tailMap(prefix).entrySet().stream()
        .takeWhile(entry -> entry.getKey().startsWith(prefix))
        .filter(entry -> Wildcards.matches(pattern, entry.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  private static List<IndexInfo> resolvePart(ClusterState state, RestRequest request, String part) {
    if (isWildcard(part)) {
      return expandsOpenIndices(request)
          ? expandWildcard(state, request, part.equals("_all") ? "*" : part)
          : List.of();
    }
    StreamInfo stream = state.streams().get(part);
    IndexInfo index = stream == null ? state.indicesByName().get(part) : null;
    Resource alias =
        stream == null && index == null ? state.findResource(Resource.Kind.ALIAS, part) : null;
    if (alias != null) {
      // The error names only the alias, because the caller may not know its targets.
      if (!ALIAS_TARGETS.get(alias).stream().allMatch(request.permittedNames())) {
        throw RestErrors.createAccessError(request.route().privilege(), part);
      }
      // A follower that lacks one of the targets must not answer from the others.
      for (String target : ALIAS_TARGETS.get(alias)) {
        if (!state.streams().containsKey(target)
            && !state.indicesByName().containsKey(target)
            && !request.getBoolean("ignore_unavailable", false)) {
          throw ConvoyException.indexNotFound(target);
        }
      }
      return listAliasedIndices(state, alias);
    }
    request.checkAccess(index == null ? part : ClusterState.getAccessName(index));
    if (stream != null) {
      return listBackingIndices(state, stream);
    }
    if (index == null && !request.getBoolean("ignore_unavailable", false)) {
      throw ConvoyException.indexNotFound(part);
    }
    return index == null ? List.of() : List.of(index);
  }

  private static List<IndexInfo> expandWildcard(
      ClusterState state, RestRequest request, String pattern) {
    List<IndexInfo> indices = new ArrayList<>();
    for (StreamInfo stream : findMatches(state.streams(), pattern)) {
      indices.addAll(listBackingIndices(state, stream));
    }
    for (IndexInfo index : findMatches(state.indicesByName(), pattern)) {
      // Backing indices are hidden: their own names match only a pattern that starts with a dot.
      if (index.getStream().isEmpty() || pattern.startsWith(".")) {
        indices.add(index);
      }
    }
    for (Resource alias : state.listResources(Resource.Kind.ALIAS)) {
      if (Wildcards.matches(pattern, alias.getName())) {
        indices.addAll(listAliasedIndices(state, alias));
      }
    }
    indices.removeIf(index -> !request.permittedNames().test(ClusterState.getAccessName(index)));
    return indices;
  }

  private static List<IndexInfo> listAliasedIndices(ClusterState state, Resource alias) {
    List<IndexInfo> indices = new ArrayList<>();
    for (String target : ALIAS_TARGETS.get(alias)) {
      findMatches(state.streams(), target)
          .forEach(stream -> indices.addAll(listBackingIndices(state, stream)));
      indices.addAll(findMatches(state.indicesByName(), target));
    }
    return indices;
  }

  /** Every index is open, so other values of {@code expand_wildcards} select nothing. */
  private static boolean expandsOpenIndices(RestRequest request) {
    List<String> values = request.getList("expand_wildcards");
    if (!Set.of("all", "open", "closed", "hidden", "none").containsAll(values)) {
      throw ConvoyException.illegalArgument("invalid [expand_wildcards] value " + values);
    }
    return values.isEmpty() || values.contains("open") || values.contains("all");
  }
}
