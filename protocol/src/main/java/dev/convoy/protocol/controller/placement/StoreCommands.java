package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CommitPin;
import dev.convoy.model.proto.RecordCommit;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.store.GarbageRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The controller's rules for a shard's stored commit. Garbage collection relies on two of them: a
 * commit replaces only the commit it was built on, and only the current commit can gain a pin.
 */
public final class StoreCommands {
  public static final Duration PIN_DURATION = Duration.ofMinutes(10);
  public static final int MAX_DAMAGED_OBJECTS = 64;

  private static final int MAX_PINS = 256;

  private StoreCommands() {}

  /** Returns the placement after {@code command}, without expired pins. Idempotent. */
  public static ShardPlacement apply(
      ShardPlacement placement, StoreCommand command, long runningMillis) {
    ShardPlacement.Builder result = placement.toBuilder();
    List<CommitPin> pins = new ArrayList<>(listUnexpiredPins(placement, runningMillis));
    List<String> damagedObjects = new ArrayList<>(placement.getDamagedObjectsList());

    switch (command.getKindCase()) {
      case RECORD_COMMIT -> {
        checkPreconditions(placement, command);
        result.setCommit(command.getRecordCommit().getCommit());
        result.setRetainsObjects(command.getRecordCommit().getRetainsObjects());
        if (result.getRetainsObjects() && !placement.getRetainsObjects()) {
          result.setRetainedSinceMillis(runningMillis);
        }
        result.setCollectedStart(
            Math.min(result.getCollectedStart(), result.getCommit().getHistoryStart()));
        damagedObjects.removeAll(command.getRecordCommit().getReplacedObjectsList());
      }
      case ACQUIRE_PIN -> acquirePin(placement, pins, command.getAcquirePin(), runningMillis);
      case RELEASE_PIN -> pins.removeIf(pin -> pin.getHolder().equals(command.getReleasePin()));
      case REPORT_DAMAGE -> {
        String name = command.getReportDamage();
        if (!damagedObjects.contains(name) && damagedObjects.size() < MAX_DAMAGED_OBJECTS) {
          damagedObjects.add(name);
        }
      }
      case RECORD_GARBAGE -> {
        if (!placement.hasGarbageSinceMillis()) {
          result.setGarbageSinceMillis(runningMillis);
        }
      }
      case RECORD_COLLECTION -> {
        if (command.getRecordCollection().equals(placement.getCommit().getManifestKey())) {
          result
              .setCollectedStart(placement.getCommit().getHistoryStart())
              .clearGarbageSinceMillis();
        }
      }
      case END_RETENTION -> {
        if (command.getEndRetention().equals(placement.getCommit().getManifestKey())
            && command.getExpectedDiscardedGeneration() == placement.getDiscardedGeneration()) {
          result.clearRetainsObjects();
        }
      }
      case DISCARD_OBJECTS -> {
        long generation = command.getDiscardObjects().getGeneration();
        if (command.getDiscardObjects().getTerm() == placement.getTerm()
            && generation > GarbageRules.getMaxGarbageGeneration(placement)) {
          result
              .setDiscardedGeneration(generation)
              .setRetainsObjects(true)
              .setRetainedSinceMillis(runningMillis);
        }
      }
      case ADVANCE_VERSION, OFFER_SEALING -> {}
      case KIND_NOT_SET -> throw ConvoyException.illegalArgument("the store command has no kind");
    }
    return result
        .clearCommitPins()
        .addAllCommitPins(pins)
        .clearDamagedObjects()
        .addAllDamagedObjects(damagedObjects)
        .build();
  }

  /** Returns the commit that {@code holder} has pinned, or else the current one. */
  public static StoredCommit getPinnedCommit(ShardPlacement placement, String holder) {
    return placement.getCommitPinsList().stream()
        .filter(pin -> pin.getHolder().equals(holder))
        .map(CommitPin::getCommit)
        .findAny()
        .orElse(placement.getCommit());
  }

  static List<CommitPin> listUnexpiredPins(ShardPlacement placement, long runningMillis) {
    return placement.getCommitPinsList().stream()
        .filter(pin -> pin.getExpiresMillis() > runningMillis)
        .toList();
  }

  private static void checkPreconditions(ShardPlacement placement, StoreCommand command) {
    RecordCommit request = command.getRecordCommit();
    StoredCommit current = placement.getCommit();
    if (command.getExpectedDiscardedGeneration() != placement.getDiscardedGeneration()
        && !current.equals(request.getCommit())) {
      throw new ConvoyException(
          ErrorCode.VERSION_CONFLICT,
          "shard [%s] has discarded_generation %d, but the upload expected %d"
              .formatted(
                  ShardId.fromKey(placement.getKey()),
                  placement.getDiscardedGeneration(),
                  command.getExpectedDiscardedGeneration()));
    }
    boolean baseIsCurrent =
        current.getManifestKey().equals(request.getExpectedManifestKey())
            || current.equals(request.getCommit());
    if (request.getTerm() != placement.getTerm() || !baseIsCurrent) {
      throw new ConvoyException(
          ErrorCode.VERSION_CONFLICT,
          "shard [%s] has term %d and commit [%s], but the upload expected term %d and commit [%s]"
              .formatted(
                  ShardId.fromKey(placement.getKey()),
                  placement.getTerm(),
                  current.getManifestKey(),
                  request.getTerm(),
                  request.getExpectedManifestKey()));
    }
  }

  private static void acquirePin(
      ShardPlacement placement, List<CommitPin> pins, String holder, long runningMillis) {
    StoredCommit commit = getPinnedCommit(placement, holder);
    if (commit.getManifestKey().isEmpty()) {
      throw ConvoyException.shardUnavailable("the shard has no commit in the object store yet");
    }
    pins.removeIf(pin -> pin.getHolder().equals(holder));
    if (pins.size() >= MAX_PINS) {
      throw ConvoyException.overloaded("the shard already has " + MAX_PINS + " commit pins");
    }
    pins.add(
        CommitPin.newBuilder()
            .setHolder(holder)
            .setCommit(commit)
            .setExpiresMillis(runningMillis + PIN_DURATION.toMillis())
            .build());
  }
}
