package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.convoy.model.Branch;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.Json;
import dev.convoy.model.LogLineage;
import dev.convoy.model.Origin;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.SourceObject;
import dev.convoy.model.WriteErrors;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.EventRules;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.merge.FieldPath;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.merge.RecordedOperation;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.write.OutstandingTails;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Plans the next log record of a {@link History}, from client writes or from a step of a merge. */
final class SimulatedRecord implements MergeWriter {
  static final String TIMESTAMP_FIELD = "@timestamp";

  final Map<String, DocumentRecord> changes = new LinkedHashMap<>();
  final List<WriteResult> results = new ArrayList<>();
  final Map<String, String> mapping;
  HighWaterMarks marks = HighWaterMarks.EMPTY;
  boolean endsWithReset;

  private final World world;
  private final ClusterInfo cluster;
  private final ShardId shardId;
  private final IndexInfo index;
  private final History log;
  private final Branch branch;
  private final Set<Branch> joinBranches;
  private final boolean precedesJoin;
  private final boolean awaitsTail;
  private final EventRules eventRules;
  private final boolean guardsConditions;
  private final List<DocumentRecord> comparedVersions = new ArrayList<>();
  private final List<DocumentChecker.Operation> operations = new ArrayList<>();
  private List<History> unchangedRecords = List.of();
  private int operationCount;

  SimulatedRecord(SimulatedCopy copy, History log, Branch branch) {
    this.log = log;
    this.branch = branch;
    world = copy.node.world;
    cluster = copy.node.getState().cluster();
    shardId = copy.shardId;
    index = copy.getIndex();
    precedesJoin = world.exemptions.precedesJoin(copy);
    joinBranches =
        index.getMergedUuidsList().stream()
            .flatMap(uuid -> Stream.ofNullable(copy.node.getState().indices().get(uuid)))
            .filter(IndexInfo::hasJoinBranch)
            .map(IndexInfo::getJoinBranch)
            .map(origin -> new Branch(origin.getEpoch(), origin.getIncarnation()))
            .collect(Collectors.toSet());
    awaitsTail =
        OutstandingTails.mayChangeDocuments(cluster, index)
            || OutstandingTails.mayRemoveEvents(copy.node.getState(), index);
    eventRules =
        OutstandingTails.createEventRules(
            copy.node.getState(), index, copy.getPlacement(), /* mayDelete= */ true);
    guardsConditions = !precedesJoin;
    mapping = SimulatedMappings.parseTypes(index);
    mapping.putAll(log.mapping);
  }

  /**
   * Plans a client's write and adds its result. The source of an update is its partial document.
   */
  void addItem(WriteItem item) {
    long seqNo = log.getEnd() + operationCount;
    String id =
        Objects.requireNonNullElseGet(
            item.id(),
            () -> new GeneratedId(shardId, branch.epoch(), branch.incarnation(), seqNo).toString());
    DocumentRecord current = changes.getOrDefault(id, findRecord(id));
    if (isDeferred(item, current) || (awaitsTail && dependsOnTail(item, current))) {
      results.add(new WriteResult.Failure(WriteErrors.createOutstandingTailError(id)));
      return;
    }
    if (awaitsTail
        && current.isLive()
        && item.isReplayOf(current.source().toByteArray())
        && !isOfCurrentEpoch(current)) {
      addReplay(current);
    }
    // The version stands in for the pair of sequence number and primary term.
    boolean failsCondition =
        item.ifSeqNo() != WriteItem.UNCONDITIONAL
            && (!current.isLive() || current.version() != item.ifSeqNo());
    if (failsCondition || (item.type() == WriteItem.Type.CREATE && current.isLive())) {
      results.add(new WriteResult.Failure(new ConvoyException(ErrorCode.VERSION_CONFLICT, id)));
      return;
    }
    ExternalVersion external = item.externalVersion();
    if (external != null && !current.accepts(external)) {
      world.countEvent("refused external versions");
      results.add(new WriteResult.Failure(external.createConflict(id, current.version())));
      return;
    }
    if (item.ifSeqNo() != WriteItem.UNCONDITIONAL && guardsConditions) {
      comparedVersions.add(current);
    }
    addOperation(
        item.type(),
        current,
        ByteString.copyFrom(item.buffer(), item.sourceOffset(), item.sourceLength()),
        external);
    WriteResult.Outcome outcome =
        item.type() == WriteItem.Type.DELETE
            ? (current.isLive() ? WriteResult.Outcome.DELETED : WriteResult.Outcome.NOT_FOUND)
            : (current.isLive() ? WriteResult.Outcome.UPDATED : WriteResult.Outcome.CREATED);
    results.add(
        new WriteResult.Success(
            outcome,
            branch.epoch(),
            branch.incarnation(),
            seqNo,
            requireNonNull(changes.get(id)).version()));
  }

