package dev.convoy.server.rest;

import dev.convoy.model.Json;
import dev.convoy.server.http.ClientDialect;
import dev.convoy.server.http.RestRequest;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The keys without which the Java clients throw on a response, and for which Convoy has no value.
 * Other clients do not get them, because a placeholder could be taken for a measurement.
 */
public enum RequiredKeys {
  LIFECYCLE_POLICY(
      """
      {"version": 1, "modified_date": "1970-01-01T00:00:00.000Z"}"""),
  MANAGED_INDEX(
      """
      {"skip": false}"""),
  /** The high-level client accepts a {@code step} only with its phase and action. */
  LIFECYCLE_ERROR(
      """
      {"phase": "new", "action": "init"}"""),
  SNAPSHOT_POLICY(
      """
      {"version": 1, "modified_date_millis": 0, "stats": {"policy": "", "snapshots_taken": 0,
       "snapshots_failed": 0, "snapshots_deleted": 0, "snapshot_deletion_failures": 0}}"""),
  SNAPSHOT(
      """
      {"data_streams": []}"""),
  CLEANUP(
      """
      {"results": {"deleted_bytes": 0, "deleted_blobs": 0}}"""),
  API_KEY(
      """
      {"type": "rest", "creation": 0, "invalidated": false, "username": "", "realm": "", "metadata": {}}"""),
  NODE_CPU(
      """
      {"percent": -1}"""),
  AUTO_FOLLOW_PATTERN(
      """
      {"max_outstanding_read_requests": 0}"""),
  FOLLOW_STATISTICS(
      """
      {"auto_follow_stats": {"number_of_failed_follow_indices": 0,
       "number_of_failed_remote_cluster_state_requests": 0, "number_of_successful_follow_indices": 0,
       "recent_auto_follow_errors": [], "auto_followed_clusters": []}}"""),
  FOLLOWING_SHARD(
      """
      {"bytes_read": 0, "failed_read_requests": 0, "failed_write_requests": 0,
       "follower_aliases_version": 0, "follower_mapping_version": 0, "follower_settings_version": 0,
       "last_requested_seq_no": 0, "operations_read": 0, "operations_written": 0,
       "outstanding_read_requests": 0, "outstanding_write_requests": 0, "read_exceptions": [],
       "successful_read_requests": 0, "successful_write_requests": 0,
       "time_since_last_read_millis": 0, "total_read_remote_exec_time_millis": 0,
       "total_read_time_millis": 0, "total_write_time_millis": 0,
       "write_buffer_operation_count": 0, "write_buffer_size_in_bytes": 0}""");

  private final String json;

  RequiredKeys(String json) {
    this.json = json;
  }

  /** Adds the keys that {@code entry} lacks if a Java client sent {@code request}. */
  public void addTo(ObjectNode entry, RestRequest request) {
    if (request.context().getClientDialect().isJavaClient()) {
      Json.MAPPER.readTree(json).forEachEntry(entry::putIfAbsent);
    }
  }

  /**
   * Gives the view of a snapshot the shape in which a Java client expects it from {@code _status}.
   * File counts are 0, and there are no statistics by index.
   */
  public static void convertToStatus(ObjectNode view, RestRequest request) {
    ClientDialect dialect = request.context().getClientDialect();
    if (!dialect.isJavaClient()) {
      return;
    }
    view.putObject("indices");
    JsonNode shards = view.path("shards");
    int totalCount = shards.path("total").asInt(0);
    int doneCount = shards.path("successful").asInt(0);
    view.putObject("shards_stats")
        .put("initializing", 0)
        .put("started", totalCount - doneCount)
        .put("finalizing", 0)
        .put("done", doneCount)
        .put("failed", 0)
        .put("total", totalCount);
    ObjectNode statistics =
        view.putObject("stats")
            .put("start_time_in_millis", view.path("start_time_in_millis").asLong(0))
            .put("time_in_millis", view.path("duration_in_millis").asLong(0));
    for (String section : List.of("total", "incremental")) {
      String sizeKey = section.equals("total") ? "size_in_bytes" : "copied_size_in_bytes";
      statistics
          .putObject(section)
          .put("file_count", 0)
          .put("size_in_bytes", view.path(sizeKey).asLong(0));
    }
    // The high-level clients parse the state of a status into an enum that lacks these values.
    // Unlike low-level ones, they always send [ignore_unavailable].
    if (request.findParameter("ignore_unavailable") == null) {
      return;
    }
    String state = view.path("state").asString("");
    if (dialect.isHighLevel() && state.equals("IN_PROGRESS")) {
      view.put("state", "STARTED");
    } else if (dialect == ClientDialect.ELASTICSEARCH_HIGH_LEVEL && state.equals("PARTIAL")) {
      view.put("state", "FAILED");
    }
  }
}
