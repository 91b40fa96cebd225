package dev.convoy.cli.security;

import dev.convoy.server.config.SecurityConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code convoy security}. */
@Command(name = "security", description = "Generates certificates and credentials.")
public final class SecurityCommand {

  @Command(
      name = "init",
      description = {
        "Generates a certificate authority, the admin key and one directory of files per node.",
        "Run it again on the same directory to add or renew nodes, or to add a cluster."
      })
  void generateFiles(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIRECTORY",
              description = "The output directory.")
          Path directory,
      @Option(
              names = "--cluster",
              required = true,
              paramLabel = "NAME",
              description = "The nodes' cluster_name.")
          String cluster,
      @Option(
              names = "--node",
              required = true,
              paramLabel = "NAME=HOST[,HOST]",
              description = "A node and every host name or IP address by which it is reached.")
          Map<String, String> hostsByNode,
      @Option(
              names = "--days",
              defaultValue = "730",
              paramLabel = "N",
              description = "The validity of the node certificates (default: ${DEFAULT-VALUE}).")
          int validityDays,
      @Option(
              names = "--follow",
              paramLabel = "PATTERN[,PATTERN]",
              description = "Lets these nodes follow only matching indices, and never lead.")
          @Nullable String followPatterns)
      throws GeneralSecurityException {
    if (validityDays < 1) {
      throw new IllegalArgumentException("--days must be positive but was " + validityDays);
    }
    Path adminKeyDirectory;
    try {
      SecurityFiles files = SecurityFiles.openOrCreate(directory);
      for (Map.Entry<String, String> node : hostsByNode.entrySet()) {
        List<String> hosts = List.of(node.getValue().split(",", -1));
        Path nodeDirectory =
            files.writeNodeDirectory(
                cluster,
                node.getKey(),
                hosts,
                Duration.ofDays(validityDays),
                followPatterns == null ? new String[0] : followPatterns.split(",", -1));
        System.out.println(
            "Copy " + nodeDirectory + " to " + node.getKey() + " as its security.directory.");
      }
      adminKeyDirectory = files.getAdminKeyDirectory(cluster);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot generate files in " + directory + ": " + e, e);
    }
    System.out.printf(
        "Clients trust %s. The secret of the key \"admin\" is in %s.%nKeep %s off the nodes.%n",
        directory.resolve(SecurityConfig.AUTHORITY_FILE),
        adminKeyDirectory.resolve(SecurityFiles.ADMIN_SECRET_FILE),
        directory.resolve(SecurityFiles.AUTHORITY_KEY_FILE));
  }
}
