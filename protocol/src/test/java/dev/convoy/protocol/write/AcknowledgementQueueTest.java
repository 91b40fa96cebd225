package dev.convoy.protocol.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class AcknowledgementQueueTest {
  private final List<ShardWriteResponse> responses = new ArrayList<>();
  private final AcknowledgementQueue queue = new AcknowledgementQueue(new LeasedHost());

  @Test
  void shortStallKeepsTheAnswers() {
    addEntry(createRecord());

    queue.onCommitStalled(Duration.ofSeconds(9));
    addEntry(null);
    assertThat(queue.isStalled()).isTrue();
    assertThat(responses).isEmpty();

    queue.acknowledgeUpTo(1);
    assertThat(queue.isStalled()).isFalse();
    assertThat(responses).hasSize(2).hasOnlyElementsOfType(ShardWriteResponse.Committed.class);
  }

  @Test
  void longStallAnswersOnceThatTheRecordMayBeLogged() {
    addEntry(createRecord());
    addEntry(null);

    queue.onCommitStalled(Duration.ofSeconds(10));
    queue.acknowledgeUpTo(1);

    assertThat(responses)
        .containsExactly(new ShardWriteResponse.Retry(true), new ShardWriteResponse.Retry(false));
  }

  private void addEntry(RecordBatch record) {
    queue.addEntry(
        new AcknowledgementQueue.Entry(
            record, new ShardWriteResponse.Committed(List.of(), 1, null), responses::add));
  }

  private static RecordBatch createRecord() {
    return RecordBatch.ofRecord(0, 1, 1, 1, new RequestId(1, 0), new ByteWriter(0));
  }

  private static final class LeasedHost implements AcknowledgementQueue.Host {
    @Override
    public boolean hasWriteLease() {
      return true;
    }

    @Override
    public void appendRecord(RecordBatch record) {}

    @Override
    public void confirmPrimary(Consumer<Boolean> callback) {
      callback.accept(true);
    }
  }
}
