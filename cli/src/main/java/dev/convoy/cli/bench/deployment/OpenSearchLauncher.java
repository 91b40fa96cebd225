package dev.convoy.cli.bench.deployment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts OpenSearch nodes from one installation, each with its own directory. */
public record OpenSearchLauncher(Path installation, List<String> jvmOptions) {
  /** OpenSearch refuses to run as root, so root runs it as {@code nobody}. */
  private static final int UNPRIVILEGED_ID = 65_534;

  public OpenSearchLauncher {
    if (!Files.isRegularFile(installation.resolve("config/jvm.options"))) {
      throw new IllegalArgumentException(
          "--opensearch-home " + installation + " does not contain config/jvm.options");
    }
  }

  public Process launchNode(Path directory, String settings) throws IOException {
    // OpenSearch creates this if it is missing, which an unprivileged user cannot.
    Files.createDirectories(installation.resolve("plugins"));
    Path config = Files.createDirectories(directory.resolve("config"));
    Files.copy(
        installation.resolve("config/log4j2.properties"), config.resolve("log4j2.properties"));
    // The omitted options write into the installation.
    Files.write(
        config.resolve("jvm.options"),
        Files.readAllLines(installation.resolve("config/jvm.options")).stream()
            .filter(line -> !line.contains("logs/") && !line.contains("HeapDump"))
            .toList());
    Files.writeString(
        config.resolve("opensearch.yml"),
        settings
            + "path.data: %s\npath.logs: %s\n"
                .formatted(directory.resolve("data"), directory.resolve("logs")));
    var command = new ArrayList<String>();
    if (System.getProperty("user.name").equals("root")) {
      Files.setAttribute(directory, "unix:uid", UNPRIVILEGED_ID);
      Files.setAttribute(config, "unix:uid", UNPRIVILEGED_ID);
      command.addAll(
          List.of(
              "setpriv",
              "--reuid=" + UNPRIVILEGED_ID,
              "--regid=" + UNPRIVILEGED_ID,
              "--clear-groups"));
    }
    command.add(installation.resolve("bin/opensearch").toString());
    var builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output.log").toFile());
    builder.environment().put("OPENSEARCH_JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("OPENSEARCH_PATH_CONF", config.toString());
    builder
        .environment()
        .put("OPENSEARCH_JAVA_OPTS", "-Xms4g -Xmx4g " + String.join(" ", jvmOptions));
    return builder.start();
  }
}
