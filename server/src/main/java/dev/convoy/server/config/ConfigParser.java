package dev.convoy.server.config;

import dev.convoy.server.config.NodeConfig.Controller;
import dev.convoy.server.config.NodeConfig.Endpoint;
import dev.convoy.server.config.NodeConfig.Limits;
import dev.convoy.server.config.NodeConfig.ObjectStoreConfig;
import dev.convoy.server.config.NodeConfig.Prices;
import dev.convoy.storage.object.S3Credentials;
import io.netty.util.NetUtil;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLParser;

/** Reads and validates a node's YAML configuration. Every key has a single-node default. */
public final class ConfigParser {
  private static final YAMLMapper YAML =
      YAMLMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();
  private static final Set<String> WILDCARD_HOSTS = Set.of("0.0.0.0", "::");
  private static final long MAX_BODY_LIMIT_BYTES = 200L << 20;

  private ConfigParser() {}

  /** Relative paths are resolved against {@code baseDirectory}. */
  public static NodeConfig parse(String yaml, Path baseDirectory) {
    return parse(yaml.getBytes(StandardCharsets.UTF_8), baseDirectory);
  }

  public static NodeConfig parse(byte[] yaml, Path baseDirectory) {
    return ConfigSection.read("", readTree(yaml), root -> readNode(root, baseDirectory));
  }

