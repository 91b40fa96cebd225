package dev.convoy.server.api.admin;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.Quantities;
import dev.convoy.model.Wildcards;
import dev.convoy.server.api.catalog.CatalogEndpoints;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The rows of a {@code _cat} response, and the parameters that select, sort and format them. */
final class CatTable {
  static final Set<String> PARAMETERS =
      Route.addParameters(
          CatalogEndpoints.TARGET_PARAMETERS, "v", "h", "s", "format", "bytes", "help", "local");

  private static final List<String> SIZE_UNITS = List.of("b", "kb", "mb", "gb", "tb", "pb", "eb");

  private final List<String> defaultColumns;
  private final List<String> columns;
  private final List<List<@Nullable Object>> rows = new ArrayList<>();

  CatTable(String... columns) {
    this(List.of(columns), List.of());
  }

  /** {@code optionalColumns} follow the others, and are shown only if {@code h} names them. */
  CatTable(List<String> defaultColumns, List<String> optionalColumns) {
    this.defaultColumns = defaultColumns;
    columns = Stream.concat(defaultColumns.stream(), optionalColumns.stream()).toList();
  }

  /** A cell is a number, a {@link ByteSize}, null if unknown, or anything else as text. */
  void addRow(@Nullable Object... cells) {
    rows.add(Arrays.<@Nullable Object>asList(cells));
  }

  RestResponse formatResponse(RestRequest request) {
    if (request.getBoolean("help", false)) {
      return RestResponse.ofText(RestResponse.TEXT_TYPE, String.join("\n", columns) + "\n");
    }
    // The sort is stable, so sorting by the last key first orders by all keys.
    request.getList("s").reversed().forEach(this::sortRows);
    List<String> patterns = request.getList("h").isEmpty() ? defaultColumns : request.getList("h");
    int[] selected = patterns.stream().flatMapToInt(this::findColumns).distinct().toArray();
    String unit = request.findParameter("bytes");
    long unitBytes = unit == null ? 0 : Quantities.parseByteSize("bytes", "1" + unit);
    String format = request.getParameter("format", "text");
    return switch (format) {
      case "json" -> formatJson(selected, unitBytes);
      case "text", "txt" -> formatText(selected, unitBytes, request.getBoolean("v", false));
      default ->
          throw ConvoyException.illegalArgument(
              "[format] must be [text] or [json] but was [" + format + "]");
    };
  }

  private IntStream findColumns(String pattern) {
    if (columns.stream().noneMatch(column -> Wildcards.matches(pattern, column))) {
      throw ConvoyException.illegalArgument(
          "unknown column [" + pattern + "]; expected one of " + columns);
    }
    return IntStream.range(0, columns.size())
        .filter(i -> Wildcards.matches(pattern, columns.get(i)));
  }

  private void sortRows(String key) {
    int column = findColumns(key.replaceFirst(":(asc|desc)$", "")).findFirst().orElseThrow();
    Comparator<List<@Nullable Object>> order =
        Comparator.<List<@Nullable Object>>comparingLong(row -> getSortValue(row.get(column)))
            .thenComparing(row -> Objects.toString(row.get(column), ""));
    rows.sort(key.endsWith(":desc") ? order.reversed() : order);
  }

  private static long getSortValue(@Nullable Object cell) {
    if (cell instanceof ByteSize(long bytes)) {
      return bytes;
    }
    return cell instanceof Number number ? number.longValue() : Long.MIN_VALUE;
  }

  private RestResponse formatJson(int[] selected, long unitBytes) {
    ArrayNode entries = Json.MAPPER.createArrayNode();
    for (List<@Nullable Object> row : rows) {
      ObjectNode entry = entries.addObject();
      for (int column : selected) {
        Object cell = row.get(column);
        entry.put(columns.get(column), cell == null ? null : formatCell(cell, unitBytes));
      }
    }
    return RestResponse.ofJson(entries);
  }

  private RestResponse formatText(int[] selected, long unitBytes, boolean withHeader) {
    List<List<String>> lines = new ArrayList<>();
    if (withHeader) {
      lines.add(IntStream.of(selected).mapToObj(columns::get).toList());
    }
    for (List<@Nullable Object> row : rows) {
      lines.add(IntStream.of(selected).mapToObj(i -> formatCell(row.get(i), unitBytes)).toList());
    }
    int[] widths = new int[selected.length];
    Arrays.setAll(
        widths, i -> lines.stream().mapToInt(line -> line.get(i).length()).max().orElse(0));
    var text = new StringBuilder();
    for (List<String> line : lines) {
      for (int i = 0; i < widths.length - 1; i++) {
        text.append(line.get(i)).repeat(' ', widths[i] - line.get(i).length() + 1);
      }
      text.append(line.getLast()).append('\n');
    }
    return RestResponse.ofText(RestResponse.TEXT_TYPE, text.toString());
  }

  /** With {@code unitBytes} 0, a size gets the largest unit that it fills. */
  private static String formatCell(@Nullable Object cell, long unitBytes) {
    if (!(cell instanceof ByteSize(long bytes))) {
      return Objects.toString(cell, "");
    }
    if (unitBytes > 0) {
      return Long.toString(bytes / unitBytes);
    }
    int exponent = (Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes | 1)) / 10;
    long tenths = (long) Math.scalb(bytes * 10.0, -10 * exponent);
    return tenths / 10 + (tenths % 10 == 0 ? "" : "." + tenths % 10) + SIZE_UNITS.get(exponent);
  }

  /** A cell that the {@code bytes} parameter scales. */
  record ByteSize(long bytes) {}
}
