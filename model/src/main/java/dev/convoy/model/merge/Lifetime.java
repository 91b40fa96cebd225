package dev.convoy.model.merge;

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
 */
public record Lifetime(
    Origin create,
    Origin firstDelete,
    Origin replay,
    long survivorUuid,
    IndexOrigin survivorOrigin) {
  public static final Lifetime NONE = new Lifetime(Origin.NONE, Origin.NONE, Origin.NONE, 0);

  public Lifetime(Origin create, Origin firstDelete, Origin replay, long survivorUuid) {
    this(create, firstDelete, replay, survivorUuid, IndexOrigin.getDefaultInstance());
  }

  static Lifetime readFrom(ByteReader input, boolean hasSurvivorOrigin) {
    return new Lifetime(
        Origin.readFrom(input),
        Origin.readFrom(input),
        Origin.readFrom(input),
        input.readLong(),
        hasSurvivorOrigin ? IndexOriginCodec.readOrigin(input) : IndexOrigin.getDefaultInstance());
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
  }

  public Lifetime withCreate(Origin newCreate) {
    return new Lifetime(newCreate, firstDelete, replay, survivorUuid, survivorOrigin);
  }

  public Lifetime withReplay(Origin newReplay) {
    return new Lifetime(create, firstDelete, newReplay, survivorUuid, survivorOrigin);
  }

  public Lifetime withSurvivor(long newSurvivorUuid, IndexOrigin newSurvivorOrigin) {
    return new Lifetime(create, firstDelete, replay, newSurvivorUuid, newSurvivorOrigin);
  }

  /** Clears {@link #survivorOrigin}. */
  public Lifetime withSurvivorUuid(long newSurvivorUuid) {
    return new Lifetime(create, firstDelete, replay, newSurvivorUuid);
  }
}
