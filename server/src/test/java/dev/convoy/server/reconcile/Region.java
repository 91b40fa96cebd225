package dev.convoy.server.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.convoy.index.CompactionSpec;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.engine.EngineResources;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.EventRules;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.ForkResponse;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.PendingDeletion;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import dev.convoy.protocol.merge.Conflict;
import dev.convoy.protocol.merge.MergeHost;
import dev.convoy.protocol.merge.RecordLookup;
import dev.convoy.protocol.merge.Rollback;
import dev.convoy.protocol.merge.TailExport;
import dev.convoy.protocol.merge.TailRecovery;
import dev.convoy.protocol.merge.TailTask;
import dev.convoy.server.copy.WriterTask;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;

/** One region's copy of a shard, with the real engine, writer and merge but no replication. */
final class Region implements MergeHost, Closeable {
  static final ShardId SHARD_ID = new ShardId(0x1234_5678_9ABCL, 0);
  private static final String FORMER_LEADER = "former";

  final Map<String, Conflict> conflicts = new LinkedHashMap<>();
  final ShardId shardId;
  ShardIndex index;
  long receivedBytes;
  int receivedDocumentCount;

  /** The size of the largest response or batch of conflicts. */
  long maxStepBytes;

  boolean delaysApply;
  long nowNanos;

  /** Runs before every effect of a merge, and interrupts the merge by throwing. */
  Runnable faultInjector = () -> {};

  private final Path directory;
  private final ClusterInfo.Builder cluster = ClusterInfo.newBuilder();
  private final Queue<Continuation> steps = new ArrayDeque<>();
  private final List<RecordBatch> unappliedRecords = new ArrayList<>();
  private IndexInfo catalogEntry;
  private ShardWriter writer;
  private IndexInfo hiddenEntry;
  private Region holder;
  private Region formerLeader;
  private TailRecovery recovery;

  Region(Path directory, ShardId shardId) throws IOException {
    this.directory = directory;
    this.shardId = shardId;
    this.index = openEmptyIndex();
    this.catalogEntry = IndexInfo.newBuilder().setUuid(shardId.indexUuid()).build();
  }

  /** Leads at the initial feature level. */
  void startTerm(long epoch, long term) {
    cluster.setEpoch(epoch);
    writer = index.openWriter(epoch, term);
  }

  void startEpoch(long epoch) {
    cluster.setFeatureLevel(FeatureLevel.BRANCHES.getNumber()).setIncarnation((1L << 50) + epoch);
    startTerm(epoch, cluster.getIncarnation());
  }

  void enableSafetyRules() {
    cluster.setFeatureLevel(FeatureLevel.SAFETY_RULES.getNumber());
  }

  void enableCapabilities() {
    cluster.setFeatureLevel(FeatureLevel.CAPABILITIES.getNumber());
  }

  /** Makes this the unfollowed copy of a follower. */
  void markUnfollowed() {
    cluster.setName("follower").setLeader("leader");
    catalogEntry = catalogEntry.toBuilder().setWasLocal(true).build();
  }

  void markCreatedOutsideCatalog() {
    catalogEntry = catalogEntry.toBuilder().setCreatedOutsideCatalog(true).build();
  }

  /** Lists the index of {@code joiner} as hidden, with the incarnation after the current one. */
  void hideIndexOf(Region joiner) {
    IndexInfo.Builder entry = joiner.catalogEntry.toBuilder().setMergedInto(shardId.indexUuid());
    entry
        .getJoinBranchBuilder()
        .setEpoch(cluster.getEpoch())
        .setIncarnation(cluster.getIncarnation() + 1);
    hiddenEntry = entry.build();
    cluster.setIncarnation(cluster.getIncarnation() + 2);
    startTerm(cluster.getEpoch(), cluster.getIncarnation());
  }

  /** Records that the leader of {@code epoch} had this index hidden. */
  void addHiddenEpoch(long epoch) {
    IndexInfo.Builder entry = catalogEntry.toBuilder();
    entry.addHiddenBranchesBuilder().setEpoch(epoch);
    catalogEntry = entry.build();
  }

  void listIndexOf(Region other) {
    hiddenEntry = other.catalogEntry;
  }

  void copyHiddenEntry(Region leader) {
    hiddenEntry = leader.hiddenEntry;
  }

  /** Marks the current log of {@code joiner} as stored by an adoption that was deleted. */
  void markDeleted(Region joiner) throws IOException {
    byte[] ends = joiner.index.getLineage().getRecordEnds().toBytes();
    catalogEntry =
        catalogEntry.toBuilder()
            .putDeletedEnds(0, ByteString.copyFrom(ends))
            .setPendingDeletion(PendingDeletion.getDefaultInstance())
            .build();
  }

  /** Makes later writes count as those of a leader that lacks a tail, or ends that. */
  void setTailOutstanding(boolean isOutstanding) {
    catalogEntry = catalogEntry.toBuilder().setIncomplete(isOutstanding).build();
  }

  /** Logs the current term's writes like those to a backing index at the latest feature level. */
  void recordLifetimes() {
    catalogEntry = catalogEntry.toBuilder().setStream("events").build();
    writer.setEventRules(new EventRules(true, Long.MAX_VALUE, false));
  }

