package dev.convoy.model;

/** An expected failure, which a client may see: an {@link ErrorCode} and a reason. */
public class ConvoyException extends RuntimeException {
  private final ErrorCode code;
  private final int status;
  private final String type;
  private final String reason;

  public ConvoyException(ErrorCode code, String reason) {
    this(code, code.status, code.type, reason);
  }

  /** Only for decoding an error that another node sent or that a record holds. */
  public ConvoyException(int status, String type, String reason) {
    this(ErrorCode.findCode(status, type), status, type, reason);
  }

  private ConvoyException(ErrorCode code, int status, String type, String reason) {
    // These are expected outcomes, up to one per bulk item, so they carry no stack trace.
    super(reason, null, false, false);
    this.code = code;
    this.status = status;
    this.type = type;
    this.reason = reason;
  }

  public static ConvoyException illegalArgument(String reason) {
    return new ConvoyException(ErrorCode.ILLEGAL_ARGUMENT, reason);
  }

  public static ConvoyException indexNotFound(String name) {
    return new ConvoyException(ErrorCode.INDEX_NOT_FOUND, "no such index [" + name + "]");
  }

  public static ConvoyException overloaded(String reason) {
    return new ConvoyException(ErrorCode.OVERLOADED, reason);
  }

  public static ConvoyException shardUnavailable(String reason) {
    return new ConvoyException(ErrorCode.SHARD_UNAVAILABLE, reason);
  }

  /** Returns the 503 for a request that a node has begun and cannot finish before it stops. */
  public static ConvoyException nodeStopping() {
    return shardUnavailable(
        "a node stopped during the request, which is not acknowledged but may have taken effect");
  }

  /** Returns an error of the same kind with {@code newReason}. */
  public ConvoyException withReason(String newReason) {
    return new ConvoyException(code, status, type, newReason);
  }

  /** Returns an error whose reason has at most {@code maxLength} chars of its start and its end. */
  public ConvoyException withShortReason(int maxLength) {
    if (reason.length() <= maxLength) {
      return this;
    }
    int partLength = (maxLength - "...".length()) / 2;
    // A step there and back ends on the border of a code point.
    int headEnd = reason.offsetByCodePoints(partLength + 1, -1);
    int tailStart = reason.offsetByCodePoints(reason.length() - partLength - 1, 1);
    return withReason(reason.substring(0, headEnd) + "..." + reason.substring(tailStart));
  }

  public ErrorCode getCode() {
    return code;
  }

  public boolean hasCode(ErrorCode expectedCode) {
    return code == expectedCode;
  }

  public boolean isIndexNotFound() {
    return hasCode(ErrorCode.INDEX_NOT_FOUND);
  }

  /** Returns whether anything that the request names is missing. */
  public boolean isNotFound() {
    return status == 404;
  }

  /** Returns whether the request itself is invalid, so that every node would refuse it. */
  public boolean isInvalidRequest() {
    return status == 400;
  }

  /** Returns whether a node failed or was unavailable, so that the outcome may be unknown. */
  public boolean isServerFailure() {
    return status >= 500;
  }

  /** Returns whether a lack of memory, threads or disk space refused the request. */
  public boolean isResourceExhausted() {
    return status == 429;
  }

  /** Returns whether clients are told to send the same request again. */
  public boolean isRetryable() {
    return isServerFailure() || isResourceExhausted();
  }

  /** Only for encoding the error. */
  public int getStatus() {
    return status;
  }

  /** Only for encoding the error. */
  public String getType() {
    return type;
  }

  public String getReason() {
    return reason;
  }
}
