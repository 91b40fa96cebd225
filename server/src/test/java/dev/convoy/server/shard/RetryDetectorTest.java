package dev.convoy.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.server.copy.ShardWrite;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RetryDetectorTest {
  private static final ShardId SHARD = new ShardId(1, 0);
  private static final RequestId REQUEST = new RequestId(3, 7);
  private static final ShardWrite FIRST_ATTEMPT =
      new ShardWrite(SHARD, 1, REQUEST, ShardWrite.FIRST_ATTEMPT, List.of());
  private static final ShardWrite RETRY = new ShardWrite(SHARD, 1, REQUEST, 0, List.of());

  @Test
  void successorRemembersRetriesButNotUnloggedRecords(@TempDir Path directory) throws IOException {
    try (ShardIndex index = ShardEngine.open(directory, SHARD)) {
      var retriedRequests = new LinkedHashSet<RequestId>();
      var detector = new RetryDetector(index, retriedRequests);
      RecordBatch record = RecordBatch.ofRecord(0, 1, 1, 1, REQUEST, new ByteWriter(0));
      detector.addPreparedRecord(record);
      assertThat(detector.isOvertakenByRetry(FIRST_ATTEMPT)).isFalse();
      assertThat(detector.findOriginal(RETRY, 1)).isSameAs(record);

      RetryDetector successor = new RetryDetector(index, retriedRequests);

      assertThat(successor.isOvertakenByRetry(FIRST_ATTEMPT)).isTrue();
      assertThat(successor.findOriginal(RETRY, 1)).isNull();
    }
  }
}
