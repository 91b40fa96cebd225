package dev.convoy.server.admin;

import dev.convoy.model.proto.TaskList;
import dev.convoy.model.proto.TaskRequest;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.transport.Action;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The searches that this node coordinates, for {@link Action#NODE_TASKS} and the slow log. */
public final class SearchTasks {
  private static final Logger LOGGER = LoggerFactory.getLogger(SearchTasks.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_BODY_BYTES = 1_000;
  private static final int MAX_LOG_LINES_PER_SECOND = 10;
  private static final Map<String, String> ACTIONS_BY_PATTERN =
      Map.of(
          "/_search", "search",
          "/{target}/_search", "search",
          "/_count", "search",
          "/{target}/_count", "search",
          "/_msearch", "msearch",
          "/{target}/_msearch", "msearch",
          "/_search/scroll", "scroll");

  private final MetadataService metadata;
  private final NodeClient nodes;
  private final Map<Long, RestRequest> requestsById = new ConcurrentHashMap<>();

  /** Starts at the time, so that an id from before a restart names no later search. */
  private final AtomicLong lastId = new AtomicLong(System.currentTimeMillis() * 1_000);

  private long loggedSecond;
  private int loggedLineCount;

  public SearchTasks(MetadataService metadata, NodeClient nodes) {
    this.metadata = metadata;
    this.nodes = nodes;
  }

  /** Lists {@code request} until {@code result} completes, if it is a search. */
  public void trackRequest(RestRequest request, CompletableFuture<?> result) {
    if (!ACTIONS_BY_PATTERN.containsKey(request.route().pattern())) {
      return;
    }
    Long id = lastId.incrementAndGet();
    requestsById.put(id, request);
    var _ =
        result.whenComplete(
            (_, _) -> {
              requestsById.remove(id);
              logIfSlow(request);
            });
  }

  public CompletableFuture<TaskList> requestTasks(String node, TaskRequest request) {
    return nodes
        .request(node, Action.NODE_TASKS, request.toByteArray(), TIMEOUT)
        .thenApply(payload -> NodeClient.parse(TaskList.parser(), payload));
  }

  public byte[] answerRequest(byte[] payload) {
    TaskRequest question = NodeClient.parse(TaskRequest.parser(), payload);
    TaskList.Builder list = TaskList.newBuilder();
    requestsById.forEach(
        (id, request) -> {
          if (question.hasCancelledId()) {
            if (id != question.getCancelledId()) {
              return;
            }
            request.context().cancelRead();
          }
          list.addTasksBuilder()
              .setId(id)
              .setAction("indices:data/read/" + ACTIONS_BY_PATTERN.get(request.route().pattern()))
              .setDescription(describeRequest(request))
              .setRunningNanos(System.nanoTime() - request.receivedNanos())
              .setCancelled(request.context().isCancelled());
        });
    return list.build().toByteArray();
  }

  private void logIfSlow(RestRequest request) {
    Duration threshold = ClusterSettings.findSlowSearchThreshold(metadata.getState().cluster());
    long elapsedNanos = System.nanoTime() - request.receivedNanos();
    if (threshold != null && elapsedNanos >= threshold.toNanos() && tryCountLine()) {
      LOGGER.warn(
          "slow search: took[{}ms], {}",
          TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
          describeRequest(request));
    }
  }

  private synchronized boolean tryCountLine() {
    long second = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    loggedLineCount = second == loggedSecond ? loggedLineCount + 1 : 1;
    loggedSecond = second;
    return loggedLineCount <= MAX_LOG_LINES_PER_SECOND;
  }

  /** The result is one line. */
  private static String describeRequest(RestRequest request) {
    byte[] body = request.body();
    String source =
        request.getParameter(
            "q",
            new String(body, 0, Math.min(body.length, MAX_BODY_BYTES), StandardCharsets.UTF_8));
    return "indices[%.1000s], source[%.1000s]"
        .formatted(request.getParameter("target", ""), source)
        .replaceAll("[\\s\\p{Cntrl}]+", " ");
  }
}
