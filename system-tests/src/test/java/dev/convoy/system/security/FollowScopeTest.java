package dev.convoy.system.security;

import static dev.convoy.system.fixture.TestCluster.LIVENESS_TIMEOUT;
import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.security.SecurityFiles;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.ForkRequest;
import dev.convoy.model.proto.ShardKey;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.server.security.ApiKey;
import dev.convoy.server.security.SecurityModule;
import dev.convoy.transport.Action;
import dev.convoy.transport.NettyTransport;
import dev.convoy.transport.TransportSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A cluster whose certificates allow following only {@code events-*}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FollowScopeTest {
  private static final String PATTERN = "events-*";
  private static final Map<String, Object> DOCUMENT = Map.of("@timestamp", 1);

  private SecurityFiles files;
  private SecuredNode home;

  @BeforeAll
  void startLeader(@TempDir Path directory) throws Exception {
    files = SecurityFiles.openOrCreate(directory);
    home = SecuredNode.start(files, "home");
    home.admin()
        .put("/_index_template/all", Map.of("index_patterns", "*-stream", "data_stream", Map.of()));
    List.of("events-stream", "events-plain", "payroll-stream", "payroll")
        .forEach(this::writeDocument);
  }

  @AfterAll
  void stopLeader() {
    home.node().close();
  }

  @Test
  void catalogHoldsOnlyMatchingIndices() throws Exception {
    SecuredNode partner = SecuredNode.start(files, "partner", PATTERN);
    try (var _ = partner.node()) {
      partner.followEverything(home);
      waitForLeaderCount(partner, "events-stream");
      home.admin().post("/payroll-stream/_rollover", null);
      home.admin().post("/events-stream/_rollover", null);
      writeDocument("events-stream");
      waitForLeaderCount(partner, "events-stream");
      waitForLeaderCount(partner, "events-plain");

      assertThat(partner.admin().get("/_cat/indices?format=json").findValuesAsString("index"))
          .hasSize(3)
          .allMatch(name -> name.contains("events-"));
      assertThat(partner.admin().get("/_index_template").required("index_templates")).isEmpty();

      int count = countDocuments(home, "events-stream");
      assertThat(partner.admin().send("POST", "/events-stream/_doc?refresh", DOCUMENT).status())
          .isEqualTo(403);
      assertThat(countDocuments(home, "events-stream")).isEqualTo(count);

      ApiKey partnerKey = SecurityFiles.readAdminKey(files.getAdminKeyDirectory("partner"));
      RestClient partnerOperator = home.admin().withAuthorization("Basic " + partnerKey.encode());
      assertThat(partnerOperator.send("GET", "/_cluster/health", null).status()).isEqualTo(401);
    }
  }

  @Test
  void historyOfAKnownIndexStopsOnceTheCertificateExcludesIt() throws Exception {
    SecuredNode east = SecuredNode.start(files, "east");
    try (var _ = east.node()) {
      east.followEverything(home);
      waitForLeaderCount(east, "payroll");
    }
    int followedCount = countDocuments(home, "payroll");
    writeDocument("payroll");
    writeDocument("events-plain");
    writeCertificate("east");
    SecuredNode limited = SecuredNode.start(files, east.config());
    try (var _ = limited.node()) {
      waitForLeaderCount(limited, "events-plain");
      writeDocument("events-plain");
      waitForLeaderCount(limited, "events-plain");
      waitUntilAsserted(
          () -> assertThat(countDocuments(limited, "payroll")).isEqualTo(followedCount));
    }
  }

  @Test
  void otherCommitsAndTheLeadershipAreOutOfScope() throws Exception {
    var tls = SecurityModule.loadTransportTls(writeCertificate("west"), "west", "node-0", Set.of());
    var settings = new TransportSettings("west", "node-0", "a", "127.0.0.1", 0, null, null, tls);
    try (NettyTransport west = NettyTransport.start(settings)) {
      var pin = StoreCommand.newBuilder().setAcquirePin("west");
      var fork = ForkRequest.newBuilder().setKey(fetchShardKey("payroll"));
      ShardKey matching = fetchShardKey("events-plain");
      assertThatThrownBy(() -> sendRequest(west, Action.STORE_COMMAND, pin.setKey(matching)))
          .hasMessageContaining("no commit in the object store");
      assertThatThrownBy(() -> sendRequest(west, Action.STORE_COMMAND, pin.setKey(fork.getKey())))
          .hasMessageContaining("allows following only [events-*]");
      assertThatThrownBy(() -> sendRequest(west, Action.FORK_FETCH, fork))
          .hasMessageContaining("allows following only [events-*]");

      var status =
          FailoverMessage.parseFrom(
              sendRequest(west, Action.FAILOVER, FailoverMessage.newBuilder()));
      var takeover = status.toBuilder().setEpoch(status.getEpoch() + 1).setLeader("west");
      assertThat(
              FailoverMessage.parseFrom(sendRequest(west, Action.FAILOVER, takeover)).getLeader())
          .isEqualTo("home");
    }
  }

  private Path writeCertificate(String cluster) throws Exception {
    return files.writeNodeDirectory(
        cluster, "node-0", List.of("127.0.0.1"), Duration.ofDays(1), PATTERN);
  }

  private byte[] sendRequest(NettyTransport sender, Action action, Message.Builder request) {
    String address = home.config().transport().advertisedAddress();
    return sender.request(address, action, request.build().toByteArray(), LIVENESS_TIMEOUT).join();
  }

  private ShardKey fetchShardKey(String index) {
    String uuid = home.admin().get("/" + index + "/_settings").findValue("uuid").asString();
    return ShardKey.newBuilder().setIndexUuid(Long.parseUnsignedLong(uuid, 16)).build();
  }

  private void writeDocument(String target) {
    home.admin().post("/" + target + "/_doc?refresh", DOCUMENT);
  }

  private void waitForLeaderCount(SecuredNode follower, String target) {
    waitUntilAsserted(
        () -> assertThat(countDocuments(follower, target)).isEqualTo(countDocuments(home, target)));
  }

  private static int countDocuments(SecuredNode node, String target) {
    return node.admin().get("/" + target + "/_count").required("count").asInt();
  }
}