  private static JsonNode readTree(byte[] yaml) {
    try (JsonParser parser =
        YAML.createParser(
            StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(yaml)).toString())) {
      JsonNode root = parser.nextToken() == null ? YAML.nullNode() : readValue(parser);
      if (parser.nextToken() != null) {
        throw new ConfigException("the file must hold one YAML document");
      }
      return root;
    } catch (CharacterCodingException _) {
      throw new ConfigException("the file is not valid UTF-8; save it in that encoding");
    } catch (JacksonException malformed) {
      // The indented lines of the parser's message quote the file, which may hold a secret.
      String problem =
          String.valueOf(malformed.getOriginalMessage())
              .lines()
              .filter(line -> !line.isBlank() && !line.startsWith(" "))
              .collect(Collectors.joining(": "));
      String position =
          malformed.getLocation() == null
              ? ""
              : " near line " + malformed.getLocation().getLineNr();
      throw new ConfigException("malformed YAML" + position + ": " + problem);
    }
  }

  /** Keeps scalars as written: as numbers, the name 1.10 or the key 1e3 would change. */
  private static JsonNode readValue(JsonParser parser) {
    if (parser.isExpectedStartObjectToken()) {
      ObjectNode object = YAML.createObjectNode();
      for (String key = parser.nextName(); key != null; key = parser.nextName()) {
        parser.nextToken();
        object.set(key, readValue(parser));
      }
      return object;
    }
    if (parser.isExpectedStartArrayToken()) {
      ArrayNode array = YAML.createArrayNode();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        array.add(readValue(parser));
      }
      return array;
    }
    if (((YAMLParser) parser).isCurrentAlias()) {
      throw new ConfigException("[" + parser.currentName() + "] is a YAML alias; write the value");
    }
    return parser.hasToken(JsonToken.VALUE_NULL)
        ? YAML.nullNode()
        : YAML.stringNode(parser.getString());
  }

  private static NodeConfig readNode(ConfigSection root, Path baseDirectory) {
    Endpoint http = root.readSection("http", section -> readEndpoint(section, 9200));
    Endpoint transport = root.readSection("transport", section -> readEndpoint(section, 9300));
    return new NodeConfig(
        root.getName("cluster_name", "convoy"),
        root.getName("node_name", "node-0"),
        root.getName("zone", "default"),
        root.getPath("data_dir", baseDirectory, "convoy-data"),
        root.getBoolean("holds_data", true),
        http,
        transport,
        readControllers(root),
        root.hasKey("socks_proxy") ? root.getAddress("socks_proxy", null) : null,
        root.hasKey("object_store")
            ? root.readSection("object_store", section -> readObjectStore(section, baseDirectory))
            : null,
        root.readSection(
            "remote_stores",
            section -> section.readEntries(store -> readObjectStore(store, baseDirectory))),
        root.readSection(
            "snapshot_clients",
            section -> section.readEntries(client -> readStoreClient(client, baseDirectory))),
        root.readSection(
            "security",
            section -> SecurityConfig.read(section, baseDirectory, List.of(http, transport))),
        root.readSection("limits", ConfigParser::readLimits),
        root.readSection("prices", ConfigParser::readPrices));
  }

  private static Endpoint readEndpoint(ConfigSection section, int defaultPort) {
    String host = section.getString("host", "127.0.0.1");
    int port = section.getPort("port", defaultPort);
    if (WILDCARD_HOSTS.contains(host) && !section.hasKey("advertised_address")) {
      throw section.createError("advertised_address", "is required when host is " + host);
    }
    String boundAddress = NetUtil.toSocketAddressString(host, port);
    return new Endpoint(host, port, section.getAddress("advertised_address", boundAddress));
  }

  private static List<Controller> readControllers(ConfigSection root) {
    List<Controller> controllers =
        root.readList(
            "controllers",
            section ->
                new Controller(section.getName("name", null), section.getAddress("address", null)));
    if (controllers.stream().map(Controller::name).distinct().count() < controllers.size()
        || controllers.stream().map(Controller::address).distinct().count() < controllers.size()) {
      throw root.createError("controllers", "must have distinct names and distinct addresses");
    }
    return controllers;
  }

  private static ObjectStoreConfig readObjectStore(ConfigSection section, Path baseDirectory) {
    return readStoreClient(section, baseDirectory).withBucket(section.getString("bucket", null));
  }

  private static ObjectStoreConfig readStoreClient(ConfigSection section, Path baseDirectory) {
    String endpoint = readUrl(section);
    String region = section.getString("region", null);
    return new ObjectStoreConfig(
        endpoint,
        region,
        "",
        section.hasKey("credentials")
            ? section.readSection(
                "credentials", source -> readCredentials(source, region, baseDirectory))
            : new S3Credentials.Keys(
                section.getString("access_key", null),
                section.getString("secret_key", null),
                section.getString("session_token", "")),
        section.getBoolean("path_style", true));
  }

  private static S3Credentials readCredentials(
      ConfigSection section, String region, Path baseDirectory) {
    return switch (section.getString("provider", null)) {
      case "profile" ->
          new S3Credentials.Profile(
              baseDirectory.resolve(section.getString("file", null)),
              section.getString("profile", "default"));
      case "web_identity" ->
          new S3Credentials.WebIdentity(
              URI.create(readUrl(section)),
              region,
              section.getString("role_arn", null),
              baseDirectory.resolve(section.getString("token_file", null)));
      case "container" -> new S3Credentials.Container(URI.create(readUrl(section)));
      case "instance_profile" -> new S3Credentials.InstanceProfile(URI.create(readUrl(section)));
      default ->
          throw section.createError(
              "provider", "must be profile, web_identity, container or instance_profile");
    };
  }

  private static String readUrl(ConfigSection section) {
    String endpoint = section.getString("endpoint", null);
    if (!endpoint.matches("https?://[^\\s@]+")) {
      throw section.createError("endpoint", "must be an http or https URL without credentials");
    }
    try {
      var _ = new URI(endpoint);
    } catch (URISyntaxException malformed) {
      throw section.createError("endpoint", "is no valid URL: " + malformed.getReason());
    }
    return endpoint;
  }

  private static Limits readLimits(ConfigSection section) {
    var limits =
        new Limits(
            section.getByteSize("max_body_size", "100mb"),
            section.findByteSize("low_free_disk"),
            section.findByteSize("min_free_disk"));
    if (limits.maxBodySize() == 0 || limits.maxBodySize() > MAX_BODY_LIMIT_BYTES) {
      throw section.createError("max_body_size", "must be from 1b to 200mb");
    }
    if (limits.minFreeDisk() != null
        && limits.lowFreeDisk() != null
        && limits.minFreeDisk() > limits.lowFreeDisk()) {
      throw section.createError("min_free_disk", "must not exceed low_free_disk");
    }
    return limits;
  }

  private static Prices readPrices(ConfigSection section) {
    return new Prices(
        section.getDecimal("cross_zone_per_gb", "0.02"),
        section.getDecimal("cross_region_per_gb", "0.02"),
        section.getDecimal("object_store_per_gb", "0"));
  }
}
