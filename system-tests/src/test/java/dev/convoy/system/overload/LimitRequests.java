package dev.convoy.system.overload;

import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.Route;
import dev.convoy.system.overload.RawClient.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Draws requests at the limits of docs/limits.md for a 1 GiB heap. Bodies spell JSON with single
 * quotes.
 */
final class LimitRequests {
  static final int LARGE_DOCUMENT_COUNT = 400;

  // Slightly below the limits, because some collectors report less than the configured heap.
  private static final int WRITE_BODY_BYTES = 60_000_000;
  private static final int OTHER_BODY_BYTES = 5_000_000;
  private static final int DOCUMENT_BYTES = 4_000_000;
  private static final int BULK_ITEM_COUNT = 200_000;
  private static final int LIST_ITEM_COUNT = 10_000;
  private static final int CLAUSE_COUNT = 1_020;

  private final Random random;
  private final List<Route> routes;
  private final List<Supplier<Request>> generators = new ArrayList<>();

  LimitRequests(long seed, List<Route> routes, Predicate<String> isKindSelected) {
    this.random = new Random(seed);
    this.routes = routes;
    Map<String, Supplier<String>> requestsByKind = new LinkedHashMap<>();
    addWrites(requestsByKind);
    addQueries(requestsByKind);
    addAggregations(requestsByKind);
    addFetches(requestsByKind);
    addAdministration(requestsByKind);
    requestsByKind.forEach(
        (kind, text) -> {
          if (isKindSelected.test(kind)) {
            generators.add(() -> parseRequest(kind, text.get()));
          }
        });
  }

  /** {@code text} is a method, a URI and a body, separated by spaces. */
  static Request parseRequest(String kind, String text) {
    String[] parts = text.split(" ", 3);
    return new Request(
        kind, parts[0], parts[1], parts.length < 3 ? "" : parts[2].replace('\'', '"'));
  }

  Request drawRequest() {
    return pickOne(generators).get();
  }

  /** Returns the requests that create what the drawn ones read. */
  List<Request> listSetupRequests() {
    String wideMapping =
        "{'properties':{"
            + joinItems(980, "'field_with_a_long_name_%d':{'type':'keyword'}"::formatted)
            + "}}";
    List<String> requests =
        new ArrayList<>(
            List.of(
                "PUT /_index_template/events {'index_patterns':['events-*'],'data_stream':{},'template':{'mappings':{'properties':{"
                    + "'id':{'type':'keyword'},'depot':{'type':'keyword'},'weight':{'type':'double'},'note':{'type':'text'},'position':{'type':'geo_point'}}}}}",
                "PUT /_index_template/wide {'index_patterns':['wide-*'],'template':{'mappings':"
                    + wideMapping
                    + "}}",
                "PUT /large {'settings':{'max_result_window':1000000},'mappings':{'dynamic':false,'properties':{'note':{'type':'text'}}}}",
                "POST /large/_bulk "
                    + joinLines(
                        LARGE_DOCUMENT_COUNT,
                        id ->
                            "{'index':{'_id':'%d'}}\n{'note':'%s'}"
                                .formatted(id, createText(id < 4 ? 1_000_000 : 50_000, 1000)))));
    for (int bulk = 0; bulk < 10; bulk++) {
      requests.add(createEventBulk(20_000));
    }
    return requests.stream().map(text -> parseRequest("setup", text)).toList();
  }

