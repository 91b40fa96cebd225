package dev.convoy.storage.object;

import java.net.URI;
import java.util.Locale;
import java.util.stream.Stream;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.utils.ProxyConfigProvider;
import software.amazon.awssdk.utils.ProxyEnvironmentSetting;

/**
 * Selects the proxy of an endpoint. By itself, the SDK reads only {@code http_proxy}, and matches
 * no domain suffix of {@code no_proxy}.
 */
final class EnvironmentProxy {
  private EnvironmentProxy() {}

  /** An HTTPS endpoint uses {@code http_proxy} only if {@code https_proxy} is not set. */
  static Apache5HttpClient.Builder createClientBuilder(URI endpoint) {
    ProxyConfiguration.Builder proxy = ProxyConfiguration.builder();
    ProxyConfigProvider variable =
        ProxyConfigProvider.fromSystemEnvironmentSettings(false, true, endpoint.getScheme());
    String exclusions = ProxyEnvironmentSetting.NO_PROXY.getStringValue().orElse("");
    if (isExcluded(String.valueOf(endpoint.getHost()), exclusions)) {
      proxy.useEnvironmentVariableValues(false);
    } else if (variable.host() != null) {
      proxy.endpoint(
          URI.create(
              "http://" + variable.host() + (variable.port() > 0 ? ":" + variable.port() : "")));
      variable.userName().ifPresent(proxy::username);
      variable.password().ifPresent(proxy::password);
    }
    return Apache5HttpClient.builder().proxyConfiguration(proxy.build());
  }

  /** An entry of {@code exclusions} names a host together with its subdomains. */
  static boolean isExcluded(String host, String exclusions) {
    String dottedHost = "." + host.toLowerCase(Locale.ROOT);
    return Stream.of(exclusions.toLowerCase(Locale.ROOT).split("[,\\s]+", -1))
        .filter(entry -> !entry.isEmpty())
        .anyMatch(entry -> dottedHost.endsWith(entry.startsWith(".") ? entry : "." + entry));
  }
}
