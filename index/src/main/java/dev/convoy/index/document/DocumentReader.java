package dev.convoy.index.document;

import dev.convoy.index.MalformedRecordException;
import dev.convoy.index.document.Dictionary.Column;
import dev.convoy.index.document.Dictionary.Edge;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import java.util.List;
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
  private final long[] termWords = new long[2 * ValuePlan.MAX_TOKEN_COUNT];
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

  /** The cursor is valid until this thread reads another document. */
  SplitSource.Cursor openCursor(Dictionary dictionary, Operation operation) {
    return new Cursor(dictionary, operation.seqNo(), openDocument(operation));
  }

  private final class Cursor implements SplitSource.Cursor {
    private final Dictionary dictionary;
    private final long seqNo;
    private final ByteReader literals;
    private Column column;
    private byte[] template = Dictionary.INLINE;
    private long valueBitOffset;

    Cursor(Dictionary dictionary, long seqNo, ByteReader literals) {
      this.dictionary = dictionary;
      this.seqNo = seqNo;
      this.literals = literals;
      column = dictionary.getRoot();
    }

    @Override
    public byte[] readEdge() {
      Edge edge = DocumentReader.this.readEdge(dictionary, column, seqNo, literals);
      column = edge.target();
      return edge.text();
    }

    @Override
    public @Nullable Binding openValue() {
      if (column.isRoot()) {
        return null;
      }
      template = column.templates().readChoice(bits, seqNo);
      valueBitOffset = bits.getBitOffset();
      return column.binding();
    }

    @Override
    public @Nullable Object getTemplate() {
      return template.length == 0 ? null : template;
    }

    @Override
    public List<SplitSource.TemplatePart> listTemplateParts() {
      return Templates.listParts(template);
    }

    @Override
    public void readVariables(long[] values, int[] digitCounts) {
      Templates.decodeVariables(
          template, bits, dictionary.getTimeBaseSeconds(), values, digitCounts);
    }

    @Override
    public BytesRef readText() {
      var _ = bits.skipBits(valueBitOffset - bits.getBitOffset());
      return readValue(dictionary, column, template, literals) ? value : words.readText();
    }
  }

  void visitValues(
      Dictionary dictionary, Mapping mapping, Operation operation, FieldVisitor visitor) {
    ByteReader literals = openDocument(operation);
    converter.startDocument();
    long seqNo = operation.seqNo();
    long timeBase = dictionary.getTimeBaseSeconds();
    Column column = dictionary.getRoot();
    while (true) {
      column = readEdge(dictionary, column, seqNo, literals).target();
      if (column.isRoot()) {
        return;
      }
      int index = column.templates().readIndex(bits, seqNo);
      ValuePlan plan = column.templates().getPlan(index, column.binding(), mapping);
      if (!plan.tryVisitValue(bits, timeBase, termWords, mapping, converter, visitor)) {
        visitText(dictionary, mapping, column, column.templates().get(index), literals, visitor);
      }
    }
  }

  private void visitText(
      Dictionary dictionary,
      Mapping mapping,
      Column column,
      byte[] template,
      ByteReader literals,
      FieldVisitor visitor) {
    if (readValue(dictionary, column, template, literals)) {
      int end = value.offset + value.length;
      converter.convertValue(mapping, column.binding(), value.bytes, value.offset, end, visitor);
    } else {
      converter.convertWords(mapping, column.binding(), words, visitor);
    }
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
