package dev.convoy.system.store;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.convoy.cli.client.RestClient;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.server.config.NodeConfig.ObjectStoreConfig;
import dev.convoy.server.store.StoreModule;
import dev.convoy.storage.object.ObjectStore;
import dev.convoy.storage.object.S3Credentials;
import dev.convoy.storage.object.S3ObjectStore;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/** Runs the client, and a cluster's bootstrap, repair and cleanup, against two S3 servers. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ObjectStoreTest {
  private static final int DOCUMENT_COUNT = 500;

  @RegisterExtension static final TestCluster cluster = new TestCluster(1, 3);

  @Test
  @Order(1)
  void worksWithS3Proxy() throws IOException {
    verifyStore(readStoreConfig("home-0"));
  }

  @Test
  @Order(2)
  void worksWithMinio(@TempDir Path directory) throws IOException {
    try (MinioServer minio = MinioServer.start(directory)) {
      for (String node : cluster.listNodes("home")) {
        ObjectStoreConfig previous = readStoreConfig(node);
        var previousKeys = (S3Credentials.Keys) previous.credentials();
        Files.writeString(
            getConfigFile(node),
            Files.readString(getConfigFile(node))
                .replace(previous.endpoint(), minio.config().endpoint())
                .replace(previousKeys.accessKey(), MinioServer.KEYS.accessKey())
                .replace(previousKeys.secretKey(), MinioServer.KEYS.secretKey()));
      }
      cluster.getControl().kill("home");
      cluster.getControl().up();
      verifyStore(minio.config());
    }
  }

  @Test
  @Order(3)
  void deletesEveryVersionInAVersionedBucket(@TempDir Path directory) throws IOException {
    try (MinioServer minio = MinioServer.start(directory);
        S3Client admin = createAdminClient(minio.config());
        S3ObjectStore writer = StoreModule.createClient(minio.config());
        S3ObjectStore restarted = StoreModule.createClient(minio.config())) {
      String bucket = minio.config().bucket();
      writer.putObject("a/unversioned", new byte[1]);
      admin.putBucketVersioning(
          request ->
              request
                  .bucket(bucket)
                  .versioningConfiguration(
                      versioning -> versioning.status(BucketVersioningStatus.ENABLED)));
      for (String key : List.of("a/twice", "a/twice", "a/twice-kept", "b/once")) {
        writer.putObject(key, new byte[1]);
      }

      writer.deleteObjects(List.of("a/twice", "a/unversioned", "a/missing"));
      restarted.deleteObjects(List.of("b/once"));

      var remaining = admin.listObjectVersions(request -> request.bucket(bucket));
      assertThat(remaining.versions()).map(ObjectVersion::key).containsExactly("a/twice-kept");
      assertThat(remaining.deleteMarkers()).isEmpty();

      admin.deleteObject(request -> request.bucket(bucket).key("a/twice-kept"));
      assertThat(writer.listObjects("a/")).isEmpty();
      assertThat(writer.listKeysOfAllVersions("a/")).containsExactly("a/twice-kept");
    }
  }

  private static S3Client createAdminClient(ObjectStoreConfig config) {
    return S3Client.builder()
        .endpointOverride(URI.create(config.endpoint()))
        .region(Region.of(config.region()))
        .credentialsProvider(config.credentials().createProvider())
        .defaultsMode(DefaultsMode.STANDARD)
        .forcePathStyle(true)
        .addPlugin(LegacyMd5Plugin.create())
        .build();
  }

  private static void verifyStore(ObjectStoreConfig config) throws IOException {
    try (S3ObjectStore store = StoreModule.createClient(config)) {
      verifyOperations(store);
      verifyBootstrapFromCorruptObjects(store);
      verifySnapshots(store, config.bucket());
    }
  }

  private static void verifyOperations(ObjectStore store) throws IOException {
    // One more than a list page and a delete request hold.
    List<String> keys = IntStream.range(0, 1001).mapToObj(n -> "test/" + n % 2 + "/" + n).toList();
    keys.parallelStream()
        .forEach(
            key ->
                assertThatCode(() -> store.putObject(key, new byte[] {1, 2, 3}))
                    .doesNotThrowAnyException());
    assertThat(store.getObject(keys.getFirst(), 100)).containsExactly(1, 2, 3);
    assertThat(store.getObject("test/missing", 100)).isNull();
    assertThat(store.listObjects("test/")).containsOnlyKeys(keys).containsValue(3L);
    assertThat(store.listDirectories("test/")).containsExactly("test/0/", "test/1/");
    store.deleteObjects(keys);
    store.deleteObjects(List.of("test/missing"));
    assertThat(store.listObjects("test/")).isEmpty();
  }

  private static void verifyBootstrapFromCorruptObjects(ObjectStore store) throws IOException {
    RestClient client = cluster.getClient("home");
    client.put("/parcels", Map.of("settings", Map.of("number_of_replicas", 0)));
    client.post(
        "/parcels/_bulk", "{\"index\":{}}\n{\"depot\":\"Bergen\"}\n".repeat(DOCUMENT_COUNT));
    client.post("/parcels/_flush", null);
    waitUntilAsserted(() -> assertThat(listShardObjects(store)).hasSizeGreaterThan(1));
    Map<String, Long> corrupted = listShardObjects(store);
    for (Map.Entry<String, Long> object : corrupted.entrySet()) {
      store.putObject(object.getKey(), new byte[object.getValue().intValue()]);
    }

    client.put("/parcels/_settings", Map.of("number_of_search_replicas", 2));
    for (String node : cluster.listNodes("home")) {
      String path = "/parcels/_count?preference=_only_nodes:" + node;
      waitUntilAsserted(
          () -> assertThat(client.get(path).path("count").asInt()).isEqualTo(DOCUMENT_COUNT));
    }
    waitUntilAsserted(
        () ->
            assertThat(listShardObjects(store).keySet())
                .isNotEmpty()
                .doesNotContainAnyElementsOf(corrupted.keySet()));

    client.delete("/parcels?purge=true");
    waitUntilAsserted(() -> assertThat(listShardObjects(store)).isEmpty());
  }

  private static void verifySnapshots(ObjectStore store, String bucket) throws IOException {
    RestClient client = cluster.getClient("home");
    client.put("/_snapshot/backups", Map.of("type", "s3", "settings", Map.of("bucket", bucket)));
    client.post(
        "/parcels/_bulk", "{\"index\":{}}\n{\"depot\":\"Bergen\"}\n".repeat(DOCUMENT_COUNT));
    client.put("/_snapshot/backups/first?wait_for_completion=true", null);
    client.delete("/parcels");
    for (String snapshot : List.of("deleted/parcels", "backups/first")) {
      client.post("/_snapshot/" + snapshot + "/_restore?wait_for_completion=true", null);
      assertThat(client.get("/parcels/_count").path("count").asInt()).isEqualTo(DOCUMENT_COUNT);
      client.delete("/parcels?purge=true");
      client.delete("/_snapshot/" + snapshot);
    }
    client.delete("/_snapshot/backups");
    waitUntilAsserted(
        () ->
            assertThat(listShardObjects(store).keySet())
                .singleElement()
                .asString()
                .contains("/catalogs/"));
  }

  private static ObjectStoreConfig readStoreConfig(String node) throws IOException {
    return ConfigParser.parse(Files.readString(getConfigFile(node)), Path.of(".")).objectStore();
  }

  private static Path getConfigFile(String node) {
    return cluster.getControl().getDirectory().resolve(node).resolve("node.yaml");
  }

  private static Map<String, Long> listShardObjects(ObjectStore store) throws IOException {
    Map<String, Long> sizes = new HashMap<>(store.listObjects(""));
    sizes.keySet().removeIf(key -> key.contains("/boot-"));
    return sizes;
  }
}
