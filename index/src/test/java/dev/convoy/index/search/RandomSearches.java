package dev.convoy.index.search;

import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.Json;
import dev.convoy.model.WriteItem;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Generates documents with arrays, missing values and skew, and searches over them. */
final class RandomSearches {
  static final String MAPPING =
      """
      {'properties':{'@timestamp':{'type':'date'},'kind':{'type':'keyword'},'user':{'type':'keyword'},
      'tags':{'type':'keyword'},'rare':{'type':'keyword'},'address':{'type':'ip'},'note':{'type':'text'},
      'status':{'type':'integer'},'wide':{'type':'long'},'sizes':{'type':'long'},'price':{'type':'double'},
      'level':{'type':'double'},'noise':{'type':'double'},'ratio':{'type':'float'},'flag':{'type':'boolean'},'due':{'type':'date'},
      'location':{'type':'geo_point'},'loads':{'type':'float'},'story':{'type':'text'}}}
      """;

  /** Two days before the clocks go back in Europe, so some histograms cross the transition. */
  private static final long START_MILLIS = Instant.parse("2026-10-23T00:00:00Z").toEpochMilli();

  private static final long SPAN_MILLIS = TimeUnit.DAYS.toMillis(4);
  private static final List<String> TERM_FIELDS =
      List.of("kind", "user", "tags", "rare", "address", "absent");
  private static final List<String> NUMBER_FIELDS =
      List.of("status", "wide", "sizes", "price", "noise", "ratio", "flag", "due");

  private final Random random;
  private final int documentCount;

  RandomSearches(long seed, int documentCount) {
    this.random = new Random(seed);
    this.documentCount = documentCount;
  }

  /** One in ten documents has an id, and one in twenty operations deletes such a document. */
  WriteItem generateItem(int number, boolean deletes) {
    String id =
        deletes && random.nextInt(10) == 0 ? "d" + random.nextInt(documentCount / 20) : null;
    if (id != null && random.nextBoolean()) {
      return InMemoryShard.createItem(WriteItem.Type.DELETE, id, "");
    }
    ObjectNode document = Json.MAPPER.createObjectNode();
    document.put(
        "@timestamp", START_MILLIS + SPAN_MILLIS * number / documentCount + random.nextInt(20_000));
    document.put("kind", "k" + drawSkewed(6)).put("user", "u" + drawSkewed(documentCount / 2));
    document.put("status", 200 + 100 * drawSkewed(4) + random.nextInt(2));
    document
        .put("price", (drawSkewed(3_000_000) - 500) / 100.0)
        .put("flag", random.nextInt(5) == 0);
    document.put("note", "w%d w%d w%d".formatted(drawSkewed(20), drawSkewed(20), drawSkewed(200)));
    document.put(
        "location",
        "%.3f,%.3f".formatted(random.nextDouble(-60, 90), random.nextDouble(-180, 180)));
    // Both zeros are among the smallest values, so a sort's first page has to order them.
    document.put(
        "level", number % 97 > 1 ? number % 997 / 10.0 + 1 : number % 97 == 0 ? -0.0 : 0.0);
    if (random.nextInt(4) > 0) {
      document.put("wide", random.nextLong() >> (8 * drawSkewed(8)));
      document.put("address", "10.%d.%d.1".formatted(random.nextInt(4), drawSkewed(200)));
      document.put("ratio", random.nextInt(9) == 0 ? -0.0 : (random.nextInt(400) - 200) / 10.0);
    }
    if (random.nextInt(30) == 0) {
      document.put(
          "rare", (number % 2 == 0 ? "\u00e9" : "\ud83d\ude00") + random.nextInt(number / 100 + 1));
      document.put("noise", random.nextGaussian() * Math.pow(10, random.nextInt(-30, 30)));
      document.put("due", START_MILLIS + random.nextLong(-200 * SPAN_MILLIS, 200 * SPAN_MILLIS));
    }
    random
        .ints(random.nextInt(4), 0, 40)
        .forEach(tag -> document.withArrayProperty("tags").add("t" + tag));
    random
        .ints(random.nextInt(3), -50, 1_000)
        .forEach(size -> document.withArrayProperty("sizes").add(size));
    for (JsonNode size : document.path("sizes")) {
      document.withArrayProperty("loads").add(size.asInt() / 7.0);
    }
    for (int part = random.nextInt(3); part > 0; part--) {
      // A few frequencies exceed what an impact holds.
      int maxLength = random.nextInt(2_000) == 0 ? 1_500 : 1 + drawSkewed(25);
      document.withArrayProperty("story").add(generateWords(maxLength));
    }
    return InMemoryShard.createItem(WriteItem.Type.INDEX, id, document.toString());
  }

