package dev.convoy.transport;

import org.jspecify.annotations.Nullable;

/**
 * The identity and sockets of a {@link NettyTransport}.
 *
 * @param port 0 selects an ephemeral port
 * @param advertisedAddress null for {@code host} and the bound port
 * @param socksProxy {@code host:port} of a SOCKS5 proxy for outgoing connections
 * @param tls null for plain TCP
 */
public record TransportSettings(
    String cluster,
    String node,
    String zone,
    String host,
    int port,
    @Nullable String advertisedAddress,
    @Nullable String socksProxy,
    @Nullable TransportTls tls) {

  /** Returns settings for plain TCP on an ephemeral loopback port. */
  public static TransportSettings forLoopback(String cluster, String node, String zone) {
    return new TransportSettings(cluster, node, zone, "127.0.0.1", 0, null, null, null);
  }
}
