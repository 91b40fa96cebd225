package dev.convoy.model.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.Origin;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operations that determine the state of one id.
 *
 * @param base the last put or delete
 * @param isPut whether {@code base} is a put whose document was not removed as a duplicate
 * @param fields the last update of each path since {@code base}, in ascending order of origin
 * @param versioning null unless the id is known to have had an external version
 */
public record DocumentOrigins(
    Origin base,
    boolean isPut,
    Origin lastDelete,
    Map<FieldPath, Origin> fields,
    EventVersion event,
    Lifetime lifetime,
    @Nullable Versioning versioning) {
  /** The origins of an id without operations. */
  public static final DocumentOrigins NONE =
      new DocumentOrigins(
          Origin.NONE, false, Origin.NONE, Map.of(), EventVersion.NONE, Lifetime.NONE);

  private static final int IS_PUT = 1;
  private static final int HAS_LIFETIME = 2;
  private static final int HAS_SURVIVOR_ORIGIN = 4;
  private static final int HAS_VERSIONING = 8;
  private static final int HAS_REPLAYED_SOURCE = 16;

  public DocumentOrigins(
      Origin base,
      boolean isPut,
      Origin lastDelete,
      Map<FieldPath, Origin> fields,
      EventVersion event,
      Lifetime lifetime) {
    this(base, isPut, lastDelete, fields, event, lifetime, null);
  }

  public static DocumentOrigins readFrom(ByteReader input) {
    Origin base = Origin.readFrom(input);
    int flags = input.readByte();
    Origin lastDelete = Origin.readFrom(input);
    var fields = new LinkedHashMap<FieldPath, Origin>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      fields.put(FieldPath.readFrom(input), Origin.readFrom(input));
    }
    EventVersion event = EventVersion.readFrom(input);
    Lifetime lifetime =
        (flags & HAS_LIFETIME) == 0
            ? Lifetime.NONE
            : Lifetime.readFrom(
                input, (flags & HAS_SURVIVOR_ORIGIN) != 0, (flags & HAS_REPLAYED_SOURCE) != 0);
    Versioning versioning = (flags & HAS_VERSIONING) == 0 ? null : Versioning.readFrom(input);
    return new DocumentOrigins(
        base, (flags & IS_PUT) != 0, lastDelete, fields, event, lifetime, versioning);
  }

  public byte[] toBytes() {
    var output = new ByteWriter(48);
    base.writeTo(output);
    boolean hasLifetime = !lifetime.equals(Lifetime.NONE);
    output.writeByte(
        (isPut ? IS_PUT : 0)
            | (hasLifetime ? HAS_LIFETIME : 0)
            | (lifetime.hasSurvivorOrigin() ? HAS_SURVIVOR_ORIGIN : 0)
            | (lifetime.replayedSource().isEmpty() ? 0 : HAS_REPLAYED_SOURCE)
            | (versioning == null ? 0 : HAS_VERSIONING));
    lastDelete.writeTo(output);
    output.writeVarLong(fields.size());
    fields.forEach(
        (path, origin) -> {
          path.writeTo(output);
          origin.writeTo(output);
        });
    event.writeTo(output);
    if (hasLifetime) {
      lifetime.writeTo(output);
    }
    if (versioning != null) {
      versioning.writeTo(output);
    }
    return output.toByteArray();
  }

  /** Returns whether the id has a document. */
  public boolean isLive() {
    return isPut || !fields.isEmpty();
  }

  /** Returns whether the document that {@code base} put was removed as a duplicate. */
  public boolean isRemoved() {
    return !isPut && base.isAfter(lastDelete);
  }

  /** Returns the origins of the operations that this state consists of. */
  public Stream<Origin> streamOrigins() {
    return Stream.concat(Stream.of(base, lastDelete), fields.values().stream());
  }

  /**
   * Like {@link #streamOrigins}, with the operations that only a later merge can give an effect.
   */
  public Stream<Origin> streamAllOrigins() {
    return Stream.concat(streamOrigins(), Stream.of(lifetime.firstDelete(), lifetime.replay()));
  }

  /** Returns the create of {@code event}, or none if it is unknown. */
  public Origin getCreateOrigin() {
    return lifetime.create().equals(Origin.NONE) && (isPut || isRemoved())
        ? event.origin()
        : lifetime.create();
  }

  /** Returns whether {@code base} is a replay that a merge has turned into a put. */
  public boolean isRevived() {
    return !base.equals(Origin.NONE) && base.equals(lifetime.replay());
  }

  /** Returns the version that the client gave {@code base}, if any. */
  public @Nullable ExternalVersion findExternalVersion() {
    return versioning == null ? null : versioning.base();
  }

  /** Returns the last delete without an external version, or none. */
  public Origin getUnversionedDelete() {
    return versioning == null ? lastDelete : versioning.unversionedDelete();
  }

  /** Returns the origins after a put, or else a delete, with an external version. */
  public DocumentOrigins applyVersioned(
      Origin origin, boolean putsDocument, ExternalVersion version) {
    return applyVersioned(origin, putsDocument, version, Origin.NONE);
  }

  /** As the other overload. {@code firstPut} is {@link #findFirstPut} before the operation. */
  public DocumentOrigins applyVersioned(
      Origin origin, boolean putsDocument, ExternalVersion version, Origin firstPut) {
    return (putsDocument ? applyPut(origin, EventVersion.NONE) : applyDelete(origin))
        .withVersioning(
            new Versioning(version, getUnversionedDelete(), putsDocument ? firstPut : Origin.NONE));
  }

  /** Returns the earliest known put of {@code version} if the base is such a put, or else none. */
  public Origin findFirstPut(ExternalVersion version) {
    if (!isPut
        || versioning == null
        || versioning.base() == null
        || versioning.base().value() != version.value()) {
      return Origin.NONE;
    }
    return versioning.firstPut().equals(Origin.NONE) ? base : versioning.firstPut();
  }

  public DocumentOrigins applyPut(Origin origin, EventVersion newEvent) {
    return new DocumentOrigins(
        origin,
        true,
        lastDelete,
        Map.of(),
        newEvent,
        resetLifetime(),
        versioning == null ? null : new Versioning(null, versioning.unversionedDelete()));
  }

  public DocumentOrigins applyDelete(Origin origin) {
    return new DocumentOrigins(
        origin,
        false,
        origin,
        Map.of(),
        isLive() ? event.withOrigin(origin) : event,
        resetLifetime(),
        versioning == null ? null : new Versioning(null, origin));
  }

  /** Like {@link #applyPut}, for an update of a stored event whose lifetime is recorded. */
  public DocumentOrigins applyEventUpdate(Origin origin, EventVersion newEvent) {
    return applyPut(origin, newEvent).withLifetime(resetLifetime().withCreate(getCreateOrigin()));
  }

  /** Like {@link #applyDelete}, in a backing index that records lifetimes. */
  public DocumentOrigins applyEventDelete(Origin origin) {
    Origin firstDelete = lastDelete.equals(Origin.NONE) ? origin : lifetime.firstDelete();
    return applyDelete(origin)
        .withLifetime(
            new Lifetime(
                isLive() ? getCreateOrigin() : lifetime.create(), firstDelete, Origin.NONE, 0));
  }

  public DocumentOrigins applyReplay(Origin origin) {
    return withLifetime(lifetime.withReplay(origin));
  }

  public DocumentOrigins applyUpdate(Origin origin, Collection<FieldPath> paths) {
    var newFields = new LinkedHashMap<>(fields);
    Set<FieldPath> pathSet = Set.copyOf(paths);
    newFields.keySet().removeIf(earlier -> earlier.isOverwrittenBy(pathSet));
    paths.forEach(path -> newFields.put(path, origin));
    return new DocumentOrigins(base, isPut, lastDelete, newFields, event, lifetime, versioning);
  }

  /** Returns a tombstone that orders directly after {@code base}, and is no delete. */
  public DocumentOrigins applyRemoval() {
    return new DocumentOrigins(
        base, false, lastDelete, Map.of(), event, lifetime.withReplayedSource(ByteString.EMPTY));
  }

  /** Returns the origins from before {@link #applyRemoval}. */
  public DocumentOrigins undoRemoval() {
    return new DocumentOrigins(base, true, lastDelete, fields, event, lifetime.withSurvivorUuid(0));
  }

  public DocumentOrigins withEvent(EventVersion newEvent) {
    return new DocumentOrigins(base, isPut, lastDelete, fields, newEvent, lifetime, versioning);
  }

  public DocumentOrigins withLifetime(Lifetime newLifetime) {
    return new DocumentOrigins(base, isPut, lastDelete, fields, event, newLifetime, versioning);
  }

  public DocumentOrigins withVersioning(@Nullable Versioning newVersioning) {
    return new DocumentOrigins(base, isPut, lastDelete, fields, event, lifetime, newVersioning);
  }

  private Lifetime resetLifetime() {
    return lifetime.equals(Lifetime.NONE)
        ? Lifetime.NONE
        : new Lifetime(Origin.NONE, lifetime.firstDelete(), Origin.NONE, 0);
  }
}
