package dev.convoy.model.merge;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.Origin;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The operations that determine the state of one id.
 *
 * @param base the last put or delete
 * @param isPut whether {@code base} is a put whose document was not removed as a duplicate
 * @param fields the last update of each path since {@code base}, in ascending order of origin
 */
public record DocumentOrigins(
    Origin base,
    boolean isPut,
    Origin lastDelete,
    Map<FieldPath, Origin> fields,
    EventVersion event) {
  /** The origins of an id without operations. */
  public static final DocumentOrigins NONE =
      new DocumentOrigins(Origin.NONE, false, Origin.NONE, Map.of(), EventVersion.NONE);

  public static DocumentOrigins readFrom(ByteReader input) {
    Origin base = Origin.readFrom(input);
    boolean isPut = input.readBoolean();
    Origin lastDelete = Origin.readFrom(input);
    var fields = new LinkedHashMap<FieldPath, Origin>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      fields.put(FieldPath.readFrom(input), Origin.readFrom(input));
    }
    return new DocumentOrigins(base, isPut, lastDelete, fields, EventVersion.readFrom(input));
  }

  public byte[] toBytes() {
    var output = new ByteWriter(48);
    base.writeTo(output);
    output.writeBoolean(isPut);
    lastDelete.writeTo(output);
    output.writeVarLong(fields.size());
    fields.forEach(
        (path, origin) -> {
          path.writeTo(output);
          origin.writeTo(output);
        });
    event.writeTo(output);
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

  public DocumentOrigins applyPut(Origin origin, EventVersion newEvent) {
    return new DocumentOrigins(origin, true, lastDelete, Map.of(), newEvent);
  }

  public DocumentOrigins applyDelete(Origin origin) {
    return new DocumentOrigins(
        origin, false, origin, Map.of(), isLive() ? event.withOrigin(origin) : event);
  }

  public DocumentOrigins applyUpdate(Origin origin, Collection<FieldPath> paths) {
    var newFields = new LinkedHashMap<>(fields);
    Set<FieldPath> pathSet = Set.copyOf(paths);
    newFields.keySet().removeIf(earlier -> earlier.isOverwrittenBy(pathSet));
    paths.forEach(path -> newFields.put(path, origin));
    return new DocumentOrigins(base, isPut, lastDelete, newFields, event);
  }

  /** Returns a tombstone that orders directly after {@code base}, and is no delete. */
  public DocumentOrigins applyRemoval() {
    return new DocumentOrigins(base, false, lastDelete, Map.of(), event);
  }

  public DocumentOrigins withEvent(EventVersion newEvent) {
    return new DocumentOrigins(base, isPut, lastDelete, fields, newEvent);
  }
}
