package dev.convoy.storage.object;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One mock on loopback is the S3 server and every source of credentials. */
@Timeout(120)
class S3CredentialsTest {
  private static final byte[] CONTENT = {1, 2, 3};
  private static final String EXPIRATION = "2099-01-01T00:00:00Z";
  private static final String ROLE_JSON =
      """
      {"Code": "Success", "AccessKeyId": "role-key", "SecretAccessKey": "secret", "Token": "role-token", "Expiration": "%s"}
      """
          .formatted(EXPIRATION);

  private final List<String> requestedPaths = new CopyOnWriteArrayList<>();
  private volatile Headers lastPutHeaders = new Headers();
  private HttpServer server;
  private URI endpoint;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answerRequest);
    server.start();
    endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void keysWithASessionTokenSignAnUploadWithItsChecksum()
      throws IOException, NoSuchAlgorithmException {
    try (S3ObjectStore store =
        createStore(new S3Credentials.Keys("fixed-key", "secret", "fixed-token"))) {
      assertSignedBy(store, "fixed-key", "fixed-token");
    }

    assertThat(requestedPaths).containsExactly("/bucket/key");
    assertThat(lastPutHeaders.getFirst("Content-MD5"))
        .isEqualTo(
            Base64.getEncoder().encodeToString(MessageDigest.getInstance("MD5").digest(CONTENT)));
  }

  @Test
  void profileRotatesWithoutANewClient(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path file = directory.resolve("credentials");
    String profile =
        "[convoy]\naws_access_key_id=%s\naws_secret_access_key=secret\naws_session_token=token\n";
    Files.writeString(file, profile.formatted("old-key"));
    try (S3ObjectStore store = createStore(new S3Credentials.Profile(file, "convoy"))) {
      assertSignedBy(store, "old-key", "token");
      Files.writeString(file, profile.formatted("new-key"));
      Files.setLastModifiedTime(file, FileTime.from(Instant.now().plusSeconds(5)));
      while (lastPutHeaders.getFirst("Authorization").contains("old-key")) {
        Thread.sleep(100);
        store.putObject("key", CONTENT);
      }
      assertSignedBy(store, "new-key", "token");
    }
  }

  @Test
  void profileIsReadAfterAnOlderFileReplacedIt(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("credentials");
    String profile =
        "[convoy]\naws_access_key_id=%s\naws_secret_access_key=secret\naws_session_token=token\n";
    Files.writeString(file, profile.formatted("wrong-key"));
    try (S3ObjectStore store = createStore(new S3Credentials.Profile(file, "convoy"))) {
      assertSignedBy(store, "wrong-key", "token");
      Files.writeString(file, profile.formatted("saved-key"));
      Files.setLastModifiedTime(file, FileTime.from(Instant.EPOCH));
      assertSignedBy(store, "saved-key", "token");
    }
  }

  @Test
  void profileRunsNoCommand(@TempDir Path directory) throws IOException {
    Path marker = directory.resolve("marker");
    assertProfileIsRefused(
        directory, "credential_process=touch " + marker + "\n", "has [credential_process]");
    assertThat(marker).doesNotExist();
  }

  @Test
  void profileAssumesNoRole(@TempDir Path directory) throws IOException {
    // The source does not exist, so that the SDK's provider would contact no address either.
    assertProfileIsRefused(
        directory,
        "role_arn=arn:aws:iam::1:role/convoy\nsource_profile=absent\n",
        "has [role_arn]");
  }

  @Test
  void incompleteProfileFailsLikeAnOutage(@TempDir Path directory) throws IOException {
    assertProfileIsRefused(directory, "aws_access_key_id=key\n", "lacks [aws_secret_access_key]");
  }

  private void assertProfileIsRefused(Path directory, String properties, String reason)
      throws IOException {
    Path file = Files.writeString(directory.resolve("credentials"), "[convoy]\n" + properties);
    try (S3ObjectStore store = createStore(new S3Credentials.Profile(file, "convoy"))) {
      assertThatThrownBy(() -> store.putObject("key", CONTENT))
          .isInstanceOf(IOException.class)
          .hasMessageContaining(reason);
    }
    assertThat(requestedPaths).isEmpty();
  }

  @Test
  void missingProfileFailsLikeAnOutage(@TempDir Path directory) {
    try (S3ObjectStore store =
        createStore(new S3Credentials.Profile(directory.resolve("missing"), "convoy"))) {
      assertThatThrownBy(() -> store.putObject("key", CONTENT)).isInstanceOf(IOException.class);
    }
  }

  @Test
  void webIdentityAssumesTheRole(@TempDir Path directory) throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("token"), "identity-token");
    try (S3ObjectStore store =
        createStore(
            new S3Credentials.WebIdentity(
                endpoint, "us-east-1", "arn:aws:iam::1:role/convoy", tokenFile))) {
      assertThat(requestedPaths).isEmpty();
      assertSignedBy(store, "role-key", "role-token");
    }
  }

  @Test
  void instanceProfileAsksTheNamedEndpoint() throws IOException {
    // Properties take precedence over the variables of the machine that runs the test.
    runWithProperties(
        Map.of(
            "aws.disableEc2Metadata",
            "false",
            "aws.ec2MetadataServiceEndpoint",
            endpoint.toString()),
        new S3Credentials.InstanceProfile(endpoint));

    assertThat(requestedPaths)
        .contains("/latest/api/token", "/latest/meta-data/iam/security-credentials/convoy");
  }

  @Test
  void containerAsksTheNamedEndpoint() throws IOException {
    runWithProperties(
        Map.of(
            "aws.containerCredentialsPath",
            "/task",
            "aws.containerAuthorizationToken",
            "test",
            "aws.containerServiceEndpoint",
            endpoint.toString()),
        new S3Credentials.Container(endpoint));

    assertThat(requestedPaths).containsExactly("/task", "/bucket/key");
  }

  private void runWithProperties(Map<String, String> properties, S3Credentials credentials)
      throws IOException {
    properties.forEach(System::setProperty);
    try (S3ObjectStore store = createStore(credentials)) {
      assertSignedBy(store, "role-key", "role-token");
    } finally {
      properties.keySet().forEach(System::clearProperty);
    }
  }

  private S3ObjectStore createStore(S3Credentials credentials) {
    return new S3ObjectStore(
        endpoint,
        "us-east-1",
        "bucket",
        credentials,
        /* isPathStyle= */ true,
        /* readsInParts= */ false,
        new S3TrafficCounter());
  }

  private void assertSignedBy(S3ObjectStore store, String accessKey, String sessionToken)
      throws IOException {
    store.putObject("key", CONTENT);
    assertThat(lastPutHeaders.getFirst("Authorization")).contains("Credential=" + accessKey + "/");
    assertThat(lastPutHeaders.getFirst("X-Amz-Security-Token")).isEqualTo(sessionToken);
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String request = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    requestedPaths.add(path);
    if (path.equals("/bucket/key")) {
      lastPutHeaders = exchange.getRequestHeaders();
    }
    String response =
        switch (path) {
          case "/bucket/key" -> "";
          case "/latest/api/token" -> "metadata-token";
          case "/latest/meta-data/iam/security-credentials/" -> "convoy";
          case "/" ->
              request.contains("WebIdentityToken=identity-token")
                  ? """
                <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
                <AccessKeyId>role-key</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
                <SessionToken>role-token</SessionToken><Expiration>%s</Expiration></Credentials>
                <AssumedRoleUser><Arn>arn:aws:sts::1:assumed-role/convoy/convoy</Arn></AssumedRoleUser>
                </AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>
                """
                      .formatted(EXPIRATION)
                  : "";
          default -> ROLE_JSON;
        };
    byte[] body = response.getBytes(StandardCharsets.UTF_8);
    exchange.sendResponseHeaders(200, body.length == 0 ? -1 : body.length);
    try (exchange) {
      exchange.getResponseBody().write(body);
    }
  }
}
