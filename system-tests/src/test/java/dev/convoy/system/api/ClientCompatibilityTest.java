package dev.convoy.system.api;

import static dev.convoy.system.api.ApiAssertions.countDocuments;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import co.elastic.clients.elasticsearch.ElasticsearchClient;
import co.elastic.clients.elasticsearch._types.ElasticsearchException;
import co.elastic.clients.elasticsearch._types.Refresh;
import co.elastic.clients.elasticsearch._types.Result;
import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unmodified clients and shippers. {@code .ci/run} installs those that Maven does not. */
class ClientCompatibilityTest {
  @RegisterExtension static final TestCluster cluster = new TestCluster(1, 1);
  private static final Path NODE_MODULES = Path.of("node-clients/node_modules");
  private static final Path JAVA_CLIENTS = Path.of("java-clients");
  private static final Path RSYSLOG = Path.of("/usr/sbin/rsyslogd");

  private final RestClient rest = cluster.getClient("home");
  @TempDir Path directory;

  @Test
  void servesTheElasticsearchJavaClient() throws IOException {
    Map<String, Object> event = Map.of("@timestamp", "2026-01-01T00:00:00Z", "speed", 80);
    try (var client =
        ElasticsearchClient.of(builder -> builder.host(rest.baseUrl()).useCompression(true))) {
      assertThat(client.info().tagline()).contains("Convoy");
      client
          .indices()
          .putIndexTemplate(
              request -> request.name("java").indexPatterns("java").dataStream(stream -> stream));
      var bulk =
          client.bulk(
              request ->
                  request
                      .index("java")
                      .refresh(Refresh.WaitFor)
                      .operations(operation -> operation.create(create -> create.document(event))));
      assertThat(bulk.errors()).isFalse();
      assertThat(client.indices().rollover(request -> request.alias("java")).rolledOver()).isTrue();
      assertThat(
              client
                  .indices()
                  .getDataStream(request -> request.name("java"))
                  .dataStreams()
                  .getFirst()
                  .indices())
          .hasSize(2);
      assertThat(
              client.indices().getIndexTemplate(request -> request.name("java")).indexTemplates())
          .hasSize(1);
      assertThat(client.indices().get(request -> request.index("java")).indices()).hasSize(2);
      assertThat(
              client
                  .indices()
                  .stats(request -> request.index("java"))
                  .all()
                  .primaries()
                  .docs()
                  .count())
          .isOne();
      assertThat(client.cluster().health().numberOfNodes()).isOne();

      var search =
          client.search(
              request ->
                  request
                      .index("java")
                      .aggregations(
                          "speed", aggregation -> aggregation.max(max -> max.field("speed"))),
              Object.class);
      assertThat(search.hits().hits().getFirst().source()).isEqualTo(event);
      assertThat(search.aggregations().get("speed").max().value()).isEqualTo(80);

      assertThat(
              client
                  .update(
                      request ->
                          request.index("java-plain").id("a/b c").doc(event).docAsUpsert(true),
                      Object.class)
                  .result())
          .isEqualTo(Result.Created);
      assertThat(client.delete(request -> request.index("java-plain").id("a/b c")).result())
          .isEqualTo(Result.Deleted);
      assertThatThrownBy(() -> client.count(request -> request.index("missing")))
          .isInstanceOf(ElasticsearchException.class)
          .hasMessageContaining("no such index");
      assertThatThrownBy(
              () -> client.get(request -> request.index("missing").id("1"), Object.class))
          .isInstanceOf(ElasticsearchException.class)
          .hasMessageContaining("no such index");
      assertThatThrownBy(
              () ->
                  client.getSource(
                      request -> request.index("java-plain").id("absent"), Object.class))
          .isInstanceOf(ElasticsearchException.class)
          .hasMessageContaining("Document not found");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"@elastic/elasticsearch", "@opensearch-project/opensearch"})
  void servesANodeClient(String packageName) throws Exception {
    assumeTrue(Files.exists(NODE_MODULES.resolve(packageName)), "run npm install in node-clients");
    String stream = "node-" + Path.of(packageName).getFileName();
    runProgram("node", "node-clients/exercise-client.js", packageName, rest.baseUrl(), stream);
    assertThat(countDocuments(rest, stream)).isEqualTo(250);
  }

