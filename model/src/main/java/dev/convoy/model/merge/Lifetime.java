package dev.convoy.model.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.IndexOriginCodec;
import dev.convoy.model.Origin;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.IndexOrigin;

/**
 * What a merge must know of an id besides its last operations. Only operations that were logged at
 * {@link FeatureLevel#SAFETY_RULES} set a component, so older nodes never read one.
 *
 * @param create the create of an event that was updated or deleted since, or none if unknown
 * @param firstDelete the id's earliest delete in a backing index, or none if there is none or it is
 *     unknown
 * @param replay the last create that got 409 while a tail was outstanding. It takes effect if a
 *     merge shows that the document had been deleted.
 * @param survivorUuid of a removed duplicate, the generation that held the remaining copy; or 0
 * @param survivorOrigin the origin of that generation, or the default instance if it is unknown. It
 *     tells a deleted generation from one that never reached a catalog.
 * @param replayedSource the source of {@code replay} if a join has replaced it, and otherwise empty
 */
public record Lifetime(
    Origin create,
    Origin firstDelete,
    Origin replay,
    long survivorUuid,
    IndexOrigin survivorOrigin,
    ByteString replayedSource) {
  public static final Lifetime NONE = new Lifetime(Origin.NONE, Origin.NONE, Origin.NONE, 0);

  public Lifetime(Origin create, Origin firstDelete, Origin replay, long survivorUuid) {
    this(
        create,
        firstDelete,
        replay,
        survivorUuid,
        IndexOrigin.getDefaultInstance(),
        ByteString.EMPTY);
  }

  static Lifetime readFrom(ByteReader input, boolean hasSurvivorOrigin, boolean hasReplayedSource) {
    return new Lifetime(
        Origin.readFrom(input),
        Origin.readFrom(input),
        Origin.readFrom(input),
        input.readLong(),
        hasSurvivorOrigin ? IndexOriginCodec.readOrigin(input) : IndexOrigin.getDefaultInstance(),
        hasReplayedSource ? ByteString.copyFrom(input.readByteArray()) : ByteString.EMPTY);
  }

  boolean hasSurvivorOrigin() {
    return !survivorOrigin.equals(IndexOrigin.getDefaultInstance());
  }

  void writeTo(ByteWriter output) {
    create.writeTo(output);
    firstDelete.writeTo(output);
    replay.writeTo(output);
    output.writeLong(survivorUuid);
    if (hasSurvivorOrigin()) {
      IndexOriginCodec.writeOrigin(survivorOrigin, output);
    }
    if (!replayedSource.isEmpty()) {
      output.writeByteArray(replayedSource.toByteArray());
    }
  }

  public Lifetime withCreate(Origin newCreate) {
    return new Lifetime(
        newCreate, firstDelete, replay, survivorUuid, survivorOrigin, replayedSource);
  }

  /** Clears {@link #replayedSource}. */
  public Lifetime withReplay(Origin newReplay) {
    return new Lifetime(
        create, firstDelete, newReplay, survivorUuid, survivorOrigin, ByteString.EMPTY);
  }

  public Lifetime withReplayedSource(ByteString newSource) {
    return new Lifetime(create, firstDelete, replay, survivorUuid, survivorOrigin, newSource);
  }

  public Lifetime withSurvivor(long newSurvivorUuid, IndexOrigin newSurvivorOrigin) {
    return new Lifetime(
        create, firstDelete, replay, newSurvivorUuid, newSurvivorOrigin, replayedSource);
  }

  /** Clears {@link #survivorOrigin}. */
  public Lifetime withSurvivorUuid(long newSurvivorUuid) {
    return withSurvivor(newSurvivorUuid, IndexOrigin.getDefaultInstance());
  }
}
