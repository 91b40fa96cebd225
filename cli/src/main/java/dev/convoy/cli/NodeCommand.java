package dev.convoy.cli;

import dev.convoy.server.Node;
import dev.convoy.server.config.ConfigException;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.runtime.QueuedOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code convoy node}. */
@Command(name = "node", description = "Runs one node until it receives SIGTERM or SIGINT.")
final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "YAML configuration. Default: a single-node cluster on loopback port 9200.")
  private @Nullable Path configFile;

  @Override
  public Integer call() throws InterruptedException {
    System.setErr(new PrintStream(new QueuedOutputStream(System.err), false, System.err.charset()));
    var startedNode = new AtomicReference<@Nullable Node>();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(startedNode.get()), "shutdown"));
    try {
      startedNode.set(Node.start(readConfig()));
    } catch (ConfigException invalid) {
      System.err.println("convoy: " + configFile + ": " + invalid.getMessage());
      return 1;
    } catch (IOException failure) {
      // The message of a FileSystemException is often only the path.
      System.err.println(
          "convoy: " + (failure instanceof FileSystemException ? failure : failure.getMessage()));
      return 1;
    }
    Thread.currentThread().join();
    return 0;
  }

  /** Closing standard error writes what the log has queued. */
  private static void stopNode(@Nullable Node node) {
    try {
      if (node != null) {
        node.close();
      }
    } finally {
      System.err.close();
    }
  }

  private NodeConfig readConfig() throws IOException {
    if (configFile == null) {
      return ConfigParser.parse("", Path.of("").toAbsolutePath());
    }
    if (!Files.exists(configFile)) {
      throw new ConfigException("no such file");
    }
    byte[] yaml = Files.readAllBytes(configFile);
    if (yaml.length == 0) {
      throw new ConfigException("the file is empty; omit --config to use the defaults");
    }
    return ConfigParser.parse(yaml, configFile.resolveSibling("").toAbsolutePath());
  }
}
