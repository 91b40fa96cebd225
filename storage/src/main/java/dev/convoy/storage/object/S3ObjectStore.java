package dev.convoy.storage.object;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.Delete;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * An S3 bucket, addressed path-style. It contacts only the given endpoint, through the proxy that
 * the environment names if there is one, and reads no AWS profile. It needs no conditional writes,
 * multipart uploads or checksum extensions, on which servers differ.
 */
public final class S3ObjectStore implements ObjectStore, Closeable {
  private static final int MAX_KEYS_PER_DELETE = 1000;

  /** The socket timeout covers only reads; this also ends a stalled upload. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

  private final S3TrafficCounter traffic = new S3TrafficCounter();
  private final S3Client client;
  private final String bucket;

  public S3ObjectStore(
      URI endpoint, String region, String bucket, String accessKey, String secretKey) {
    this.bucket = bucket;
    this.client =
        S3Client.builder()
            .endpointOverride(endpoint)
            .region(Region.of(region))
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, secretKey)))
            .dualstackEnabled(false)
            .fipsEnabled(false)
            .defaultsMode(DefaultsMode.STANDARD)
            .serviceConfiguration(
                s3 -> s3.pathStyleAccessEnabled(true).chunkedEncodingEnabled(false))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .addPlugin(LegacyMd5Plugin.create())
            .overrideConfiguration(
                configuration ->
                    configuration
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT)
                        .addExecutionInterceptor(traffic))
            .build();
  }

  public S3TrafficCounter getTraffic() {
    return traffic;
  }

  @Override
  public void putObject(String key, byte[] content) throws IOException {
    try {
      client.putObject(
          request -> request.bucket(bucket).key(key),
          RequestBody.fromContentProvider(
              ContentStreamProvider.fromByteArrayUnsafe(content),
              content.length,
              "application/octet-stream"));
    } catch (SdkException e) {
      throw createFailure("write", key, e);
    }
  }

  @Override
  public byte @Nullable [] getObject(String key, int maxBytes) throws IOException {
    try (var body = client.getObject(request -> request.bucket(bucket).key(key))) {
      Long length = body.response().contentLength();
      InputStream input = new MinimumRateInputStream(body);
      if (length == null) {
        return input.readNBytes(maxBytes);
      }
      // readNBytes collects small arrays, which every garbage collection would have to copy.
      var content = new byte[Math.clamp(length, 0, maxBytes)];
      new DataInputStream(input).readFully(content);
      return content;
    } catch (NoSuchKeyException e) {
      return null;
    } catch (SdkException e) {
      if (e instanceof S3Exception refusal
          && refusal.awsErrorDetails() != null
          && "AccessDenied".equals(refusal.awsErrorDetails().errorCode())) {
        throw new AccessDeniedException(key, null, "bucket [" + bucket + "] denies access");
      }
      throw createFailure("read", key, e);
    }
  }

  @Override
  public Map<String, Long> listObjects(String prefix) throws IOException {
    try {
      Map<String, Long> sizes = new HashMap<>();
      client
          .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(prefix))
          .contents()
          .forEach(object -> sizes.put(object.key(), object.size()));
      return sizes;
    } catch (SdkException e) {
      throw createFailure("list", prefix, e);
    }
  }

  @Override
  public List<String> listDirectories(String prefix) throws IOException {
    try {
      return client
          .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(prefix).delimiter("/"))
          .commonPrefixes()
          .stream()
          .map(CommonPrefix::prefix)
          .toList();
    } catch (SdkException e) {
      throw createFailure("list", prefix, e);
    }
  }

  @Override
  public void deleteObjects(Collection<String> keys) throws IOException {
    List<List<ObjectIdentifier>> batches =
        keys.stream()
            .map(key -> ObjectIdentifier.builder().key(key).build())
            .gather(Gatherers.windowFixed(MAX_KEYS_PER_DELETE))
            .toList();
    for (List<ObjectIdentifier> batch : batches) {
      Delete delete = Delete.builder().objects(batch).quiet(true).build();
      try {
        List<S3Error> errors =
            client.deleteObjects(request -> request.bucket(bucket).delete(delete)).errors();
        if (!errors.isEmpty()) {
          throw new IOException("cannot delete from bucket [" + bucket + "]: " + errors.getFirst());
        }
      } catch (SdkException e) {
        throw createFailure("delete", batch.getFirst().key(), e);
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private IOException createFailure(String operation, String key, SdkException cause) {
    return new IOException(
        "cannot %s [%s] in bucket [%s]: %s".formatted(operation, key, bucket, cause.getMessage()),
        cause);
  }
}
