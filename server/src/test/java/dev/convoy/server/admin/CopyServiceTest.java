package dev.convoy.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.model.Branch;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CopyRequest;
import dev.convoy.model.proto.CopyResponse;
import dev.convoy.server.ScriptedMetadata;
import dev.convoy.server.copy.ShardService;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyServiceTest {
  private static final ShardId SHARD_ID = new ShardId(1, 0);

  @Test
  void copyThatHasReachedTheEndWithOtherRecordsIsNotRefreshed(@TempDir Path directory)
      throws IOException {
    try (ShardIndex index = ShardEngine.open(directory, SHARD_ID)) {
      Map<String, Object> copyResults =
          Map.of(
              "getIndex",
              index,
              "getState",
              ShardService.State.STARTED,
              "refresh",
              CompletableFuture.completedFuture(null),
              "getStalenessNanos",
              0L,
              "getKnownCommittedEnd",
              0L,
              "isActivePrimary",
              false);
      var copy = createStub(ShardService.LocalCopy.class, copyResults);
      var service =
          new CopyService(
              new ScriptedMetadata(),
              createStub(ShardService.class, Map.of("findCopy", copy)),
              Runnable::run);

      assertThat(refreshCopy(service, HighWaterMarks.EMPTY)).isEmpty();
      assertThat(refreshCopy(service, HighWaterMarks.EMPTY.raise(new Branch(2, 1), 5)))
          .contains("forked log");
    }
  }

  /** Returns the copy's error. */
  private static String refreshCopy(CopyService service, HighWaterMarks marks) throws IOException {
    CopyRequest.Builder request =
        CopyRequest.newBuilder().setOperation(CopyRequest.Operation.WAIT_UNTIL_APPLIED);
    request
        .addTargetsBuilder()
        .setKey(SHARD_ID.toKey())
        .setMarks(ByteString.copyFrom(marks.toBytes()));
    return CopyResponse.parseFrom(service.handle(null, request.build().toByteArray()).join())
        .getCopies(0)
        .getError();
  }

  private static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethod) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> resultsByMethod.get(method.getName())));
  }
}
