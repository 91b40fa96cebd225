package dev.convoy.server.snapshot;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Quantities;
import dev.convoy.model.proto.PutSnapshotPolicy;
import dev.convoy.model.proto.SnapshotCreation;
import dev.convoy.model.proto.SnapshotPolicy;
import dev.convoy.model.proto.SnapshotRepository;
import dev.convoy.server.rest.RequestBodies;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Parses the bodies that define a repository, a snapshot or a policy. */
public final class SnapshotBodies {
  private static final int MAX_BODY_LENGTH = 64 << 10;
  private static final Pattern BUCKET = Pattern.compile("[A-Za-z0-9][\\w.-]{0,254}");
  private static final Pattern PATH_SEGMENT = Pattern.compile("[\\w=-][\\w.=-]*");
  private static final int MAX_BASE_PATH_LENGTH = 512;

  private SnapshotBodies() {}

  /** The endpoint and the credentials come only from the nodes' files. */
  public static SnapshotRepository.Location parseLocation(JsonNode body) {
    RequestBodies.checkKeys("repository", body, "type", "settings");
    if (!BodyFields.readString(body, "type", null).equals("s3")) {
      throw ConvoyException.illegalArgument("[type] must be [s3]");
    }
    JsonNode settings = body.path("settings");
    RequestBodies.checkKeys("settings", settings, "bucket", "base_path", "client", "readonly");
    String bucket = BodyFields.readString(settings, "bucket", null);
    if (!BUCKET.matcher(bucket).matches()) {
      throw ConvoyException.illegalArgument("[bucket] is no valid name of a bucket");
    }
    String basePath = BodyFields.readString(settings, "base_path", "");
    List<String> segments =
        Stream.of(basePath.split("/", -1)).filter(segment -> !segment.isEmpty()).toList();
    if (basePath.length() > MAX_BASE_PATH_LENGTH
        || !segments.stream().allMatch(PATH_SEGMENT.asMatchPredicate())) {
      throw ConvoyException.illegalArgument(
          "[base_path] must have at most %d ASCII letters, digits and any of [/_-=.], and no segment that starts with a dot"
              .formatted(MAX_BASE_PATH_LENGTH));
    }
    return SnapshotRepository.Location.newBuilder()
        .setBucket(bucket)
        .setBasePath(String.join("/", segments))
        .setClient(BodyFields.readString(settings, "client", RepositoryClients.DEFAULT_CLIENT))
        .setIsReadonly(BodyFields.readBoolean(settings, "readonly", false))
        .build();
  }

  public static SnapshotCreation parseCreation(String name, JsonNode body) {
    checkLength(body);
    RequestBodies.checkKeys(
        "snapshot", body, "indices", "ignore_unavailable", "include_global_state", "partial");
    return SnapshotCreation.newBuilder()
        .setName(name)
        .setIndices(BodyFields.readIndices(body))
        .setIgnoresUnavailable(BodyFields.readBoolean(body, "ignore_unavailable", false))
        .setIncludesGlobalState(BodyFields.readBoolean(body, "include_global_state", true))
        .setAllowsPartial(BodyFields.readBoolean(body, "partial", false))
        .build();
  }

  /** The controller validates the schedule and the name. */
  public static PutSnapshotPolicy parsePolicy(String name, JsonNode body) {
    checkLength(body);
    RequestBodies.checkKeys(
        "policy", body, "schedule", "name", "repository", "config", "retention");
    SnapshotPolicy.Builder policy =
        SnapshotPolicy.newBuilder()
            .setJson(body.toString())
            .setSchedule(BodyFields.readString(body, "schedule", null))
            .setCreation(
                parseCreation(BodyFields.readString(body, "name", null), body.path("config")));
    JsonNode retention = body.path("retention");
    RequestBodies.checkKeys("retention", retention, "expire_after", "min_count", "max_count");
    if (retention.hasNonNull("expire_after")) {
      policy
          .getRetentionBuilder()
          .setExpireAfterMillis(
              Quantities.parseDuration(
                      "expire_after", BodyFields.readString(retention, "expire_after", null))
                  .toMillis());
    }
    if (retention.hasNonNull("min_count")) {
      policy.getRetentionBuilder().setMinCount(BodyFields.readCount(retention, "min_count"));
    }
    if (retention.hasNonNull("max_count")) {
      policy.getRetentionBuilder().setMaxCount(BodyFields.readCount(retention, "max_count"));
      if (policy.getRetention().getMaxCount() < policy.getRetention().getMinCount()) {
        throw ConvoyException.illegalArgument("[min_count] must not exceed [max_count]");
      }
    }
    return PutSnapshotPolicy.newBuilder()
        .setName(name)
        .setRepository(BodyFields.readString(body, "repository", null))
        .setPolicy(policy)
        .build();
  }

  private static void checkLength(JsonNode body) {
    if (body.toString().length() > MAX_BODY_LENGTH) {
      throw ConvoyException.illegalArgument("the body exceeds " + MAX_BODY_LENGTH + " characters");
    }
  }
}
