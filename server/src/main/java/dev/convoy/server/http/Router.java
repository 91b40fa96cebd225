package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The route table. It is filled before the server starts. Literal segments take precedence. */
public final class Router {
  private static final Set<String> COMMON_PARAMETERS =
      Set.of("pretty", "human", "error_trace", "filter_path");
  private static final String PARAMETER_KEY = "{}";
  private static final String TARGET_SEGMENT = "{target}";

  private final PathNode root = new PathNode();
  private final List<Route> routes = new ArrayList<>();

  /**
   * Adds a route for every combination of method and pattern. Both are separated by {@code |}, as
   * in {@code add("GET|POST", "/_count|/{target}/_count", ...)}. A request with a body gets 400.
   */
  public void add(
      String methods,
      String patterns,
      Privilege privilege,
      Set<String> parameters,
      Route.Handler handler) {
    addRoutes(methods, patterns, privilege, parameters, false, handler);
  }

  /** Like {@link #add}, for a handler that reads the request body. */
  public void addWithBody(
      String methods,
      String patterns,
      Privilege privilege,
      Set<String> parameters,
      Route.Handler handler) {
    addRoutes(methods, patterns, privilege, parameters, true, handler);
  }

  private void addRoutes(
      String methods,
      String patterns,
      Privilege privilege,
      Set<String> parameters,
      boolean takesBody,
      Route.Handler handler) {
    for (String pattern : patterns.split("\\|", -1)) {
      List<String> segments = splitPath(pattern);
      PathNode node = root;
      for (String segment : segments) {
        boolean isParameter = segment.startsWith("{") && !segment.equals(TARGET_SEGMENT);
        Map<String, PathNode> children = segment.startsWith("{") ? node.parameters : node.literals;
        node = children.computeIfAbsent(isParameter ? PARAMETER_KEY : segment, _ -> new PathNode());
      }
      for (String method : methods.split("\\|", -1)) {
        var route = new Route(method, pattern, privilege, parameters, takesBody, handler);
        if (node.entries.putIfAbsent(method, new RouteEntry(route, segments)) != null) {
          throw new IllegalStateException("duplicate route " + method + " " + pattern);
        }
        routes.add(route);
      }
    }
  }

  /**
   * Like {@link #add}, for a handler that waits for nothing. If it needs a privilege, it may read
   * the whole catalog, because it runs as a {@link Route.ListingHandler}.
   */
  public void addSynchronous(
      String methods,
      String patterns,
      Privilege privilege,
      Set<String> parameters,
      Function<RestRequest, RestResponse> handler) {
    Route.Handler direct = request -> CompletableFuture.completedFuture(handler.apply(request));
    boolean isStatusCheck = privilege == Privilege.PUBLIC || privilege == Privilege.AUTHENTICATED;
    add(
        methods,
        patterns,
        privilege,
        parameters,
        isStatusCheck ? direct : new Route.ListingHandler(direct));
  }

  public List<Route> listRoutes() {
    return List.copyOf(routes);
  }

  /**
   * Finds the route of a request line, or throws the 400 or 405 that explains why there is none.
   */
  public Match findRoute(String method, String uri) {
    try {
      checkEscapes(uri);
      var decoder = QueryStringDecoder.builder().semicolonIsNormalChar(true).build(uri);
      List<String> segments = splitPath(decoder.rawPath());
      segments.replaceAll(
          segment -> segment.indexOf('%') < 0 ? segment : new QueryStringDecoder(segment).path());
      RouteEntry entry = findEntry(method, decoder.rawPath(), segments);
      Map<String, String> parameters = readQuery(decoder, entry.route);
      for (int i = 0; i < segments.size(); i++) {
        String segment = entry.segments.get(i);
        if (segment.startsWith("{")) {
          parameters.put(segment.substring(1, segment.length() - 1), segments.get(i));
        }
      }
      return new Match(entry.route, decoder.rawPath(), parameters);
    } catch (IllegalArgumentException malformedEscape) {
      throw ConvoyException.illegalArgument("malformed URI: " + malformedEscape.getMessage());
    }
  }

