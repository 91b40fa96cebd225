package dev.convoy.index.document;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.RecordCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decodes one shard's log. One thread at a time scans the records in order; any thread may then
 * decode any scanned operation. The containers of records and of saved states verify checksums.
 */
public final class RecordDecoder {
  /** Logged with each mapping, and therefore with a shard's first operation. */
  private static final int FORMAT_VERSION = 1;

  private final Dictionary dictionary = new Dictionary();

  /** For each operation with definitions: its sequence number and the definitions. */
  private final ByteWriter definitionLog = new ByteWriter(0);

  private OriginMarks originMarks = new OriginMarks();
  private volatile Mapping mapping = Mapping.EMPTY;
  private volatile long mappingVersion;

  /** Restores the decoder that returned {@code state} from {@link #saveState}. */
  public static RecordDecoder load(byte[] state) {
    var decoder = new RecordDecoder();
    var input = new ByteReader(state);
    decoder.readMapping(input);
    var fieldNames = new ArrayList<String>();
    for (int count = input.readCount(); count > 0; count--) {
      fieldNames.add(input.readString());
    }
    decoder.mapping = decoder.mapping.withOrdinals(fieldNames);
    decoder.originMarks = OriginMarks.readFrom(input);
    decoder.definitionLog.writeBytes(state, input.position(), input.remaining());
    decoder.replayDefinitions(decoder.dictionary);
    return decoder;
  }

  /** Serializes the state after the scanned records. */
  public synchronized byte[] saveState() {
    var output = new ByteWriter(definitionLog.length() + 2 * mapping.toJson().length());
    writeMapping(output, mappingVersion, mapping);
    List<String> fieldNames = mapping.listFieldNames();
    output.writeVarLong(fieldNames.size());
    fieldNames.forEach(output::writeString);
    originMarks.writeTo(output);
    output.writeBytes(definitionLog.array(), 0, definitionLog.length());
    return output.toByteArray();
  }

  /**
   * Absorbs the definitions of the log's next record, without decoding its documents. {@code
   * consumer} receives each operation in a reused view.
   */
  public synchronized void scanRecord(RecordCursor record, Consumer<Operation> consumer) {
    Operation.forEachInRecord(
        record,
        operation -> {
          absorbOperation(operation);
          consumer.accept(operation);
        });
    originMarks.advance(record.epoch(), record.end());
  }

  /** Returns the newest scanned mapping. Later ones keep its fields and their ordinals. */
  public Mapping getMapping() {
    return mapping;
  }

  /** Returns 0 before the first record, and a higher number for each mapping. */
  public long getMappingVersion() {
    return mappingVersion;
  }

  /** Returns a copy of the marks of the scanned records. */
  public synchronized OriginMarks getOriginMarks() {
    return originMarks.copy();
  }

  /** Returns the bytes that the client sent. */
  public byte[] readSource(Operation operation) {
    return DocumentReader.getForCurrentThread().readSource(dictionary, operation);
  }

  /** Visits the document's indexable values. {@code visitor} must not call a decoder. */
  public void visitValues(Operation operation, FieldVisitor visitor) {
    DocumentReader.getForCurrentThread().visitValues(dictionary, mapping, operation, visitor);
  }

  synchronized Dictionary copyDictionary() {
    var copy = new Dictionary();
    replayDefinitions(copy);
    return copy;
  }

  static void writeMapping(ByteWriter output, long version, Mapping mapping) {
    output.writeByte(FORMAT_VERSION);
    output.writeVarLong(version);
    output.writeString(mapping.toJson());
  }

  private void readMapping(ByteReader input) {
    int formatVersion = input.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new CorruptDataException(
          "record format version is " + formatVersion + ", expected " + FORMAT_VERSION);
    }
    long version = input.readVarLong();
    List<String> fieldNames = mapping.listFieldNames();
    mapping = Mapping.parse(input.readString()).withOrdinals(fieldNames);
    mappingVersion = version;
  }

  private void absorbOperation(Operation operation) {
    ByteReader mappingInput = operation.openMapping();
    if (mappingInput != null) {
      readMapping(mappingInput);
    }
    byte[] definitions = operation.readDefinitions();
    if (definitions != null) {
      dictionary.applyDefinitions(new ByteReader(definitions), operation.seqNo());
      definitionLog.writeVarLong(operation.seqNo());
      definitionLog.writeByteArray(definitions);
    }
    Origin origin = operation.origin();
    if (origin != null) {
      originMarks.advance(origin.epoch(), origin.seqNo() + 1);
    }
  }

  private void replayDefinitions(Dictionary target) {
    var input = new ByteReader(definitionLog.array(), 0, definitionLog.length());
    while (input.remaining() > 0) {
      long seqNo = input.readVarLong();
      target.applyDefinitions(new ByteReader(input.readByteArray()), seqNo);
    }
  }
}
