package dev.convoy.index.document;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decodes one shard's log. One thread at a time scans the records in order; any thread may then
 * decode any scanned operation. The containers of records and of saved states verify checksums.
 */
public final class RecordDecoder {

  private final Dictionary dictionary = new Dictionary();

  /** For each operation with definitions: its sequence number and the definitions. */
  private final ByteWriter definitionLog = new ByteWriter(0);

  private LogLineage lineage = new LogLineage();
  private volatile VersionedMapping logged = VersionedMapping.NONE;

  /** Restores the decoder that returned {@code state} from {@link #saveState}. */
  public static RecordDecoder load(byte[] state) {
    var decoder = new RecordDecoder();
    var input = new ByteReader(state);

    var fieldNames = new ArrayList<String>();
    for (int count = input.readCount(); count > 0; count--) {
      fieldNames.add(input.readString());
    }
    decoder.logged = VersionedMapping.readFrom(input, fieldNames);
    decoder.lineage = LogLineage.parse(input.readByteArray());
    decoder.definitionLog.writeBytes(state, input.position(), input.remaining());
    decoder.replayDefinitions(decoder.dictionary);
    return decoder;
  }

  /** Serializes the state after the scanned records. */
  public synchronized byte[] saveState() {
    var output = new ByteWriter(definitionLog.length() + 2 * getMapping().toJson().length());
    List<String> fieldNames = getMapping().listFieldNames();
    output.writeVarLong(fieldNames.size());
    fieldNames.forEach(output::writeString);
    logged.writeTo(output);
    output.writeByteArray(lineage.toBytes());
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
    lineage.addRecord(record.epoch(), record.end());
  }

  /** Returns the newest scanned mapping. Later ones keep its fields and their ordinals. */
  public Mapping getMapping() {
    return logged.mapping();
  }

  /** Returns 0 before the first record, and a higher number for each mapping. */
  public long getMappingVersion() {
    return logged.version();
  }

  /** Returns a copy of the lineage of the scanned records. */
  public synchronized LogLineage getLineage() {
    return LogLineage.parse(lineage.toBytes());
  }

  /** Returns the definitions of the operations from {@code fromSeqNo} up to {@code end}. */
  public synchronized byte[] readDefinitions(long fromSeqNo, long end) {
    var output = new ByteWriter(0);
    var input = new ByteReader(definitionLog.array(), 0, definitionLog.length());
    while (input.remaining() > 0) {
      int start = input.position();
      long seqNo = input.readVarLong();
      input.skip(input.readVarInt());
      if (seqNo >= fromSeqNo && seqNo < end) {
        output.writeBytes(input.array(), start, input.position() - start);
      }
    }
    return output.toByteArray();
  }

  /**
   * Skips records, given their {@link #readDefinitions}. Afterwards only {@link #scanRecord} and
   * {@link #readSource} are valid.
   */
  public synchronized void skipRecords(byte[] definitions) {
    applyDefinitions(new ByteReader(definitions), dictionary);
  }

  /** Returns the bytes that the client sent. */
  public byte[] readSource(Operation operation) {
    return DocumentReader.getForCurrentThread().readSource(dictionary, operation);
  }

  /** Visits the document's indexable values. {@code visitor} must not call a decoder. */
  public void visitValues(Operation operation, FieldVisitor visitor) {
    DocumentReader.getForCurrentThread().visitValues(dictionary, getMapping(), operation, visitor);
  }

  synchronized Dictionary copyDictionary() {
    var copy = new Dictionary();
    replayDefinitions(copy);
    return copy;
  }

  private void absorbOperation(Operation operation) {
    if (operation.hasMapping()) {
      logged = operation.readMapping(logged);
    }
    byte[] definitions = operation.readDefinitions();
    if (definitions != null) {
      dictionary.applyDefinitions(new ByteReader(definitions), operation.seqNo());
      definitionLog.writeVarLong(operation.seqNo());
      definitionLog.writeByteArray(definitions);
    }
    Origin origin = operation.origin();
    if (origin != null) {
      lineage.addReapplied(origin);
    }
  }

  private void replayDefinitions(Dictionary target) {
    applyDefinitions(new ByteReader(definitionLog.array(), 0, definitionLog.length()), target);
  }

  private static void applyDefinitions(ByteReader input, Dictionary target) {
    while (input.remaining() > 0) {
      long seqNo = input.readVarLong();
      target.applyDefinitions(new ByteReader(input.readByteArray()), seqNo);
    }
  }
}
