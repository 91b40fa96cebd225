package dev.convoy.system.load;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.history.Event;
import dev.convoy.system.history.History;
import dev.convoy.system.history.History.Outcome;
import dev.convoy.system.history.History.Position;
import dev.convoy.system.history.History.Write;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.JsonNode;

/** Sends bulks and records the outcome of each item. Thread-safe. */
final class EventWriter {
  private static final int MIN_BULK_SIZE = 12;

  /** The acknowledged events of a bulk and its {@code _checkpoint}. */
  record Checkpoint(String token, List<Event> events) {}

  private final History history;
  private final List<String> streams;
  private final AtomicLong nextEventNumber = new AtomicLong();
  private final BlockingQueue<Event> retryQueue = new LinkedBlockingQueue<>(1000);
  private volatile Checkpoint latestCheckpoint;

  EventWriter(History history, List<String> streams) {
    this.history = history;
    this.streams = streams;
  }

  Optional<Checkpoint> getLatestCheckpoint() {
    return Optional.ofNullable(latestCheckpoint);
  }

  /**
   * Writes to every stream. Like a log shipper, it also resends events whose outcome is unknown,
   * but only those with a client id, because only they can be deduplicated.
   *
   * @return whether any event was created
   */
  boolean sendBulk(String region, RestClient client) {
    List<Event> events = new ArrayList<>();
    int retryCount = retryQueue.drainTo(events, MIN_BULK_SIZE);
    int newCount = Math.max(MIN_BULK_SIZE, streams.size());
    long firstNumber = nextEventNumber.getAndAdd(newCount);
    for (long number = firstNumber; number < firstNumber + newCount; number++) {
      events.add(new Event(number, streams.get((int) (number % streams.size()))));
    }
    return sendEvents(region, client, events, retryCount);
  }

  boolean sendSingleEvent(String region, RestClient client, String stream) {
    return sendEvents(
        region, client, List.of(new Event(nextEventNumber.getAndIncrement(), stream)), 0);
  }

  /** The first {@code retryCount} events have an earlier attempt with an unknown outcome. */
  private boolean sendEvents(String region, RestClient client, List<Event> events, int retryCount) {
    String body = formatBulk(events);

    long sentNanos = System.nanoTime();
    RestClient.Response response = sendOrTimeOut(client, "POST", "/_bulk", body);
    long answeredNanos = System.nanoTime();

    JsonNode json = response.parseJson();
    List<Event> created = new ArrayList<>();
    for (int i = 0; i < events.size(); i++) {
      Event event = events.get(i);
      JsonNode item = json.path("items").path(i).path("create");
      int status = response.isSuccessful() ? item.required("status").asInt() : response.status();
      // A 409 asserts that the id is stored, which binds the cluster like an acknowledgement.
      Outcome outcome = status == 409 ? Outcome.ACKNOWLEDGED : Outcome.fromStatus(status);
      Position position = status == 201 ? parsePosition(item) : null;
      history
          .writes()
          .add(
              new Write(
                  event,
                  parseAnsweringRegion(item, region),
                  sentNanos,
                  answeredNanos,
                  outcome,
                  position));
      if (position != null) {
        created.add(event);
      }
      boolean isUnresolved =
          outcome == Outcome.UNKNOWN || (outcome == Outcome.REFUSED && i < retryCount);
      if (isUnresolved && Event.hasClientId(event.number())) {
        retryQueue.offer(event);
      }
    }
    if (!created.isEmpty()) {
      latestCheckpoint = new Checkpoint(json.required("_checkpoint").asString(), created);
    }
    return !created.isEmpty();
  }

  /** Reports a refused connection as status 421, and any other missing response as 504. */
  static RestClient.Response sendOrTimeOut(
      RestClient client, String method, String path, Object body) {
    try {
      return client.send(method, path, body);
    } catch (UncheckedIOException e) {
      return new RestClient.Response(e.getCause() instanceof ConnectException ? 421 : 504, "{}");
    }
  }

  /** Returns the region that ran a write which was sent to {@code receivingRegion}. */
  static String parseAnsweringRegion(JsonNode result, String receivingRegion) {
    return result.has("_forwarded_to")
        ? result.required("_forwarded_to").asString()
        : receivingRegion;
  }

  /** Parses the position in a bulk item or a search hit. */
  static Position parsePosition(JsonNode json) {
    return new Position(
        json.required("_index").asString(),
        json.required("_seq_no").asLong(),
        json.required("_id").asString());
  }

  private static String formatBulk(List<Event> events) {
    StringBuilder body = new StringBuilder();
    for (Event event : events) {
      body.append("{\"create\":{\"_index\":\"").append(event.stream());
      if (Event.hasClientId(event.number())) {
        body.append("\",\"_id\":\"event-").append(event.number());
      }
      body.append("\"}}\n").append(event.formatSource()).append('\n');
    }
    return body.toString();
  }
}
