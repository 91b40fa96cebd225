package dev.convoy.server.rest;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.NameExpression;
import dev.convoy.model.Wildcards;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a {@link NameExpression} to the indices or streams of a cluster state.
 *
 * <p>Privileges on a backing index are those on its stream, and an alias grants none. A wildcard
 * skips what the caller may not access; a concrete name fails with 403, whether or not it exists.
 */
public final class TargetResolver {
  /**
   * The query parameters that the resolver reads.
   *
   * <p>No index is throttled, so {@code ignore_throttled} has no effect.
   */
  public static final Set<String> PARAMETERS =
      Set.of("ignore_unavailable", "allow_no_indices", "expand_wildcards", "ignore_throttled");

  private static final LoadingCache<Resource, List<String>> ALIAS_TARGETS =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(Aliases::listTargets);

  /** The route of the requests of {@link #resolveAsAdmin}, which no router dispatches. */
  private static final Route ADMIN_ROUTE =
      new Route(
          "GET",
          "/",
          Privilege.ADMIN,
          PARAMETERS,
          false,
          _ -> CompletableFuture.completedFuture(RestResponse.ofAcknowledgement()));

  private TargetResolver() {}

  /** Resolves the {@code {target}} path parameter, which defaults to all indices. */
  public static List<IndexInfo> resolveIndices(ClusterState state, RestRequest request) {
    List<IndexInfo> indices = resolveIndices(state, request, request.getParameter("target", "*"));
    int shardCount = 0;
    for (IndexInfo index : indices) {
      shardCount += index.getShardCount();
    }
    request.context().reserveTargets(shardCount);
    return indices;
  }

  public static List<IndexInfo> resolveWithHiddenIndices(ClusterState state, RestRequest request) {
    List<IndexInfo> indices = new ArrayList<>();
    for (IndexInfo index : resolveIndices(state, request)) {
      indices.add(index);
      index.getMergedUuidsList().stream()
          .map(state.indices()::get)
          .filter(Objects::nonNull)
          .forEach(indices::add);
    }
    return indices;
  }

  /** Returns distinct indices in expression order, with a stream's oldest index first. */
  public static List<IndexInfo> resolveIndices(
      ClusterState state, RestRequest request, String expression) {
    return resolveIndices(state, request, expression, stream -> listBackingIndices(state, stream));
  }

  /** Returns what a search of {@code expression} reads if its caller may access every name. */
  public static List<IndexInfo> resolveAsAdmin(
      ClusterState state, String expression, boolean ignoresUnavailable) {
    var request =
        new RestRequest(
            ADMIN_ROUTE,
            Map.of("ignore_unavailable", Boolean.toString(ignoresUnavailable)),
            new byte[0],
            _ -> true,
            0);
    return resolveIndices(state, request, expression);
  }

  private static List<IndexInfo> resolveIndices(
      ClusterState state,
      RestRequest request,
      String expression,
      Function<StreamInfo, List<IndexInfo>> streamExpander) {
    StreamInfo stream = state.streams().get(expression);
    if (stream != null) {
      request.checkAccess(expression);
      return streamExpander.apply(stream);
    }
    Map<Long, IndexInfo> indices = new LinkedHashMap<>();
    Set<String> missingTargets = new TreeSet<>();
    WildcardScope scope = WildcardScope.parse(request);
    for (NameExpression.Part part : NameExpression.parse(expression).parts()) {
      if (part.isExclusion()) {
        expandPattern(state, request, part, scope, streamExpander)
            .forEach(index -> indices.remove(index.getUuid()));
        missingTargets.removeIf(part::matches);
        listAliasTargets(state, part).forEach(missingTargets::remove);
      } else if (scope != WildcardScope.NONE || !part.isWildcard()) {
        resolvePart(state, request, part, scope, streamExpander)
            .forEach(index -> indices.put(index.getUuid(), index));
        listAliasTargets(state, part, (alias, target) -> !Aliases.hasTarget(state, alias, target))
            .stream()
            .filter(target -> !part.matches(target))
            .filter(request.permittedNames())
            .forEach(missingTargets::add);
      }
    }
    // A follower that lacks a target of an alias must not answer from the other targets.
    missingTargets.forEach(target -> checkIgnorable(request, target));
    checkMatched(request, indices.values(), expression);
    return List.copyOf(indices.values());
  }

  /**
   * Like {@link #resolveIndices(ClusterState, RestRequest)}, but a write index stands for its whole
   * stream. Returns null if the target selects or excludes backing indices by their own names.
   */
  public static @Nullable List<IndexInfo> resolveWholeTargets(
      ClusterState state, RestRequest request) {
    String expression = request.getParameter("target", "*");
    return !state.streams().containsKey(expression) && namesBackingIndex(state, request, expression)
        ? null
        : resolveIndices(
            state, request, expression, stream -> List.of(getWriteIndex(state, stream)));
  }

  /** Resolves the target of a change, which by default must match some index. */
  public static List<Long> resolveUuids(ClusterState state, RestRequest request) {
    List<IndexInfo> indices = resolveIndices(state, request);
    if (indices.isEmpty() && !request.getBoolean("allow_no_indices", false)) {
      throw ConvoyException.indexNotFound(request.getParameter("target", "*"));
    }
    return indices.stream().map(IndexInfo::getUuid).toList();
  }

