package dev.convoy.cli.bench;

import dev.convoy.cli.bench.deployment.ConvoyDeployment;
import dev.convoy.cli.bench.deployment.Deployment;
import dev.convoy.cli.bench.deployment.LaunchOptions;
import dev.convoy.cli.bench.deployment.OpenSearchDeployment;
import dev.convoy.cli.bench.load.LoadClient;
import dev.convoy.cli.bench.load.Region;
import dev.convoy.cli.bench.load.Topology;
import dev.convoy.cli.local.ClusterSecurity;
import dev.convoy.cli.local.Installation;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** {@code convoy bench}: prints progress to standard error and one JSON line per run. */
@Command(
    name = "bench",
    showDefaultValues = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    description = "Measures writes at home and searches on the followers, and checks every answer.")
public final class BenchCommand implements Callable<Integer> {
  private static final List<String> SYSTEMS =
      List.of(
          "convoy",
          "opensearch-document",
          "opensearch-document-compressed",
          "opensearch-segment",
          "opensearch-segment-compressed");

  @Mixin LoadOptions load = new LoadOptions();

  @Option(
      names = "--system",
      split = ",",
      description =
          "Systems to start and measure in turn: convoy, opensearch-{document|segment}[-compressed], or all.")
  List<String> systems = List.of("convoy");

  @Option(
      names = "--checkout",
      description =
          "A built checkout or release whose nodes stand for convoy. Repeat to alternate several.")
  List<Path> checkouts = new ArrayList<>();

  @Option(
      names = "--runs",
      description = "Runs of each system, alternating, with consecutive seeds.")
  int runCount = 1;

  @Option(names = "--opensearch-home", description = "An OpenSearch installation.")
  Path openSearchHome = Path.of("/usr/share/opensearch");

  @Option(
      names = "--regions",
      description = "Regions to start. A single one also gets the searches.")
  int regionCount = 3;

  @Option(names = "--nodes", description = "Nodes per region.")
  int nodesPerRegion = 3;

  @Option(names = "--tls", description = "Turn on TLS for HTTP and transport, and authentication.")
  boolean isSecured;

  @Option(names = "--node-jvm-option", description = "A JVM option of every node.")
  List<String> nodeJvmOptions = new ArrayList<>();

  @Option(names = "--dir", description = "Parent directory of the clusters' files.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep-files", description = "Retain the clusters' data and logs.")
  boolean retainsFiles;

  @Option(
      names = "--url",
      description =
          "Comma-separated node URLs of a running cluster. Repeat per region, home first.")
  List<String> regionUrls = new ArrayList<>();

  @Option(
      names = "--independent",
      description = "The --url regions do not follow; send each every bulk.")
  boolean areRegionsIndependent;

  @Option(names = "--header", description = "An HTTP header of every request.")
  Map<String, String> headers = new LinkedHashMap<>();

  @Option(names = "--ca-certificate", description = "The PEM certificate to trust for https URLs.")
  @Nullable File caCertificate;

  @Override
  public Integer call() throws IOException {
    List<String> selectedSystems = systems.equals(List.of("all")) ? SYSTEMS : systems;
    validateOptions(selectedSystems);
    long wrongAnswerCount = 0;
    for (int run = 0; run < runCount; run++, load.seed++) {
      for (String system : selectedSystems) {
        if (checkouts.isEmpty() || !system.equals("convoy")) {
          wrongAnswerCount += printRun(system, null);
          continue;
        }
        for (Path checkout : checkouts) {
          wrongAnswerCount += printRun(system, checkout);
        }
      }
    }
    return wrongAnswerCount == 0 ? 0 : 1;
  }

  /** Returns the number of wrong answers. */
  private long printRun(String system, @Nullable Path checkout) throws IOException {
    ObjectNode report =
        measureSystem(system, checkout).put("system", regionUrls.isEmpty() ? system : "external");
    if (checkout != null) {
      report.put("checkout", checkout.toString());
    }
    System.out.println(report);
    return report.path("wrong_answers").asLong();
  }

