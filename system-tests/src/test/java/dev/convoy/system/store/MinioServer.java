package dev.convoy.system.store;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.convoy.server.config.NodeConfig.ObjectStoreConfig;
import dev.convoy.server.store.StoreModule;
import dev.convoy.storage.object.S3Credentials;
import dev.convoy.storage.object.S3ObjectStore;
import dev.convoy.system.fixture.FreePorts;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** A MinIO process on loopback. The environment variable CONVOY_MINIO names its executable. */
record MinioServer(Process process, ObjectStoreConfig config) implements AutoCloseable {

  static final S3Credentials.Keys KEYS = new S3Credentials.Keys("test-access", "test-secret", "");

  /** Skips the calling test if MinIO is not installed. */
  static MinioServer start(Path directory) throws IOException {
    String executable = System.getenv("CONVOY_MINIO");
    assumeTrue(executable != null, "CONVOY_MINIO is not set");
    String address = "127.0.0.1:" + FreePorts.findFreePort();
    var config =
        new ObjectStoreConfig(
            "http://" + address, "us-east-1", "convoy", KEYS, /* pathStyle= */ true);
    Path data = directory.resolve("data");
    Files.createDirectories(data.resolve(config.bucket()));
    var builder =
        new ProcessBuilder(
                executable,
                "server",
                "--address",
                address,
                "--certs-dir",
                directory.resolve("certs").toString(),
                data.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("minio.log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                KEYS.accessKey(),
                "MINIO_ROOT_PASSWORD",
                KEYS.secretKey(),
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off"));
    var server = new MinioServer(builder.start(), config);
    Runtime.getRuntime().addShutdownHook(new Thread(server::close));
    try (S3ObjectStore client = StoreModule.createClient(config)) {
      TestCluster.waitUntilAsserted(
          () -> assertThatCode(() -> client.listObjects("")).doesNotThrowAnyException());
    }
    return server;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
