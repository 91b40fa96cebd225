package dev.convoy.server.http;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Protects a node that relies on listening on a loopback address from DNS rebinding: a web page
 * whose domain resolves to that address is same-origin, and only its {@code Host} header differs.
 */
public final class HostPolicy {
  /** For a node that checks credentials, or that is meant to be reached under unknown names. */
  public static final HostPolicy ALLOW_ALL = new HostPolicy(null);

  private final @Nullable String configuredName;

  private HostPolicy(@Nullable String configuredName) {
    this.configuredName = configuredName;
  }

  /**
   * Returns the policy of a listener on {@code address}, which clients know as {@code
   * advertisedAddress}.
   */
  public static HostPolicy create(
      InetSocketAddress address, String advertisedAddress, boolean authenticates) {
    return authenticates || address.isUnresolved() || !address.getAddress().isLoopbackAddress()
        ? ALLOW_ALL
        : new HostPolicy(removePort(advertisedAddress));
  }

  /** Throws a 403 if another party's DNS server could control the name in {@code hostHeader}. */
  void checkHost(@Nullable String hostHeader) {
    if (configuredName == null || hostHeader == null) {
      return;
    }
    String name = removePort(hostHeader);
    if (!name.equals(configuredName)
        && name.contains(".")
        && !name.endsWith(".localhost")
        && !NetUtil.isValidIpV4Address(name)
        && !NetUtil.isValidIpV6Address(name)) {
      throw new ConvoyException(
          ErrorCode.ACCESS_DENIED,
          "a loopback node without authentication refuses the Host [%s]; advertise that name or turn authentication on"
              .formatted(name));
    }
  }

  private static String removePort(String authority) {
    int colon = authority.lastIndexOf(':');
    return (colon > authority.lastIndexOf(']') ? authority.substring(0, colon) : authority)
        .toLowerCase(Locale.ROOT);
  }
}