  private void validateOptions(List<String> selectedSystems) {
    load.validate();
    LoadOptions.requireRange("--regions", regionCount, 1, LaunchOptions.REGION_NAMES.size());
    LoadOptions.requireRange("--runs", runCount, 1, 100);
    if (!SYSTEMS.containsAll(selectedSystems)) {
      throw new IllegalArgumentException(
          "--system must be all or some of " + SYSTEMS + ", got " + systems);
    }
    if (!regionUrls.isEmpty() && runCount * selectedSystems.size() > 1) {
      throw new IllegalArgumentException("--url allows only one run of one system");
    }
    if (!regionUrls.isEmpty() && (load.measuresSteadyState || !checkouts.isEmpty())) {
      throw new IllegalArgumentException("--steady-state and --checkout do not allow --url");
    }
    if (load.stateFile != null && (regionUrls.isEmpty() || areRegionsIndependent)) {
      throw new IllegalArgumentException("--state-file requires --url without --independent");
    }
    checkouts.forEach(Installation::findClassPath);
    if ((isSecured || load.killsNode || load.restartsCold)
        && !(regionUrls.isEmpty() && selectedSystems.equals(List.of("convoy")))) {
      throw new IllegalArgumentException(
          "--tls, --kill-node and --cold-restart require --system convoy without --url");
    }
    if (load.balancesWrites
        && (areRegionsIndependent || !selectedSystems.equals(List.of("convoy")))) {
      throw new IllegalArgumentException(
          "--balance-writes requires --system convoy without --independent");
    }
    if (load.killsNode && (nodesPerRegion < 3 || regionCount < 2)) {
      throw new IllegalArgumentException(
          "--kill-node requires at least --nodes 3 and --regions 2, got %d and %d"
              .formatted(nodesPerRegion, regionCount));
    }
  }

  private ObjectNode measureSystem(String system, @Nullable Path checkout) throws IOException {
    var launch =
        new LaunchOptions(
            parentDirectory, regionCount, nodesPerRegion, nodeJvmOptions, retainsFiles, isSecured);
    // One thread handles about 14,000 searches/s, and its queueing delay would count as latency.
    int readThreadCount = Math.clamp(load.getSearchesPerSecond() / 2000, 1, 12);
    try (Deployment deployment = startDeployment(system, checkout, launch);
        var writeClient = createClient(2, deployment);
        var readClient = createClient(readThreadCount, deployment)) {
      return new BenchmarkRun(
              load, deployment, launch.getCopiesPerRegion(), writeClient, readClient)
          .runPhases();
    } catch (CompletionException exception) {
      throw new IllegalStateException(
          "a request to the cluster failed: " + exception.getCause(), exception);
    }
  }

  private LoadClient createClient(int threadCount, Deployment deployment) throws IOException {
    ClusterSecurity security = deployment.getSecurity().orElse(null);
    if (security == null) {
      return new LoadClient(threadCount, headers, caCertificate);
    }
    var authorizedHeaders = new LinkedHashMap<>(headers);
    authorizedHeaders.put("Authorization", security.readAuthorization());
    return new LoadClient(threadCount, authorizedHeaders, security.getCaCertificate());
  }

  private Deployment startDeployment(String system, @Nullable Path checkout, LaunchOptions launch)
      throws IOException {
    if (!regionUrls.isEmpty()) {
      var topology =
          new Topology(
              regionUrls.stream().map(BenchCommand::parseRegion).toList(),
              !areRegionsIndependent,
              false,
              "");
      return () -> topology;
    }
    return system.equals("convoy")
        ? new ConvoyDeployment(launch, checkout)
        : new OpenSearchDeployment(
            launch, openSearchHome, system.contains("segment"), system.contains("compressed"));
  }

  private static Region parseRegion(String urlList) {
    List<URI> urls =
        Arrays.stream(urlList.split(",", -1)).map(String::strip).map(URI::create).toList();
    if (urls.stream().anyMatch(url -> url.getHost() == null || url.getPath().length() > 1)) {
      throw new IllegalArgumentException(
          "--url must list URLs like http://host:9200, got " + urlList);
    }
    return new Region(urlList, urls);
  }
}
