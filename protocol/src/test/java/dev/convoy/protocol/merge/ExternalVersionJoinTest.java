package dev.convoy.protocol.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.convoy.model.Branch;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.Origin;
import dev.convoy.model.ShardId;
import dev.convoy.model.SourceObject;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.merge.FieldPath;
import dev.convoy.model.merge.OperationSet;
import dev.convoy.model.merge.RecordedOperation;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Joins of equal versions, and of writes with and without a version. */
class ExternalVersionJoinTest {
  private static final ShardId SHARD_ID = new ShardId(1, 0);

  @ParameterizedTest
  @CsvSource({"6,false,1", "6,true,1", "7,false,1", "7,true,2", "8,false,2"})
  void laterLeaderWinsOnlyWithAVersionThatTheEarlierWouldAccept(
      long version, boolean allowsEqual, int expectedEpoch) {
    DocumentRecord earlier = createPut(1, new ExternalVersion(7, false));
    DocumentRecord later = createPut(2, new ExternalVersion(version, allowsEqual));
    DocumentRecord joined = joinBothWays(earlier, later);

    assertThat(joined.source().toStringUtf8()).isEqualTo("{\"epoch\":%d}".formatted(expectedEpoch));
    assertThat(joined.version()).isEqualTo(Math.max(7, version));
    assertThat(findConflict(earlier, joined)).isNull();
    assertThat(findConflict(later, joined)).isNull();
  }

  @Test
  void updateOfAVoidedPutAppliesToTheHigherVersion() {
    DocumentRecord updated = createUpdatedPut();

    assertThat(
            joinBothWays(createPut(1, new ExternalVersion(7, false)), updated)
                .source()
                .toStringUtf8())
        .isEqualTo("{\"epoch\":1,\"note\":1}");
  }

  @Test
  void voidedPutStaysVoidWhenItIsJoinedAgainAfterAPutWithoutAVersion() {
    DocumentOrigins origins = DocumentOrigins.NONE.applyPut(createOrigin(1, 1), EventVersion.NONE);
    var replaced = new DocumentRecord("id", origins, 8, ByteString.copyFromUtf8("{}"));

    assertThat(joinBothWays(replaced, createUpdatedPut()).source().toStringUtf8())
        .isEqualTo("{\"note\":1}");
  }

  @Test
  void laterPutWithoutAVersionWinsAndLeavesAConflict() {
    DocumentRecord versioned = createPut(1, new ExternalVersion(7, false));
    var plain =
        new DocumentRecord(
            "id",
            DocumentOrigins.NONE.applyPut(createOrigin(2, 0), EventVersion.NONE),
            1,
            ByteString.copyFromUtf8("{}"));
    DocumentRecord joined = joinBothWays(versioned, plain);

    assertThat(joined.source()).isEqualTo(plain.source());
    assertThat(joined.accepts(new ExternalVersion(7, false))).isFalse();
    assertThat(findConflict(versioned, joined)).isNotNull();
  }

  @Test
  void deleteByALeaderThatLackedTheDocumentRefusesItsRedeliveryWithAnEqualVersion() {
    var version = new ExternalVersion(7, true);
    DocumentOrigins deleted = DocumentOrigins.NONE.applyDelete(createOrigin(2, 0));
    var tombstone = new DocumentRecord("id", deleted, 1, ByteString.EMPTY);
    var redelivered =
        new DocumentRecord(
            "id",
            deleted.applyVersioned(createOrigin(2, 1), true, version),
            7,
            ByteString.copyFromUtf8("{}"));

    assertThat(joinBothWays(createPut(1, version), tombstone).accepts(version)).isFalse();
    assertThat(joinBothWays(createPut(1, version), redelivered).isLive()).isFalse();
  }

  @Test
  void displacedVersionIsOfferedWhateverTheMarks() {
    Origin delete = createOrigin(2, 0);
    var tombstone =
        new DocumentRecord("id", DocumentOrigins.NONE.applyDelete(delete), 1, ByteString.EMPTY);
    HighWaterMarks marks = HighWaterMarks.EMPTY.raise(delete.branch(), 1);

    DocumentRecord joined = joinBothWays(createPut(1, new ExternalVersion(7, false)), tombstone);

    assertThat(TailExport.isCovered(tombstone.origins(), marks)).isTrue();
    assertThat(TailExport.isCovered(joined.origins(), marks)).isFalse();
  }