  String generateHitSearch() {
    if (random.nextInt(10) == 0) {
      return "{'query':%s,'sort':{'user':'%s'},'search_after':['u%d']}"
          .formatted(generateQuery(1), choose("asc", "desc"), drawSkewed(documentCount));
    }
    if (random.nextInt(10) == 0) {
      return "{'query':%s,'sort':[{'%s':'%s'},'ratio'],'search_after':[%d,0]}"
          .formatted(
              generateQuery(1),
              choose("status", "sizes", "ratio"),
              choose("asc", "desc"),
              100 * random.nextInt(4));
    }
    if (random.nextInt(10) == 0) {
      return "{'query':%s,'sort':{'_geo_distance':{'location':'%d,%d','unit':'km'}}}"
          .formatted(generateQuery(1), random.nextInt(-90, 91), random.nextInt(-180, 181));
    }
    if (random.nextInt(10) == 0) {
      return "{'query':%s,%s'collapse':{'field':'%s'}}"
          .formatted(generateQuery(1), generateSort(), choose("kind", "user", "rare", "status"));
    }
    return "{'query':%s,'size':%s,%s'track_total_hits':%s}"
        .formatted(
            generateQuery(3),
            choose("0", "1", "10", "70"),
            generateSort(),
            choose("true", "true", "false", "100", "10000"));
  }

  /** Sorts by score, or pages by a number that every document has. */
  String generateRankingSearch() {
    String order =
        switch (random.nextInt(8)) {
          case 0 -> "'sort':['_score',{'price':'desc'}],";
          case 1 -> "'sort':'_score','search_after':[%d.5],".formatted(random.nextInt(4));
          case 2 -> "'collapse':{'field':'kind'},";
          case 3 ->
              "'sort':{'%s':'%s'},'search_after':[%d],"
                  .formatted(choose("price", "status"), choose("asc", "desc"), drawSkewed(3_000));
          case 4 ->
              "'sort':{'@timestamp':'%s'},'search_after':[%d],"
                  .formatted(choose("asc", "desc"), START_MILLIS + random.nextLong(SPAN_MILLIS));
          default -> "";
        };
    return "{'query':%s,'size':%s,%s'track_total_hits':%s%s}"
        .formatted(
            generateScoredQuery(2),
            choose("1", "3", "10", "200"),
            order,
            choose("true", "false", "100", "10000"),
            random.nextInt(10) == 0 ? ",'aggs':{'a':{'max':{'field':'price'}}}" : "");
  }

  private String generateScoredQuery(int depth) {
    String field = choose("note", "story", "story");
    return switch (random.nextInt(depth == 0 ? 5 : 8)) {
      case 0, 1 ->
          "{'match':{'%s':{'query':'%s','operator':'%s','boost':%s}}}"
              .formatted(
                  field, generateWords(4), choose("or", "or", "and"), choose("1", "1", "0.3", "0"));
      case 2 -> "{'match_phrase':{'%s':'%s'}}".formatted(field, generateWords(4));
      case 3 ->
          "{'multi_match':{'query':'%s','fields':['note^2','story'],'tie_breaker':%s}}"
              .formatted(generateWords(3), choose("0", "0.4", "1"));
      case 4 -> generateLeaf();
      default ->
          "{'bool':{'must':[%s],'should':[%s],'%s':[%s]}}"
              .formatted(
                  random.nextBoolean() ? join(2, () -> generateScoredQuery(depth - 1)) : "",
                  join(2, () -> generateScoredQuery(depth - 1)),
                  choose("filter", "must_not"),
                  random.nextBoolean() ? generateLeaf() : "");
    };
  }

