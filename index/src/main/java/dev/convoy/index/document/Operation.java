package dev.convoy.index.document;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.Branch;
import dev.convoy.model.ByteReader;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.LogLineage;
import dev.convoy.model.Origin;
import dev.convoy.model.PackedId;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.ShardId;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of one encoded operation. A record body is a concatenation of operations.
 *
 * <p>Format: a varint of the remaining length times two, plus one if a varint of flags follows.
 * Then one section per flag, in the order of the constants below, then the document's bit stream.
 * An appended document with a generated id that the dictionary covers has no flags.
 */
public final class Operation {
  public static final long NO_SEQ_NO = -1;

  static final int IS_DELETE = 1;
  static final int IS_NOOP = 1 << 1;

  /** A {@link PackedId}. */
  static final int HAS_ID = 1 << 2;

  /** The version, and the distance to the replaced sequence number or 0. */
  static final int HAS_VERSION = 1 << 3;

  /** The epoch and sequence number of an {@link Origin}. Only the first release wrote it. */
  static final int HAS_ORIGIN = 1 << 4;

  /** A {@link CompressedBlock} of the text that the dictionary does not cover. */
  static final int HAS_LITERALS = 1 << 5;

  /** A byte array of {@link Dictionary} definitions, which apply to this operation too. */
  static final int HAS_DEFINITIONS = 1 << 6;

  /** A {@link CompressedBlock} of the format version, the mapping version and the mapping. */
  static final int HAS_MAPPING = 1 << 7;

  /** A {@link CompressedBlock} that only the writer interprets. */
  static final int HAS_ATTACHMENT = 1 << 8;

  /** The length of a large source, in units of {@link #SOURCE_LENGTH_UNIT}. */
  static final int HAS_SOURCE_LENGTH = 1 << 9;

  /** A byte array that holds a {@link MergeSection}. From format version 4. */
  static final int HAS_MERGE_SECTION = 1 << 10;

  static final int SOURCE_LENGTH_UNIT = 256;
  static final int MAX_SMALL_SOURCE_BYTES = 768;

  private static final int ABSENT = -1;

  private byte[] bytes = new byte[0];
  private long seqNo;
  private int offset;
  private int endOffset;
  private int flags;
  private long version;
  private long replacedSeqNo;
  private @Nullable Origin origin;
  private int idOffset;
  private int literalsOffset;
  private int definitionsOffset;
  private int mappingOffset;
  private int attachmentOffset;
  private int largeSourceLength;
  private int mergeSectionOffset;
  private int bitStreamOffset;

  /** Passes each operation of the cursor's current record to {@code consumer}, in a reused view. */
  public static void forEachInRecord(RecordCursor record, Consumer<Operation> consumer) {
    var operation = new Operation();
    int offset = record.bodyOffset();
    for (long seqNo = record.firstSeqNo(); seqNo < record.end(); seqNo++) {
      offset = operation.readAt(record.array(), offset, seqNo).endOffset();
      consumer.accept(operation);
    }
    if (offset != record.bodyOffset() + record.bodyLength()) {
      throw new CorruptDataException(
          "the operations of the record at seqNo " + record.firstSeqNo() + " do not fill its body");
    }
  }

  /** Points this view at the operation that starts at {@code newOffset}, and returns it. */
  public Operation readAt(byte[] newBytes, int newOffset, long newSeqNo) {

    bytes = newBytes;
    offset = newOffset;
    seqNo = newSeqNo;
    // Most operations have a one-byte prefix and no flags.
    if ((bytes[offset] & 0x81) == 0) {
      flags = 0;
      bitStreamOffset = offset + 1;
      endOffset = bitStreamOffset + (bytes[offset] >> 1);
    } else {
      readSections();
    }
    return this;
  }

  /** Sets the fields of the sections. Accessors use a field only if its flag is set. */
  private void readSections() {
    var input = new ByteReader(bytes, offset, bytes.length - offset);
    int prefix = input.readVarInt();
    endOffset = input.position() + (prefix >>> 1);
    flags = (prefix & 1) == 0 ? 0 : input.readVarInt();
    if (flags >= HAS_MERGE_SECTION << 1) {
      throw new CorruptDataException("unknown flags " + flags + " at seqNo " + seqNo);
    }
    idOffset = hasFlag(HAS_ID) ? input.position() : ABSENT;
    if (hasFlag(HAS_ID)) {
      PackedId.skip(input);
    }
    version = hasFlag(HAS_VERSION) ? input.readVarLong() : 1;
    long distance = hasFlag(HAS_VERSION) ? input.readVarLong() : 0;
    replacedSeqNo = distance == 0 ? NO_SEQ_NO : seqNo - distance;
    origin =
        hasFlag(HAS_ORIGIN)
            ? new Origin(new Branch(input.readVarLong(), 0), input.readVarLong())
            : null;
    literalsOffset = skipSection(HAS_LITERALS, input);
    definitionsOffset = skipSection(HAS_DEFINITIONS, input);
    mappingOffset = skipSection(HAS_MAPPING, input);
    attachmentOffset = skipSection(HAS_ATTACHMENT, input);
    largeSourceLength = hasFlag(HAS_SOURCE_LENGTH) ? input.readVarInt() * SOURCE_LENGTH_UNIT : 0;
    mergeSectionOffset = skipSection(HAS_MERGE_SECTION, input);
    bitStreamOffset = input.position();
  }

