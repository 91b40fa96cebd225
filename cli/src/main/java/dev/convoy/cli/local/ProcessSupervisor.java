package dev.convoy.cli.local;

import dev.convoy.cli.local.ClusterManifest.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Starts, signals and stops members, and keeps their ids in {@code cluster.json} current. */
record ProcessSupervisor(
    ClusterDirectory directory, ClusterLayout layout, ProcessLauncher launcher) {
  static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(3);
  private static final int REPORTED_LINE_COUNT = 20;

  /** Starts the selected members that are not running, and waits until they answer HTTP. */
  void startMembers(Predicate<Member> filter) {
    List<String> startedNames = new ArrayList<>();
    for (Member member : selectMembers(filter)) {
      directory.updatePids(
          layout,
          pids -> {
            if (launcher.findProcess(member.name(), pids.get(member.name())).isEmpty()) {
              requireFreePort(member);
              pids.put(member.name(), launcher.launchMember(member));
              startedNames.add(member.name());
            }
          });
    }
    selectMembers(member -> startedNames.contains(member.name())).forEach(this::waitUntilListening);
  }

  /** Sends SIGKILL and waits for the processes to exit. */
  void killMembers(Predicate<Member> filter) {
    List<Member> members = selectMembers(filter);
    findProcesses(members).forEach(ProcessHandle::destroyForcibly);
    Polling.waitUntil(
        "the killed processes exit", EXIT_TIMEOUT, () -> findProcesses(members).isEmpty());
    directory.updatePids(
        layout, pids -> members.forEach(member -> pids.remove(member.name(), member.pid())));
  }

  /** Sends SIGTERM, and SIGKILL to the processes that outlast the timeout. */
  void stopMembers(Predicate<Member> filter) {
    List<Member> members = selectMembers(filter);
    signalMembers(filter, "CONT");
    findProcesses(members).forEach(ProcessHandle::destroy);
    Polling.pollUntil(EXIT_TIMEOUT, () -> findProcesses(members).isEmpty());
    killMembers(filter);
  }

  /** Signals the selected members that are running, and returns their number. */
  int signalMembers(Predicate<Member> filter, String signalName) {
    List<ProcessHandle> processes = findProcesses(selectMembers(filter));
    if (!processes.isEmpty()) {
      // The shell's builtin, because minimal systems have no kill executable.
      List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$@\"", "sh"));
      command.add(signalName);
      processes.forEach(process -> command.add(Long.toString(process.pid())));
      try {
        new ProcessBuilder(command).start().onExit().join();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return processes.size();
  }

  boolean isRunning(Member member) {
    return launcher.findProcess(member.name(), member.pid()).isPresent();
  }

  /** Throws if the process that was started for {@code member} has exited. */
  void requireAlive(Member member) {
    // The command line is no evidence here: it is briefly empty while the process calls exec.
    if (Optional.ofNullable(member.pid()).flatMap(ProcessHandle::of).isEmpty()) {
      Path logFile = directory.getLogFile(member.name());
      throw new IllegalStateException(
          "%s exited; %s ends with:%n%s".formatted(member.name(), logFile, readLastLines(logFile)));
    }
  }

  private static String readLastLines(Path logFile) {
    try {
      List<String> lines = Files.readAllLines(logFile);
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - REPORTED_LINE_COUNT), lines.size()));
    } catch (IOException e) {
      return e.toString();
    }
  }

  private List<Member> selectMembers(Predicate<Member> filter) {
    return directory.readManifest().listMembers().stream().filter(filter).toList();
  }

  private List<ProcessHandle> findProcesses(List<Member> members) {
    return members.stream()
        .flatMap(member -> launcher.findProcess(member.name(), member.pid()).stream())
        .toList();
  }

  /** Without this check another server on the port would pass for the new process. */
  private static void requireFreePort(Member member) {
    int port = URI.create(member.url()).getPort();
    if (!Polling.pollUntil(PORT_RELEASE_TIMEOUT, () -> LoopbackPorts.isFree(port))) {
      throw new IllegalStateException(
          "cannot start %s: port %d is in use".formatted(member.name(), port));
    }
  }

  private void waitUntilListening(Member member) {
    Polling.waitUntil(
        member.name() + " answers at " + member.url(),
        STARTUP_TIMEOUT,
        () -> {
          requireAlive(member);
          member.createClient().send("GET", "/", null);
          return true;
        });
  }
}