  private String generateWords(int maxCount) {
    return join(maxCount, () -> "w" + drawSkewed(random.nextInt(4) == 0 ? 3_000 : 12))
        .replace(',', ' ');
  }

  String generateAggregationSearch() {
    String query =
        random.nextInt(3) == 0 ? choose("{'match_all':{}}", generateTimeRange()) : generateQuery(2);
    if (random.nextInt(6) == 0) {
      return "{'query':%s,'size':0,'aggs':{'tuples':{%s,'aggs':{'m':%s}}}}"
          .formatted(
              query,
              random.nextInt(4) == 0 ? generateMultiTerms() : generateComposite(),
              choose("{'extended_stats':{'field':'status'}}", "{'max':{'field':'price'}}"));
    }
    return "{'query':%s,'size':%s,%s'track_total_hits':true,'aggs':{%s}}"
        .formatted(
            query,
            choose("0", "0", "2"),
            generateSort(),
            generateAggregations(random.nextInt(4), true));
  }

  private String generateMultiTerms() {
    return "'multi_terms':{'shard_size':10000000,'terms':[{%s},{%s}],'order':{'%s':'desc'}}"
        .formatted(generateField(true), generateField(false), choose("_count", "_key"));
  }

  private String generateComposite() {
    List<String> sources = new ArrayList<>();
    List<String> after = new ArrayList<>();
    for (int i = random.nextInt(3); i >= 0; i--) {
      String[] definitionAndValue =
          choose(
                  "'terms':{'field':'"
                      + choose("user", "tags", "rare", "kind")
                      + "'|"
                      + choose("'t1'", "'u2'", "''", "'m'"),
                  "'terms':{'field':'"
                      + choose("wide", "sizes", "price", "ratio")
                      + "'|"
                      + choose("0", "200", "0.5"),
                  "'terms':{'field':'address'|'10.0.0.9'",
                  "'histogram':{'field':'sizes','interval':200|" + choose("200", "250"),
                  "'date_histogram':{'field':'due','calendar_interval':'month'|1700000000000")
              .split("\\|", -1);
      boolean hasMissingBucket = random.nextBoolean();
      sources.add(
          "{'s%d':{%s,'order':'%s','missing_bucket':%s}}}"
              .formatted(i, definitionAndValue[0], choose("asc", "desc"), hasMissingBucket));
      after.add(
          "'s%d':%s"
              .formatted(
                  i, hasMissingBucket && random.nextInt(3) == 0 ? "null" : definitionAndValue[1]));
    }
    return "'composite':{'size':%s,'sources':[%s]%s}"
        .formatted(
            choose("1", "7", "300"),
            String.join(",", sources),
            choose("", ",'after':{" + String.join(",", after) + "}"));
  }

  private String generateSort() {
    if (random.nextInt(4) == 0) {
      return "";
    }
    String field =
        choose(
            "@timestamp",
            "@timestamp",
            "kind",
            "user",
            "tags",
            "rare",
            "address",
            "status",
            "wide",
            "sizes",
            "loads",
            "price",
            "level",
            "ratio");
    return "'sort':[{'%s':{'order':'%s'%s}}%s],"
        .formatted(
            field,
            choose("asc", "desc"),
            choose(
                "",
                "",
                "",
                ",'missing':'_first'",
                ",'mode':'min'",
                field.matches("sizes|wide|loads")
                    ? ",'mode':'" + choose("max", "sum", "avg") + "'"
                    : ",'mode':'max'"),
            choose(
                "",
                "",
                ",{'@timestamp':'desc'}",
                ",{'price':'desc'}",
                ",'ratio','kind'",
                ",'_score'"));
  }