  /** Resolves the {@code {target}} path parameter to streams only. It defaults to all. */
  public static List<StreamInfo> resolveStreams(ClusterState state, RestRequest request) {
    return resolveOwnNames(
            state, request, request.getParameter("target", "*"), state.streams()::containsKey)
        .stream()
        .map(name -> Objects.requireNonNull(state.streams().get(name)))
        .toList();
  }

  /**
   * Returns the sorted names of the streams and indices that {@code expression} selects by their
   * own names. Neither an alias nor a stream stands for its indices here.
   *
   * @param isApplicable whether the request can act on the existing stream or index of a name
   */
  public static List<String> resolveOwnNames(
      ClusterState state, RestRequest request, String expression, Predicate<String> isApplicable) {
    Set<String> names = new TreeSet<>();
    WildcardScope scope = WildcardScope.parse(request);
    for (NameExpression.Part part : NameExpression.parse(expression).parts()) {
      if (part.isExclusion()) {
        names.removeIf(name -> part.matches(name) || part.matches(getAccessName(state, name)));
        listPresentTargets(state, part).forEach(names::remove);
      } else if (!part.isWildcard()) {
        if (checkOwnName(state, request, part.pattern(), isApplicable)) {
          names.add(part.pattern());
        }
      } else if (scope != WildcardScope.NONE) {
        List<String> matches =
            Stream.concat(
                    findMatches(state.streams(), part.pattern()).stream().map(StreamInfo::getName),
                    findIndices(state, part, scope).stream().map(IndexInfo::getName))
                .filter(isApplicable)
                .filter(name -> request.permittedNames().test(getAccessName(state, name)))
                .toList();
        checkMatched(request, matches, part.pattern());
        names.addAll(matches);
      }
    }
    return List.copyOf(names);
  }

  /** Like {@link #resolveOwnNames} for the target, but skips a name that is missing or an alias. */
  public static List<String> listOwnNames(ClusterState state, RestRequest request) {
    NameExpression expression = NameExpression.parse(request.getParameter("target"));
    WildcardScope scope = WildcardScope.parse(request);
    return expression.parts().stream()
        .filter(part -> !part.isExclusion() && (scope != WildcardScope.NONE || !part.isWildcard()))
        .flatMap(
            part ->
                Stream.concat(
                    findMatches(state.streams(), part.pattern()).stream().map(StreamInfo::getName),
                    findIndices(state, part, scope).stream().map(IndexInfo::getName)))
        .filter(expression::selects)
        .filter(name -> request.permittedNames().test(getAccessName(state, name)))
        .distinct()
        .sorted()
        .toList();
  }

  /** Fails if the target of a deletion has a wildcard that the cluster's settings do not allow. */
  public static void checkDeletionTarget(ClusterState state, RestRequest request) {
    String target = request.getParameter("target");
    if (NameExpression.parse(target).selectsByWildcard()
        && !ClusterSettings.isWildcardDeletionAllowed(state.cluster())) {
      throw ConvoyException.illegalArgument(
          "Wildcard expressions or all indices are not allowed: name each target of [%s], or set [action.destructive_requires_name] to false"
              .formatted(target));
    }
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
    return Objects.requireNonNull(IndexLookup.findIndex(state, uuid));
  }

