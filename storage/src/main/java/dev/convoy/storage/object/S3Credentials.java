package dev.convoy.storage.object;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileProperty;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.auth.StsWebIdentityTokenFileCredentialsProvider;

/**
 * Where an S3 client gets its credentials. There is no default chain and no default address, so a
 * client asks only the source that its configuration names.
 */
public sealed interface S3Credentials {
  /** Contacts nothing until a request needs credentials. */
  AwsCredentialsProvider createProvider();

  /** Fixed keys. {@code sessionToken} is empty for permanent ones. */
  record Keys(String accessKey, String secretKey, String sessionToken) implements S3Credentials {
    @Override
    public AwsCredentialsProvider createProvider() {
      return StaticCredentialsProvider.create(
          sessionToken.isEmpty()
              ? AwsBasicCredentials.create(accessKey, secretKey)
              : AwsSessionCredentials.create(accessKey, secretKey, sessionToken));
    }

    @Override
    public String toString() {
      return "keys";
    }
  }

  /**
   * The keys of a profile in a file of the format of {@code ~/.aws/credentials}, which is read for
   * each request. The SDK's own provider would also follow {@code role_arn}, {@code
   * credential_source} and {@code credential_process} to default addresses and commands.
   */
  record Profile(Path file, String name) implements S3Credentials {
    /** These would replace the profile's keys by other credentials. */
    private static final List<String> UNSUPPORTED_KEYS =
        List.of(ProfileProperty.ROLE_ARN, ProfileProperty.CREDENTIAL_PROCESS);

    @Override
    public AwsCredentialsProvider createProvider() {
      return () -> readKeys().createProvider().resolveCredentials();
    }

    private Keys readKeys() {
      Map<String, String> properties =
          ProfileFile.builder()
              .content(file)
              .type(ProfileFile.Type.CREDENTIALS)
              .build()
              .profile(name)
              .map(profile -> profile.properties())
              .orElseThrow(() -> createError("does not exist"));
      for (String key : UNSUPPORTED_KEYS) {
        if (properties.containsKey(key)) {
          throw createError("has [" + key + "], but only fixed keys are supported");
        }
      }
      return new Keys(
          requireKey(properties, ProfileProperty.AWS_ACCESS_KEY_ID),
          requireKey(properties, ProfileProperty.AWS_SECRET_ACCESS_KEY),
          properties.getOrDefault(ProfileProperty.AWS_SESSION_TOKEN, ""));
    }

    private String requireKey(Map<String, String> properties, String key) {
      String value = properties.getOrDefault(key, "");
      if (value.isEmpty()) {
        throw createError("lacks [" + key + "]");
      }
      return value;
    }

    private SdkClientException createError(String problem) {
      return SdkClientException.create("profile [%s] in [%s] %s".formatted(name, file, problem));
    }
  }

  /** A role that STS at {@code endpoint} grants for the token in {@code tokenFile}. */
  record WebIdentity(URI endpoint, String region, String roleArn, Path tokenFile)
      implements S3Credentials {
    @Override
    public AwsCredentialsProvider createProvider() {
      return StsWebIdentityTokenFileCredentialsProvider.builder()
          .stsClient(
              StsClient.builder()
                  .httpClientBuilder(EnvironmentProxy.createClientBuilder(endpoint))
                  .endpointOverride(endpoint)
                  .region(Region.of(region))
                  .credentialsProvider(AnonymousCredentialsProvider.create())
                  .dualstackEnabled(false)
                  .fipsEnabled(false)
                  .defaultsMode(DefaultsMode.STANDARD)
                  .overrideConfiguration(
                      configuration ->
                          configuration.defaultProfileFile(ProfileFile.aggregator().build()))
                  .build())
          .roleArn(roleArn)
          .roleSessionName("convoy")
          .webIdentityTokenFile(tokenFile)
          .build();
    }
  }

  /** The credentials service of ECS or EKS, whose path or URL the container's environment names. */
  record Container(URI endpoint) implements S3Credentials {
    @Override
    public AwsCredentialsProvider createProvider() {
      return ContainerCredentialsProvider.builder().endpoint(endpoint.toString()).build();
    }
  }

  /** The role of an EC2 instance, from the metadata service at {@code endpoint}. */
  record InstanceProfile(URI endpoint) implements S3Credentials {
    @Override
    public AwsCredentialsProvider createProvider() {
      return InstanceProfileCredentialsProvider.builder()
          .endpoint(endpoint.toString())
          .profileFile(ProfileFile.aggregator().build())
          .build();
    }
  }
}