  private String generateQuery(int depth) {
    if (depth == 0 || random.nextInt(3) == 0) {
      return generateLeaf();
    }
    List<String> parts = new ArrayList<>();
    for (String occurrence : List.of("filter", "must", "should", "must_not")) {
      if (random.nextInt(5) < 2) {
        parts.add(
            "'%s':[%s]"
                .formatted(
                    occurrence,
                    join(occurrence.equals("should") ? 3 : 2, () -> generateQuery(depth - 1))));
      }
    }
    if (random.nextInt(8) == 0) {
      parts.add("'minimum_should_match':" + random.nextInt(3));
    }
    return "{'bool':{" + String.join(",", parts) + "}}";
  }

  private String generateLeaf() {
    return switch (random.nextInt(24)) {
      case 20 ->
          "{'regexp':{'%s}}"
              .formatted(
                  choose(
                      "user':'u[1-3].*77'",
                      "user':'.*(12|34)5.?'",
                      "user':'u1{2,3}0?'",
                      "rare':'[^a]1.*'",
                      "story':'w.+11'"));
      case 21 ->
          "{'fuzzy':{'%s':{'value':'%s%d','fuzziness':%d}}}"
              .formatted(
                  choose("user", "story"),
                  choose("u", "w"),
                  drawSkewed(9_000),
                  random.nextInt(1, 3));
      case 22 ->
          "{'geo_polygon':{'location':{'points':['0,0','70,-9.5',%s]}}}"
              .formatted(
                  join(
                      4,
                      () ->
                          "'%d,%d'".formatted(random.nextInt(-60, 91), random.nextInt(-180, 181))));
      case 23 ->
          "{'%s':{'story':{'query':'%s','slop':%s}}}"
              .formatted(
                  choose("match_phrase", "match_phrase_prefix"),
                  generateWords(3),
                  choose("0", "0", "1", "3"));
      case 0, 1 -> "{'term':{'kind':'k%d'}}".formatted(random.nextInt(7));
      case 2 -> "{'term':{'tags':'t%d'}}".formatted(random.nextInt(40));
      case 3 ->
          "{'terms':{'tags':[%s]}}".formatted(join(30, () -> "'t" + random.nextInt(45) + "'"));
      case 4 ->
          "{'terms':{'user':[%s]}}"
              .formatted(
                  join(
                      random.nextBoolean() ? 10 : 900,
                      () -> "'u" + drawSkewed(documentCount) + "'"));
      case 5 ->
          "{'prefix':{'%s}}"
              .formatted(
                  choose(
                      "user':'u1'",
                      "user':'u77'",
                      "tags':'t2'",
                      "rare':'\u00e9'",
                      "note':'w1'",
                      "kind':'x'"));
      case 6 ->
          "{'wildcard':{'%s}}"
              .formatted(
                  choose(
                      "user':'*77'",
                      "user':'*1?34*'",
                      "user':'?9'",
                      "rare':'*\ud83d\ude001*'",
                      "user':'u?5*'",
                      "tags':'*3'",
                      "note':'w*0'"));
      case 7 ->
          "{'range':{'user':{'%s':'u%d','%s':'u%d'}}}"
              .formatted(
                  choose("gt", "gte"), random.nextInt(50), choose("lt", "lte"), random.nextInt(99));
      case 8 ->
          "{'term':{'address':'10.%d.0.0/%s'}}"
              .formatted(random.nextInt(4), choose("15", "16", "20"));
      case 9 ->
          "{'exists':{'field':'%s'}}"
              .formatted(choose("rare", "wide", "tags", "sizes", "kind", "note"));
      case 10 -> "{'range':{'status':{'gte':%d}}}".formatted(random.nextInt(150, 550));
      case 11 ->
          "{'range':{'price':{'gt':%d,'lte':%d}}}"
              .formatted(drawSkewed(9_000) - 6, random.nextInt(30_000));
      case 12 ->
          "{'range':{'%s':{'gte':%d,'lt':%d}}}"
              .formatted(
                  choose("sizes", "wide", "ratio"), random.nextInt(-60, 10), random.nextInt(900));
      case 13 -> "{'terms':{'sizes':[%s]}}".formatted(join(40, () -> "" + random.nextInt(1_000)));
      case 14 -> "{'match':{'note':'%s'}}".formatted(choose("w0", "w3 w40", "w150"));
      case 15 -> "{'match_phrase':{'note':'w0 w%d'}}".formatted(random.nextInt(4));
      case 16 ->
          "{'geo_distance':{'location':'%d,%d','distance':'%dkm'}}"
              .formatted(
                  random.nextInt(-60, 91), random.nextInt(-180, 181), 1 + drawSkewed(22_000));
      case 17 ->
          "{'geo_bounding_box':{'location':{'top':80,'bottom':%d,'left':%d,'right':%d}}}"
              .formatted(random.nextInt(80), random.nextInt(-180, 181), random.nextInt(-180, 181));
      default -> generateTimeRange();
    };
  }

