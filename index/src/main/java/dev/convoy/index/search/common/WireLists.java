package dev.convoy.index.search.common;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The binary form of a list: its length, then its elements. */
public final class WireLists {
  private WireLists() {}

  public static <T> void writeList(
      ByteWriter output, Collection<T> elements, BiConsumer<T, ByteWriter> elementWriter) {
    output.writeVarLong(elements.size());
    elements.forEach(element -> elementWriter.accept(element, output));
  }

  public static <T> List<T> readList(ByteReader input, Function<ByteReader, T> elementReader) {
    List<T> elements = new ArrayList<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      elements.add(elementReader.apply(input));
    }
    return elements;
  }
}
