package dev.convoy.cli.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.util.IOUtils;

/** A local cluster on free ports and in a new directory, whose processes end with this JVM. */
public final class TemporaryCluster implements AutoCloseable {
  private final PortReservation ports;
  private final LocalCluster cluster;
  private final Process watchdog;
  private boolean filesRetained;
  private boolean closed;

  /** Prepares a cluster in a new subdirectory of {@code parentDirectory}. Starts nothing. */
  public TemporaryCluster(
      Path parentDirectory, int regionCount, int nodesPerRegion, List<String> nodeJvmOptions) {
    ports = PortReservation.reserve(regionCount, nodesPerRegion);
    try {
      Path root = Files.createTempDirectory(Files.createDirectories(parentDirectory), "convoy-");
      cluster = LocalCluster.create(root, ports.getLayout(), nodeJvmOptions);
    } catch (IOException e) {
      ports.close();
      throw new UncheckedIOException(e);
    }
    watchdog = cluster.launchWatchdog();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Starts a cluster in the system's temporary directory. A failed start retains the logs. */
  public static TemporaryCluster start(
      int regionCount, int nodesPerRegion, List<String> nodeJvmOptions) {
    Path parent = Path.of(System.getProperty("java.io.tmpdir"));
    var temporary = new TemporaryCluster(parent, regionCount, nodesPerRegion, nodeJvmOptions);
    try {
      temporary.cluster.up();
      return temporary;
    } catch (RuntimeException e) {
      temporary.retainFiles();
      temporary.close();
      throw e;
    }
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  /** Makes {@link #close} leave the logs and data in place. */
  public synchronized void retainFiles() {
    filesRetained = true;
  }

  /** Kills the processes and deletes the directory. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try (ports) {
      cluster.killAll();
      watchdog.destroyForcibly();
      if (!filesRetained) {
        IOUtils.rm(cluster.getDirectory());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