  /** Netty replaces invalid UTF-8 by U+FFFD, which would give different ids one document. */
  private static void checkEscapes(String uri) {
    if (uri.indexOf('%') < 0) {
      return;
    }
    byte[] bytes =
        URLDecoder.decode(uri, StandardCharsets.ISO_8859_1).getBytes(StandardCharsets.ISO_8859_1);
    try {
      var _ = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes));
    } catch (CharacterCodingException invalid) {
      throw new IllegalArgumentException("its percent-encoded bytes are not UTF-8", invalid);
    }
  }

  private RouteEntry findEntry(String method, String path, List<String> segments) {
    PathNode node = root.find(segments, 0);
    if (node == null) {
      throw ConvoyException.illegalArgument(
          "no handler found for uri [%s] and method [%s]".formatted(path, method));
    }
    RouteEntry entry = node.entries.get(method);
    if (entry == null && method.equals("HEAD")) {
      entry = node.entries.get("GET");
    }
    if (entry == null) {
      throw new ConvoyException(
          ErrorCode.METHOD_NOT_ALLOWED,
          "Incorrect HTTP method for uri [%s] and method [%s], allowed: %s"
              .formatted(path, method, node.entries.keySet()));
    }
    return entry;
  }

  private static Map<String, String> readQuery(QueryStringDecoder decoder, Route route) {
    Map<String, String> parameters = new HashMap<>();
    for (Map.Entry<String, List<String>> parameter : decoder.parameters().entrySet()) {
      String name = parameter.getKey();
      boolean isAccepted =
          name.indexOf('=') < 0
              && (route.parameters().contains(name)
                  || COMMON_PARAMETERS.contains(name)
                  || route.parameters().contains(name + "=" + parameter.getValue().getLast()));
      if (!isAccepted) {
        throw ConvoyException.illegalArgument(
            "request [%s] contains unrecognized parameter: [%s]"
                .formatted(decoder.rawPath(), name));
      }
      if (!parameter.getValue().stream().allMatch(parameter.getValue().getLast()::equals)) {
        throw ConvoyException.illegalArgument(
            "parameter [%s] occurs with different values; separate the elements of a list with commas"
                .formatted(name));
      }
      parameters.put(name, parameter.getValue().getLast());
    }
    return parameters;
  }

  private static List<String> splitPath(String path) {
    List<String> segments = new ArrayList<>();
    for (int start = 0, end; start < path.length(); start = end + 1) {
      end = path.indexOf('/', start);
      end = end < 0 ? path.length() : end;
      if (end > start) {
        segments.add(path.substring(start, end));
      }
    }
    return segments;
  }

  /** A route with the decoded path and query parameters of one request. */
  public record Match(Route route, String path, Map<String, String> parameters) {}

  private record RouteEntry(Route route, List<String> segments) {}

  private static final class PathNode {
    final Map<String, PathNode> literals = new HashMap<>();
    final Map<String, PathNode> parameters = new TreeMap<>();
    final Map<String, RouteEntry> entries = new TreeMap<>();

    @Nullable PathNode find(List<String> segments, int depth) {
      if (depth == segments.size()) {
        return entries.isEmpty() ? null : this;
      }
      String segment = segments.get(depth);
      PathNode found = findBelow(literals.get(segment), segments, depth);
      // No index name starts with an underscore, so such a segment names an unknown endpoint.
      if (found == null && (!segment.startsWith("_") || segment.equals("_all"))) {
        found = findBelow(parameters.get(TARGET_SEGMENT), segments, depth);
      }
      return found != null ? found : findBelow(parameters.get(PARAMETER_KEY), segments, depth);
    }

    private static @Nullable PathNode findBelow(
        @Nullable PathNode child, List<String> segments, int depth) {
      return child == null ? null : child.find(segments, depth + 1);
    }
  }
}
