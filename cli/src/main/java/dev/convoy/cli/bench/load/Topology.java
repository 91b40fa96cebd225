package dev.convoy.cli.bench.load;

import java.net.URI;
import java.util.List;

/**
 * Where the load goes.
 *
 * @param regions the home region, then the others
 * @param isFollowing whether the other regions replicate from home; if not, each gets every bulk
 * @param compressesRemoteBulks whether bulks for regions other than home are sent with gzip
 * @param readQuery the query string of every search and count, empty or starting with {@code ?}
 */
public record Topology(
    List<Region> regions, boolean isFollowing, boolean compressesRemoteBulks, String readQuery) {
  public List<URI> listUrls() {
    return regions.stream().flatMap(region -> region.urls().stream()).toList();
  }

  public List<Region> getWriteRegions() {
    return isFollowing ? regions.subList(0, 1) : regions;
  }

  /** Returns the regions other than home, or home if there are none. */
  public List<Region> getSearchRegions() {
    return regions.size() == 1 ? regions : regions.subList(1, regions.size());
  }
}
