package dev.convoy.cli.emulator;

import java.util.List;
import java.util.function.Predicate;
import tools.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import tools.jackson.databind.annotation.JsonNaming;

/**
 * TCP payload bytes delivered since the emulator started.
 *
 * @param sameZoneBytes between nodes of one zone
 * @param crossZoneBytes between nodes in different zones of one region
 * @param crossRegionBytes between regions, including traffic with another region's store
 * @param objectStoreBytes to and from any store
 */
@JsonNaming(SnakeCaseStrategy.class)
public record Traffic(
    long sameZoneBytes,
    long crossZoneBytes,
    long crossRegionBytes,
    long objectStoreBytes,
    List<LinkBytes> links) {

  /** The bytes that one node or store sent to another. */
  public record LinkBytes(String source, String destination, long bytes) {}

  static Traffic summarize(List<Link> links) {
    return new Traffic(
        sumBytes(links, Link::isWithinZone),
        sumBytes(links, Link::isCrossZone),
        sumBytes(links, Link::isCrossRegion),
        sumBytes(links, Link::isStoreLink),
        links.stream()
            .filter(link -> link.getByteCount() > 0)
            .map(
                link ->
                    new LinkBytes(
                        link.getSource().name(), link.getDestination().name(), link.getByteCount()))
            .toList());
  }

  private static long sumBytes(List<Link> links, Predicate<Link> filter) {
    return links.stream().filter(filter).mapToLong(Link::getByteCount).sum();
  }
}
