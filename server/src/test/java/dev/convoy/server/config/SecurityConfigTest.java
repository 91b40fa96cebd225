package dev.convoy.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecurityConfigTest {
  @Test
  void loopbackNeedsNoProtectionUnlessADirectoryIsGiven() {
    assertThat(listProtections("")).containsOnly(false);
    assertThat(listProtections("http: {host: '::1'}\ntransport: {host: localhost}"))
        .containsOnly(false);
    assertThat(listProtections("security: {directory: tls}")).containsOnly(true);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http: {host: 192.0.2.1}\n",
        "transport: {host: node.example}\n",
        "http: {host: 0.0.0.0, advertised_address: '127.0.0.1:9200'}\n"
      })
  void otherAddressesNeedEveryProtectionThatIsNotTurnedOff(String endpoint) {
    for (String security : List.of("", "security: {http_tls: false}")) {
      assertThatThrownBy(() -> listProtections(endpoint + security))
          .hasMessageContaining("[security.directory] is required");
    }
    assertThat(listProtections(endpoint + "security: {directory: tls, http_tls: false}"))
        .containsExactly(true, false, true);
    assertThat(listProtections(endpoint + "security: {enabled: false}")).containsOnly(false);
  }

  private static List<Boolean> listProtections(String yaml) {
    SecurityConfig config = ConfigParser.parse(yaml, Path.of(".")).security();
    return List.of(config.transportTls(), config.httpTls(), config.authentication());
  }
}
