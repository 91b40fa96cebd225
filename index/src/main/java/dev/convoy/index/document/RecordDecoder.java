package dev.convoy.index.document;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Decodes one shard's log between two resets. One thread at a time scans the records in order; any
 * thread may then decode any scanned operation. The containers of records and of saved states
 * verify checksums.
 */
public final class RecordDecoder implements DocumentSource {

  private final Dictionary dictionary = new Dictionary();

  /** For each operation with definitions: its sequence number and the definitions. */
  private final ByteWriter definitionLog = new ByteWriter(0);

  private volatile LogLineage lineage = LogLineage.EMPTY;
  private volatile VersionedMapping logged = VersionedMapping.NONE;
  private BooleanSupplier mayWriterGrow = () -> true;

  /** Restores the decoder that returned {@code state} from {@link #saveState}. */
  public static RecordDecoder load(byte[] state) {
    var decoder = new RecordDecoder();
    var input = new ByteReader(state);

    decoder.readStateHeader(input);
    decoder.definitionLog.writeBytes(state, input.position(), input.remaining());
    decoder.replayDefinitions(decoder.dictionary);
    return decoder;
  }

  /** Restores the mapping and the lineage in a {@link #saveState}, as they are after a reset. */
  public static RecordDecoder loadWithoutDictionary(byte[] state) {
    var decoder = new RecordDecoder();
    decoder.readStateHeader(new ByteReader(state));
    return decoder;
  }

  /**
   * Returns the decoder of the records after a {@link MergeSection.Reset}, which this one has just
   * scanned.
   */
  public RecordDecoder createSuccessor() {
    var successor = new RecordDecoder();
    successor.logged = logged;
    successor.lineage = lineage;
    return successor;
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
    lineage = lineage.addRecord(record);
  }

  /** Returns the newest scanned mapping. Later ones keep its fields and their ordinals. */
  public Mapping getMapping() {
    return logged.mapping();
  }

  /** Returns 0 before the first record, and a higher number for each mapping. */
  public long getMappingVersion() {
    return logged.version();
  }

  /** Returns the lineage of the scanned records. */
  public LogLineage getLineage() {
    return lineage;
  }

  @Override
  public byte[] readSource(Operation operation) {
    return DocumentReader.getForCurrentThread().readSource(dictionary, operation);
  }

  @Override
  public SplitSource splitSource(Operation operation) {
    return DocumentReader.getForCurrentThread().splitSource(dictionary, operation);
  }

  /** The cursor is valid until this thread reads another document. */
  public SplitSource.Cursor openCursor(Operation operation) {
    return DocumentReader.getForCurrentThread().openCursor(dictionary, operation);
  }

  @Override
  public void visitValues(Operation operation, FieldVisitor visitor) {
    DocumentReader.getForCurrentThread().visitValues(dictionary, getMapping(), operation, visitor);
  }

  Dictionary getDictionary() {
    return dictionary;
  }

  VersionedMapping getLoggedMapping() {
    return logged;
  }

  /**
   * Returns an estimate of this decoder's heap. A writer's copy of the dictionary takes about as
   * much.
   */
  public synchronized long getHeapBytes() {
    return definitionLog.array().length
        + dictionary.getHeapBytes()
        + dictionary.getWordHeapBytes()
        + (long) Dictionary.COLUMN_BYTES * getColumnCount();
  }

  /** Returns about the number of fields that the scanned documents use. */
  public int getColumnCount() {
    return dictionary.getColumnCount();
  }

  /**
   * Later writers store new text with its operation, and do not define it, unless {@code mayGrow}.
   */
  public synchronized void limitWriterGrowth(BooleanSupplier mayGrow) {
    mayWriterGrow = mayGrow;
  }

  synchronized Dictionary copyDictionary() {
    var copy = new Dictionary();
    copy.limitGrowth(mayWriterGrow);
    replayDefinitions(copy);
    return copy;
  }

  private void readStateHeader(ByteReader input) {
    var fieldNames = new ArrayList<String>();
    for (int count = input.readCount(); count > 0; count--) {
      fieldNames.add(input.readString());
    }
    logged = VersionedMapping.readFrom(input, fieldNames);
    lineage = LogLineage.parse(input.readByteArray());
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
    if (operation.hasMarks()) {
      lineage = operation.raiseMarks(lineage);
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
