package dev.convoy.model;

/** An error that a client sees: an HTTP status, an Elasticsearch error type and a reason. */
public class ConvoyException extends RuntimeException {
  private static final String INDEX_NOT_FOUND = "index_not_found_exception";

  private final int status;
  private final String type;
  private final String reason;

  public ConvoyException(int status, String type, String reason) {
    // These are expected outcomes, up to one per bulk item, so they carry no stack trace.
    super(reason, null, false, false);
    this.status = status;
    this.type = type;
    this.reason = reason;
  }

  public static ConvoyException illegalArgument(String reason) {
    return new ConvoyException(400, "illegal_argument_exception", reason);
  }

  public static ConvoyException indexNotFound(String name) {
    return new ConvoyException(404, INDEX_NOT_FOUND, "no such index [" + name + "]");
  }

  public boolean isIndexNotFound() {
    return getType().equals(INDEX_NOT_FOUND);
  }

  public static ConvoyException overloaded(String reason) {
    return new ConvoyException(429, "rejected_execution_exception", reason);
  }

  public static ConvoyException shardUnavailable(String reason) {
    return new ConvoyException(503, "unavailable_shards_exception", reason);
  }

  public int getStatus() {
    return status;
  }

  public String getType() {
    return type;
  }

  public String getReason() {
    return reason;
  }
}