  private String generateTimeRange() {
    long start = START_MILLIS + random.nextLong(-SPAN_MILLIS / 4, SPAN_MILLIS / 2);
    return "{'range':{'@timestamp':{'gte':%d,'lt':%d}}}"
        .formatted(start, start + random.nextLong(2 * SPAN_MILLIS));
  }

  private String generateAggregations(int depth, boolean isTopLevel) {
    List<String> aggregations = new ArrayList<>();
    for (int i = random.nextInt(2); i >= 0; i--) {
      boolean isBucket = depth > 0 && (i == 0 || random.nextBoolean());
      aggregations.add(
          "'a%d':%s"
              .formatted(i, isBucket ? generateBuckets(depth, isTopLevel) : generateMetric()));
    }
    return String.join(",", aggregations);
  }

  private String generateMetric() {
    return switch (random.nextInt(8)) {
      case 0, 1 -> "{'cardinality':{%s}}".formatted(generateField(random.nextBoolean()));
      case 2 ->
          "{'percentiles':{%s}}"
              .formatted(random.nextBoolean() ? "'field':'price'" : generateField(false));
      case 3 -> "{'top_hits':{%s'size':2,'_source':false}}".formatted(generateSort());
      case 4 -> "{'value_count':{%s}}".formatted(generateField(random.nextBoolean()));
      default ->
          "{'%s':{%s}}"
              .formatted(choose("stats", "min", "max", "sum", "avg"), generateField(false));
    };
  }

