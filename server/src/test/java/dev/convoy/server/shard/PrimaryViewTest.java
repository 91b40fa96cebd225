package dev.convoy.server.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.write.RetryDetector;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.server.copy.WriterTask;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrimaryViewTest {
  private static final ShardId SHARD = new ShardId(1, 0);
  private static final IndexInfo INDEX =
      IndexInfo.newBuilder()
          .setUuid(1)
          .setShardCount(1)
          .setMappingJson("{\"dynamic\":false}")
          .setMappingVersion(1)
          .build();

  @AutoClose private ShardIndex index;
  private PrimaryView view;

  @BeforeEach
  void openShard(@TempDir Path directory) throws IOException {
    index = ShardEngine.open(directory, SHARD);
    view = new PrimaryView(index, 0, _ -> true);
  }

  @Test
  void writerThatThrewIsReplacedOnceItsEarlierRecordsAreApplied() throws IOException {
    String source = "{\"b\":\"two\",\"c\":\"three\"}";
    RecordBatch first = prepareRecord(1, "{\"a\":\"one\"}");
    WriterTask failingTask =
        (writer, info) -> {
          writer.prepare(RequestId.INTERNAL, createItems(source), info);
          throw new IllegalStateException("after the dictionary has changed");
        };

    assertThatThrownBy(() -> view.runTask(failingTask, INDEX))
        .isInstanceOf(IllegalStateException.class);

    assertThat(view.isReadable()).isFalse();
    index.apply(first);
    assertThat(view.isReadable()).isTrue();
    index.apply(prepareRecord(2, source));
    assertThat(index.findDocument("1").source()).asString(UTF_8).isEqualTo(source);
  }

  @Test
  void retryFindsAnOriginalThatIsLoggedAfterItsUnlockedScan() throws IOException {
    var retriedRequests = new LinkedHashSet<RequestId>();
    var detector = new RetryDetector(view, 1, retriedRequests);
    index.apply(prepareRecord(1, "{}"));
    ShardWrite retry = detector.skipAppliedRecords(createWrite(0));
    assertThat(retry.retryFromSeqNo()).isEqualTo(1);

    RecordBatch original = prepareRecord(2, "{}");
    detector.addPreparedRecord(original);

    assertThat(detector.findOriginal(retry).bytes()).isEqualTo(original.bytes());
    var successor = new RetryDetector(view, 1, retriedRequests);
    assertThat(successor.isOvertakenByRetry(createWrite(ShardWrite.FIRST_ATTEMPT))).isTrue();
    assertThat(successor.findOriginal(retry)).isNull();
    index.apply(original);
    assertThat(successor.findOriginal(retry).bytes()).isEqualTo(original.bytes());
    assertThat(new RetryDetector(view, 2, retriedRequests).findOriginal(retry)).isNull();
  }

  private RecordBatch prepareRecord(long requestNumber, String source) throws IOException {
    view.openWriter(1, 1);
    WriterTask task =
        (writer, info) ->
            writer.prepare(new RequestId(1, requestNumber), createItems(source), info);
    return ((ShardWriter.Prepared) view.runTask(task, INDEX)).record();
  }

  private static ShardWrite createWrite(long retryFromSeqNo) {
    return new ShardWrite(SHARD, 1, new RequestId(1, 2), retryFromSeqNo, createItems("{}"));
  }

  private static List<WriteItem> createItems(String source) {
    return List.of(
        new WriteItem(
            WriteItem.Type.INDEX, "1", -1, -1, source.getBytes(UTF_8), 0, source.length()));
  }
}
