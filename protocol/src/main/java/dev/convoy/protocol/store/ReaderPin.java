package dev.convoy.protocol.store;

import dev.convoy.model.proto.StoreCommand;
import dev.convoy.protocol.controller.placement.StoreCommands;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The commands by which one reader keeps a stored commit while it copies it. Not thread-safe. */
public final class ReaderPin {
  public static final Duration RENEWAL_INTERVAL = StoreCommands.PIN_DURATION.dividedBy(5);

  private final String readerId;
  private int releaseCount;
  private boolean requested;

  /** {@code readerId} must be unique among the readers of all clusters. */
  public ReaderPin(String readerId) {
    this.readerId = readerId;
  }

  /** A release may be applied after the next acquisition, so that one has another holder. */
  public String getHolder() {
    return readerId + "-" + releaseCount;
  }

  /** Returns the command that pins the current commit, or renews the pin that the reader has. */
  public StoreCommand.Builder acquirePin() {
    requested = true;
    return StoreCommand.newBuilder().setAcquirePin(getHolder());
  }

  /** Returns the commands to send. They may be lost, because a pin expires. */
  public List<StoreCommand.Builder> releasePin() {
    if (!requested) {
      return List.of();
    }
    StoreCommand.Builder release = StoreCommand.newBuilder().setReleasePin(getHolder());
    requested = false;
    releaseCount++;
    return List.of(release);
  }

  /** Returns the commands that request a repair and let the next acquisition pin its result. */
  public List<StoreCommand.Builder> reportDamage(String objectName) {
    return Stream.concat(
            Stream.of(StoreCommand.newBuilder().setReportDamage(objectName)), releasePin().stream())
        .toList();
  }
}
