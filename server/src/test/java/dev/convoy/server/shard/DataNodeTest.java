package dev.convoy.server.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.convoy.index.CommitFiles;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.server.ScriptedMetadata;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.ShardService.LocalCopy;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.server.runtime.TestRuntime;
import dev.convoy.server.store.CommitStore;
import dev.convoy.server.store.TransferPacer;
import dev.convoy.transport.NettyTransport;
import dev.convoy.transport.TransportSettings;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataNodeTest {
  private static final ShardId SHARD_ID = new ShardId(1, 0);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final ScriptedMetadata metadata = new ScriptedMetadata();
  private final Map<String, MonitorRegistry> monitors = new HashMap<>();
  private final Deque<Closeable> components = new ArrayDeque<>();

  private CommitStore commitStore;

  @AfterEach
  void closeComponents() throws IOException {
    IOUtils.close(components);
  }

  @Test
  void recordThatNoCopyCanApplyQuarantinesTheShardAndKeepsEveryRecord(@TempDir Path directory)
      throws IOException {
    List<DataNode> nodes = startShard(directory);
    LocalCopy primary = nodes.getFirst().findCopy(SHARD_ID);
    commitWrite(primary, WriteItem.Type.CREATE, "{}");

    var malformed = RecordBatch.ofRecord(1, 1, 1, 1, RequestId.INTERNAL, new ByteWriter(0));
    primary.runOnWriter(1, (_, _) -> new ShardWriter.Prepared(malformed, List.of())).join();
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              applyNominations();
              return monitors.values().stream()
                  .flatMap(monitor -> monitor.listProblems().stream())
                  .anyMatch(problem -> problem.getCheck().equals("quarantined_copies"));
            });
    for (String name : monitors.keySet()) {
      assertThat(
              new DamageDirectory(
                      directory.resolve(name).resolve("damaged"),
                      directory,
                      directory,
                      new ObsoleteFiles())
                  .readLostLog(SHARD_ID)
                  .end())
          .isEqualTo(2);
    }
    assertThat(nodes)
        .allMatch(node -> node.findCopy(SHARD_ID).getState() == ShardService.State.RECOVERING);
    // The nodes still start other shards.
    addShard(new ShardId(2, 0), nodes);
  }

  /** A power loss could otherwise make damage to the last batch look like an interrupted write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voterSyncsTheLogPositionBeforeItAcknowledges(boolean isOnlyCopy, @TempDir Path directory)
      throws IOException {
    DataNode node = startNode("a", directory);
    addShard(SHARD_ID, isOnlyCopy ? List.of(node) : List.of(node, startNode("b", directory)));
    Path events = directory.resolve("events.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      commitWrite(node.findCopy(SHARD_ID), WriteItem.Type.CREATE, "{}");
      recording.stop();
      recording.dump(events);
    }

    String path = directory.resolve("a/wal/synced").toString();
    assertThat(
            RecordingFile.readAllEvents(events).stream()
                .anyMatch(event -> event.hasField("path") && path.equals(event.getString("path"))))
        .isTrue();
  }

  @Test
  void primaryWithoutAMajorityAnswersPendingWritesAndLogsNoMore(@TempDir Path directory)
      throws IOException {
    LocalCopy primary = startShard(directory).getFirst().findCopy(SHARD_ID);
    commitWrite(primary, WriteItem.Type.INDEX, "{}");
    // The backup's node and transport.
    IOUtils.close(components.pop(), components.pop());

    for (boolean mayBeLogged : List.of(true, false)) {
      assertThat(
              CompletableFuture.supplyAsync(() -> sendWrite(primary, WriteItem.Type.INDEX, "{}")))
          .succeedsWithin(TIMEOUT)
          .isEqualTo(new ShardWriteResponse.Retry(mayBeLogged));
    }
  }

  @Test
  void foreignFilesAreIgnoredAndKept(@TempDir Path directory) throws IOException {
    List<Path> paths = new ArrayList<>();
    for (String name : List.of("shards", "rebuilds", "damaged", "wal")) {
      Path parent = directory.resolve("a").resolve(name);
      paths.add(Files.createDirectories(parent.resolve("lost+found")));
      paths.add(Files.createFile(parent.resolve(".DS_Store")));
    }
    commitWrite(startShard(directory).getFirst().findCopy(SHARD_ID), WriteItem.Type.CREATE, "{}");
    assertThat(paths).allMatch(Files::exists);
  }

  @Test
  void backupWithACorruptFileIsRebuiltWhenItAppliesARecord(@TempDir Path directory)
      throws IOException {
    List<DataNode> nodes = startShard(directory);
    LocalCopy primary = nodes.getFirst().findCopy(SHARD_ID);
    LocalCopy backup = nodes.getLast().findCopy(SHARD_ID);
    commitWrite(primary, WriteItem.Type.INDEX, "{}");
    Files.writeString(flushAndUnmap(backup), "damage", StandardOpenOption.APPEND);

    commitWrite(primary, WriteItem.Type.INDEX, "{}");

    await()
        .atMost(TIMEOUT)
        .until(
            () -> nodes.getLast().findCopy(SHARD_ID),
            copy ->
                copy.getState() == ShardService.State.STARTED
                    && copy.getIndex().getAppliedEnd() >= 2);
    assertThat(nodes.getLast().findCopy(SHARD_ID)).isNotSameAs(backup);
  }

  @Test
  void backupWhoseDirectoryCannotTakeTheSavedLogIsRebuilt(@TempDir Path directory)
      throws IOException {
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .setCluster(
                metadata.getState().cluster().toBuilder()
                    .setFeatureLevel(FeatureLevel.SAFETY_RULES.getNumber())));
    List<DataNode> nodes = startShard(directory);
    LocalCopy primary = nodes.getFirst().findCopy(SHARD_ID);
    LocalCopy backup = nodes.getLast().findCopy(SHARD_ID);
    commitWrite(primary, WriteItem.Type.INDEX, "{}");
    Path segment = flushAndUnmap(backup);
    // Unlike a permission, this also stops root.
    Files.createDirectory(segment.resolveSibling("saved.log"));

    backup.reportFailure(new CorruptDataException("injected"));

    await().atMost(TIMEOUT).until(() -> Files.notExists(segment.getParent()));
    assertThat(nodes.getLast().findCopy(SHARD_ID)).isNotSameAs(backup);
    await()
        .atMost(TIMEOUT)
        .until(() -> nodes.getLast().findCopy(SHARD_ID).getIndex().getAppliedEnd() >= 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"shards/0000000000000009-0.1", "rebuilds/0000000000000009-0", "scratch/salvage-1"})
  void obsoleteFilesThatCannotBeDeletedAreReported(String name, @TempDir Path directory)
      throws IOException {
    // Not even root can delete a directory whose path exceeds PATH_MAX.
    String nestedNames = ("x".repeat(200) + "/").repeat(12);
    Path obsolete = directory.resolve("a").resolve(name);
    Path lowerHalf = directory.resolve("lower");
    Files.createDirectories(lowerHalf.resolve(nestedNames));
    Path joint = Files.createDirectories(obsolete.resolve(nestedNames)).resolve("lower");
    Files.move(lowerHalf, joint);
    try {
      commitWrite(startShard(directory).getFirst().findCopy(SHARD_ID), WriteItem.Type.CREATE, "{}");
      assertThat(monitors.get("a").listProblems())
          .anyMatch(problem -> problem.getCheck().equals("undeleted_files"));
    } finally {
      Files.move(joint, lowerHalf);
    }
    IOUtils.rm(obsolete);
    assertThat(monitors.get("a").listProblems())
        .noneMatch(problem -> problem.getCheck().equals("undeleted_files"));
  }

  @Test
  void backupAppliesARecordOnceItsFileIsReadableAgain(@TempDir Path directory) throws IOException {
    List<DataNode> nodes = startShard(directory);
    LocalCopy primary = nodes.getFirst().findCopy(SHARD_ID);
    var backup = (HostedCopy) nodes.getLast().findCopy(SHARD_ID);
    commitWrite(primary, WriteItem.Type.INDEX, "{}");
    Path segment = flushAndUnmap(backup);
    Path movedSegment = Files.move(segment, directory.resolve("moved"));
    // Opening a link to itself fails with ELOOP.
    Files.createSymbolicLink(segment, segment);

    commitWrite(primary, WriteItem.Type.INDEX, "{}");
    await().atMost(TIMEOUT).until(backup.applier::hasQueuedRecords);
    assertThatThrownBy(() -> backup.waitUntilApplied(2, Duration.ofMillis(300)).join())
        .hasMessageContaining("did not reach");
    Files.move(movedSegment, segment, StandardCopyOption.ATOMIC_MOVE);

    backup.waitUntilApplied(2, TIMEOUT).join();
    assertThat(nodes.getLast().findCopy(SHARD_ID)).isSameAs(backup);
  }

  @Test
  void writeThatWaitsForTheWriterCountsAsABacklog(@TempDir Path directory) throws IOException {
    DataNode node = startShard(directory).getFirst();
    var primary = (HostedCopy) node.findCopy(SHARD_ID);
    commitWrite(primary, WriteItem.Type.CREATE, "{}");
    byte[] source = "{}".getBytes(StandardCharsets.UTF_8);
    var item = new WriteItem(WriteItem.Type.CREATE, "1", -1, -1, source, 0, source.length);
    List<WriteItem> items = Collections.nCopies(WriteQueue.MIN_BACKLOG_ITEMS + 1, item);
    var write = new ShardWrite(SHARD_ID, 1, new RequestId(1, 1), ShardWrite.FIRST_ATTEMPT, items);

    CompletableFuture<?> response;
    primary.writerLock.lock();
    try {
      response = node.write(List.of(write));
      await().atMost(TIMEOUT).until(node::hasWriteBacklog);
    } finally {
      primary.writerLock.unlock();
    }
    response.join();

    assertThat(node.hasWriteBacklog()).isFalse();
    // A backlog requires a wait of 250 ms.
    assertThat(node.takeWriteStatistics().getQueueDelayMicros()).isGreaterThan(200_000);
  }

  @Test
  void itemsThatAFullMemoryRefusesAreReported(@TempDir Path directory) throws IOException {
    DataNode node = startShard(directory).getFirst();
    var primary = (HostedCopy) node.findCopy(SHARD_ID);
    commitWrite(primary, WriteItem.Type.CREATE, "{}");
    byte[] source = "{}".getBytes(StandardCharsets.UTF_8);
    var item = new WriteItem(WriteItem.Type.CREATE, "2", -1, -1, source, 0, source.length);
    var write =
        new ShardWrite(SHARD_ID, 1, new RequestId(1, 1), ShardWrite.FIRST_ATTEMPT, List.of(item));

    primary.context.memory.addQueuedBytes(1L << 40);
    assertThat(node.write(List.of(write)).join())
        .hasExactlyElementsOfTypes(ShardWriteResponse.Failed.class);
    assertThat(node.takeWriteStatistics().getRefusedItemCount()).isEqualTo(1);

    primary.context.memory.addQueuedBytes(-(1L << 40));
    assertThat(node.write(List.of(write)).join())
        .hasExactlyElementsOfTypes(ShardWriteResponse.Committed.class);
    assertThat(node.takeWriteStatistics().getRefusedItemCount()).isZero();
  }

  @Test
  void primaryAcknowledgesWritesDuringALongApply(@TempDir Path directory) throws IOException {
    var primary = (HostedCopy) startShard(directory).getFirst().findCopy(SHARD_ID);
    primary.applier.lock.lock();
    try {
      commitWrite(primary, WriteItem.Type.CREATE, "{}");
      assertThat(commitWrite(primary, WriteItem.Type.INDEX, "{}").version()).isEqualTo(2);
      assertThat(primary.getAppliedEnd()).isZero();
    } finally {
      primary.applier.lock.unlock();
    }
    primary.waitUntilApplied(2, TIMEOUT).join();
  }

  @Test
  void primaryReleasesItsWriterOnlyOnceEveryRecordIsApplied(@TempDir Path directory)
      throws IOException {
    var primary = (HostedCopy) startShard(directory).getFirst().findCopy(SHARD_ID);
    primary.applier.lock.lock();
    try {
      commitWrite(primary, WriteItem.Type.CREATE, "{}");
      assertThat(primary.getWrites().tryReleaseWriter()).isFalse();
      assertThat(primary.getWrites().tryReleaseWriter()).isFalse();
    } finally {
      primary.applier.lock.unlock();
    }
    primary.waitUntilApplied(1, TIMEOUT).join();

    assertThat(primary.getWrites().tryReleaseWriter()).isTrue();
    assertThat(commitWrite(primary, WriteItem.Type.INDEX, "{}").version()).isEqualTo(2);
  }

  @Test
  void primaryReleasesAnAppliedRecordWithoutAnotherWrite(@TempDir Path directory)
      throws IOException {
    DataNode node = startNode("a", directory);
    addShard(SHARD_ID, List.of(node));
    updateIndex(index -> index.setMappingJson("{\"dynamic\":false}"));
    LocalCopy primary = node.findCopy(SHARD_ID);
    commitWrite(primary, WriteItem.Type.CREATE, "{}");
    var randomBytes = new byte[64 << 10];
    new Random(1).nextBytes(randomBytes);
    byte[] source =
        "{\"text\":\"%s\"}"
            .formatted(HexFormat.of().formatHex(randomBytes))
            .getBytes(StandardCharsets.UTF_8);
    var item = new WriteItem(WriteItem.Type.INDEX, "2", -1, -1, source, 0, source.length);
    var record = new AtomicReference<WeakReference<RecordBatch>>();
    primary
        .runOnWriter(
            1,
            (writer, index) -> {
              var prepared =
                  (ShardWriter.Prepared) writer.prepare(RequestId.INTERNAL, List.of(item), index);
              record.set(new WeakReference<>(prepared.record()));
              return prepared;
            })
        .join();
    primary.waitUntilApplied(2, TIMEOUT).join();
    primary.getIndex().flush();

    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              // An empty task keeps the writer from being released as idle.
              primary.runOnWriter(1, (_, _) -> new ShardWriter.Prepared(null, List.of())).join();
              System.gc();
              return record.get().refersTo(null);
            });
  }

  /** A later primary may have changed or deleted the document. */
  @Test
  void isolatedPrimaryReportsNothingAboutItsDocuments(@TempDir Path directory) throws IOException {
    List<DataNode> nodes = startShard(directory);
    LocalCopy primary = nodes.getFirst().findCopy(SHARD_ID);
    String update = "{\"doc\":{}}";
    commitWrite(primary, WriteItem.Type.CREATE, "{}");
    assertThat(commitWrite(primary, WriteItem.Type.UPDATE, update).outcome())
        .isEqualTo(WriteResult.Outcome.NOOP);
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> primary.confirmCommittedEnd().join() == 1);

    components.remove(nodes.getLast());
    nodes.getLast().close();

    assertThat(sendWrite(primary, WriteItem.Type.UPDATE, update))
        .isEqualTo(new ShardWriteResponse.Retry(false));
    assertThat(sendWrite(primary, WriteItem.Type.CREATE, "{}"))
        .isEqualTo(new ShardWriteResponse.Retry(false));
    assertThatThrownBy(() -> primary.confirmCommittedEnd().join())
        .hasMessageContaining("no majority");
  }

  /** The store's own verification is bypassed, as by damage after it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void downloadThatCannotBeOpenedReplacesNothing(boolean hasValidChecksum, @TempDir Path directory)
      throws IOException {
    var content = new AtomicReference<byte[]>();
    var fileName = new AtomicReference<Path>();
    var downloadCount = new AtomicInteger();
    commitStore =
        (CommitStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CommitStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("getPacer")) {
                    return new TransferPacer();
                  }
                  if (method.getName().equals("download")) {
                    Files.write(
                        Files.createDirectories((Path) arguments[1]).resolve(fileName.get()),
                        content.get());
                    downloadCount.incrementAndGet();
                  }
                  return CompletableFuture.completedFuture(StoredCommit.getDefaultInstance());
                });
    LocalCopy primary = startShard(directory).getFirst().findCopy(SHARD_ID);
    commitWrite(primary, WriteItem.Type.CREATE, "{}");
    Path segment = flushAndUnmap(primary);
    fileName.set(segment.getFileName());
    content.set(raiseSegmentVersion(Files.readAllBytes(segment), hasValidChecksum));
    DataNode learner = startNode("c", directory);
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .addShards(
                metadata.getState().shards().get(SHARD_ID).toBuilder()
                    .addLearners("c")
                    .setCommit(StoredCommit.newBuilder().setEnd(1))));

    await().atMost(TIMEOUT).until(() -> downloadCount.get() > 1);
    assertThat(directory.resolve("c/shards")).isEmptyDirectory();

    content.set(Files.readAllBytes(segment));
    await()
        .atMost(TIMEOUT)
        .until(() -> learner.findCopy(SHARD_ID).getState() == ShardService.State.STARTED);
  }

  @Test
  void recordsOfARemovedCopyAreReportedUntilTheyLeaveTheLog(@TempDir Path directory)
      throws IOException {
    List<DataNode> nodes = startShard(directory);
    commitWrite(nodes.getFirst().findCopy(SHARD_ID), WriteItem.Type.CREATE, "{ \t \t \t }");
    assertThat(readLog(directory.resolve("b"))).contains("{ \t \t \t }");

    updatePlacement(placement -> placement.clearVoters().addVoters("a"));

    DataNode removed = nodes.getLast();
    await().atMost(TIMEOUT).until(() -> removed.findCopy(SHARD_ID) == null);
    await().atMost(TIMEOUT).until(() -> !removed.readLeftovers(SHARD_ID).hasFormerCopy());
    await()
        .atMost(TIMEOUT)
        .ignoreException(NoSuchFileException.class)
        .until(() -> !readLog(directory.resolve("b")).contains("{ \t \t \t }"));
  }

  @Test
  void downloadOfARemovedCopyIsDeleted(@TempDir Path directory) throws IOException {
    commitStore =
        (CommitStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CommitStore.class},
                (_, method, arguments) -> {
                  switch (method.getName()) {
                    case "download" ->
                        Files.write(
                            Files.createDirectories((Path) arguments[1]).resolve("part"),
                            new byte[1]);
                    case "getPacer" -> {
                      return new TransferPacer();
                    }
                    case "runBetweenDownloads" -> ((Runnable) arguments[1]).run();
                    default -> {}
                  }
                  return method.getReturnType() == boolean.class
                      ? false
                      : new CompletableFuture<StoredCommit>();
                });
    commitWrite(startShard(directory).getFirst().findCopy(SHARD_ID), WriteItem.Type.CREATE, "{}");
    DataNode learner = startNode("c", directory);
    updatePlacement(
        placement -> placement.addLearners("c").setCommit(StoredCommit.newBuilder().setEnd(1)));
    Path download = directory.resolve("c/rebuilds").resolve(SHARD_ID.toString());
    await().atMost(TIMEOUT).until(() -> Files.exists(download.resolve("part")));
    assertThat(learner.readLeftovers(SHARD_ID).hasUnusedFiles()).isTrue();
    assertThat(download).exists();

    updatePlacement(ShardPlacement.Builder::clearLearners);

    await().atMost(TIMEOUT).until(() -> Files.notExists(download));
  }

  /** The JVM can deliver the fault of a mapped page at any later point of the step that read it. */
  @Test
  void compactionIsRetriedAfterAReadFault(@TempDir Path directory) throws IOException {
    var collectionCount = new AtomicInteger();
    commitStore =
        (CommitStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CommitStore.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "getPacer" -> new TransferPacer();
                      case "collectGarbage" -> {
                        collectionCount.incrementAndGet();
                        throw new InternalError("a fault occurred in an unsafe memory access");
                      }
                      default -> new CompletableFuture<StoredCommit>();
                    });
    startShard(directory);

    updatePlacement(
        placement ->
            placement
                .setRetainsObjects(true)
                .setRetainedSinceMillis(-Duration.ofDays(365).toMillis()));

    await().atMost(TIMEOUT).until(() -> collectionCount.get() >= 2);
  }

  private void updatePlacement(UnaryOperator<ShardPlacement.Builder> change) {
    ShardPlacement placement = metadata.getState().shards().get(SHARD_ID);
    metadata.applyDelta(MetadataDelta.newBuilder().addShards(change.apply(placement.toBuilder())));
  }

  private static String readLog(Path dataDirectory) throws IOException {
    var content = new StringBuilder();
    try (var files = Files.newDirectoryStream(dataDirectory.resolve("wal"), "*.wal")) {
      for (Path file : files) {
        content.append(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
    }
    return content.toString();
  }

  private static byte[] raiseSegmentVersion(byte[] bytes, boolean updatesChecksum) {
    ByteBuffer footer =
        ByteBuffer.wrap(bytes).slice(bytes.length - 16, 16).order(ByteOrder.LITTLE_ENDIAN);
    footer.putInt(4, 99);
    if (updatesChecksum) {
      var checksum = new CRC32C();
      checksum.update(bytes, footer.getInt(0), bytes.length - Integer.BYTES - footer.getInt(0));
      footer.putInt(12, (int) checksum.getValue());
    }
    return bytes;
  }

  /** Leaves a copy of one operation as the limit on mappings does, and returns its only file. */
  private static Path flushAndUnmap(LocalCopy copy) throws IOException {
    copy.waitUntilApplied(1, TIMEOUT).join();
    copy.getIndex().flush();
    try (CommitFiles commit = copy.getIndex().acquireCommit()) {
      await().atMost(TIMEOUT).until(((ShardEngine) copy.getIndex())::tryUnload);
      return commit.listFiles().getFirst();
    }
  }

  @Test
  void primaryThatMissedARolloverStoresNoCreateWithoutSource(@TempDir Path directory)
      throws IOException {
    List<DataNode> nodes = startShard(directory);
    commitWrite(nodes.getFirst().findCopy(SHARD_ID), WriteItem.Type.CREATE, "{}");
    updateIndex(index -> index.setStream("events"));
    var item =
        new WriteItem(WriteItem.Type.CREATE, "2", -1, -1, new byte[0], 0, 0)
            .toIdCheck(WriteItem.ANY_TIMESTAMP);
    var write =
        new ShardWrite(SHARD_ID, 1, new RequestId(1, 1), ShardWrite.FIRST_ATTEMPT, List.of(item));

    assertThat(nodes.getFirst().write(List.of(write)).join())
        .containsExactly(new ShardWriteResponse.Retry(false));
  }

  @Test
  void refusedMappingUpdateFailsOnlyTheItemsWithNewFields(@TempDir Path directory)
      throws IOException {
    DataNode node = startShard(directory).getFirst();
    commitWrite(node.findCopy(SHARD_ID), WriteItem.Type.CREATE, "{}");

    assertThat(createDocuments(node, 1, "a={'n':1}", "b={}").join()).containsExactly(400, 201);
  }

  @Test
  void writeIsValidatedAgainstTheMappingThatCausedARefusal(@TempDir Path directory)
      throws IOException {
    DataNode node = startShard(directory).getFirst();
    commitWrite(node.findCopy(SHARD_ID), WriteItem.Type.CREATE, "{}");
    metadata.setCommandHandler(
        command -> {
          if (command.hasPutMapping()) {
            // Another shard has added the last field that fits.
            updateIndex(
                index ->
                    index
                        .setMappingJson("{\"properties\":{\"n\":{\"type\":\"long\"}}}")
                        .putSettings("index.mapping.total_fields.limit", "1"));
          }
          return CompletableFuture.failedFuture(ConvoyException.illegalArgument("over the limit"));
        });

    assertThat(createDocuments(node, 1, "a={'m':1}", "b={'n':1}").join()).containsExactly(400, 201);
  }

  @Test
  void writeToAnIdWaitsForTheMappingUpdateOfThatId(@TempDir Path directory) throws IOException {
    DataNode node = startShard(directory).getFirst();
    commitWrite(node.findCopy(SHARD_ID), WriteItem.Type.CREATE, "{}");
    var update = new CompletableFuture<CommandResult>();
    metadata.setCommandHandler(
        command -> command.hasPutMapping() ? update : new CompletableFuture<>());

    var first = createDocuments(node, 1, "a={'n':1}");
    var withoutField = createDocuments(node, 2, "a={}");
    var withField = createDocuments(node, 3, "a={'m':1}");
    assertThat(createDocuments(node, 4, "b={}").join()).containsExactly(201);
    updateIndex(index -> index.setMappingJson(listMappingUpdates().getFirst()));
    update.complete(CommandResult.getDefaultInstance());

    assertThat(first.join()).containsExactly(201);
    assertThat(withoutField.join()).containsExactly(409);
    assertThat(withField.join()).containsExactly(409);
    assertThat(listMappingUpdates()).hasSize(1);
  }

  private List<String> listMappingUpdates() {
    return metadata.listCommands().stream()
        .filter(Command::hasPutMapping)
        .map(command -> command.getPutMapping().getMappingJson())
        .toList();
  }

  private void updateIndex(UnaryOperator<IndexInfo.Builder> change) {
    IndexInfo index = metadata.getState().indices().get(SHARD_ID.indexUuid());
    metadata.applyDelta(MetadataDelta.newBuilder().addIndices(change.apply(index.toBuilder())));
  }

  /** Validates creates, spelled {@code ID=SOURCE}, on this thread. Returns their statuses. */
  private static CompletableFuture<List<Integer>> createDocuments(
      DataNode node, int requestNumber, String... documents) {
    List<WriteItem> items = new ArrayList<>();
    for (String document : documents) {
      String[] parts = document.replace('\'', '"').split("=", 2);
      byte[] source = parts[1].getBytes(StandardCharsets.UTF_8);
      items.add(new WriteItem(WriteItem.Type.CREATE, parts[0], -1, -1, source, 0, source.length));
    }
    var requestId = new RequestId(1, requestNumber);
    var response = new CompletableFuture<ShardWriteResponse>();
    ((HostedCopy) node.findCopy(SHARD_ID))
        .getWrites()
        .submit(
            new ShardWrite(SHARD_ID, 1, requestId, ShardWrite.FIRST_ATTEMPT, items),
            (writer, index) -> writer.prepare(requestId, items, index),
            response::complete);
    return response.thenApply(
        answer -> {
          assertThat(answer).isInstanceOf(ShardWriteResponse.Committed.class);
          return ((ShardWriteResponse.Committed) answer)
              .results().stream()
                  .map(
                      result ->
                          result instanceof WriteResult.Failure(ConvoyException error)
                              ? error.getStatus()
                              : 201)
                  .toList();
        });
  }

  private static WriteResult.Success commitWrite(
      LocalCopy primary, WriteItem.Type type, String source) {
    var response =
        (ShardWriteResponse.Committed)
            await()
                .atMost(TIMEOUT)
                .until(
                    () -> sendWrite(primary, type, source),
                    ShardWriteResponse.Committed.class::isInstance);
    return (WriteResult.Success) response.results().getFirst();
  }

  private static ShardWriteResponse sendWrite(
      LocalCopy primary, WriteItem.Type type, String source) {
    byte[] bytes = source.getBytes(StandardCharsets.UTF_8);
    var item =
        new WriteItem(
            type, "1", WriteItem.UNCONDITIONAL, WriteItem.UNCONDITIONAL, bytes, 0, bytes.length);
    return primary
        .runOnWriter(1, (writer, index) -> writer.prepare(RequestId.INTERNAL, List.of(item), index))
        .join();
  }

  /** Returns the nodes of the primary and of its backup. */
  private List<DataNode> startShard(Path directory) throws IOException {
    List<DataNode> nodes = List.of(startNode("a", directory), startNode("b", directory));
    addShard(SHARD_ID, nodes);
    return nodes;
  }

  /** Starts the term that the primary has asked for, as the controller would. */
  private void applyNominations() {
    ShardPlacement placement = metadata.getState().shards().get(SHARD_ID);
    metadata.listCommands().stream()
        .flatMap(command -> command.getReportShards().getReportsList().stream())
        .filter(report -> report.hasNominatePrimary() && report.getTerm() == placement.getTerm())
        .findFirst()
        .ifPresent(
            report ->
                metadata.applyDelta(
                    MetadataDelta.newBuilder()
                        .addShards(
                            placement.toBuilder()
                                .setTerm(placement.getTerm() + 1)
                                .setPrimary(report.getNominatePrimary()))));
  }

  private DataNode startNode(String name, Path directory) throws IOException {
    var transport = NettyTransport.start(TransportSettings.forLoopback("home", name, "zone"));
    components.push(transport);
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .addNodes(
                NodeInfo.newBuilder()
                    .setName(name)
                    .setSessionId(1)
                    .setAlive(true)
                    .setTransportAddress(transport.getLocalPeer().address())));
    NodeConfig config =
        ConfigParser.parse(
            "{cluster_name: home, node_name: %s, data_dir: %s}".formatted(name, name), directory);
    DataNode node =
        DataNode.start(
            config,
            transport,
            metadata,
            commitStore,
            TestRuntime.createBudgets(),
            TestRuntime.createExecutors(),
            monitors.computeIfAbsent(name, _ -> new MonitorRegistry("home", name)));
    components.push(node);
    return node;
  }

  private void addShard(ShardId shardId, List<DataNode> nodes) {
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .addIndices(
                IndexInfo.newBuilder()
                    .setUuid(shardId.indexUuid())
                    .setName(shardId.toString())
                    .setShardCount(1)
                    .setMappingVersion(1))
            .addShards(
                ShardPlacement.newBuilder()
                    .setKey(shardId.toKey())
                    .setTerm(1)
                    .setPrimary("a")
                    .addAllVoters(List.of("a", "b").subList(0, nodes.size()))));
    for (DataNode node : nodes) {
      await()
          .atMost(TIMEOUT)
          .until(
              () -> node.findCopy(shardId),
              copy -> copy != null && copy.getState() == ShardService.State.STARTED);
    }
  }
}