  public Kind kind() {
    if (hasFlag(IS_NOOP)) {
      return Kind.NOOP;
    }
    return hasFlag(IS_DELETE) ? Kind.DELETE : Kind.INDEX;
  }

  public long seqNo() {
    return seqNo;
  }

  public int offset() {
    return offset;
  }

  /** Returns the offset after the sections. */
  public int bitStreamOffset() {
    return bitStreamOffset;
  }

  /** Returns the offset of the record's next operation. */
  public int endOffset() {
    return endOffset;
  }

  /** Returns the explicit id, or null if the id is the operation's {@code GeneratedId}. */
  public @Nullable String id() {
    ByteReader input = openSection(idOffset);
    return input == null ? null : PackedId.readFrom(input);
  }

  public boolean hasExplicitId() {
    return openSection(idOffset) != null;
  }

  /** Returns false for an operation that only raises marks. */
  public boolean hasDocumentId() {
    return hasFlag(HAS_ID) || !hasFlag(IS_NOOP);
  }

  /** Returns the explicit or generated id, given the branch of the operation's record. */
  public String resolveId(ShardId shardId, Branch branch) {
    String id = id();
    return id != null
        ? id
        : new GeneratedId(shardId, branch.epoch(), branch.incarnation(), seqNo).toString();
  }

  /** Returns an upper bound of the source length. */
  public int maxSourceLength() {
    return Math.max(MAX_SMALL_SOURCE_BYTES, largeSourceLength());
  }

  /**
   * Returns the source length, rounded up, or 0 if it is at most {@value #MAX_SMALL_SOURCE_BYTES}.
   */
  public int largeSourceLength() {
    return hasFlag(HAS_SOURCE_LENGTH) ? largeSourceLength : 0;
  }

  public long version() {
    return hasFlag(HAS_VERSION) ? version : 1;
  }

  /** Returns the live document that this operation replaces or deletes, or {@link #NO_SEQ_NO}. */
  public long replacedSeqNo() {
    return hasFlag(HAS_VERSION) ? replacedSeqNo : NO_SEQ_NO;
  }

  /** Returns the origin of an operation that the first release re-applied from a tail. */
  @Nullable Origin reappliedOrigin() {
    return hasFlag(HAS_ORIGIN) ? origin : null;
  }

  public @Nullable MergeSection readMergeSection() {
    ByteReader input = openSection(mergeSectionOffset);
    return input == null ? null : MergeSection.readFrom(new ByteReader(input.readByteArray()));
  }

  /** Returns whether this is a put whose origin is its position. */
  public boolean isPlainPut() {
    return !hasFlag(IS_DELETE | IS_NOOP | HAS_ORIGIN | HAS_MERGE_SECTION);
  }

  public boolean isReset() {
    return hasFlag(IS_NOOP) && !hasFlag(HAS_ID) && readMergeSection() instanceof MergeSection.Reset;
  }

  /** Returns whether {@link #raiseMarks} can have an effect. */
  boolean hasMarks() {
    return hasFlag(HAS_ORIGIN | IS_NOOP);
  }

  /** Returns {@code lineage} with the marks that this operation raises. */
  public LogLineage raiseMarks(LogLineage lineage) {
    Origin reapplied = reappliedOrigin();
    if (reapplied != null) {
      return lineage.addMarks(
          HighWaterMarks.EMPTY.raise(reapplied.branch(), reapplied.seqNo() + 1));
    }
    return hasFlag(IS_NOOP)
            && readMergeSection() instanceof MergeSection.Marks(HighWaterMarks marks)
        ? lineage.addMarks(marks)
        : lineage;
  }

  public @Nullable ByteReader openAttachment() {
    return openBlock(attachmentOffset);
  }

  @Nullable ByteReader openLiterals() {
    return openBlock(literalsOffset);
  }

  public boolean hasMapping() {
    return hasFlag(HAS_MAPPING);
  }

  /** Requires {@link #hasMapping}. The ordinals of the result are not the shard's. */
  public Mapping readMapping() {
    return readMapping(VersionedMapping.NONE).mapping();
  }

  VersionedMapping readMapping(VersionedMapping previous) {
    return VersionedMapping.readFrom(
        Objects.requireNonNull(openBlock(mappingOffset)), previous.mapping().listFieldNames());
  }

  byte @Nullable [] readDefinitions() {
    ByteReader input = openSection(definitionsOffset);
    return input == null ? null : input.readByteArray();
  }

  void openBitStream(BitReader reader) {
    reader.reset(bytes, bitStreamOffset);
  }

  private boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  /** Skips a length-prefixed section and returns its offset. */
  private int skipSection(int flag, ByteReader input) {
    if (!hasFlag(flag)) {
      return ABSENT;
    }
    int start = input.position();
    input.skip(input.readVarInt());
    return start;
  }

  private @Nullable ByteReader openBlock(int start) {
    ByteReader input = openSection(start);
    return input == null ? null : CompressedBlock.readFrom(input);
  }

  private @Nullable ByteReader openSection(int start) {
    return flags == 0 || start == ABSENT ? null : new ByteReader(bytes, start, endOffset - start);
  }

  /** Only {@link #INDEX} has a document. {@link #NOOP} changes at most origins or marks. */
  public enum Kind {
    INDEX,
    DELETE,
    NOOP
  }
}
