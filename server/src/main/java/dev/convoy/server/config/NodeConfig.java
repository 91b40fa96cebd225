package dev.convoy.server.config;

import dev.convoy.storage.object.S3Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's configuration file. The YAML keys are these names in snake case.
 *
 * @param holdsData false for a dedicated controller or coordinator
 * @param controllers every controller of the cluster; this node is one if its name is listed
 * @param socksProxy {@code host:port} of a SOCKS5 proxy for outgoing transport connections
 * @param remoteStores the object stores of other clusters, by cluster name
 * @param snapshotClients the servers of snapshot repositories, by client name and without a bucket
 */
public record NodeConfig(
    String clusterName,
    String nodeName,
    String zone,
    Path dataDir,
    boolean holdsData,
    Endpoint http,
    Endpoint transport,
    List<Controller> controllers,
    @Nullable String socksProxy,
    @Nullable ObjectStoreConfig objectStore,
    Map<String, ObjectStoreConfig> remoteStores,
    Map<String, ObjectStoreConfig> snapshotClients,
    SecurityConfig security,
    Limits limits,
    Prices prices) {

  /**
   * Resource limits in bytes.
   *
   * @param lowFreeDisk see {@link DiskWatermarks}; null for the default
   * @param minFreeDisk see {@link DiskWatermarks}; null for the default
   */
  public record Limits(long maxBodySize, @Nullable Long lowFreeDisk, @Nullable Long minFreeDisk) {}

  /** What {@code _traffic} charges per 10^9 bytes, in any one currency. */
  public record Prices(double crossZonePerGb, double crossRegionPerGb, double objectStorePerGb) {}

  /** A listening socket. {@code advertisedAddress} defaults to {@code host:port}. */
  public record Endpoint(String host, int port, String advertisedAddress) {}

  /** A controller's node name and transport address. */
  public record Controller(String name, String address) {}

  /** An S3 bucket. */
  public record ObjectStoreConfig(
      String endpoint, String region, String bucket, S3Credentials credentials, boolean pathStyle) {
    public ObjectStoreConfig withBucket(String otherBucket) {
      return new ObjectStoreConfig(endpoint, region, otherBucket, credentials, pathStyle);
    }

    @Override
    public String toString() {
      return endpoint + "/" + bucket;
    }
  }
}
