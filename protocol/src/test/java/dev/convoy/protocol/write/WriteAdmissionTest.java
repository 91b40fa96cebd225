package dev.convoy.protocol.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RequestId;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteErrors;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.TimeRangeSet;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.protocol.write.WriteAdmission.EarlierUpdate;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WriteAdmissionTest {
  private static final ShardId SHARD_ID = new ShardId(1, 0);
  private static final long STORED_MILLIS = 1_000;
  private static final long OTHER_MILLIS = 2_000;
  private static final WriteItem CREATE =
      new WriteItem(
          WriteItem.Type.CREATE,
          "a",
          WriteItem.UNCONDITIONAL,
          WriteItem.UNCONDITIONAL,
          new byte[0],
          0,
          0);

  /** Has an event of {@code version} for every id. */
  private record StoredEvent(long version) implements WriteAdmission.Documents {
    @Override
    public List<WriteAdmission.Document> findDocuments(List<String> ids, IndexInfo index) {
      return List.of(new WriteAdmission.Document(version, OptionalLong.of(STORED_MILLIS)));
    }

    @Override
    public TimeRangeSet findTimeRanges(List<WriteItem> items, IndexInfo index) {
      return TimeRangeSet.getDefaultInstance();
    }
  }

  @Test
  void createIsRefusedIfAnUpdateMayHaveChangedTheTimestampOfItsId() throws IOException {
    assertThat(getStatus(checkId(/* isLegacyIndex= */ true, 2, OTHER_MILLIS))).isEqualTo(400);
    assertThat(getStatus(checkId(/* isLegacyIndex= */ true, 2, STORED_MILLIS))).isEqualTo(409);
  }

  @Test
  void idIsReusableIfTheTimestampOfItsEventCannotHaveChanged() throws IOException {
    assertThat(checkId(/* isLegacyIndex= */ true, 1, OTHER_MILLIS))
        .isEqualTo(WriteErrors.ROLLED_OVER);
    assertThat(checkId(/* isLegacyIndex= */ false, 2, OTHER_MILLIS))
        .isEqualTo(WriteErrors.ROLLED_OVER);
  }

  @ParameterizedTest
  @EnumSource
  void onlyACreateThatHasAddedItsFieldsPrecedesTheRollover(EarlierUpdate earlierUpdate)
      throws IOException {
    var validation =
        (WriteAdmission.Validate)
            admitAfterRollover(/* isLegacyIndex= */ false, 1, CREATE, earlierUpdate);

    assertThat(RetryWindow.isClosedTo(validation.index(), CREATE))
        .isEqualTo(earlierUpdate != EarlierUpdate.OWN);
  }

  @Test
  void idCheckWaitsForACreateThatPrecedesTheRollover() throws IOException {
    WriteItem check = CREATE.toIdCheck(WriteItem.ANY_TIMESTAMP);

    assertThat(admitAfterRollover(/* isLegacyIndex= */ false, 1, check, EarlierUpdate.OTHER))
        .isEqualTo(new WriteAdmission.Refuse(new ShardWriteResponse.Retry(false)));
  }

  private static int getStatus(WriteResult result) {
    return ((WriteResult.Failure) result).error().getStatus();
  }

  private static WriteResult checkId(boolean isLegacyIndex, long version, long timestampMillis)
      throws IOException {
    var answer =
        (WriteAdmission.Answer)
            admitAfterRollover(
                isLegacyIndex, version, CREATE.toIdCheck(timestampMillis), EarlierUpdate.NONE);
    return answer.results().getFirst();
  }

  private static WriteAdmission.Decision admitAfterRollover(
      boolean isLegacyIndex, long version, WriteItem item, EarlierUpdate earlierUpdate)
      throws IOException {
    MetadataDelta.Builder snapshot = MetadataDelta.newBuilder();
    snapshot
        .addIndicesBuilder()
        .setUuid(SHARD_ID.indexUuid())
        .setStream("events")
        .setShardCount(1)
        .setRolledOverMillis(1)
        .setRolledOverRunningMillis(1)
        .setUsesLocalIncarnations(!isLegacyIndex);
    snapshot.addShardsBuilder().setKey(SHARD_ID.toKey()).setTerm(1);
    ClusterState state = ClusterState.EMPTY.apply(snapshot.build());
    var write =
        new ShardWrite(SHARD_ID, 1, RequestId.INTERNAL, ShardWrite.FIRST_ATTEMPT, List.of(item));
    var admission =
        new WriteAdmission(
            state, SHARD_ID, 1, new StoredEvent(version), new RequestLeases(1, () -> 0));
    return admission.admitWrite(state, write, earlierUpdate);
  }
}