  /** Makes this a backing index of a leader that reports no {@code incomplete}. */
  void markCompleteWithTailSource() {
    cluster.getLeadershipBuilder().setLineage("lineage").setCompletionId(1);
    catalogEntry = catalogEntry.toBuilder().setStream("events").setMayHaveDuplicates(true).build();
  }

  /** Lists a second tail source that led {@code epoch}. It has no address if it is null. */
  void awaitFormerLeader(long epoch, Region leader) {
    formerLeader = leader;
    cluster.setUuid("own").getLeadershipBuilder().clearEpochs();
    cluster.getLeadershipBuilder().addEpochsBuilder().setEpoch(epoch).setLeader(FORMER_LEADER);
  }

  void acceptLoss() {
    cluster
        .getLeadershipBuilder()
        .getEpochsBuilder(0)
        .setOutcome(EpochRecord.Outcome.LOSS_ACCEPTED);
  }

  DocumentOrigins findOrigins(String id) throws IOException {
    try (RecordSnapshot snapshot = index.acquireRecords()) {
      return snapshot.findRecord(id).origins();
    }
  }

  void setSeparateUntil(long epoch) {
    IndexInfo.Builder entry = catalogEntry.toBuilder();
    entry.getSeparateUntilBuilder().setEpoch(epoch);
    catalogEntry = entry.build();
  }

  void mergeMapping(String json) {
    Mapping merged = Mapping.parse(catalogEntry.getMappingJson()).mergeDynamic(Mapping.parse(json));
    catalogEntry = catalogEntry.toBuilder().setMappingJson(merged.toJson()).build();
  }

  void applyPrepared() {
    unappliedRecords.forEach(index::apply);
    unappliedRecords.clear();
  }

  /** {@code source} has single quotes. */
  WriteResult write(WriteItem.Type type, String id, String source) {
    return writeAll(type, Collections.singletonList(id), source).getFirst();
  }

  void putVersioned(String id, ExternalVersion version) {
    writeVersioned(WriteItem.Type.INDEX, id, "{}", version);
  }

  WriteResult writeVersioned(
      WriteItem.Type type, String id, String source, ExternalVersion version) {
    byte[] bytes = source.replace('\'', '"').getBytes(UTF_8);
    List<WriteItem> items =
        List.of(
            new WriteItem(type, id, -1, -1, bytes, 0, bytes.length).withExternalVersion(version));
    return runTask((taskWriter, entry) -> taskWriter.prepare(new RequestId(1, 1), items, entry))
        .getFirst();
  }

  /** Logs one record with an operation for each id. */
  List<WriteResult> writeAll(WriteItem.Type type, List<String> ids, String source) {
    byte[] bytes = source.replace('\'', '"').getBytes(UTF_8);
    List<WriteItem> items =
        ids.stream().map(id -> new WriteItem(type, id, -1, -1, bytes, 0, bytes.length)).toList();
    return runTask((taskWriter, entry) -> taskWriter.prepare(new RequestId(1, 1), items, entry));
  }

  /** Returns the source of the live document with single quotes, or null if there is none. */
  String findSource(String id) throws IOException {
    try (ShardSnapshot snapshot = index.acquireSnapshot()) {
      long seqNo = snapshot.findSeqNo(id);
      return seqNo < 0
          ? null
          : new String(snapshot.readDocument(seqNo).source(), UTF_8).replace('"', '\'');
    }
  }

  /** Returns the id and the source of each conflict entry. */
  List<String> listConflicts() {
    return conflicts.values().stream()
        .map(
            conflict -> conflict.documentId() + conflict.source().toStringUtf8().replace('"', '\''))
        .toList();
  }

  void logReset() {
    runTask((taskWriter, entry) -> taskWriter.prepareMerge(MergeWriter::putReset, entry));
    applyPrepared();
  }

  void compactLog() throws IOException {
    index.compact(new CompactionSpec(index.getAppliedEnd(), null));
  }

  long readDigest() throws IOException {
    return index.readHistory(index.getAppliedEnd(), 0).digestBefore();
  }

  /** Rolls back if necessary, then takes up to {@code recordCount} of the leader's records. */
  void follow(Region leader, int recordCount) throws IOException {
    Rollback rollback =
        Rollback.plan(
            index,
            request -> {
              ForkResponse response = Rollback.answerRequest(leader.index, request.build());
              receivedBytes +=
                  ResponseCompression.compressFork(
                          request.setAcceptsCompression(true).build(), response)
                      .getSerializedSize();
              return response;
            });
    if (rollback != null) {
      ShardIndex replacement =
          PrefixRollback.openSealedPrefix(
              index,
              Files.createTempDirectory(directory, "copy"),
              shardId,
              new EngineResources(Long.MAX_VALUE, Long.MAX_VALUE));
      rollback.buildReplacement(
          replacement.getAppliedEnd(),
          records -> {
            replacement.apply(records);
            return replacement;
          });
      index.close();
      index = replacement;
    }
    for (int count = 0;
        count < recordCount && index.getAppliedEnd() < leader.index.getAppliedEnd();
        count++) {
      index.apply(leader.index.readHistory(index.getAppliedEnd(), 0).batch());
    }
  }

