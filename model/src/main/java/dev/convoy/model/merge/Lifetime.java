package dev.convoy.model.merge;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.Origin;
import dev.convoy.model.format.FeatureLevel;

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
 */
public record Lifetime(Origin create, Origin firstDelete, Origin replay, long survivorUuid) {
  public static final Lifetime NONE = new Lifetime(Origin.NONE, Origin.NONE, Origin.NONE, 0);

  static Lifetime readFrom(ByteReader input) {
    return new Lifetime(
        Origin.readFrom(input), Origin.readFrom(input), Origin.readFrom(input), input.readLong());
  }

  void writeTo(ByteWriter output) {
    create.writeTo(output);
    firstDelete.writeTo(output);
    replay.writeTo(output);
    output.writeLong(survivorUuid);
  }

  public Lifetime withCreate(Origin newCreate) {
    return new Lifetime(newCreate, firstDelete, replay, survivorUuid);
  }

  public Lifetime withReplay(Origin newReplay) {
    return new Lifetime(create, firstDelete, newReplay, survivorUuid);
  }

  public Lifetime withSurvivorUuid(long newSurvivorUuid) {
    return new Lifetime(create, firstDelete, replay, newSurvivorUuid);
  }
}
