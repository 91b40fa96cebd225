package dev.convoy.cli.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;

/**
 * Divides a machine among the JVMs of a local cluster. By default each JVM would size its heap and
 * its GC, JIT and I/O threads as if it had the machine to itself.
 */
public record JvmOptions(int coreCount, long memoryMib) {
  private static final long MIN_FIXED_HEAP_MEMORY_MIB = 30 << 10;

  public static JvmOptions detectMachine() {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new JvmOptions(Runtime.getRuntime().availableProcessors(), memoryBytes >> 20);
  }

  List<String> getNodeOptions(int nodeCount) {
    // The other 60% is for off-heap memory, the stores, the emulator, clients and the page cache.
    int heapMib = Math.clamp(memoryMib * 2 / 5 / nodeCount, 256, 6144);
    // Twice the even share, because load is uneven across nodes.
    int processorCount = Math.max(2, Math.min(coreCount, Math.ceilDiv(2 * coreCount, nodeCount)));
    return createOptions(heapMib, processorCount);
  }

  /** Returns no options on a small machine, whose other programs need the untouched memory. */
  public List<String> getFixedHeapOptions(Path installationRoot) {
    return memoryMib < MIN_FIXED_HEAP_MEMORY_MIB
        ? List.of()
        : List.of("@" + installationRoot.resolve("bin/fixed-heap.options"));
  }

  List<String> getStoreOptions() {
    return createOptions(256, Math.clamp(coreCount / 8, 2, 4));
  }

  List<String> getEmulatorOptions() {
    // The heap limit is also the limit of direct memory, which holds the bytes in flight.
    return createOptions(1024, Math.clamp(coreCount / 8, 1, 4));
  }

  private static List<String> createOptions(int heapMib, int processorCount) {
    return List.of(
        "-Xms64m",
        "-Xmx" + heapMib + "m",
        "-XX:ActiveProcessorCount=" + processorCount,
        // All nodes recompile at the same moment after a rollover, which would occupy every core.
        "-XX:CICompilerCount=2",
        // Concurrent collection pays off only for a large heap with cores to spare.
        heapMib > 1024 && processorCount > 2 ? "-XX:+UseG1GC" : "-XX:+UseSerialGC");
  }
}
