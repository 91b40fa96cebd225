package dev.convoy.cli.bench.deployment;

import dev.convoy.cli.bench.deployment.Deployment.LocalProcess;
import dev.convoy.cli.bench.deployment.Deployment.ProcessClass;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Reads a deployment's CPU and disk use. A result is NaN if it has no such local processes. */
public final class ResourceProbes {
  private final Deployment deployment;

  /** Retains the last reading of a process that has exited. */
  private final Map<ProcessHandle, Double> cpuMicrosByProcess = new ConcurrentHashMap<>();

  public ResourceProbes(Deployment deployment) {
    this.deployment = deployment;
  }

  /** Returns the user plus system time of all processes of a class. */
  public double readCpuMicros(ProcessClass processClass) {
    return deployment.listProcesses().isEmpty()
        ? Double.NaN
        : deployment.listProcesses().stream()
            .filter(process -> process.processClass() == processClass)
            .mapToDouble(process -> readCpuMicros(process.handle()))
            .sum();
  }

  public double readCpuMicros(ProcessHandle process) {
    process
        .info()
        .totalCpuDuration()
        .ifPresent(duration -> cpuMicrosByProcess.put(process, duration.toNanos() / 1e3));
    return cpuMicrosByProcess.getOrDefault(process, Double.NaN);
  }

  /** Returns the CPU time of each node and store, in a fixed order. */
  public double[] listCpuMicros() {
    return deployment.listProcesses().stream()
        .filter(process -> process.processClass() != ProcessClass.EMULATOR)
        .mapToDouble(process -> readCpuMicros(process.handle()))
        .toArray();
  }

  /** Returns the CPU time of the nodes' JIT compiler threads, or NaN unless on Linux. */
  public double readCompilerMicros() {
    return deployment.listProcesses().stream()
        .filter(process -> process.processClass() == ProcessClass.NODE)
        .map(process -> new File("/proc/" + process.handle().pid() + "/task").listFiles())
        .filter(Objects::nonNull)
        .flatMap(Arrays::stream)
        .mapToDouble(thread -> readCompilerMicros(thread.toPath()))
        .reduce(Double::sum)
        .orElse(Double.NaN);
  }

  private static double readCompilerMicros(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).contains("CompilerThre")
          ? Double.parseDouble(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]) / 1e3
          : 0;
    } catch (IOException exited) {
      return 0;
    }
  }

  public long countNodes() {
    return deployment.listProcesses().stream()
        .filter(process -> process.processClass() == ProcessClass.NODE)
        .filter(process -> process.handle().isAlive())
        .count();
  }

  public boolean hasUnindexedCopies() {
    return deployment.hasUnindexedCopies();
  }

  public double measureDiskBytes(ProcessClass processClass) {
    return deployment.listDataDirectories(processClass).stream()
        .mapToDouble(directory -> sumFileBytes(directory.toFile()))
        .reduce(Double::sum)
        .orElse(Double.NaN);
  }

  /** Running totals of a block device, whichever process caused them. */
  public record DiskReads(double readCount, double byteCount) {}

  /** Reads the Linux statistics of the device that holds the nodes' data, or returns NaN. */
  public DiskReads readDiskReads() {
    try {
      Path directory = deployment.listDataDirectories(ProcessClass.NODE).getFirst();
      Path device = Path.of(Files.getFileStore(directory).name()).toRealPath();
      String[] fields =
          Files.readString(Path.of("/sys/class/block/" + device.getFileName(), "stat"))
              .strip()
              .split(" +", -1);
      return new DiskReads(Double.parseDouble(fields[0]), Double.parseDouble(fields[2]) * 512);
    } catch (IOException | NoSuchElementException unavailable) {
      return new DiskReads(Double.NaN, Double.NaN);
    }
  }

  /** Schedules a Flight Recorder profile of every node, written to {@code NAME.jfr}. */
  public void scheduleRecordings(Path outputDirectory, int delaySeconds, int durationSeconds)
      throws IOException {
    Files.createDirectories(outputDirectory);
    for (LocalProcess process : deployment.listProcesses()) {
      if (process.processClass() == ProcessClass.NODE) {
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                Long.toString(process.handle().pid()),
                "JFR.start",
                "settings=profile",
                "delay=" + Math.max(1, delaySeconds) + "s",
                "duration=" + durationSeconds + "s",
                "filename=" + outputDirectory.resolve(process.name() + ".jfr").toAbsolutePath())
            .redirectErrorStream(true)
            .redirectOutput(outputDirectory.resolve(process.name() + ".log").toFile())
            .start();
      }
    }
  }

  /** Uses {@link File}, which tolerates files that a merge deletes during the traversal. */
  private static double sumFileBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? (double) file.length()
        : Arrays.stream(children).mapToDouble(ResourceProbes::sumFileBytes).sum();
  }
}
