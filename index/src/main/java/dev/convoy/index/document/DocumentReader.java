package dev.convoy.index.document;

import dev.convoy.index.MalformedRecordException;
import dev.convoy.index.document.Dictionary.Column;
import dev.convoy.index.document.Dictionary.Edge;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import java.util.Objects;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Walks the documents that {@link DocumentEncoder} wrote. One instance serves one thread. */
final class DocumentReader {
  private static final ByteReader NO_LITERALS = new ByteReader(new byte[0]);
  private static final int INITIAL_SOURCE_BYTES = 512;
  private static final ThreadLocal<DocumentReader> INSTANCES =
      ThreadLocal.withInitial(DocumentReader::new);

  private final BitReader bits = new BitReader();
  private final ValueConverter converter = new ValueConverter(false);
  private final byte[] valueText = new byte[Templates.MAX_VALUE_BYTES];
  private final BytesRef value = new BytesRef();
  private final WordSequence words = new WordSequence();

  /** Bounds the rest of the source, so that a cycle of malformed edges ends. */
  private int remainingBytes;

  static DocumentReader getForCurrentThread() {
    return INSTANCES.get();
  }

  byte[] readSource(Dictionary dictionary, Operation operation) {
    return readSource(dictionary, operation, null);
  }

  private byte[] readSource(
      Dictionary dictionary, Operation operation, SplitSource.@Nullable Builder values) {
    try {
      return decodeSource(dictionary, operation, values);
    } catch (RuntimeException malformed) {
      throw new MalformedRecordException(
          "failed to decode the source at seqNo " + operation.seqNo(), malformed);
    }
  }

  SplitSource splitSource(Dictionary dictionary, Operation operation) {
    var values = new SplitSource.Builder();
    return values.build(readSource(dictionary, operation, values));
  }

  private byte[] decodeSource(
      Dictionary dictionary, Operation operation, SplitSource.@Nullable Builder values) {
    ByteReader literals = openDocument(operation);
    var source = new ByteWriter(Math.max(INITIAL_SOURCE_BYTES, operation.largeSourceLength()));
    Column column = dictionary.getRoot();
    while (true) {
      Edge edge = readEdge(dictionary, column, operation.seqNo(), literals);
      source.writeBytes(edge.text(), 0, edge.text().length);
      column = edge.target();
      if (column.isRoot()) {
        return source.toByteArray();
      }
      byte[] template = column.templates().readChoice(bits, operation.seqNo());
      BytesRef text = readValue(dictionary, column, template, literals) ? value : words.readText();
      source.writeBytes(text.bytes, text.offset, text.length);
      if (values != null) {
        values.addValue(column.binding(), source.length() - text.length, source.length());
      }
    }
  }

  void visitValues(
      Dictionary dictionary, Mapping mapping, Operation operation, FieldVisitor visitor) {
    ByteReader literals = openDocument(operation);
    converter.startDocument();
    Column column = dictionary.getRoot();
    while (true) {
      column = readEdge(dictionary, column, operation.seqNo(), literals).target();
      if (column.isRoot()) {
        return;
      }
      byte[] template = column.templates().readChoice(bits, operation.seqNo());
      if (visitWithoutText(dictionary, mapping, column.binding(), template, visitor)) {
        continue;
      }
      if (readValue(dictionary, column, template, literals)) {
        int end = value.offset + value.length;
        converter.convertValue(mapping, column.binding(), value.bytes, value.offset, end, visitor);
      } else {
        converter.convertWords(mapping, column.binding(), words, visitor);
      }
    }
  }

  /**
   * A shortcut for plain numbers and timestamps. Returns false, having read nothing, for others.
   */
  private boolean visitWithoutText(
      Dictionary dictionary,
      Mapping mapping,
      Binding binding,
      byte[] template,
      FieldVisitor visitor) {
    if (binding.targets().size() != 1 || !binding.targets().get(0).coerce()) {
      return false;
    }
    MappedField field = mapping.getField(binding.targets().get(0).ordinal());
    if (binding.takesNumbers(field)) {
      double number = Templates.decodeNumber(template, bits);
      if (!Double.isNaN(number)) {
        converter.convertNumber(field, binding.role(), number, visitor);
        return true;
      }
    } else if (field.type() == FieldType.DATE && field.dateFormat().isIsoFirst()) {
      long millis = Templates.decodeUtcMillis(template, bits, dictionary.getTimeBaseSeconds());
      if (millis != IsoTimestamps.INVALID) {
        visitor.visitLong(field, millis);
        return true;
      }
    }
    return false;
  }

  private ByteReader openDocument(Operation operation) {
    if (operation.kind() != Operation.Kind.INDEX) {
      throw new IllegalArgumentException(
          operation.kind() + " at seqNo " + operation.seqNo() + " has no document");
    }
    remainingBytes = operation.maxSourceLength();
    if (remainingBytes > DocumentParser.MAX_SOURCE_BYTES) {
      throw new CorruptDataException("invalid source length " + remainingBytes);
    }
    operation.openBitStream(bits);
    return Objects.requireNonNullElse(operation.openLiterals(), NO_LITERALS);
  }

  private Edge readEdge(Dictionary dictionary, Column column, long seqNo, ByteReader literals) {
    Edge edge = column.edges().readChoice(bits, seqNo);
    if (edge.text().length == 0) {
      edge = new Edge(dictionary.getColumn(literals.readVarInt()), literals.readByteArray());
    }
    consumeBytes(edge.text().length);
    return edge;
  }

  /** Reads the next value. Returns true if it is in {@link #value}, false for {@link #words}. */
  private boolean readValue(
      Dictionary dictionary, Column column, byte[] template, ByteReader literals) {
    if (template.length > 0) {
      value.bytes = valueText;
      value.offset = 0;
      value.length =
          Templates.decodeValue(template, bits, dictionary.getTimeBaseSeconds(), valueText, 0);
      consumeBytes(value.length);
    } else {
      value.bytes = literals.array();
      value.length = bits.readGamma();
      consumeBytes(value.length);
      if (value.length >= WordSequence.MIN_TEXT_BYTES && bits.readBits(1) == 1) {
        words.readFrom(bits, literals, column.vocabulary(), value.length);
        return false;
      }
      value.offset = value.length == 0 ? 0 : literals.skip(value.length);
    }
    return true;
  }

  private void consumeBytes(int count) {
    if (count < 0 || count > remainingBytes) {
      throw new CorruptDataException("a source is longer than its operation declares");
    }
    remainingBytes -= count;
  }
}
