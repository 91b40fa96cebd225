package dev.convoy.server.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.model.Json;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.ForkRequest;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import dev.convoy.server.copy.WriterTask;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** One region's copy of a shard, with the real engine and writer but no replication. */
final class Region implements Closeable {
  static final ShardId SHARD_ID = new ShardId(0x1234_5678_9ABCL, 0);

  final List<Conflict> conflicts = new ArrayList<>();
  ShardIndex index;
  long receivedBytes;

  private final Path directory;
  private IndexInfo catalogEntry = IndexInfo.getDefaultInstance();
  private ShardWriter writer;

  Region(Path directory) throws IOException {
    this.directory = directory;
    this.index = openEmptyIndex();
  }

  void startTerm(long epoch, long term) {
    writer = index.openWriter(epoch, term);
  }

  WriteResult write(WriteItem.Type type, String id, String source) {
    byte[] bytes = source.getBytes(UTF_8);
    var items = List.of(new WriteItem(type, id, -1, -1, bytes, 0, bytes.length));
    return runTask((taskWriter, entry) -> taskWriter.prepare(new RequestId(1, 1), items, entry))
        .getFirst();
  }

  /** Returns the field {@code v} of the live document, or null if there is none. */
  String findValue(String id) throws IOException {
    try (ShardSnapshot snapshot = index.acquireSnapshot()) {
      long seqNo = snapshot.findSeqNo(id);
      return seqNo < 0
          ? null
          : Json.MAPPER.readTree(snapshot.readDocument(seqNo).source()).path("v").asString();
    }
  }

  long readDigest() throws IOException {
    return index.readHistory(index.getAppliedEnd(), 0).digestBefore();
  }

  /** Rolls back and replays, then takes up to {@code recordCount} of the leader's records. */
  void follow(Region leader, int recordCount) throws IOException {
    long fork = index.getLineage().findFork(leader.index.getLineage());
    if (fork < index.getAppliedEnd()) {
      ShardIndex prefix = openEmptyIndex();
      PrefixRollback.copyPrefix(index, prefix, fork);
      var request =
          ForkRequest.newBuilder().setLineage(ByteString.copyFrom(index.getLineage().toBytes()));
      new TailReplay(index, prefix)
          .replayTail(
              end ->
                  countBytes(
                      PrefixRollback.findFork(leader.index, request.setFromSeqNo(end).build())));
      index.close();
      index = prefix;
    }
    for (int count = 0;
        count < recordCount && index.getAppliedEnd() < leader.index.getAppliedEnd();
        count++) {
      index.apply(leader.index.readHistory(index.getAppliedEnd(), 0).batch());
    }
  }

  /** {@code faultInjector} runs before every effect, and interrupts the import by throwing. */
  void importTail(Region source, Runnable faultInjector) throws IOException {
    var effects =
        new TailImport.Effects() {
          @Override
          public List<WriteResult> runAndApply(WriterTask task) {
            faultInjector.run();
            return runTask(task);
          }

          @Override
          public TailResponse fetchTail(TailRequest.Builder request) throws IOException {
            faultInjector.run();
            return countBytes(TailExport.readTail(source.index, request.build()));
          }

          @Override
          public void recordStart(long seqNo) {
            faultInjector.run();
          }

          @Override
          public void recordConflicts(List<Conflict> found) {
            faultInjector.run();
            conflicts.addAll(found);
          }
        };
    new TailImport(SHARD_ID, index, effects).importTail();
  }

  @Override
  public void close() throws IOException {
    index.close();
  }

  private <T extends Message> T countBytes(T response) {
    receivedBytes += response.getSerializedSize();
    return response;
  }

  private ShardIndex openEmptyIndex() throws IOException {
    return ShardEngine.open(Files.createTempDirectory(directory, "copy"), SHARD_ID);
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
            index.apply(prepared.record());
          }
          yield prepared.results();
        }
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
