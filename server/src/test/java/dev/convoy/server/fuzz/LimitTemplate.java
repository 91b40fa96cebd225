package dev.convoy.server.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A line of limit-searches.txt, which describes the syntax. */
record LimitTemplate(String kind, String field, String text) {
  private static final Path FILE = Path.of("../system-tests/src/test/resources/limit-searches.txt");
  private static final Pattern INNERMOST_REPETITION = Pattern.compile("<(\\d+)([,|])([^<>]*)>");
  private static final Set<String> DATA_KINDS = Set.of("mapping", "document", "oversized");

  static List<LimitTemplate> listOfKind(String kind) throws IOException {
    return readTemplates().stream().filter(template -> template.kind.equals(kind)).toList();
  }

  static List<LimitTemplate> listSearches() throws IOException {
    return readTemplates().stream()
        .filter(template -> !DATA_KINDS.contains(template.kind))
        .toList();
  }

  /** Returns the JSON with this line's own field and its full counts. */
  String expandToLimit() {
    return expandText(field, Integer.MAX_VALUE);
  }

  String expandText(String fieldName, int maxCount) {
    String json = text.replace("$FIELD", fieldName);
    while (json.indexOf('<') >= 0) {
      json =
          INNERMOST_REPETITION
              .matcher(json)
              .replaceAll(
                  match ->
                      Matcher.quoteReplacement(
                          repeatText(
                              match.group(3),
                              Math.min(maxCount, Integer.parseInt(match.group(1))),
                              match.group(2).equals(",") ? "," : "")));
    }
    return json;
  }

  private static String repeatText(String text, int count, String separator) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                text.replace("#", String.valueOf(index)).replace('^', (char) (0x4E00 + 2 * index)))
        .collect(Collectors.joining(separator));
  }

  private static List<LimitTemplate> readTemplates() throws IOException {
    return Files.readAllLines(FILE).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .map(line -> line.split(" ", 3))
        .map(parts -> new LimitTemplate(parts[0], parts[1], parts[2]))
        .toList();
  }
}