  private void addWrites(Map<String, Supplier<String>> requests) {
    requests.put("event bulk", () -> createEventBulk(drawSize(BULK_ITEM_COUNT)));
    requests.put(
        "empty items",
        () -> "POST /tiny/_bulk " + "{'index':{}}\n{}\n".repeat(drawSize(BULK_ITEM_COUNT)));
    requests.put(
        "failing items",
        () ->
            "POST /events-0/_bulk?pretty "
                + "{'create':{}}\n{'weight':'x'}\n".repeat(drawSize(BULK_ITEM_COUNT)));
    requests.put(
        "dense arrays",
        () ->
            fillBulk(
                "arrays", "{'values':[" + "1,".repeat(drawSize(DOCUMENT_BYTES) / 2) + "9000]}"));
    requests.put(
        "small arrays",
        () ->
            fillBulk("arrays-" + random.nextInt(20), "{'values':[" + "1,".repeat(360) + "9000]}"));
    requests.put(
        "unique terms",
        () ->
            "POST /text-%d/_doc {'note':'%s'}"
                .formatted(random.nextInt(20), createText(drawSize(DOCUMENT_BYTES), 1 << 25)));
    requests.put(
        "vocabularies",
        () ->
            "POST /_bulk "
                + joinLines(
                    drawSize(2000),
                    _ -> {
                      String words = createText(10_000, 1 << 25);
                      return "{'index':{'_index':'text-%d'}}\n{'note':'%s'}"
                          .formatted(random.nextInt(400), words + words);
                    }));
    requests.put(
        "sparse fields",
        () ->
            "POST /_bulk "
                + joinLines(
                    drawSize(2000),
                    index ->
                        "{'index':{'_index':'wide-%d'}}\n{%s}"
                            .formatted(
                                index,
                                joinItems(
                                    400,
                                    field ->
                                        "'field_with_a_long_name_"
                                            + (2 * field + index % 2)
                                            + "':'v'"))));
    requests.put(
        "updates",
        () ->
            "POST /large/_bulk "
                + joinLines(
                    drawSize(2000),
                    _ ->
                        "{'update':{'_id':'%d'}}\n{'doc':{'version':%d}}"
                            .formatted(random.nextInt(LARGE_DOCUMENT_COUNT), random.nextInt())));
    requests.put(
        "update tree",
        () ->
            "POST /large/_update/tree {'doc_as_upsert':true,'doc':{'tree':"
                + createTree(DOCUMENT_BYTES)
                + "}}");
    requests.put(
        "action tree",
        () -> "POST /tiny/_bulk {'index':{'_id':" + createTree(WRITE_BODY_BYTES) + "}}\n{}\n");
    requests.put(
        "delete by query",
        () ->
            "POST /events-*/_delete_by_query?conflicts=proceed&scroll_size=10000 {'query':{'term':{'depot':'d%d'}}}"
                .formatted(random.nextInt(300)));
    requests.put(
        "delete by query tree",
        () -> "POST /tiny/_delete_by_query {'query':" + createTree(WRITE_BODY_BYTES) + "}");
  }

  private void addQueries(Map<String, Supplier<String>> requests) {
    requests.put(
        "terms query",
        () ->
            searchEvents(
                "'query':{'terms':{'id':["
                    + joinItems(drawSize(65_536), "'s%d'"::formatted)
                    + "]}}"));
    requests.put(
        "range clauses", () -> searchClauses("{'range':{'weight':{'gte':%d}}}"::formatted));
    requests.put("prefix clauses", () -> searchClauses("{'prefix':{'id':'s%d'}}"::formatted));
    requests.put(
        "wildcard clauses",
        () ->
            searchClauses(
                clause -> "{'wildcard':{'id':'" + clause + "s?*".repeat(drawSize(330)) + "'}}"));
    requests.put(
        "phrase clauses",
        () ->
            searchClauses(
                _ -> "{'match_phrase':{'note':'" + createText(drawSize(2000), 30) + "'}}"));
    requests.put(
        "query text",
        () ->
            "POST /%s/_search {'query':{'query_string':{'query':'%s'}}}"
                .formatted(
                    drawTarget(),
                    createText(drawSize(31_000), 1 << 20)
                        .replace(" ", pickOne(List.of(" ", "* ", "~ ")))));
    requests.put(
        "nested query",
        () ->
            searchEvents(
                "'query':"
                    + "{'bool':{'must_not':".repeat(28)
                    + "{'match':{'note':'a'}}"
                    + "}}".repeat(28)));
    requests.put("search tree", () -> searchEvents("'query':" + createTree(OTHER_BODY_BYTES)));
    requests.put("count", () -> "GET /" + drawTarget() + "/_count");
    requests.put(
        "name patterns",
        () -> "GET /" + joinItems(drawSize(2000), "*e*%d*"::formatted) + "/_count");
  }

