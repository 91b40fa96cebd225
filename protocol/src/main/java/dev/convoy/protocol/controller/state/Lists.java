package dev.convoy.protocol.controller.state;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Set operations on the short name lists of protobuf messages. */
public final class Lists {
  private Lists() {}

  public static List<String> copyWithout(Collection<String> names, String excluded) {
    return names.stream().filter(name -> !name.equals(excluded)).toList();
  }

  public static List<String> computeUnion(Collection<String> first, Collection<String> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
