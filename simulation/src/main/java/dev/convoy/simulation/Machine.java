package dev.convoy.simulation;

import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.NodeInfo;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A data node's host and disk, which outlive its processes. */
final class Machine {
  final Region region;
  final Host host;
  final NodeInfo info;
  Disk disk = new Disk();
  Disk backup = new Disk();

  /** The disk at the last clean shutdown, whose boot record lists its copies as reliable. */
  Disk shutdownBackup = new Disk();

  long diskDelayNanos;
  DiskSpace diskSpace = DiskSpace.SUFFICIENT;
  private @Nullable NodeProcess process;

  enum DiskSpace {
    SUFFICIENT,
    BELOW_WATERMARK,
    NONE
  }

  Machine(Region region, int index) {
    this.region = region;
    this.host = new Host(region.name + "-" + index, region.name);
    this.info =
        NodeInfo.newBuilder()
            .setName(host.name)
            .setZone("zone-" + index % 3)
            .setTransportAddress(host.name + ":9300")
            .setSupportedFeatureLevel(FeatureLevel.LATEST.getNumber())
            .setHoldsData(true)
            .setHasObjectStore(region.world.undelete == World.Undelete.FROM_STORE)
            .setRestoresFromCopies(region.world.undelete == World.Undelete.FROM_COPIES)
            .build();
  }

  @Nullable NodeProcess getProcess() {
    return process;
  }

  /** Runs {@code task} on the current process, if there is one. */
  void execute(Consumer<NodeProcess> task) {
    NodeProcess current = process;
    if (current != null) {
      current.loop.execute(() -> task.accept(current));
    }
  }

  void startProcess() {
    if (process == null) {
      process = new NodeProcess(this);
    }
  }

  void stopProcess(boolean clean) {
    if (process != null) {
      process.close(clean);
      process = null;
      if (clean) {
        shutdownBackup = disk.createSnapshot();
      }
    }
  }

  @Override
  public String toString() {
    return host.name;
  }
}