  /** Returns the log after each planned record. A client's request has at most one. */
  List<History> createRecords(RequestId requestId) {
    if (operationCount == 0) {
      return unchangedRecords;
    }
    History extended = world.histories.createRecord(log, operationCount, requestId, this);
    world.documents.recordLogged(shardId, index, extended, operations);
    operations.forEach(
        operation ->
            world.reorders.recordLogged(
                cluster.getName(), index, operation.id(), operation.origin()));
    comparedVersions.forEach(version -> world.conditions.recordLogged(shardId, version, extended));
    return List.of(extended);
  }

  @Override
  public LogLineage getLineage() {
    return log.getLineage();
  }

  @Override
  public DocumentRecord findRecord(String id) {
    return log.findRecord(id);
  }

  @Override
  public Branch getBranch() {
    return branch;
  }

  @Override
  public boolean agreesWithMapping(RecordBatch records) {
    return SimulatedMappings.parseTypes(index)
        .entrySet()
        .containsAll(world.histories.listRecords(records).getLast().mapping.entrySet());
  }

  @Override
  public void appendUnchanged(RecordBatch records) {
    unchangedRecords = world.histories.listRecords(records);
    for (History record : unchangedRecords) {
      world.countEvent("fast-forwarded records");
      Invariant.DOCUMENTS_MATCH_MAPPING.check(
          record.changes.values().stream()
              .allMatch(change -> SimulatedMappings.isValid(change, mapping)),
          () -> "%s appends %s under the mapping %s".formatted(shardId, record.changes, mapping));
    }
  }

  /** Refuses a violation, as the server does for a source that it cannot store at all. */
  @Override
  public @Nullable String putRecord(DocumentRecord record) {
    checkMapping(record);
    boolean isDuplicate = record.origins().isRemoved() && !index.getStream().isEmpty();
    world.countEvent(isDuplicate ? "removed duplicates" : "joined records");
    if (isDuplicate) {
      world.documents.checkRemoval(shardId, record.id());
    }
    Origin base = record.origins().base();
    if (findRecord(record.id()).origins().base().isAfter(base)
        && record.origins().versioning() != null) {
      world.countEvent("voided external versions");
    }
    if (joinBranches.contains(base.branch())
        && !base.equals(findRecord(record.id()).origins().base())) {
      // A joiner's document counts as a put at the time of its index's adoption.
      world.countEvent("documents of joiners");
      JsonNode source = Json.MAPPER.readTree(record.source().toByteArray());
      operations.add(
          new DocumentChecker.Operation(
              WriteItem.Type.INDEX,
              record.id(),
              base,
              source,
              false,
              /* isReplay= */ false,
              findVersion(record, base)));
    }
    recordReorderedOperation(record);
    recordReorderedEventDelete(record);
    changes.put(record.id(), record);
    operationCount++;
    return null;
  }

  /** A join repeats a restored leader's delete of an event at the forgotten version's origin. */
  private void recordReorderedEventDelete(DocumentRecord record) {
    DocumentRecord current = findRecord(record.id());
    Origin origin = record.origins().base();
    if (!index.getStream().isEmpty()
        && Stream.of(current, record)
            .noneMatch(version -> version.isLive() || version.origins().isRemoved())
        && cluster
            .getBoot()
            .getIncarnationsList()
            .contains(current.origins().base().branch().incarnation())
        && origin.isAfter(current.origins().base())
        && !world.documents.hasCommittedDelete(world, record.id(), origin)) {
      checkReorder(current, origin);
      operations.add(
          new DocumentChecker.Operation(
              WriteItem.Type.DELETE,
              record.id(),
              origin,
              Json.MAPPER.createObjectNode(),
              false,
              /* isReplay= */ false));
    }
  }