  @Test
  void refusalOfAReorderedPutExposesTheValuesThatItReplaced() {
    var version = new ExternalVersion(5, false);
    ByteString userSource = ByteString.copyFromUtf8("{\"user\":1}");
    var user =
        new DocumentRecord(
            "id",
            DocumentOrigins.NONE.applyPut(createOrigin(1, 0), EventVersion.NONE),
            1,
            userSource);
    DocumentRecord stored =
        new DocumentRecord(
                "id",
                user.origins().applyVersioned(createOrigin(1, 1), true, version),
                5,
                ByteString.copyFromUtf8("{}"))
            .withOperations(
                user.listOperations()
                    .appendOperation(
                        RecordedOperation.createExternal(createOrigin(1, 1), true, version),
                        user::source));
    DocumentRecord reordered =
        stored.withOrigins(stored.origins().applyVersioned(createOrigin(3, 0), true, version));

    DocumentRecord joined = joinBothWays(reordered, createPut(2, new ExternalVersion(10, false)));

    DocumentRecord unmoved = VersionJoin.findUnmovedVersion(stored, reordered, joined);
    assertThat(findConflict(unmoved, joined).source()).isEqualTo(userSource);
  }

  @Test
  void erasedValuesKeepThePutThatReplacedThemInEffect() {
    var version = new ExternalVersion(5, false);
    OperationSet operations =
        new OperationSet(
            List.of(
                RecordedOperation.createInternal(
                    createOrigin(2, 0), RecordedOperation.Kind.PUT, 1, List.of()),
                RecordedOperation.createExternal(createOrigin(2, 1), true, version)));
    DocumentRecord later =
        new DocumentRecord(
            "id",
            DocumentOrigins.NONE.applyVersioned(createOrigin(2, 1), true, version),
            5,
            ByteString.copyFromUtf8("{}"),
            operations);
    DocumentRecord earlier = createPut(1, new ExternalVersion(10, false));

    DocumentRecord joined = VersionJoin.joinRecords(later, earlier);

    assertThat(joined.source()).isEqualTo(later.source());
    assertThat(findConflict(earlier, joined)).isNotNull();
  }

  @Test
  void repeatedJoinSkipsATombstoneWithTheVersionOfTheTargetsPut() {
    Origin erased = createOrigin(1, 0);
    var tombstone =
        new DocumentRecord("id", DocumentOrigins.NONE.applyDelete(erased), 5, ByteString.EMPTY);
    DocumentRecord target = createPut(2, new ExternalVersion(5, false));

    assertThat(HiddenIndexErasure.mayBeErased(tombstone, target, HighWaterMarks.EMPTY)).isFalse();
    assertThat(
            HiddenIndexErasure.mayBeErased(
                tombstone, target, HighWaterMarks.EMPTY.raise(erased.branch(), 1)))
        .isTrue();
  }

  private static DocumentRecord joinBothWays(DocumentRecord first, DocumentRecord second) {
    DocumentRecord joined = VersionJoin.joinRecords(first, second);
    assertThat(VersionJoin.joinRecords(second, first)).isEqualTo(joined);
    assertThat(VersionJoin.joinRecords(joined, first)).isEqualTo(joined);
    assertThat(VersionJoin.joinRecords(joined, second)).isEqualTo(joined);
    assertThat(DocumentRecord.fromMessage(joined.toMessage())).isEqualTo(joined);
    return joined;
  }

  private static Conflict findConflict(DocumentRecord side, DocumentRecord joined) {
    return RecordJoin.findConflict(SHARD_ID, side, joined, HighWaterMarks.EMPTY);
  }

  private static DocumentRecord createPut(int epoch, ExternalVersion version) {
    return new DocumentRecord(
        "id",
        DocumentOrigins.NONE.applyVersioned(createOrigin(epoch, 0), true, version),
        version.value(),
        ByteString.copyFromUtf8("{\"epoch\":%d}".formatted(epoch)));
  }

  /** Returns a put of version 5 in epoch 2, with an update. */
  private static DocumentRecord createUpdatedPut() {
    String patch = "{\"note\":1}";
    DocumentOrigins origins =
        createPut(2, new ExternalVersion(5, false))
            .origins()
            .applyUpdate(
                createOrigin(2, 1),
                FieldPath.listPaths(SourceObject.parse(patch.getBytes(StandardCharsets.UTF_8))));
    return new DocumentRecord(
        "id", origins, 6, ByteString.copyFromUtf8("{\"epoch\":2,\"note\":1}"));
  }

  private static Origin createOrigin(int epoch, long seqNo) {
    return new Origin(new Branch(epoch, 1), seqNo);
  }
}
