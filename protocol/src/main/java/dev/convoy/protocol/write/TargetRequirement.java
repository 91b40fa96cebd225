package dev.convoy.protocol.write;

/** A client's guard against creating a plain index by a write to a name that is not set up. */
public enum TargetRequirement {
  ALIAS("require_alias"),
  DATA_STREAM("require_data_stream");

  private final String parameterName;

  TargetRequirement(String parameterName) {
    this.parameterName = parameterName;
  }

  public String getParameterName() {
    return parameterName;
  }

  String describeViolation(String name) {
    return "[%s] is [true], but [%s] is no %s"
        .formatted(parameterName, name, this == ALIAS ? "alias" : "data stream");
  }
}