  private void addAggregations(Map<String, Supplier<String>> requests) {

    List<String> metrics =
        List.of(
            "{'percentiles':{'field':'weight'}}",
            "{'cardinality':{'field':'id'}}",
            "{'top_hits':{'size':100}}",
            "{'terms':{'field':'depot','size':300}}",
            "{'stats':{'field':'weight'}}");
    requests.put(
        "many buckets",
        () ->
            searchEvents(
                "'size':0,'aggs':{'a':{'terms':{'field':'id','size':%d},'aggs':{'b':%s}}}"
                    .formatted(drawSize(65_535), pickOne(metrics))));
    requests.put(
        "many aggregations",
        () -> {
          String metric = pickOne(metrics);
          return searchEvents(
              "'size':0,'aggs':{"
                  + joinItems(drawSize(1024), name -> "'a" + name + "':" + metric)
                  + "}");
        });
    requests.put(
        "histogram",
        () ->
            searchEvents(
                "'size':0,'aggs':{'a':{'histogram':{'field':'weight','interval':"
                    + 2000.0 / drawSize(65_000)
                    + "}}}"));
  }

  private void addFetches(Map<String, Supplier<String>> requests) {
    requests.put(
        "sorted page",
        () ->
            searchEvents(
                "'size':10000,'sort':["
                    + joinItems(
                        drawSize(32),
                        _ ->
                            pickOne(
                                List.of(
                                    "'id'",
                                    "'depot'",
                                    "'weight'",
                                    "{'_geo_distance':{'position':[0,0]}}")))
                    + "]"));
    requests.put(
        "large hits",
        () ->
            "POST /large/_search?%s {'size':%d}"
                .formatted(
                    pickOne(
                        List.of(
                            "human",
                            "pretty",
                            "filter_path=" + joinItems(250, "**.a%d"::formatted))),
                    drawSize(1_000_000)));
    requests.put(
        "dense hits",
        () ->
            "POST /arrays*/_search?pretty {'size':%d,'_source':['val*']}"
                .formatted(drawSize(10_000)));
    requests.put(
        "highlight",
        () ->
            "POST /large/_search {'size':%d,'query':{'prefix':{'note':'1'}},'highlight':{'fields':{'note':{'number_of_fragments':0}}}}"
                .formatted(drawSize(LARGE_DOCUMENT_COUNT)));
    requests.put(
        "multi-search",
        () ->
            "POST /events-*/_msearch "
                + "{}\n{'size':%d}\n".formatted(drawSize(200)).repeat(drawSize(LIST_ITEM_COUNT)));
    requests.put(
        "multi-get",
        () ->
            "POST /large/_mget {'ids':["
                + joinItems(drawSize(LIST_ITEM_COUNT), id -> "'" + id % LARGE_DOCUMENT_COUNT + "'")
                + "]}");
    requests.put(
        "scroll",
        () ->
            "POST /%s/_search?scroll=%ds {'size':%d}"
                .formatted(drawTarget(), drawSize(120), drawSize(10_000)));
    requests.put(
        "point in time",
        () -> "POST /%s/_pit?keep_alive=%ds".formatted(drawTarget(), drawSize(120)));
    requests.put(
        "clear scrolls",
        () ->
            "DELETE /_search/scroll {'scroll_id':["
                + joinItems(drawSize(LIST_ITEM_COUNT), id -> "'" + new UUID(0, id) + "_home-0'")
                + "]}");
  }

