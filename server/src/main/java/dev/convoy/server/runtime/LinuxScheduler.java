package dev.convoy.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.convoy.server.runtime.ThreadPriorities.Priority;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads {@code /proc} and calls {@code sched_setattr(2)} for this process's threads. */
final class LinuxScheduler implements ThreadPriorities.Scheduler {
  private static final Map<String, Long> SYSTEM_CALLS = Map.of("amd64", 314L, "aarch64", 274L);
  private static final Path TASKS = Path.of("/proc/self/task");
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;
  private static final Map<Priority, Integer> NICE_VALUES =
      Map.of(Priority.HIGH, -10, Priority.CRITICAL, -5, Priority.SECONDARY, 5, Priority.LOW, 10);

  /**
   * Added to every nice value if the process may, so that the write path is the equal of a network
   * tunnel at nice -10, and outranks the machine's ordinary processes.
   */
  private static final int PREFERRED_NICE_OFFSET = -5;

  /**
   * From Linux 6.12, a thread that wakes preempts one with a longer slice. Earlier ones ignore it.
   */
  private static final long SHORT_SLICE_NANOS = 500_000;

  // The layout of struct sched_attr.
  private static final int ATTRIBUTE_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int NICE_OFFSET = 16;
  private static final int SLICE_OFFSET = 24;

  // Indexes of /proc/PID/stat after the thread's name, and of a line of /proc/stat.
  private static final int NICE_FIELD = 16;
  private static final int POLICY_FIELD = 38;
  private static final int IDLE_FIELD = 4;
  private static final int DISK_WAIT_FIELD = 5;

  private final long systemCall;
  private final MethodHandle invoker;
  private final int niceOffset;
  private final Map<Integer, Long> idleCentisecondsByCore = new HashMap<>();
  private long idleCentiseconds;

  @SuppressWarnings("restricted")
  private LinuxScheduler(long systemCall) {
    this.systemCall = systemCall;
    Linker linker = Linker.nativeLinker();
    invoker =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    boolean mayUseOffset = trySetPriority(0, Priority.HIGH, PREFERRED_NICE_OFFSET);
    trySetPriority(0, Priority.NORMAL, 0);
    niceOffset = mayUseOffset ? PREFERRED_NICE_OFFSET : 0;
  }

  /** Returns null on another system, or if the operator has given the process a priority. */
  static @Nullable LinuxScheduler createIfSupported() throws IOException {
    Long systemCall = SYSTEM_CALLS.get(System.getProperty("os.arch"));
    if (systemCall == null || !System.getProperty("os.name").equals("Linux")) {
      return null;
    }
    String stat = Files.readString(Path.of("/proc/self/stat"));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return fields[NICE_FIELD].equals("0") && fields[POLICY_FIELD].equals("0")
        ? new LinuxScheduler(systemCall)
        : null;
  }

  @Override
  public List<Integer> listThreadIds() {
    return Arrays.stream(Objects.requireNonNullElse(TASKS.toFile().list(), new String[0]))
        .map(Integer::valueOf)
        .toList();
  }

  @Override
  public String readThreadName(int threadId) {
    return readTaskFile(threadId, "comm", "");
  }

  @Override
  public long readCpuNanos(int threadId) {
    return Long.parseLong(readTaskFile(threadId, "schedstat", "0").split(" ", 2)[0]);
  }

  @Override
  public long readIdleNanos() throws IOException {
    // The affinity and the cpuset of a running process can change.
    BitSet cores = readAllowedCores();
    for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
      if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
        String[] fields = line.split(" ", -1);
        int core = Integer.parseInt(fields[0].substring("cpu".length()));
        long centiseconds =
            Long.parseLong(fields[IDLE_FIELD]) + Long.parseLong(fields[DISK_WAIT_FIELD]);
        Long previous = idleCentisecondsByCore.put(core, centiseconds);
        if (cores.get(core)) {
          idleCentiseconds += centiseconds - Objects.requireNonNullElse(previous, 0L);
        }
      }
    }
    return TimeUnit.MILLISECONDS.toNanos(10 * idleCentiseconds);
  }

  @Override
  public void relaxTimers(int threadId, Duration slack) {
    try {
      Files.writeString(
          Path.of("/proc/" + threadId + "/timerslack_ns"),
          Long.toString(slack.toNanos()),
          StandardOpenOption.WRITE);
    } catch (IOException _) {
      // The thread has ended, or the process lacks CAP_SYS_NICE.
    }
  }

  @Override
  public boolean trySetPriority(int threadId, Priority priority) {
    return trySetPriority(threadId, priority, niceOffset);
  }

  private boolean trySetPriority(int threadId, Priority priority, int offset) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTE_BYTES);
      attributes.set(JAVA_INT, POLICY_OFFSET, priority == Priority.IDLE ? SCHED_IDLE : SCHED_OTHER);
      attributes.set(JAVA_INT, NICE_OFFSET, NICE_VALUES.getOrDefault(priority, 0) + offset);
      attributes.set(
          JAVA_LONG,
          SLICE_OFFSET,
          priority == Priority.URGENT || priority == Priority.CRITICAL ? SHORT_SLICE_NANOS : 0);
      return (long) invoker.invokeExact(systemCall, (long) threadId, attributes, 0L) == 0;
    } catch (Throwable failure) {
      throw new IllegalStateException("sched_setattr failed for thread " + threadId, failure);
    }
  }

  /** Returns {@code defaultText} if the thread has ended. */
  private static String readTaskFile(int threadId, String name, String defaultText) {
    try {
      return Files.readString(TASKS.resolve(threadId + "/" + name)).strip();
    } catch (IOException _) {
      return defaultText;
    }
  }

  private static BitSet readAllowedCores() throws IOException {
    var allowed = new BitSet();
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith("Cpus_allowed_list:")) {
        for (String range : line.substring(line.indexOf(':') + 1).strip().split(",", -1)) {
          String[] ends = range.split("-", -1);
          allowed.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
        }
      }
    }
    return allowed;
  }
}
