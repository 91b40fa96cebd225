package dev.convoy.model.merge;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.SourceObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One value that an update sets.
 *
 * @param names the member names from the root of the source
 * @param isEmptyObject whether the value is {@code {}}, which keeps the members of an existing
 *     object. Any other value replaces whatever is at the path.
 */
public record FieldPath(List<String> names, boolean isEmptyObject) {
  /** Returns the paths that merging the object {@code patch} into a source sets. */
  public static List<FieldPath> listPaths(SourceObject patch) {
    var paths = new ArrayList<FieldPath>();
    collectPaths(patch, new ArrayList<>(), paths);
    return paths;
  }

  public static FieldPath readFrom(ByteReader input) {
    int prefix = input.readVarInt();
    var names = new ArrayList<String>();
    while (names.size() < prefix >>> 1) {
      names.add(input.readString());
    }
    return new FieldPath(List.copyOf(names), (prefix & 1) != 0);
  }

  public void writeTo(ByteWriter output) {
    output.writeVarLong(2L * names.size() + (isEmptyObject ? 1 : 0));
    names.forEach(output::writeString);
  }

  /** Returns whether a later update that sets {@code paths} undoes the update of this path. */
  public boolean isOverwrittenBy(Set<FieldPath> paths) {
    return paths.contains(this)
        || IntStream.rangeClosed(1, names.size())
            .anyMatch(length -> paths.contains(new FieldPath(names.subList(0, length), false)));
  }

  /** Sets this path in {@code target} to the value that its update has left in {@code source}. */
  public void copyValue(SourceObject source, SourceObject target) {
    if (names.isEmpty()) {
      return;
    }
    byte[] emptyObject = {'{', '}'};
    if (isEmptyObject) {
      var patch = new SourceObject();
      patch.putValue(names, emptyObject);
      target.mergeFrom(patch);
    } else {
      // An object here consists of later updates, which follow with paths of their own.
      byte[] value = requireNonNull(source.findValue(names));
      target.putValue(names, value[0] == '{' ? emptyObject : value);
    }
  }

  /** {@code object} is null if the value at {@code names} is no object. */
  private static void collectPaths(
      @Nullable SourceObject object, List<String> names, List<FieldPath> paths) {
    if (object == null || object.getMemberNames().isEmpty()) {
      paths.add(new FieldPath(List.copyOf(names), object != null));
      return;
    }
    for (String name : object.getMemberNames()) {
      names.add(name);
      collectPaths(object.findObject(name), names, paths);
      names.removeLast();
    }
  }
}
