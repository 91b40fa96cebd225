package dev.convoy.server.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.server.Mutations;
import dev.convoy.storage.object.S3Credentials;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigParserTest {
  private static final Path BASE = Path.of("/etc/convoy");
  private static final String CONFIG =
      """
      cluster_name: home
      node_name: 1.10
      data_dir: data
      http: {port: "9201"}
      controllers:
        - {name: home-0, address: "localhost:9300"}
      remote_stores:
        east: {endpoint: "http://127.0.0.1:1", region: r, bucket: b, access_key: 007, secret_key: 1e3}
      limits:
        max_body_size: 1MB
      prices:
        cross_zone_per_gb: 0.0001
      """;

  @Test
  void defaultsToASingleNodeOnLoopback() {
    NodeConfig config = ConfigParser.parse("# nothing\n", BASE);
    assertThat(config.http().advertisedAddress()).isEqualTo("127.0.0.1:9200");
    assertThat(config.controllers()).isEmpty();
    assertThat(config.holdsData()).isTrue();
  }

  @Test
  void readsValuesExactlyAsWritten() {
    NodeConfig config = ConfigParser.parse(CONFIG, BASE);
    assertThat(config.nodeName()).isEqualTo("1.10");
    assertThat(config.dataDir()).isEqualTo(BASE.resolve("data"));
    assertThat(config.http().port()).isEqualTo(9201);
    assertThat(config.remoteStores().get("east").credentials())
        .isEqualTo(new S3Credentials.Keys("007", "1e3", ""));

    assertThat(config.limits().maxBodySize()).isEqualTo(1 << 20);
    assertThat(config.prices().crossZonePerGb()).isEqualTo(0.0001);
    assertThat(config.toString()).doesNotContain("1e3");
    assertThat(ConfigParser.parse("\uFEFF" + CONFIG.replace("\n", "\r\n"), BASE)).isEqualTo(config);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          clustername: a                          | [clustername] is not a known key
          http: {prot: 1}                         | [http.prot] is not a known key
          http: {port: 70000}                     | [http.port] must have a port from 1 to 65535
          http: 9200                              | [http] must hold
          transport: {host: 0.0.0.0}              | [transport.advertised_address] is required
          controllers: [{name: a}]                | [controllers.0.address] is required
          controllers: [{name: a, address: b}]    | must be host:port
          data_dir:                               | [data_dir] has no value
          data_dir: ~/data                        | [data_dir] must not use ~ or a variable
          data_dir: /srv/${DATA}                  | [data_dir] must not use ~ or a variable
          security: {directory: $HOME/keys}       | [security.directory] must not use ~
          holds_data: maybe                       | must be true or false
          limits: {max_body_size: 10}             | [limits.max_body_size] must be a size
          {zone: a, zone: b}                      | Duplicate
          object_store: {secret_key: "hunter2}    | malformed YAML
          """)
  void namesTheCauseOfAnError(String yaml, String expected) {
    assertThatThrownBy(() -> ConfigParser.parse(yaml, BASE))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expected)
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void refusesAnotherEncoding() {
    assertThatThrownBy(() -> ConfigParser.parse("data_dir: troms\u00f8".getBytes(ISO_8859_1), BASE))
        .hasMessageContaining("not valid UTF-8");
  }

  @Test
  void reportsRandomDamageOnlyAsAConfigurationError() {
    var random = new Random(1);
    int refusalCount = 0;
    for (int i = 0; i < 5000; i++) {
      try {
        ConfigParser.parse(Mutations.mutateBytes(random, CONFIG.getBytes(UTF_8)), BASE);
      } catch (ConfigException refusal) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isBetween(1, 4999);
  }

  @Test
  void credentialsComeOnlyFromTheNamedSource() {
    String yaml =
        "snapshot_clients: {backup: {endpoint: 'http://127.0.0.1:1', region: r, path_style: false, %s}}";
    Path base = Path.of("/etc/convoy");

    assertThat(
            ConfigParser.parse(yaml.formatted("credentials: {provider: profile, file: s3}"), base)
                .snapshotClients()
                .get("backup"))
        .isEqualTo(
            new NodeConfig.ObjectStoreConfig(
                "http://127.0.0.1:1",
                "r",
                "",
                new S3Credentials.Profile(base.resolve("s3"), "default"),
                false));
    assertThatThrownBy(() -> ConfigParser.parse(yaml.formatted(""), base))
        .hasMessageContaining("access_key] is required");
    assertThatThrownBy(
            () ->
                ConfigParser.parse(
                    yaml.formatted("credentials: {provider: instance_profile}"), base))
        .hasMessageContaining("credentials.endpoint] is required");
    assertThatThrownBy(
            () ->
                ConfigParser.parse(
                    yaml.formatted("access_key: a, credentials: {provider: profile, file: s3}"),
                    base))
        .hasMessageContaining("access_key] is not a known key");
  }
}
