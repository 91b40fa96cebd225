package dev.convoy.system.search;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.client.RestClient.Response;
import dev.convoy.model.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A file of requests and the answers that OpenSearch gave to them.
 *
 * <pre>
 * # A comment.
 * METHOD /path optional body
 *   an indented line of a multi-line body
 * => 200 {"the status and normalized body": "that recordAnswers wrote"}
 * convoy=> 400 {"written by the author": "where the manual lists a difference"}
 * </pre>
 */
final class Transcript {
  private static final String ANSWER_PREFIX = "=> ";
  private static final String OVERRIDE_PREFIX = "convoy=> ";
  private static final String BODY_INDENT = "  ";

  /** Properties that vary between runs, or that docs/differences.md lists as different. */
  private static final List<String> IGNORED_PROPERTIES =
      List.of(
          "took",
          "_freshness",
          "_checkpoint",
          "_shards",
          "error",
          "terminated_early",
          "_seq_no",
          "_primary_term",
          "_version",
          "_ignored");

  private final Path file;
  private final List<Exchange> exchanges = new ArrayList<>();

  private static final class Exchange {
    /** The request's lines and the comments above them. */
    final List<String> lines = new ArrayList<>();

    String method;
    String path;
    String body;
    String answer;
    String convoyAnswer;
  }

  Transcript(Path file) throws IOException {
    this.file = file;
    var next = new Exchange();
    for (String line : Files.readAllLines(file)) {
      if (line.isEmpty() || line.startsWith("#")) {
        next.lines.add(line);
      } else if (line.startsWith(ANSWER_PREFIX)) {
        exchanges.getLast().answer = line.substring(ANSWER_PREFIX.length());
      } else if (line.startsWith(OVERRIDE_PREFIX)) {
        exchanges.getLast().convoyAnswer = line.substring(OVERRIDE_PREFIX.length());
      } else if (line.startsWith(BODY_INDENT)) {
        Exchange last = exchanges.getLast();
        last.lines.add(line);
        last.body = Objects.toString(last.body, "") + line.substring(BODY_INDENT.length()) + "\n";
      } else {
        String[] parts = line.split(" ", 3);
        next.lines.add(line);
        next.method = parts[0];
        next.path = parts[1];
        next.body = parts.length < 3 ? null : parts[2];
        exchanges.add(next);
        next = new Exchange();
      }
    }
  }

  /** Returns the body without ignored properties, and without suffixes of backing index names. */
  static JsonNode normalizeBody(Response response) {
    String text = response.body().replaceAll("(\\.ds-[^\"\\s]*?-\\d{6})[^\"\\s]*", "$1");
    if (!text.startsWith("{") && !text.startsWith("[")) {
      return Json.MAPPER.valueToTree(text);
    }
    JsonNode body = Json.MAPPER.readTree(text);
    if (body.at("/_shards/failed").asInt(0) > 0) {
      ((ObjectNode) body).put("has_shard_failures", true);
    }
    for (String name : IGNORED_PROPERTIES) {
      body.findParents(name).forEach(parent -> ((ObjectNode) parent).remove(name));
    }
    // OpenSearch lists these in the order of a hash table.
    for (JsonNode hit : body.findParents("matched_queries")) {
      ((ObjectNode) hit)
          .set(
              "matched_queries",
              Json.MAPPER.valueToTree(
                  hit.get("matched_queries")
                      .valueStream()
                      .map(JsonNode::asString)
                      .sorted()
                      .toList()));
    }
    return body;
  }

  /** Sends each request to OpenSearch and rewrites the file with its answers. */
  void recordAnswers(RestClient openSearch) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Exchange exchange : exchanges) {
      exchange.answer = fetchAnswer(openSearch, exchange);
      lines.addAll(exchange.lines);
      lines.add(ANSWER_PREFIX + exchange.answer);
      if (exchange.convoyAnswer != null) {
        lines.add(OVERRIDE_PREFIX + exchange.convoyAnswer);
      }
    }
    Files.write(file, lines);
  }

  /** Describes each answer of OpenSearch that differs from the recorded one. */
  List<String> compareOpenSearch(RestClient openSearch) {
    return compareAnswers(openSearch, exchange -> exchange.answer);
  }

  /** Describes each answer of Convoy that differs from the expected one. */
  List<String> compareConvoy(RestClient convoy) {
    return compareAnswers(
        convoy, exchange -> Objects.toString(exchange.convoyAnswer, exchange.answer));
  }

  private List<String> compareAnswers(RestClient client, Function<Exchange, String> expectation) {
    List<String> differences = new ArrayList<>();
    for (Exchange exchange : exchanges) {
      String request = "%s %s %.400s".formatted(exchange.method, exchange.path, exchange.body);
      String expected =
          Objects.requireNonNull(expectation.apply(exchange), "no recorded answer to " + request);
      Response response = client.send(exchange.method, exchange.path, exchange.body);
      JsonDifference.findDifference("", parseAnswer(expected), parseAnswer(formatAnswer(response)))
          .ifPresent(
              difference ->
                  differences.add(
                      "%s\n  %s\n  expected %.500s\n  received %.500s"
                          .formatted(
                              request,
                              difference,
                              expected,
                              response.isSuccessful() ? formatAnswer(response) : response.body())));
    }
    return differences;
  }

  private static String fetchAnswer(RestClient client, Exchange exchange) {
    return formatAnswer(client.send(exchange.method, exchange.path, exchange.body));
  }

  private static String formatAnswer(Response response) {
    return response.status() + " " + normalizeBody(response);
  }

  private static JsonNode parseAnswer(String answer) {
    String[] parts = answer.split(" ", 2);
    JsonNode body = Json.MAPPER.readTree(parts.length < 2 ? "{}" : parts[1]);
    if (body.path("status").toString().equals(parts[0])) {
      ((ObjectNode) body).remove("status");
    }
    return RandomJson.createObject("status", parts[0], "body", body);
  }
}
