package dev.convoy.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.stream.Stream;

/** Resolves {@link #HOST} to two loopback addresses, and leaves other names to the JDK. */
public final class TestResolverProvider extends InetAddressResolverProvider {
  static final String HOST = "two-addresses.localhost";
  static final InetAddress FIRST_ADDRESS = InetAddress.ofLiteral("127.0.0.2");

  @Override
  public InetAddressResolver get(Configuration configuration) {
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        return host.equals(HOST)
            ? Stream.of(FIRST_ADDRESS, InetAddress.ofLiteral("127.0.0.1"))
            : configuration.builtinResolver().lookupByName(host, policy);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return configuration.builtinResolver().lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "test";
  }
}
