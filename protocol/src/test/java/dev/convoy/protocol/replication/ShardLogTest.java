package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardLogTest {
  @Test
  void deliversAReplayedLogInBoundedBatches() {
    var recovered = new RecoveredCopy(new ShardId(1, 0), 1, 0, 0);
    var body = new ByteWriter(0);
    body.writeByteArray(new byte[1000]);
    for (int seqNo = 0; seqNo <= 1000; seqNo++) {
      recovered.replayAppend(
          RecordBatch.ofRecord(seqNo, 1, 1, 1, new RequestId(1, seqNo), body), seqNo);
    }
    List<RecordBatch> applied = new ArrayList<>();
    InvocationHandler recordApply =
        (_, method, arguments) -> {
          assertThat(method.getName()).isEqualTo("apply");
          return applied.add((RecordBatch) arguments[0]);
        };

    var log =
        new ShardLog(
            recovered,
            0,
            createProxy(CopyHost.class, recordApply),
            new LogWriter(createProxy(ReplicationHost.class, recordApply)));

    assertThat(applied).allMatch(batch -> batch.bytes().length < 2 * ShardLog.MAX_DELIVERY_BYTES);
    assertThat(RecordBatch.concatenate(applied).bytes())
        .isEqualTo(log.getWindow().read(0, 1000, Integer.MAX_VALUE).bytes());
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
