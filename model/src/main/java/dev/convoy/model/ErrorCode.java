package dev.convoy.model;

/**
 * The kinds of {@link ConvoyException}. Logic branches on the code. The status and the type are its
 * encoding, for clients as in Elasticsearch and also between nodes and in logged records, so each
 * pair is unique and never changes.
 */
public enum ErrorCode {
  REQUEST_VALIDATION(400, "action_request_validation_exception"),
  ILLEGAL_ARGUMENT(400, "illegal_argument_exception"),
  INVALID_ALIAS_NAME(400, "invalid_alias_name_exception"),
  INVALID_INDEX_NAME(400, "invalid_index_name_exception"),
  INVALID_INDEX_TEMPLATE(400, "invalid_index_template_exception"),
  INVALID_SNAPSHOT_NAME(400, "invalid_snapshot_name_exception"),
  JSON_PARSE(400, "json_parse_exception"),
  MAPPER_PARSING(400, "mapper_parsing_exception"),
  PARSE(400, "parse_exception"),
  SEARCH_PARSING(400, "parsing_exception"),
  QUERY_SHARD(400, "query_shard_exception"),
  RESOURCE_ALREADY_EXISTS(400, "resource_already_exists_exception"),
  INVALID_SETTINGS(400, "settings_exception"),
  SNAPSHOT_RESTORE(400, "snapshot_restore_exception"),
  STRICT_DYNAMIC_MAPPING(400, "strict_dynamic_mapping_exception"),
  TOO_MANY_BUCKETS(400, "too_many_buckets_exception"),
  TOO_MANY_CLAUSES(400, "too_many_clauses"),
  VALIDATION(400, "validation_exception"),
  CONTENT_PARSE(400, "x_content_parse_exception"),

  UNAUTHENTICATED(401, "security_exception"),
  ACCESS_DENIED(403, "security_exception"),
  FOLLOWER_READ_ONLY(403, "status_exception"),

  ALIASES_NOT_FOUND(404, "aliases_not_found_exception"),
  DOCUMENT_MISSING(404, "document_missing_exception"),
  INDEX_NOT_FOUND(404, "index_not_found_exception"),
  INDEX_TEMPLATE_MISSING(404, "index_template_missing_exception"),
  REMOTE_CLUSTER_NOT_FOUND(404, "no_such_remote_cluster_exception"),
  REPOSITORY_MISSING(404, "repository_missing_exception"),
  RESOURCE_NOT_FOUND(404, "resource_not_found_exception"),
  SEARCH_CONTEXT_MISSING(404, "search_context_missing_exception"),

  SNAPSHOT_MISSING(404, "snapshot_missing_exception"),
  METHOD_NOT_ALLOWED(405, "method_not_allowed_exception"),
  NOT_ACCEPTABLE(406, "illegal_argument_exception"),
  REQUEST_TIMEOUT(408, "timeout_exception"),
  VERSION_CONFLICT(409, "version_conflict_engine_exception"),
  CONTENT_TOO_LONG(413, "content_too_long_exception"),
  UNSUPPORTED_MEDIA_TYPE(415, "illegal_argument_exception"),

  CATALOG_FULL(429, "catalog_full_exception"),
  DISK_FULL(429, "cluster_block_exception"),
  OVERLOADED(429, "rejected_execution_exception"),
  RECORD_FULL(429, "record_full_exception"),
  SEARCH_MEMORY_EXHAUSTED(429, "circuit_breaking_exception"),

  INTERNAL(500, "internal_server_error"),

  CATALOG_NOT_READY(503, "catalog_not_ready_exception"),
  CONCURRENT_SNAPSHOT(503, "concurrent_snapshot_execution_exception"),
  CONTROLLER_NOT_DISCOVERED(503, "cluster_manager_not_discovered_exception"),
  CREDENTIALS_NOT_LOADED(503, "master_not_discovered_exception"),
  /**
   * A create's explicit id is absent from a backing index that was rolled over. The id can never
   * appear there later, so the coordinator moves on to the next generation.
   */
  INDEX_ROLLED_OVER(503, "index_rolled_over_exception"),
  /** The controllers have lost the state that a running node holds. Only that node gets it. */
  METADATA_ROLLED_BACK(503, "metadata_rolled_back_exception"),
  NODE_NOT_CONNECTED(503, "node_not_connected_exception"),
  NOT_CONTROLLER_LEADER(503, "not_controller_leader_exception"),
  NO_WRITABLE_LEADER(503, "no_writable_leader_exception"),
  PROMOTION_FAILED(503, "promotion_failed_exception"),
  RAFT_FAILURE(503, "raft_exception"),
  REPOSITORY(503, "repository_exception"),
  SEARCH_CANCELLED(503, "task_cancelled_exception"),
  SHARD_UNAVAILABLE(503, "unavailable_shards_exception"),
  STALE_COPY(503, "stale_follower_exception"),
  /** The outcome of a write depends on a former leader's tail. Nothing is logged. */
  TAIL_OUTSTANDING(503, "tail_outstanding_exception"),
  WRITES_BLOCKED(503, "cluster_block_exception"),

  SEARCH_TIMEOUT(504, "search_timeout_exception"),

  /** A code of a later release. The exception keeps the status and the type that were sent. */
  UNRECOGNIZED(500, "exception");

  private static final ErrorCode[] ALL_CODES = values();

  final int status;
  final String type;

  ErrorCode(int status, String type) {
    this.status = status;
    this.type = type;
  }

  static ErrorCode findCode(int status, String type) {
    for (ErrorCode code : ALL_CODES) {
      if (code.status == status && code.type.equals(type)) {
        return code;
      }
    }
    return UNRECOGNIZED;
  }
}
