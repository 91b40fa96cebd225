package dev.convoy.cli.local;

import dev.convoy.cli.emulator.EmulatorMain;
import dev.convoy.cli.local.ClusterManifest.Emulator;
import dev.convoy.cli.local.ClusterManifest.Member;
import dev.convoy.cli.local.ClusterManifest.Node;
import dev.convoy.cli.local.ClusterManifest.Store;
import dev.convoy.model.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts the processes of a local cluster, and recognizes them later by their command line. */
final class ProcessLauncher {
  private static final String MAIN_CLASS = "dev.convoy.cli.Main";
  private static final Pattern COLLECTOR_OPTION = Pattern.compile("-XX:\\+Use\\w+GC");

  // Without a configuration S3Proxy logs every request body at DEBUG level.
  private static final String STORE_LOGBACK_XML =
      """
      <configuration>
        <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
          <encoder><pattern>%d %level %logger{0} %msg%n</pattern></encoder>
        </appender>
        <root level="WARN"><appender-ref ref="console"/></root>
      </configuration>
      """;

  private final ClusterDirectory directory;
  private final ClusterLayout layout;
  private final List<String> nodeJvmOptions;
  private final Map<String, String> classPathsByNode = new ConcurrentHashMap<>();
  private final JvmOptions jvmOptions = JvmOptions.detectMachine();
  private volatile Path nodeInstallationRoot = Installation.findRoot();

  ProcessLauncher(ClusterDirectory directory, ClusterLayout layout, List<String> nodeJvmOptions) {
    this.directory = directory;
    this.layout = layout;
    this.nodeJvmOptions = nodeJvmOptions;
  }

  void setNodeClassPath(String nodeName, String classPath) {
    classPathsByNode.put(nodeName, classPath);
  }

  void setNodeInstallation(Path root, List<Node> nodes) {
    String classPath = Installation.findClassPath(root);
    nodes.forEach(node -> setNodeClassPath(node.name(), classPath));
    nodeInstallationRoot = root;
  }