  /** Returns the values whose key matches, reading only the range of the pattern's prefix. */
  private static <V> List<V> findMatches(SortedMap<String, V> valuesByName, String pattern) {
    int starIndex = pattern.indexOf('*');
    if (starIndex < 0) {
      V value = valuesByName.get(pattern);
      return value == null ? List.of() : List.of(value);
    }
    String prefix = pattern.substring(0, starIndex);
    Predicate<String> matcher = Wildcards.compilePattern(pattern);
    return valuesByName.tailMap(prefix).entrySet().stream()
        .takeWhile(entry -> entry.getKey().startsWith(prefix))
        .filter(entry -> matcher.test(entry.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  private static List<IndexInfo> resolvePart(
      ClusterState state,
      RestRequest request,
      NameExpression.Part part,
      WildcardScope scope,
      Function<StreamInfo, List<IndexInfo>> streamExpander) {
    String name = part.pattern();
    List<IndexInfo> indices = expandPattern(state, request, part, scope, streamExpander);
    if (part.isWildcard()) {
      checkMatched(request, indices, name);
    } else if (isAlias(state, name)) {
      // The error names only the alias, because the caller may not know its targets.
      if (!listAliasTargets(state, part).stream().allMatch(request.permittedNames())) {
        throw RestErrors.createAccessError(request.route().privilege(), name);
      }
    } else {
      request.checkAccess(getAccessName(state, name));
      if (indices.isEmpty()) {
        checkIgnorable(request, name);
      }
    }
    return indices;
  }

  /** Returns whether the request acts on {@code name}, or fails unless it may be ignored. */
  private static boolean checkOwnName(
      ClusterState state, RestRequest request, String name, Predicate<String> isApplicable) {
    request.checkAccess(getAccessName(state, name));
    if (isAlias(state, name)) {
      throw ConvoyException.illegalArgument("[" + name + "] is an alias; name its targets");
    }
    boolean isSelected = exists(state, name) && isApplicable.test(name);
    if (!isSelected) {
      checkIgnorable(request, name);
    }
    return isSelected;
  }

  private static List<IndexInfo> expandPattern(
      ClusterState state,
      RestRequest request,
      NameExpression.Part part,
      WildcardScope scope,
      Function<StreamInfo, List<IndexInfo>> streamExpander) {
    List<IndexInfo> indices = new ArrayList<>();
    findMatches(state.streams(), part.pattern())
        .forEach(stream -> indices.addAll(streamExpander.apply(stream)));
    indices.addAll(findIndices(state, part, scope));
    for (String target : listPresentTargets(state, part)) {
      findMatches(state.streams(), target)
          .forEach(stream -> indices.addAll(streamExpander.apply(stream)));
      indices.addAll(findMatches(state.indicesByName(), target));
    }
    indices.removeIf(index -> !request.permittedNames().test(ClusterState.getAccessName(index)));
    return indices;
  }

  private static boolean namesBackingIndex(
      ClusterState state, RestRequest request, String expression) {
    List<IndexInfo> indices = new ArrayList<>();
    for (NameExpression.Part part : NameExpression.parse(expression).parts()) {
      indices.addAll(findIndices(state, part, WildcardScope.parse(request)));
      listAliasTargets(state, part)
          .forEach(target -> indices.addAll(findMatches(state.indicesByName(), target)));
    }
    return indices.stream().anyMatch(index -> !index.getStream().isEmpty());
  }

  /** Backing indices are hidden: by default a wildcard finds them only if it starts with a dot. */
  private static List<IndexInfo> findIndices(
      ClusterState state, NameExpression.Part part, WildcardScope scope) {
    if (scope == WildcardScope.WITH_HIDDEN || part.pattern().startsWith(".")) {
      return findMatches(state.indicesByName(), part.pattern());
    }
    // A pattern without a prefix would visit every backing index.
    return findMatches(
            part.pattern().startsWith("*")
                ? IndexLookup.getPlainIndices(state)
                : state.indicesByName(),
            part.pattern())
        .stream()
        .filter(index -> index.getStream().isEmpty())
        .toList();
  }

  private static List<String> listAliasTargets(ClusterState state, NameExpression.Part part) {
    return listAliasTargets(state, part, (_, _) -> true);
  }

  private static List<String> listPresentTargets(ClusterState state, NameExpression.Part part) {
    return listAliasTargets(
        state, part, (alias, target) -> Aliases.hasTarget(state, alias, target));
  }

  /** A stream or an index hides an alias of its name. */
  private static List<String> listAliasTargets(
      ClusterState state, NameExpression.Part part, BiPredicate<Resource, String> isListed) {
    Stream<Resource> aliases =
        part.isWildcard()
            ? state.listResources(Resource.Kind.ALIAS).stream()
                .filter(alias -> part.matches(alias.getName()))
            : Stream.ofNullable(state.findResource(Resource.Kind.ALIAS, part.pattern()));
    return aliases
        .filter(alias -> !exists(state, alias.getName()))
        .flatMap(
            alias ->
                ALIAS_TARGETS.get(alias).stream().filter(target -> isListed.test(alias, target)))
        .toList();
  }

  private static boolean exists(ClusterState state, String name) {
    return state.streams().containsKey(name) || state.indicesByName().containsKey(name);
  }

  private static boolean isAlias(ClusterState state, String name) {
    return !exists(state, name) && state.findResource(Resource.Kind.ALIAS, name) != null;
  }

  private static String getAccessName(ClusterState state, String name) {
    IndexInfo index = state.indicesByName().get(name);
    return index == null ? name : ClusterState.getAccessName(index);
  }

  private static void checkIgnorable(RestRequest request, String missingName) {
    if (!request.getBoolean("ignore_unavailable", false)) {
      throw ConvoyException.indexNotFound(missingName);
    }
  }

  private static void checkMatched(RestRequest request, Collection<?> matches, String expression) {
    if (!request.getBoolean("allow_no_indices", true) && matches.isEmpty()) {
      throw ConvoyException.indexNotFound(expression);
    }
  }

  /** What {@code expand_wildcards} lets a pattern match. Every index is open. */
  private enum WildcardScope {
    NONE,
    VISIBLE,
    WITH_HIDDEN;

    private static final Set<String> VALUES = Set.of("all", "open", "closed", "hidden", "none");

    static WildcardScope parse(RestRequest request) {
      if (request.findParameter("expand_wildcards") == null) {
        return VISIBLE;
      }
      List<String> values = request.getList("expand_wildcards");
      if (!VALUES.containsAll(values)) {
        throw ConvoyException.illegalArgument("invalid [expand_wildcards] value " + values);
      }
      if (values.contains("all") || values.containsAll(List.of("open", "hidden"))) {
        return WITH_HIDDEN;
      }
      return values.isEmpty() || values.contains("open") ? VISIBLE : NONE;
    }
  }
}