  private void checkReorder(DocumentRecord current, Origin origin) {
    world.countEvent("writes ordered after a forgotten branch");
    world.reorders.checkReorder(
        cluster.getName(),
        index,
        current.id(),
        current.origins().streamOrigins().toList(),
        origin,
        epoch -> world.exemptions.isConcurrentEpoch(epoch, cluster));
  }

  /** A join that gives a restored leader's write a new origin has logged that write again. */
  private void recordReorderedOperation(DocumentRecord record) {
    var origin = new Origin(branch, log.getEnd());
    if (record.origins().streamOrigins().noneMatch(origin::equals)
        || joinBranches.contains(branch)) {
      return;
    }
    DocumentRecord current = findRecord(record.id());
    checkReorder(current, origin);
    world.documents.recordReorder(record.id(), origin, cluster.getBoot().getIncarnationsList());
    ObjectNode content =
        current.isLive()
            ? (ObjectNode) Json.MAPPER.readTree(current.source().toByteArray())
            : Json.MAPPER.createObjectNode();
    WriteItem.Type type = current.isLive() ? WriteItem.Type.INDEX : WriteItem.Type.DELETE;
    if (!record.origins().base().equals(origin)) {
      type = WriteItem.Type.UPDATE;
      content.retain(
          record.origins().fields().entrySet().stream()
              .filter(field -> field.getValue().equals(origin))
              .flatMap(field -> field.getKey().names().stream())
              .toList());
    }
    operations.add(
        new DocumentChecker.Operation(
            type,
            record.id(),
            origin,
            content,
            false,
            /* isReplay= */ false,
            findVersion(record, origin)));
  }

  @Override
  public @Nullable String putDocument(String id, ByteString source) {
    checkMapping(new DocumentRecord(id, DocumentOrigins.NONE, 0, source));
    world.countEvent("documents of joiners");
    addOperation(WriteItem.Type.INDEX, findRecord(id), source, null);
    return null;
  }

  @Override
  public @Nullable String putVersionedDocument(
      String id, ByteString source, ExternalVersion version) {
    checkMapping(new DocumentRecord(id, DocumentOrigins.NONE, 0, source));
    world.countEvent("versioned documents of joiners");
    addOperation(WriteItem.Type.INDEX, findRecord(id), source, version);
    return null;
  }

  @Override
  public void putMarks(HighWaterMarks newMarks) {
    marks = newMarks;
    operationCount++;
  }

  @Override
  public void putReset() {
    endsWithReset = true;
    operationCount++;
  }

  @Override
  public void discard() {
    operationCount = 0;
  }

  /** Every simulated update is an upsert. */
  private boolean dependsOnTail(WriteItem item, DocumentRecord current) {
    return item.dependsOnTail(current.isLive() ? current.source().toByteArray() : null, () -> true)
        && (!current.isLive() || !isOfCurrentEpoch(current));
  }

  private boolean isOfCurrentEpoch(DocumentRecord record) {
    return record
        .origins()
        .streamOrigins()
        .anyMatch(origin -> origin.branch().epoch() == branch.epoch());
  }

  private boolean isDeferred(WriteItem item, DocumentRecord record) {
    if (!record.isLive()) {
      return false;
    }
    boolean isImported =
        log.listRecordsFrom(eventRules.importStart()).stream()
            .anyMatch(prefix -> prefix.changes.containsKey(record.id()));
    // Only the side of importStart on which the document lies matters.
    return eventRules.defersWrite(item, eventRules.importStart() - (isImported ? 0 : 1));
  }

  private void addReplay(DocumentRecord current) {
    world.countEvent("logged replays");
    var origin = new Origin(branch, log.getEnd() + operationCount++);
    changes.put(current.id(), current.withOrigins(current.origins().applyReplay(origin)));
    JsonNode json = Json.MAPPER.readTree(current.source().toByteArray());
    operations.add(
        new DocumentChecker.Operation(
            WriteItem.Type.CREATE, current.id(), origin, json, precedesJoin, /* isReplay= */ true));
  }