  private void addAdministration(Map<String, Supplier<String>> requests) {
    requests.put(
        "field capabilities",
        () ->
            "GET /_field_caps?include_unmapped&fields="
                + joinItems(drawSize(LIST_ITEM_COUNT), "*%d*"::formatted));
    requests.put(
        "index listing",
        () ->
            "GET /"
                + pickOne(
                    List.of(
                        "_mapping",
                        "_all",
                        "_settings",
                        "_stats",
                        "_cat/shards?s=index",
                        "_index_template",
                        "*/_checkpoints")));
    requests.put(
        "large template",
        () ->
            "PUT /_index_template/large-%d {'index_patterns':['unused-%<d'],'_meta':{'tree':%s}}"
                .formatted(random.nextInt(10), createTree(DOCUMENT_BYTES)));
    requests.put(
        "long template",
        () ->
            "PUT /_index_template/long-%d {'index_patterns':['unused-long-%<d'],'_meta':{'text':'%s'}}"
                .formatted(random.nextInt(40), createText(drawSize(DOCUMENT_BYTES), 1 << 25)));
    requests.put(
        "large mapping",
        () ->
            "PUT /text-%d/_mapping {'_meta':{'tree':%s}}"
                .formatted(random.nextInt(400), createTree(DOCUMENT_BYTES / 2)));
    // Each copy raises the weight of the routes as a whole.
    for (int copy = 0; copy < 10; copy++) {
      requests.put("any route " + copy, this::createRouteRequest);
    }
  }

  /**
   * Reads name everything. Changes name something disposable, so that the workload survives them.
   */
  private String createRouteRequest() {
    Route route = pickOne(routes);
    boolean isRead = route.method().equals("GET") || route.privilege() == Privilege.READ;
    String uri =
        route
            .pattern()
            .replace("{target}", isRead ? drawTarget() : "tiny")
            .replaceAll("\\{\\w+}", isRead ? "*" : "x".repeat(drawSize(100_000)));

    return route.method()
        + " "
        + uri
        + (random.nextInt(4) == 0 ? " {'tree':" + createTree(OTHER_BODY_BYTES) + "}" : "");
  }

  private String createEventBulk(int eventCount) {
    return "POST /_bulk "
        + joinLines(
            eventCount,
            event ->
                "{'create':{'_index':'events-"
                    + event % 40
                    + "'}}\n{'@timestamp':"
                    + (1_800_000_000_000L + event)
                    + ",'id':'s"
                    + random.nextInt(500_000)
                    + "','depot':'d"
                    + random.nextInt(300)
                    + "','weight':"
                    + random.nextFloat(2000)
                    + ",'position':[10,50],'note':'"
                    + createText(30, 100)
                    + "'}");
  }

  private String fillBulk(String index, String source) {
    String item = "{'index':{}}\n" + source + "\n";
    return "POST /"
        + index
        + "/_bulk "
        + item.repeat(Math.clamp(drawSize(WRITE_BODY_BYTES) / item.length(), 1, BULK_ITEM_COUNT));
  }

  private String searchClauses(IntFunction<String> clause) {
    return searchEvents(
        "'query':{'bool':{'should':[" + joinItems(drawSize(CLAUSE_COUNT), clause) + "]}}");
  }

  private static String searchEvents(String properties) {
    return "POST /events-*/_search {" + properties + "}";
  }

  /** Returns the JSON with the largest tree for its length. */
  private String createTree(int maxBytes) {
    return "[" + "{},".repeat(drawSize(maxBytes) / 3) + "{}]";
  }

  private String createText(int length, int vocabularySize) {
    var text = new StringBuilder();
    while (text.length() < length) {
      text.append(Integer.toString(random.nextInt(vocabularySize), Character.MAX_RADIX))
          .append(' ');
    }
    return text.toString();
  }

  private String drawTarget() {
    return pickOne(List.of("*", "events-*", "events-1", "large", "text-*", "wide-*"));
  }

  /** Returns {@code limit} a third of the time, and otherwise a log-uniform smaller size. */
  private int drawSize(int limit) {
    return random.nextInt(3) == 0 ? limit : (int) Math.pow(limit, random.nextDouble());
  }

  private <T> T pickOne(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String joinItems(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(","));
  }

  private static String joinLines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
  }
}