  private String generateBuckets(int depth, boolean isTopLevel) {
    String children =
        depth == 1 && random.nextBoolean() ? "" : generateAggregations(depth - 1, false);
    String definition;
    switch (random.nextInt(9)) {
      case 0 -> definition = "'filter':" + generateQuery(1);
      case 1 ->
          definition =
              "'range':{%s,'ranges':[%s]}"
                  .formatted(
                      "'field':'%s'%s"
                          .formatted(
                              choose("status", "wide", "sizes", "price", "ratio", "noise"),
                              choose("", "", ",'missing':7")),
                      choose(
                          "{'to':0},{'from':0,'to':300},{'from':300}",
                          "{'from':0.1,'to':400},{'to':201},{'from':9007199254740993}",
                          join(
                              20,
                              () ->
                                  "{'from':%d,'to':%d}"
                                      .formatted(random.nextInt(-9, 300), random.nextInt(900)))));
      case 2 ->
          definition =
              "'histogram':{'min_doc_count':1,%s}"
                  .formatted(
                      choose(
                          "'field':'price','interval':2500.5,'offset':3",
                          "'field':'sizes','interval':200",
                          "'field':'sizes','interval':300,'missing':0.5",
                          "'field':'ratio','interval':7.1",
                          "'field':'wide','interval':4e18"));
      case 3, 4 ->
          definition =
              "'date_histogram':{'min_doc_count':1,%s,'time_zone':'%s','offset':'%s'}"
                  .formatted(
                      choose(
                          "'field':'@timestamp','fixed_interval':'"
                              + (isTopLevel ? "50m'" : "11h'"),
                          "'field':'@timestamp','calendar_interval':'"
                              + choose("day", "week", "month")
                              + "'",
                          "'field':'due','calendar_interval':'"
                              + (isTopLevel ? choose("hour", "month") : "year")
                              + "'"),
                      choose("UTC", "+05:30", "Europe/Rome", "America/Havana"),
                      choose("0", "0", "-90m"));
      default -> {
        String order =
            choose(
                "",
                "",
                "{'_count':'asc'}",
                "{'_key':'desc'}",
                "[{'_count':'desc'},{'_key':'desc'}]",
                "m",
                "m");
        if (order.equals("m")) {
          String[] metric = generateOrderMetric();
          children += (children.isEmpty() ? "" : ",") + "'m':" + metric[1];
          order = "{'%s':'%s'}".formatted(metric[0], choose("asc", "desc"));
        }
        boolean isLarge = isTopLevel && depth == 1 && random.nextBoolean();
        definition =
            "'terms':{%s,'size':%d%s%s%s}"
                .formatted(
                    depth == 1 || random.nextInt(6) == 0
                        ? generateField(random.nextInt(3) > 0)
                        : choose(
                            "'field':'kind'",
                            "'field':'tags'",
                            "'field':'status'",
                            "'field':'rare','missing':'none'",
                            "'field':'_index'"),
                    isLarge ? 200 : random.nextInt(1, 6),
                    isLarge ? "" : ",'shard_size':" + random.nextInt(1, 9),
                    order.isEmpty() ? "" : ",'order':" + order,
                    isTopLevel
                        ? choose("", "", "", ",'min_doc_count':0", ",'min_doc_count':3")
                        : "");
      }
    }
    return "{%s%s}".formatted(definition, children.isEmpty() ? "" : ",'aggs':{" + children + "}");
  }

  /** Returns an order path and the aggregation that it names. */
  private String[] generateOrderMetric() {
    return switch (random.nextInt(5)) {
      case 0 -> new String[] {"m", "{'cardinality':{'field':'tags'}}"};
      case 1 -> new String[] {"m.50", "{'percentiles':{'field':'ratio','percents':[50]}}"};
      case 2 ->
          new String[] {
            choose("m", "m>n"),
            "{'filter':{'term':{'flag':true}},'aggs':{'n':{'max':{'field':'sizes'}}}}"
          };
      default ->
          new String[] {
            "m." + choose("avg", "min", "sum", "count"),
            "{'stats':{%s}}".formatted(generateField(false))
          };
    };
  }

  private String generateField(boolean isTerm) {
    List<String> fields = isTerm ? TERM_FIELDS : NUMBER_FIELDS;
    String field = fields.get(random.nextInt(fields.size()));
    String missing =
        switch (field) {
          case "address" -> "'10.0.0.1'";
          case "flag", "due" -> "1";
          default -> isTerm ? choose("'t1'", "'none'") : choose("0", "-3", "2.5");
        };
    return "'field':'%s'%s".formatted(field, random.nextInt(4) == 0 ? ",'missing':" + missing : "");
  }

  private int drawSkewed(int limit) {
    return (int) (limit * Math.pow(random.nextDouble(), 3));
  }

  private String join(int maxCount, Supplier<String> elements) {
    return Stream.generate(elements)
        .limit(random.nextInt(1, maxCount + 1))
        .collect(Collectors.joining(","));
  }

  private String choose(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
