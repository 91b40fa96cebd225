package dev.convoy.system.overload;

import dev.convoy.system.overload.RawClient.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The lines of limit-searches.txt, which describes their syntax, as requests of full size. */
final class TypedRequests {
  /** Twice the search threads of four cores. */
  static final int BURST_COUNT = 32;

  /** This kind takes much heap to compile, and exhausts it only in a burst. */
  private static final String BURST_KIND = "multi_match";

  private static final Path FILE = Path.of("src/test/resources/limit-searches.txt");
  private static final Pattern INNERMOST_REPETITION = Pattern.compile("<(\\d+)([,|])([^<>]*)>");

  private TypedRequests() {}

  static List<Request> listRequests() throws IOException {
    return Files.readAllLines(FILE).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .map(TypedRequests::parseRequest)
        .toList();
  }

  static boolean isSetup(Request request) {
    return request.method().equals("PUT");
  }

  static int getCopyCount(Request request) {
    return request.kind().equals(BURST_KIND) ? BURST_COUNT : 1;
  }

  private static Request parseRequest(String line) {
    String[] parts = line.split(" ", 3);
    String kind = parts[0];
    String body = parts[2].replace("$FIELD", parts[1]);
    while (body.indexOf('<') >= 0) {
      body = INNERMOST_REPETITION.matcher(body).replaceAll(TypedRequests::expandRepetition);
    }
    return switch (kind) {
      case "mapping" -> new Request(kind, "PUT", "/typed", "{\"mappings\":" + body + "}");
      case "document" ->
          new Request(kind, "PUT", "/typed/_doc/" + line.hashCode() + "?refresh=true", body);
      case "oversized" -> new Request(kind, "POST", "/typed/_doc", body);
      default -> new Request(kind, "POST", "/typed/_search?timeout=2s", body);
    };
  }

  private static String expandRepetition(MatchResult match) {
    String text = match.group(3);
    return Matcher.quoteReplacement(
        IntStream.range(0, Integer.parseInt(match.group(1)))
            .mapToObj(
                index ->
                    text.replace("#", String.valueOf(index))
                        .replace('^', (char) (0x4E00 + 2 * index)))
            .collect(Collectors.joining(match.group(2).equals(",") ? "," : "")));
  }
}
