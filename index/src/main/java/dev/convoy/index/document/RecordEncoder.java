package dev.convoy.index.document;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.PackedId;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.IndexInfo;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Validates documents and encodes the operations that continue one shard's log. Every encoded
 * operation must be logged, in order, or else the encoder must be discarded. Not thread-safe.
 */
public final class RecordEncoder implements DocumentSource {
  /** Buffers that grow with the largest document are kept per thread, not per shard. */
  private static final ThreadLocal<Workspace> WORKSPACE = ThreadLocal.withInitial(Workspace::new);

  /** By the sequence number of its reset, each dictionary that unapplied operations may use. */
  private final NavigableMap<Long, Dictionary> earlierDictionaries = new TreeMap<>();

  private Dictionary dictionary;
  private DocumentEncoder documentEncoder;
  private LayoutMatcher matcher;
  private VersionedMapping logged;

  /** The next operation logs this mapping if its version differs from that of {@link #logged}. */
  private VersionedMapping current;

  private @Nullable String catalogMappingJson;
  private FeatureLevel level = FeatureLevel.INITIAL;

  /** Continues after the records that {@code decoder} has scanned. */
  public RecordEncoder(RecordDecoder decoder) {
    dictionary = decoder.copyDictionary();
    documentEncoder = new DocumentEncoder(dictionary);
    matcher = new LayoutMatcher(dictionary.getRoot());
    logged = decoder.getLoggedMapping();
    current = logged;
  }

  /** A {@link MergeSection} requires {@link FeatureLevel#BRANCHES}. */
  public void setLevel(FeatureLevel newLevel) {
    if (level != newLevel) {
      level = newLevel;
      matcher = new LayoutMatcher(dictionary.getRoot());
    }
  }

  /** Continues after {@code records}, which another encoder appended to the same log. */
  public void skipRecords(RecordBatch records) {
    for (RecordCursor record = records.openCursor(); record.next(); ) {
      Operation.forEachInRecord(record, this::absorbOperation);
    }
    documentEncoder = new DocumentEncoder(dictionary);
    matcher = new LayoutMatcher(dictionary.getRoot());
    current = logged;
    catalogMappingJson = null;
  }

  /**
   * Merges the catalog's mapping into the shard's and returns the result, which the next operation
   * logs if it changed. Versions are not compared, because after a region failover the log can hold
   * fields that the catalog lacks, or defines differently. Logged fields keep their type.
   */
  public Mapping updateMapping(IndexInfo index) {
    if (!index.getMappingJson().equals(catalogMappingJson)) {
      mergeMapping(Mapping.parse(index.getMappingJson()), index.getMappingVersion());
    }
    // Keeping the newest instance makes the next comparison an identity check.
    catalogMappingJson = index.getMappingJson();
    return current.mapping();
  }

  /** Extends the mapping that the next operation logs. */
  public void mergeMapping(Mapping update, long catalogVersion) {
    Mapping previous = current.mapping();
    String mergedJson = (current.version() == 0 ? update : previous.mergeLenient(update)).toJson();
    if (current.version() == 0 || !mergedJson.equals(previous.toJson())) {
      // Readers derive ordinals from logged mappings only, so the encoder must too.
      current =
          new VersionedMapping(
              current.formatVersion(),
              Math.max(current.version() + 1, catalogVersion),
              Mapping.parse(mergedJson).withOrdinals(logged.mapping().listFieldNames()));
      matcher = new LayoutMatcher(dictionary.getRoot());
    }
  }

  /**
   * Validates a source, or throws a 400. Changes no state.
   *
   * @param baseMapping the result of {@link #updateMapping}, or of {@link
   *     ParsedDocument#getMapping} to accumulate the dynamic fields of several documents
   */
  public ParsedDocument parseSource(
      byte[] buffer, int offset, int length, Mapping baseMapping, IndexInfo index) {
    return parseSource(buffer, offset, length, baseMapping, index, Long.MAX_VALUE, false);
  }

  /**
   * Also throws a 413 above a limit on {@link ParsedDocument#getIndexedBytes}.
   *
   * @param skipsViolations whether a value that violates the mapping is left unindexed, as under
   *     {@code ignore_malformed}, and reported by {@link ParsedDocument#getViolation}
   */
  public ParsedDocument parseSource(
      byte[] buffer,
      int offset,
      int length,
      Mapping baseMapping,
      IndexInfo index,
      long maxIndexedBytes,
      boolean skipsViolations) {
    LayoutMatcher usableMatcher = baseMapping.equals(current.mapping()) ? matcher : null;
    return WORKSPACE
        .get()
        .parser
        .parseSource(
            buffer,
            offset,
            length,
            baseMapping,
            index,
            level,
            usableMatcher,
            maxIndexedBytes,
            skipsViolations);
  }

