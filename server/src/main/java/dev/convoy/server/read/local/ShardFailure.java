package dev.convoy.server.read.local;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ErrorCode;
import dev.convoy.transport.TransportException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Why a copy did not answer, or the copies of a set.
 *
 * @param set all failed shards, of which {@code target} is the newest. Null if only that has
 *     failed.
 * @param isTransient whether the cause usually ends within moments, as while a copy starts
 */
public record ShardFailure(
    ShardTarget target, @Nullable ShardSet set, ConvoyException error, boolean isTransient) {
  public ShardFailure(ShardTarget target, ConvoyException error, boolean isTransient) {
    this(target, null, error, isTransient);
  }

  public ShardFailure(ShardSet set, ConvoyException error, boolean isTransient) {
    this(set.getNewestTarget(), set, error, isTransient);
  }

  /** Returns one failure per shard. */
  public static List<ShardFailure> expandSets(List<ShardFailure> failures) {
    return failures.isEmpty()
        ? failures
        : failures.stream()
            .flatMap(
                failure ->
                    (failure.set == null ? List.of(failure.target) : failure.set.listTargets())
                        .stream()
                            .map(
                                target ->
                                    new ShardFailure(target, failure.error, failure.isTransient)))
            .toList();
  }

  static ShardFailure readFrom(ByteReader input) {
    return new ShardFailure(
        ShardTarget.readFrom(input),
        new ConvoyException(input.readVarInt(), input.readString(), input.readString()),
        input.readBoolean());
  }

  /** Reads the result of {@link #writeWithSet}, for a part of one of {@code requestedSets}. */
  static ShardFailure readWithSet(ByteReader input, List<ShardSet> requestedSets) {
    ShardFailure failure = readFrom(input);
    long listId = input.readLong();
    for (ShardSet requested : requestedSets) {
      if (requested.list().id == listId) {
        return failure.withSet(ShardSet.readPositions(requested.list(), input));
      }
    }
    throw new CorruptDataException("the request has no shard list with the id " + listId);
  }

  /** Omits the set. */
  void writeTo(ByteWriter output) {
    target.writeTo(output);
    output.writeVarLong(error.getStatus());
    output.writeString(error.getType());
    output.writeString(error.getReason());
    output.writeBoolean(isTransient);
  }

  void writeWithSet(ByteWriter output) {
    writeTo(output);
    output.writeLong(Objects.requireNonNull(set).list().id);
    set.writePositions(output);
  }

  ShardFailure withSet(ShardSet failedSet) {
    return new ShardFailure(failedSet, error, isTransient);
  }

  /**
   * Summarizes the failures of two copies of the shards of {@code later}. A copy's own answer says
   * more than a lost connection.
   */
  ShardFailure combine(ShardFailure later) {
    boolean prefersLater =
        (error instanceof TransportException && later.isTransient)
            || later.error.hasCode(ErrorCode.STALE_COPY);
    return new ShardFailure(
        later.target,
        later.set,
        prefersLater ? later.error : error,
        isTransient || later.isTransient);
  }
}