  void importTail(Region source) throws IOException {
    importTail(source, /* isFromJoiner= */ false);
  }

  void importTail(Region source, boolean isFromJoiner) throws IOException {
    holder = source;
    mergeMapping(source.catalogEntry.getMappingJson());
    var task =
        new TailTask(
            shardId, cluster.getEpoch(), 0, "holder", source.shardId, "address", isFromJoiner, 0);
    recovery = new TailRecovery(this, task);
    continueImport();
  }

  void continueImport() throws IOException {
    recovery.startAttempt(() -> {});
    runSteps();
  }

  RecordResponse answerRecordRequest(RecordRequest.Builder request) throws IOException {
    var responses = new ArrayList<RecordResponse>();
    requestRecords("", request.setKey(shardId.toKey()).build(), responses::add);
    runSteps();
    return recordStepBytes(responses.getFirst());
  }

  void runSteps() throws IOException {
    while (!steps.isEmpty()) {
      steps.remove().run();
    }
  }

  @Override
  public ClusterState getState() {
    MetadataDelta.Builder delta =
        MetadataDelta.newBuilder().setVersion(1).setCluster(cluster).addIndices(catalogEntry);
    if (hiddenEntry != null) {
      delta.addIndices(hiddenEntry);
    }
    delta.addShardsBuilder().setKey(shardId.toKey()).addTailSourcesBuilder().setCluster("holder");
    if (cluster.getLeadership().getEpochsCount() > 0) {
      delta
          .getShardsBuilder(0)
          .addTailSourcesBuilder()
          .setCluster(FORMER_LEADER)
          .setTransportAddress(formerLeader == null ? "" : FORMER_LEADER);
    }
    if (!catalogEntry.getStream().isEmpty()) {
      delta.addNodesBuilder().setName("node").setTransportAddress("address");
      delta.getShardsBuilder(0).setPrimary("node");
      delta.getShardsBuilder(0).getTailSourcesBuilder(0).setRecoveryStart(0);
    }
    return ClusterState.EMPTY.apply(delta.build());
  }

  @Override
  public long getNowNanos() {
    return nowNanos;
  }

  @Override
  public ShardContents openPrimary(ShardId openedShardId, long term) {
    return index;
  }

  @Override
  public long getImportIncarnation(ShardId copyShardId) {
    return 0;
  }

  @Override
  public long getFollowerEnd(ShardId primaryShardId) {
    return 0;
  }

  @Override
  public <T> void runOnWriter(
      ShardId primaryShardId, long term, Function<MergeWriter, T> step, Callback<T> next) {
    faultInjector.run();
    var results = new ArrayList<T>();
    runTask(
        (taskWriter, entry) ->
            taskWriter.prepareMerge(plan -> results.add(step.apply(plan)), entry));
    steps.add(() -> next.accept(results.getLast()));
  }

  @Override
  public void fetchTail(String address, TailRequest request, Callback<TailResponse> next) {
    faultInjector.run();
    steps.add(
        () -> {
          Region source = address.equals(FORMER_LEADER) ? formerLeader : holder;
          source.cluster.setEpoch(cluster.getEpoch());
          TailResponse response = recordStepBytes(TailExport.answerRequest(source, request));
          receivedBytes += ResponseCompression.compressTail(response).getSerializedSize();
          receivedDocumentCount += response.getDocumentsCount();
          next.accept(response);
        });
  }

  @Override
  public void requestRecords(String address, RecordRequest request, Callback<RecordResponse> next) {
    steps.add(() -> RecordLookup.answerRequest(this, request, next));
  }

  @Override
  public void submitCommand(Command command, Continuation next) {
    steps.add(next);
  }

  @Override
  public void recordConflicts(List<Conflict> found, Continuation next) {
    faultInjector.run();
    maxStepBytes =
        Math.max(
            maxStepBytes, found.stream().mapToLong(conflict -> conflict.source().size()).sum());
    found.forEach(conflict -> conflicts.putIfAbsent(conflict.key(), conflict));
    steps.add(next);
  }

  @Override
  public void close() throws IOException {
    index.close();
  }

  private <T extends Message> T recordStepBytes(T response) {
    maxStepBytes = Math.max(maxStepBytes, response.getSerializedSize());
    return response;
  }

  private ShardIndex openEmptyIndex() throws IOException {
    return ShardEngine.open(Files.createTempDirectory(directory, "copy"), shardId);
  }

  private List<WriteResult> runTask(WriterTask task) {
    try {
      return switch (task.prepare(writer, catalogEntry)) {
        case ShardWriter.MappingUpdateRequired(String mappingJson) -> {
          catalogEntry = catalogEntry.toBuilder().setMappingJson(mappingJson).build();
          yield runTask(task);
        }
        case ShardWriter.Prepared prepared -> {
          if (prepared.record() != null) {
            unappliedRecords.add(prepared.record());
          }
          if (!delaysApply) {
            applyPrepared();
          }
          yield prepared.results();
        }
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
