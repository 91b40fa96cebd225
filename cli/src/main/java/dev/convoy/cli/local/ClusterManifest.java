package dev.convoy.cli.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.convoy.cli.client.RestClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The contents of {@code cluster.json}. */
public record ClusterManifest(List<Region> regions, Emulator emulator, ClusterLayout layout) {

  /** A process of the cluster. */
  public sealed interface Member {
    String name();

    String url();

    /** Returns the process id, or null after {@code local kill} or {@code local down}. */
    @Nullable Long pid();

    default RestClient createClient() {
      return new RestClient(url());
    }
  }

  /** One Convoy cluster and its object store. */
  public record Region(String name, Store store, List<Node> nodes) {
    /** Returns a client of the region's first node. */
    public RestClient createClient() {
      return nodes.getFirst().createClient();
    }
  }

  /** A Convoy node. {@code securityDir} is the cluster's {@link ClusterSecurity}, if it has one. */
  public record Node(
      String name,
      String zone,
      String url,
      @Nullable Long pid,
      String dataDir,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String securityDir)
      implements Member {
    @Override
    public RestClient createClient() {
      return securityDir == null
          ? new RestClient(url)
          : new ClusterSecurity(Path.of(securityDir)).createClient(url);
    }
  }

  /** An S3 server. Requests to {@code url} bypass the emulator. */
  public record Store(String name, String url, @Nullable Long pid, String dataDir)
      implements Member {}

  /** The link emulator. {@code url} is its control API. */
  public record Emulator(String name, String url, @Nullable Long pid) implements Member {}

  public Region getRegion(String name) {
    return regions.stream()
        .filter(region -> region.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no region is named [" + name + "]"));
  }

  public Node getNode(String name) {
    return listNodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no node is named [" + name + "]"));
  }

  public List<Node> listNodes() {
    return regions.stream().flatMap(region -> region.nodes().stream()).toList();
  }

  /** Returns the emulator, the stores and the nodes. */
  public List<Member> listMembers() {
    List<Member> members = new ArrayList<>(List.of(emulator));
    regions.forEach(region -> members.add(region.store()));
    members.addAll(listNodes());
    return members;
  }
}