  /** Starts a member and returns its process id. */
  long launchMember(Member member) {
    try {
      Path logFile = directory.getLogFile(member.name());
      Files.createDirectories(directory.root().resolve(member.name()));
      ProcessBuilder builder =
          switch (member) {
            case Node node -> prepareNode(node);
            case Store store -> prepareStore(store);
            case Emulator emulator -> prepareEmulator(emulator);
          };
      Process process = builder.redirectOutput(Redirect.appendTo(logFile.toFile())).start();
      process.getOutputStream().close();
      return process.pid();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + member.name() + ": " + e, e);
    }
  }

  /**
   * Starts a process that runs {@code local down} when its standard input closes. The kernel closes
   * that pipe however this JVM ends, including by SIGKILL, which runs no shutdown hook.
   */
  Process launchWatchdog() {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "read line; exec \"$@\"", "sh"));
    command.addAll(Installation.getJavaCommand());
    command.addAll(List.of(MAIN_CLASS, "local", "down", "--dir", directory.root().toString()));
    try {
      return createDetachedBuilder(command, Installation.getConvoyClassPath())
          .redirectOutput(Redirect.DISCARD)
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the member's process, unless it has exited or {@code pid} has been reused. */
  Optional<ProcessHandle> findProcess(String memberName, @Nullable Long pid) {
    String marker = formatMarker(memberName) + " ";
    return Optional.ofNullable(pid)
        .flatMap(ProcessHandle::of)
        .filter(process -> process.info().commandLine().orElse("").contains(marker));
  }

  private ProcessBuilder prepareNode(Node node) throws IOException {
    Path configFile = directory.getFile(node.name(), "node.yaml");
    // An existing file may hold the user's edits.
    if (!Files.exists(configFile)) {
      Files.writeString(configFile, new ConfigGenerator(layout).generateNodeYaml(node));
    }
    List<String> overrides = new ArrayList<>(nodeJvmOptions);
    Pattern.compile("\\s+")
        .splitAsStream(System.getenv().getOrDefault("CONVOY_NODE_JAVA_OPTS", ""))
        .filter(option -> !option.isEmpty())
        .forEach(overrides::add);
    List<String> arguments = new ArrayList<>(jvmOptions.getNodeOptions(layout.getNodeCount()));
    // The last occurrence of an option wins, except that the JVM refuses two collectors.
    if (overrides.stream().anyMatch(COLLECTOR_OPTION.asMatchPredicate())) {
      arguments.removeIf(COLLECTOR_OPTION.asMatchPredicate());
    }
    arguments.addAll(overrides);
    arguments.addAll(List.of(MAIN_CLASS, "node", "--config", configFile.toString()));
    return createJavaBuilder(
        node,
        classPathsByNode.getOrDefault(node.name(), Installation.getConvoyClassPath()),
        arguments);
  }

  private ProcessBuilder prepareStore(Store store) throws IOException {
    Files.createDirectories(Path.of(store.dataDir(), ConfigGenerator.BUCKET));
    Path configFile = directory.getFile(store.name(), "s3proxy.properties");
    try (OutputStream output = Files.newOutputStream(configFile)) {
      ConfigGenerator.generateStoreProperties(store).store(output, null);
    }
    Path logbackFile = directory.getFile(store.name(), "logback.xml");
    Files.writeString(logbackFile, STORE_LOGBACK_XML);
    List<String> arguments = new ArrayList<>(jvmOptions.getStoreOptions());
    arguments.add("-Dlogback.configurationFile=" + logbackFile);
    arguments.addAll(List.of("org.gaul.s3proxy.Main", "--properties", configFile.toString()));
    return createJavaBuilder(store, Installation.getStoreClassPath(), arguments);
  }

  private ProcessBuilder prepareEmulator(Emulator emulator) {
    Path configFile = directory.getFile(emulator.name(), "emulator.json");
    Json.MAPPER.writeValue(configFile, new ConfigGenerator(layout).generateEmulatorConfig());
    List<String> arguments = new ArrayList<>(jvmOptions.getEmulatorOptions());
    arguments.addAll(List.of(EmulatorMain.class.getName(), configFile.toString()));
    return createJavaBuilder(emulator, Installation.getConvoyClassPath(), arguments);
  }

  private ProcessBuilder createJavaBuilder(
      Member member, String classPath, List<String> arguments) {
    Path root = member instanceof Node ? nodeInstallationRoot : Installation.findRoot();
    List<String> command = new ArrayList<>(Installation.getJavaCommand(root));
    command.add(formatMarker(member.name()));
    System.getProperty(Installation.OPTIONS_PROPERTY, "")
        .replace("%s", member.getClass().getSimpleName())
        .lines()
        // The JVM would take classes from the cache although the jars hold others.
        .filter(option -> !option.startsWith("-XX:AOTCache") || !usesOtherJars(member))
        .forEach(command::add);
    command.addAll(arguments);
    return createDetachedBuilder(command, classPath)
        .directory(directory.root().resolve(member.name()).toFile());
  }

  private boolean usesOtherJars(Member member) {
    String ownClassPath = Installation.getConvoyClassPath();
    return !classPathsByNode.getOrDefault(member.name(), ownClassPath).equals(ownClassPath);
  }

  private String formatMarker(String memberName) {
    return "-Dconvoy.local.member=" + directory.root().resolve(memberName);
  }

  /** Uses {@code setsid}, where it exists, to keep the terminal's signals from the process. */
  private static ProcessBuilder createDetachedBuilder(List<String> command, String classPath) {
    Stream<String> setsid =
        Stream.of("/usr/bin/setsid").filter(path -> Files.isExecutable(Path.of(path)));
    ProcessBuilder builder = new ProcessBuilder(Stream.concat(setsid, command.stream()).toList());
    // The class path would push the command line past the 4 KiB that ProcessHandle reads.
    builder.environment().put("CLASSPATH", classPath);
    return builder.redirectErrorStream(true);
  }
}