  /**
   * Appends one operation to a record body.
   *
   * @param document for {@link Operation.Kind#INDEX} only; it must have no new dynamic fields
   * @param attachment returned by {@link Operation#openAttachment}; may be empty
   */
  public void encodeOperation(
      long seqNo,
      OperationHeader header,
      @Nullable ParsedDocument document,
      byte[] attachment,
      ByteWriter body) {
    Workspace workspace = WORKSPACE.get();
    ByteWriter sections = workspace.sections;
    sections.truncate(0);
    int flags = writeHeader(seqNo, header, sections);
    if (document != null) {
      flags |= writeDocument(seqNo, document, workspace);
    }
    int minFormatVersion =
        level == FeatureLevel.INITIAL
            ? VersionedMapping.INITIAL_FORMAT
            : VersionedMapping.BRANCHES_FORMAT;
    if (current.version() != logged.version() || logged.formatVersion() < minFormatVersion) {
      current =
          new VersionedMapping(
              Math.max(logged.formatVersion(), minFormatVersion),
              current.version(),
              current.mapping());
      flags |= Operation.HAS_MAPPING;
      var content = new ByteWriter(current.mapping().toJson().length());
      current.writeTo(content);
      CompressedBlock.writeTo(sections, content.array(), content.length());
      logged = current;
    }
    if (attachment.length > 0) {
      flags |= Operation.HAS_ATTACHMENT;
      CompressedBlock.writeTo(sections, attachment, attachment.length);
    }
    int sourceLength = document == null ? 0 : document.sourceEnd - document.sourceStart;
    if (sourceLength > Operation.MAX_SMALL_SOURCE_BYTES) {
      flags |= Operation.HAS_SOURCE_LENGTH;
      sections.writeVarLong(Math.ceilDiv(sourceLength, Operation.SOURCE_LENGTH_UNIT));
    }
    if (header.mergeSection() != null) {
      flags |= Operation.HAS_MERGE_SECTION;
      var content = new ByteWriter(32);
      header.mergeSection().writeTo(content);
      sections.writeByteArray(content.toByteArray());
    }
    if (sourceLength > ValueConverter.MAX_RETAINED_BUFFER_BYTES) {
      WORKSPACE.remove();
    }
    if (document != null) {
      workspace.bits.copyTo(sections);
    }
    if (flags == 0) {
      body.writeVarLong(2L * sections.length());
    } else {
      int flagsLength = flags < 0x80 ? 1 : 2;
      body.writeVarLong(2L * (flagsLength + sections.length()) + 1);
      body.writeVarLong(flags);
    }
    body.writeBytes(sections.array(), 0, sections.length());
    if (header.mergeSection() instanceof MergeSection.Reset) {
      resetDictionary(seqNo);
    }
  }

  /** Reports that no operation below {@code appliedEnd} will be read through this encoder. */
  public void releaseDictionaries(long appliedEnd) {
    if (!earlierDictionaries.isEmpty()) {
      earlierDictionaries.headMap(appliedEnd).clear();
    }
  }

  @Override
  public void visitValues(Operation operation, FieldVisitor visitor) {
    DocumentReader.getForCurrentThread()
        .visitValues(findDictionary(operation), logged.mapping(), operation, visitor);
  }

  @Override
  public byte[] readSource(Operation operation) {
    return DocumentReader.getForCurrentThread().readSource(findDictionary(operation), operation);
  }

  @Override
  public SplitSource splitSource(Operation operation) {
    return DocumentReader.getForCurrentThread().splitSource(findDictionary(operation), operation);
  }

  private Dictionary findDictionary(Operation operation) {
    var earlier = earlierDictionaries.ceilingEntry(operation.seqNo());
    return earlier == null ? dictionary : earlier.getValue();
  }

  private void resetDictionary(long seqNo) {
    earlierDictionaries.put(seqNo, dictionary);
    dictionary = dictionary.createSuccessor();
    documentEncoder = new DocumentEncoder(dictionary);
    matcher = new LayoutMatcher(dictionary.getRoot());
  }

  private void absorbOperation(Operation operation) {
    if (operation.hasMapping()) {
      logged = operation.readMapping(logged);
    }
    byte[] definitions = operation.readDefinitions();
    if (definitions != null) {
      dictionary.applyDefinitions(new ByteReader(definitions), operation.seqNo());
    }
    if (operation.isReset()) {
      resetDictionary(operation.seqNo());
    }
  }

  /** Returns the flags of the written sections, like {@link #writeDocument}. */
  private static int writeHeader(long seqNo, OperationHeader header, ByteWriter sections) {
    int flags =
        switch (header.kind()) {
          case INDEX -> 0;
          case DELETE -> Operation.IS_DELETE;
          case NOOP -> Operation.IS_NOOP;
        };
    if (header.id() != null) {
      flags |= Operation.HAS_ID;
      PackedId.writeTo(sections, header.id());
    }
    boolean replaces = header.replacedSeqNo() != Operation.NO_SEQ_NO;
    if (replaces || header.version() != 1) {
      flags |= Operation.HAS_VERSION;
      sections.writeVarLong(header.version());
      sections.writeVarLong(replaces ? seqNo - header.replacedSeqNo() : 0);
    }

    return flags;
  }

  private int writeDocument(long seqNo, ParsedDocument document, Workspace workspace) {
    if (!document.getMapping().equals(current.mapping())) {
      throw new IllegalStateException("the document at seqNo " + seqNo + " has another mapping");
    }
    ByteWriter definitions =
        documentEncoder.encodeDocument(
            document, seqNo, matcher, workspace.bits, workspace.literals);
    int flags = 0;
    if (workspace.literals.length() > 0) {
      flags |= Operation.HAS_LITERALS;
      CompressedBlock.writeTo(
          workspace.sections, workspace.literals.array(), workspace.literals.length());
    }
    if (definitions.length() > 0) {
      flags |= Operation.HAS_DEFINITIONS;
      workspace.sections.writeByteArray(definitions.toByteArray());
    }
    return flags;
  }

  private static final class Workspace {
    final DocumentParser parser = new DocumentParser();
    final BitWriter bits = new BitWriter();
    final ByteWriter literals = new ByteWriter(1024);
    final ByteWriter sections = new ByteWriter(1024);
  }
}