  private void checkMapping(DocumentRecord record) {
    if (!SimulatedMappings.isValid(record, mapping)) {
      world.countEvent("documents that violate the leader's mapping");
      throw new ConvoyException(ErrorCode.MAPPER_PARSING, DocumentChecker.MAPPING_VIOLATION);
    }
    SimulatedMappings.addDynamicFields(record, mapping);
  }

  private void addOperation(
      WriteItem.Type type,
      DocumentRecord current,
      ByteString content,
      @Nullable ExternalVersion external) {
    var origin = new Origin(branch, log.getEnd() + operationCount++);
    JsonNode json = Json.MAPPER.readTree(content.toByteArray());
    ByteString source = content;
    if (type == WriteItem.Type.UPDATE && current.isLive()) {
      SourceObject merged = SourceObject.parse(current.source().toByteArray());
      merged.mergeFrom(SourceObject.parse(content.toByteArray()));
      source = ByteString.copyFrom(merged.toBytes());
    }
    List<FieldPath> paths =
        type == WriteItem.Type.UPDATE
            ? FieldPath.listPaths(SourceObject.parse(content.toByteArray()))
            : List.of();
    DocumentOrigins origins =
        switch (type) {
          case CREATE, INDEX ->
              current
                  .origins()
                  .applyPut(
                      origin,
                      json.has(TIMESTAMP_FIELD)
                          ? new EventVersion(origin, json.path(TIMESTAMP_FIELD).asLong())
                          : EventVersion.NONE);
          case UPDATE -> current.origins().applyUpdate(origin, paths);
          case DELETE ->
              eventRules.recordsLifetimes()
                  ? current.origins().applyEventDelete(origin)
                  : current.origins().applyDelete(origin);
        };
    boolean isNoop =
        type == WriteItem.Type.UPDATE
            && current.isLive()
            && Json.MAPPER
                .readTree(source.toByteArray())
                .equals(Json.MAPPER.readTree(current.source().toByteArray()));
    // Unlike on the server, a version stands in for a sequence number, so none starts again at 1.
    long version = current.version() + (isNoop && index.getStream().isEmpty() ? 0 : 1);
    RecordedOperation operation =
        RecordedOperation.createInternal(origin, selectKind(type, isNoop), version, paths);
    if (external != null) {
      boolean isPut = type == WriteItem.Type.INDEX;
      origins =
          current
              .origins()
              .applyVersioned(origin, isPut, external, current.origins().findFirstPut(external));
      version = external.value();
      operation = RecordedOperation.createExternal(origin, isPut, external);
    }
    var record = new DocumentRecord(current.id(), origins, version, source);
    changes.put(
        current.id(),
        index.getStream().isEmpty()
            ? record.withOperations(
                current.listOperations().appendOperation(operation, current::source))
            : record);
    operations.add(
        new DocumentChecker.Operation(
            type,
            current.id(),
            origin,
            json,
            precedesJoin,
            /* isReplay= */ false,
            describeVersion(operation)));
  }

  private static RecordedOperation.Kind selectKind(WriteItem.Type type, boolean isNoop) {
    return switch (type) {
      case CREATE, INDEX -> RecordedOperation.Kind.PUT;
      case UPDATE -> isNoop ? RecordedOperation.Kind.NOOP : RecordedOperation.Kind.UPDATE;
      case DELETE -> RecordedOperation.Kind.DELETE;
    };
  }

  /** Returns the version with which a join has logged a client's write again at {@code origin}. */
  private static VersionModel.Acknowledgement findVersion(DocumentRecord record, Origin origin) {
    return record
        .listOperations()
        .streamOperations()
        .filter(operation -> operation.origin().equals(origin))
        .map(SimulatedRecord::describeVersion)
        .findFirst()
        .orElse(VersionModel.Acknowledgement.NONE);
  }

  private static VersionModel.Acknowledgement describeVersion(RecordedOperation operation) {
    return new VersionModel.Acknowledgement(
        operation.version(),
        operation.findExternalVersion(),
        operation.kind() == RecordedOperation.Kind.NOOP);
  }
}
