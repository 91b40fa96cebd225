package dev.convoy.cli.bench.load;

import java.net.URI;
import java.util.List;

/** One cluster's HTTP endpoints. */
public record Region(String name, List<URI> urls) {
  /** Distributes consecutive request numbers over the endpoints, round-robin. */
  public URI selectUrl(long requestNumber) {
    return urls.get((int) (requestNumber % urls.size()));
  }
}