  @ParameterizedTest
  @ValueSource(strings = {"opensearch", "elasticsearch", "flink", "spring-data"})
  void servesAJavaProgram(String name) throws Exception {
    Path libraries = JAVA_CLIENTS.resolve(name).resolve("target/lib");
    assumeTrue(Files.exists(libraries), "run mvnw package in java-clients");
    // The two high-level clients differ only in their package names and their ExerciseExtensions.
    if (name.equals("elasticsearch")) {
      copySources("opensearch", source -> source.replace("org.opensearch", "org.elasticsearch"));
    }
    copySources(name, source -> source);
    // Flink loads the job's classes from the class path, so the source launcher does not suffice.
    String classPath =
        Stream.concat(
                Stream.of(directory),
                Arrays.stream(libraries.toFile().listFiles()).map(File::toPath))
            .map(Path::toString)
            .collect(Collectors.joining(File.pathSeparator));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-parameters",
                    "--release",
                    "17",
                    "-cp",
                    classPath,
                    directory.resolve("ExerciseClient.java").toString()))
        .isZero();
    runProgram(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-XX:TieredStopAtLevel=1",
        "-XX:+UseSerialGC",
        "-Djava.io.tmpdir=" + directory,
        "-cp",
        classPath,
        "ExerciseClient",
        rest.baseUrl(),
        name);
    assertThat(countDocuments(rest, name)).isEqualTo(20);
  }

  private void copySources(String client, UnaryOperator<String> change) throws IOException {
    try (var sources = Files.newDirectoryStream(JAVA_CLIENTS.resolve(client), "*.java")) {
      for (Path source : sources) {
        Files.writeString(
            directory.resolve(source.getFileName()), change.apply(Files.readString(source)));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"elasticsearch", "opensearchpy"})
  void servesAPythonClient(String packageName) throws Exception {
    String python = System.getenv().getOrDefault("CONVOY_CLIENT_PYTHON", "");
    assumeTrue(!python.isEmpty(), "set CONVOY_CLIENT_PYTHON to an interpreter with both clients");
    String index = "python-" + packageName;
    runProgram(python, "python-clients/exercise_client.py", packageName, rest.baseUrl(), index);
    assertThat(countDocuments(rest, index)).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pino", "winston"})
  void storesWhatALoggerWrites(String name) throws Exception {
    assumeTrue(Files.exists(NODE_MODULES.resolve(name)), "run npm install in node-clients");
    ApiAssertions.putStreamTemplate(rest, name);
    runProgram("node", "node-clients/exercise-logger.js", name, rest.baseUrl(), name);
    assertThat(countDocuments(rest, name)).isEqualTo(20);
  }

  @Test
  void servesThePrometheusExporter() throws Exception {
    String exporter = System.getenv().getOrDefault("CONVOY_EXPORTER", "");
    assumeTrue(!exporter.isEmpty(), "set CONVOY_EXPORTER to prometheus-elasticsearch-exporter");
    rest.post("/exported/_bulk?refresh", ApiAssertions.BULK_ITEM.repeat(20));
    String address;
    try (var socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + socket.getLocalPort();
    }
    Process process =
        startProgram(
            exporter,
            "--es.uri=" + rest.baseUrl(),
            "--es.indices",
            "--web.listen-address=" + address);
    try {
      var metrics = new RestClient("http://" + address);
      TestCluster.waitUntilAsserted(
          () ->
              assertThat(metrics.send("GET", "/metrics", null).body())
                  .contains("elasticsearch_cluster_health_up 1", "elasticsearch_node_stats_up 1")
                  .containsPattern("elasticsearch_jvm_memory_max_bytes\\{area=\"heap\".*} [1-9]")
                  .containsPattern(
                      "elasticsearch_indices_docs_primary\\{.*index=\"exported\".*} 20"));
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void sendsTheCheckpointInAHeaderWhenTheBodyOmitsIt() throws Exception {
    rest.put("/header", null);
    HttpResponse<String> usual = sendBulk("curl/8", "?timeout=1m");
    assertThat(usual.body()).contains("\"_checkpoint\":\"" + getCheckpoint(usual) + "\"");
    assertThat(sendBulk("Apache-HttpAsyncClient/4", "").body()).contains("_checkpoint");
    assertThat(sendBulk("Apache-HttpAsyncClient/4", "?timeout=1m").body())
        .doesNotContain("_checkpoint");

    String setting = "{\"persistent\":{\"cluster.bulk_response.include_checkpoint\":%s}}";
    rest.put("/_cluster/settings", setting.formatted("false"));
    HttpResponse<String> omitting = sendBulk("curl/8", "");
    rest.put("/_cluster/settings", setting.formatted("null"));
    assertThat(omitting.body()).doesNotContain("_checkpoint");
    assertThat(
            rest.get("/header/_count?min_checkpoint=" + getCheckpoint(omitting))
                .path("count")
                .asInt())
        .isEqualTo(4);
  }

  private HttpResponse<String> sendBulk(String userAgent, String query) throws Exception {
    try (var client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(URI.create(rest.baseUrl() + "/header/_bulk" + query))
              .header("User-Agent", userAgent)
              .POST(HttpRequest.BodyPublishers.ofString(ApiAssertions.BULK_ITEM))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private static String getCheckpoint(HttpResponse<String> response) {
    return response.headers().firstValue("X-Convoy-Checkpoint").orElseThrow();
  }

  @Test
  void copiesAnIndexThroughFilesWithElasticdump() throws Exception {
    Path elasticdump = NODE_MODULES.resolve("elasticdump/bin/elasticdump");
    assumeTrue(Files.exists(elasticdump), "run npm install in node-clients");
    rest.put("/original", "{\"mappings\":{\"properties\":{\"speed\":{\"type\":\"float\"}}}}");
    rest.post("/original/_bulk?refresh", ApiAssertions.BULK_ITEM.repeat(250));

    for (String type : List.of("mapping", "data")) {
      Path file = directory.resolve(type + ".json");
      runProgram(
          "node",
          elasticdump.toString(),
          "--type=" + type,
          "--input=" + rest.baseUrl() + "/original",
          "--output=" + file);
      runProgram(
          "node",
          elasticdump.toString(),
          "--type=" + type,
          "--input=" + file,
          "--output=" + rest.baseUrl() + "/restored");
    }
    assertThat(countDocuments(rest, "restored")).isEqualTo(250);
    assertThat(rest.get("/restored/_mapping").path("restored"))
        .isEqualTo(rest.get("/original/_mapping").path("original"));
    String search = "/_search?size=250&filter_path=hits.hits._id,hits.hits._source";
    assertThat(rest.get("/restored" + search).at("/hits/hits"))
        .containsExactlyInAnyOrderElementsOf(rest.get("/original" + search).at("/hits/hits"));
  }

  @Test
  void storesWhatRsyslogShips() throws Exception {
    assumeTrue(Files.exists(RSYSLOG), "install rsyslog");
    ApiAssertions.putStreamTemplate(rest, "syslog");
    Path input =
        Files.writeString(directory.resolve("input.log"), "door \"7\" opened\n".repeat(500));
    String config =
        """
        global(workDirectory="%s")
        module(load="imfile" mode="polling" pollingInterval="1")
        module(load="omelasticsearch")
        template(name="event" type="list" option.jsonf="on") {
          property(outname="@timestamp" name="timereported" dateFormat="rfc3339" format="jsonf")
          property(outname="message" name="msg" format="jsonf")
        }
        template(name="id" type="string" string="%%uuid%%")
        ruleset(name="ship") {
          action(type="omelasticsearch" server="%s" template="event" bulkmode="on"
                 searchIndex="syslog" searchType="" esVersion.major="8"
                 writeoperation="create" dynbulkid="on" bulkid="id")
        }
        input(type="imfile" file="%s" tag="depot" ruleset="ship")
        action(type="omfile" file="/dev/stdout")
        """
            .formatted(directory, rest.baseUrl(), input);
    String configFile = Files.writeString(directory.resolve("rsyslog.conf"), config).toString();
    assumeTrue(
        startProgram(RSYSLOG.toString(), "-N1", "-f", configFile).waitFor() == 0,
        "install rsyslog-elasticsearch");

    Process rsyslog = startProgram(RSYSLOG.toString(), "-n", "-iNONE", "-f", configFile);
    try {
      TestCluster.waitUntilAsserted(
          () -> assertThat(countDocuments(rest, "syslog")).isEqualTo(500));
    } finally {
      rsyslog.destroyForcibly().waitFor();
    }
    assertThat(rest.get("/syslog/_search").findValuesAsString("message"))
        .containsOnly("door \"7\" opened");
  }

  private Process startProgram(String... command) throws IOException {
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("no_proxy", "127.0.0.1");
    return builder.redirectOutput(directory.resolve("output.log").toFile()).start();
  }

  private void runProgram(String... command) throws IOException, InterruptedException {
    Process process = startProgram(command);
    process.waitFor(TestCluster.LIVENESS_TIMEOUT);
    assertThat(process.destroyForcibly().waitFor())
        .as("%s", Files.readString(directory.resolve("output.log")))
        .isZero();
  }
}
