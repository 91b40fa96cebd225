package dev.convoy.system.api;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The real shipper, while some items of its bulks get 503. */
class RsyslogRetryTest {
  @RegisterExtension static final TestCluster cluster = new TestCluster(1, 3);
  private static final Path RSYSLOG = Path.of("/usr/sbin/rsyslogd");
  private static final int EVENT_COUNT = 100;

  @Test
  void storesEveryEventOnceAfterAShardWasUnavailable(@TempDir Path directory) throws Exception {
    assumeTrue(Files.exists(RSYSLOG), "install rsyslog");
    RestClient client = cluster.getClient("home-0");
    client.put("/syslog", "{\"settings\":{\"number_of_shards\":3,\"number_of_replicas\":0}}");
    String stoppedNode =
        cluster.listCopyNodes("home", "syslog").stream()
            .filter(node -> !node.equals("home-0"))
            .findFirst()
            .orElseThrow();
    List<String> lines = IntStream.range(0, EVENT_COUNT).mapToObj(n -> "event " + n).toList();
    String config =
        """
        global(workDirectory="%s")
        module(load="imfile" mode="polling" pollingInterval="1")
        module(load="omelasticsearch")
        template(name="event" type="list" option.jsonf="on") {
          property(outname="message" name="msg" format="jsonf")
        }
        template(name="id" type="string" string="%%uuid%%")
        input(type="imfile" file="%s" tag="depot")
        if $inputname == "imfile" then action(type="omelasticsearch" server="%s" timeout="100ms"
          template="event" bulkmode="on" searchIndex="syslog" searchType="" esVersion.major="8"
          writeoperation="create" dynbulkid="on" bulkid="id"
          action.resumeRetryCount="-1" action.resumeInterval="1")
        """
            .formatted(
                directory, Files.write(directory.resolve("input.log"), lines), client.baseUrl());
    String configFile = Files.writeString(directory.resolve("rsyslog.conf"), config).toString();
    assumeTrue(
        startRsyslog(directory, "-N1", configFile).waitFor() == 0, "install rsyslog-elasticsearch");
    // With the field mapped, the shards that keep running need no controller.
    client.put("/syslog/_mapping", "{\"properties\":{\"message\":{\"type\":\"keyword\"}}}");

    cluster.getControl().kill(stoppedNode);
    Process rsyslog = startRsyslog(directory, "-n", configFile);
    try {
      waitUntilAsserted(
          () ->
              assertThat(client.send("GET", "/metrics", null).body())
                  .containsPattern("convoy_write_items_total\\{.*result=\"failed\".*} [1-9]"));
      cluster.getControl().start(stoppedNode);
      cluster.waitUntilGreen("home");
      waitUntilAsserted(
          () ->
              assertThat(client.get("/syslog/_search?size=1000").findValuesAsString("message"))
                  .containsExactlyInAnyOrderElementsOf(lines));
    } finally {
      rsyslog.destroyForcibly().waitFor();
    }
  }

  private static Process startRsyslog(Path directory, String mode, String configFile)
      throws Exception {
    var builder = new ProcessBuilder(RSYSLOG.toString(), mode, "-iNONE", "-f", configFile);
    builder.environment().put("no_proxy", "127.0.0.1");
    return builder
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("output.log").toFile())
        .start();
  }
}
