package dev.convoy.server.api.write;

import dev.convoy.model.CheckpointToken;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.write.DryRunWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Parses, routes and answers bulks that store nothing, before a node opens its HTTP port. In a
 * large cluster a node coordinates about one bulk a second, and would take minutes to warm up.
 */
final class BulkWarmUp {
  static final int ITEM_COUNT = 200;
  private static final int STREAM_COUNT = 50;

  /** The compiler counts calls, so many small bulks warm more code than a few large ones. */
  private static final int BULK_COUNT = 300;

  private BulkWarmUp() {}

  /** Returns the response to the last bulk. */
  static RestResponse runBulks() {
    List<String> streams =
        IntStream.range(0, STREAM_COUNT).mapToObj(number -> "events-" + number).toList();
    var writer = new DryRunWriter(streams);
    byte[] body =
        IntStream.range(0, ITEM_COUNT)
            .mapToObj(
                number ->
                    "{\"create\":{\"_index\":\"%s\"}}\n{\"message\":\"%s\"}\n"
                        .formatted(streams.get(number % STREAM_COUNT), "x".repeat(100 + number)))
            .collect(Collectors.joining())
            .getBytes(StandardCharsets.UTF_8);
    for (int count = 1; count < BULK_COUNT; count++) {
      var _ = runBulk(writer, body);
    }
    return runBulk(writer, body);
  }

  private static RestResponse runBulk(DryRunWriter writer, byte[] body) {
    List<BulkItem> items = BulkParser.parse(body, "", ITEM_COUNT);
    CheckpointToken token = writer.writeItems(items);
    return WriteResponses.formatBulk(
        items, token, 0, new WriteResponses.Format(false, false, true, false, false));
  }
}
