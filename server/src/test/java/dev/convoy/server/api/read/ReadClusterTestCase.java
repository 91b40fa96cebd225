package dev.convoy.server.api.read;

import dev.convoy.server.api.read.ReadCluster.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a stream with one backing index that holds the document {@code first}. */
public abstract class ReadClusterTestCase {
  public ReadCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ReadCluster(directory);
    cluster.rollOver(1);
    cluster.indexDocument(1, "first", 0, ReadCluster.DATA_NODES);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  public Response searchStream(String parameters) {
    return startSearch(parameters).join();
  }

  public CompletableFuture<Response> startSearch(String parameters) {
    return cluster.startRequest(
        ReadCluster.COORDINATOR, "GET /events/_search?sort=value&" + parameters, new byte[0]);
  }
}
