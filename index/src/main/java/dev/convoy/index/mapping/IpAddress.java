package dev.convoy.index.mapping;

import dev.convoy.model.ConvoyException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.lucene.document.InetAddressPoint;

/**
 * A value of an {@code ip} field.
 *
 * @param term what is indexed: the IPv6 or IPv4-mapped address in 32 hexadecimal digits, whose
 *     order is the order of addresses
 */
public record IpAddress(String term) {
  /** The JDK would also accept short and zero-padded IPv4 forms, which are ambiguous. */
  private static final Pattern LITERAL =
      Pattern.compile(
          "((0|[1-9]\\d{0,2})\\.){3}(0|[1-9]\\d{0,2})|\\p{XDigit}{0,4}:[\\p{XDigit}:.]{1,45}");

  private static final Pattern ZERO_GROUPS = Pattern.compile("(^|:)0(:0)+($|:)");

  /** Throws a 400 for anything but a literal. The zone of an IPv6 address is ignored. */
  public static IpAddress parse(String text) {
    int zoneStart = text.contains(":") ? text.indexOf('%') : -1;
    String literal = zoneStart < 0 ? text : text.substring(0, zoneStart);
    try {
      if (LITERAL.matcher(literal).matches()) {
        byte[] bytes = InetAddressPoint.encode(InetAddress.ofLiteral(literal));
        return new IpAddress(HexFormat.of().formatHex(bytes));
      }
      throw new IllegalArgumentException(literal);
    } catch (IllegalArgumentException malformed) {
      throw ConvoyException.illegalArgument("'" + text + "' is not an IP string literal");
    }
  }

  /** Returns the first and the last address of a CIDR block such as {@code 10.0.0.0/8}. */
  public static List<IpAddress> parseBlock(String text) {
    String[] parts = text.split("/", 2);
    int bitCount = parts[0].contains(":") ? 128 : 32;
    if (!parts[1].matches("\\d{1,3}") || Integer.parseInt(parts[1]) > bitCount) {
      throw ConvoyException.illegalArgument(
          "the prefix length in [%s] must be between 0 and %d".formatted(text, bitCount));
    }
    var address = new BigInteger(parse(parts[0]).term, 16);
    BigInteger hostMask =
        BigInteger.ONE.shiftLeft(bitCount - Integer.parseInt(parts[1])).subtract(BigInteger.ONE);
    return List.of(
        new IpAddress("%032x".formatted(address.andNot(hostMask))),
        new IpAddress("%032x".formatted(address.or(hostMask))));
  }

  /** Returns the dotted form of an IPv4 address, and otherwise the form of RFC 5952. */
  @Override
  public String toString() {
    String text = InetAddressPoint.decode(HexFormat.of().parseHex(term)).getHostAddress();
    return ZERO_GROUPS
        .matcher(text)
        .results()
        .max(Comparator.comparingInt((MatchResult run) -> run.group().replace(":", "").length()))
        .map(run -> text.substring(0, run.start()) + "::" + text.substring(run.end()))
        .orElse(text);
  }
}
