package dev.convoy.server.security;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.server.http.Privilege;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What the catalog stores about an API key: the hash of its secret, its grants and its expiry. */
final class Credential {
  /**
   * When a key expires; see {@link KeyExpiry}.
   *
   * @param clusterUuid the original UUID of the cluster that created the key, or empty if unknown
   * @param runningMillis a running time of that cluster, which it cannot reach before the expiry
   */
  record Expiration(long wallMillis, String clusterUuid, long runningMillis) {
    static final Expiration NEVER = new Expiration(Long.MAX_VALUE, "", Long.MAX_VALUE);
  }

  private static final int MAX_PATTERNS = 1000;
  private static final List<Privilege> GRANTABLE_PRIVILEGES =
      List.of(
          Privilege.READ, Privilege.CREATE_DOC, Privilege.WRITE, Privilege.FOLLOW, Privilege.ADMIN);

  private final String secretHash;
  private final JsonNode grants;
  private final Expiration expiration;
  private final Map<Privilege, List<String>> patterns = new EnumMap<>(Privilege.class);

  /** {@code grants} is {@code [{"names": [...], "privileges": [...]}]}; otherwise a 400. */
  Credential(String secretHash, JsonNode grants, Expiration expiration) {
    this.secretHash = secretHash;
    this.grants = grants;
    this.expiration = expiration;
    if (!grants.isArray()) {
      throw ConvoyException.illegalArgument(
          "[indices] must be an array of objects with [names] and [privileges]");
    }
    grants.forEach(this::addGrant);
  }

  static Credential parseStoredJson(String json) {
    JsonNode stored = Json.MAPPER.readTree(json);
    return new Credential(
        stored.path("secret_sha256").asString(),
        stored.path("indices"),
        new Expiration(
            stored.path("expiration").asLong(Long.MAX_VALUE),
            stored.path("expiration_cluster_uuid").asString(""),
            stored.path("expiration_running_millis").asLong(Long.MAX_VALUE)));
  }

  String formatStoredJson() {
    ObjectNode stored = formatDescription().put("secret_sha256", secretHash);
    if (!expiration.equals(Expiration.NEVER)) {
      stored
          .put("expiration_cluster_uuid", expiration.clusterUuid)
          .put("expiration_running_millis", expiration.runningMillis);
    }
    return stored.toString();
  }

  /** Returns what an administrator may see. */
  ObjectNode formatDescription() {
    ObjectNode description = Json.MAPPER.createObjectNode().set("indices", grants);
    return expiration.equals(Expiration.NEVER)
        ? description
        : description.put("expiration", expiration.wallMillis);
  }

  Expiration getExpiration() {
    return expiration;
  }

  boolean matchesKey(ApiKey key) {
    return key.matchesHash(secretHash);
  }

  /**
   * Returns the name patterns on which {@code privilege} was granted. ADMIN includes the others.
   */
  List<String> getPatterns(Privilege privilege) {
    return patterns.getOrDefault(privilege, List.of());
  }

  /** Returns whether {@code privilege} is held on some pattern that {@code filter} accepts. */
  boolean hasPrivilege(Privilege privilege, Predicate<String> filter) {
    if (privilege == Privilege.READ_AND_WRITE) {
      return hasPrivilege(Privilege.READ, filter) && hasPrivilege(Privilege.WRITE, filter);
    }
    for (String pattern : getPatterns(privilege)) {
      if (filter.test(pattern)) {
        return true;
      }
    }
    return privilege == Privilege.CREATE_DOC && hasPrivilege(Privilege.WRITE, filter);
  }

  /** Returns whether a grant spells out {@code privilege}. */
  boolean namesPrivilege(Privilege privilege) {
    return grants
        .valueStream()
        .anyMatch(grant -> readStrings(grant, "privileges").contains(formatPrivilege(privilege)));
  }

  static String formatPrivilege(Privilege privilege) {
    return privilege.name().toLowerCase(Locale.ROOT);
  }

  static void checkFieldNames(JsonNode object, List<String> knownNames) {
    for (String name : object.propertyNames()) {
      if (!knownNames.contains(name)) {
        throw ConvoyException.illegalArgument(
            "unknown field [" + name + "]; expected one of " + knownNames);
      }
    }
  }

  private void addGrant(JsonNode grant) {
    checkFieldNames(grant, List.of("names", "privileges"));
    List<String> names = readStrings(grant, "names");
    for (String name : names) {
      // In a request target these exclude or separate names. Here they would silently not.
      if (name.isEmpty() || name.startsWith("-") || name.contains(",")) {
        throw ConvoyException.illegalArgument("[" + name + "] is not an index name or * pattern");
      }
    }
    List<Privilege> granted =
        readStrings(grant, "privileges").stream().map(Credential::parsePrivilege).toList();
    for (Privilege privilege : granted.contains(Privilege.ADMIN) ? GRANTABLE_PRIVILEGES : granted) {
      patterns.computeIfAbsent(privilege, _ -> new ArrayList<>()).addAll(names);
      if (getPatterns(privilege).size() > MAX_PATTERNS) {
        throw ConvoyException.illegalArgument(
            "a key may have at most " + MAX_PATTERNS + " [names]");
      }
    }
  }

  private static Privilege parsePrivilege(String name) {
    List<String> knownNames =
        GRANTABLE_PRIVILEGES.stream().map(Credential::formatPrivilege).toList();
    if (!knownNames.contains(name)) {
      throw ConvoyException.illegalArgument(
          "unknown privilege [" + name + "]; expected one of " + knownNames);
    }
    return GRANTABLE_PRIVILEGES.get(knownNames.indexOf(name));
  }

  private static List<String> readStrings(JsonNode grant, String field) {
    JsonNode array = grant.path(field);
    if (!array.isArray() || array.isEmpty() || !array.valueStream().allMatch(JsonNode::isString)) {
      throw ConvoyException.illegalArgument("[" + field + "] must be a non-empty array of strings");
    }
    return array.valueStream().map(JsonNode::asString).toList();
  }
}
