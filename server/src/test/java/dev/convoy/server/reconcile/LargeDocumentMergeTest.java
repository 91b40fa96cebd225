package dev.convoy.server.reconcile;

import static dev.convoy.model.WriteItem.Type.DELETE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.protocol.merge.TailExport;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each step of a merge is bounded by the size of sources, however small they are in the log. */
class LargeDocumentMergeTest extends ThreeRegionTestCase {
  private static final String SMALL_SOURCE = "{}";
  private static final String LARGE_SOURCE = "{'text':'" + "parcel ".repeat(40_000) + "'}";
  private static final int DOCUMENTS_PER_STEP = 4;
  private static final int MAX_STEP_BYTES = TailExport.PAGE_SOURCE_BYTES + LARGE_SOURCE.length();
  private static final List<String> IDS = IntStream.range(0, 10).mapToObj(i -> "id" + i).toList();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeVersionsOfEitherSideAreDisplacedInSteps(boolean areOwn) throws IOException {
    writeDocuments(home, 1, LARGE_SOURCE);
    writeDocuments(east, 2, SMALL_SOURCE);
    Region leader = areOwn ? home : east;
    leader.startEpoch(3);

    leader.importTail(areOwn ? east : home);

    assertThat(leader.maxStepBytes).isLessThan(MAX_STEP_BYTES);
    assertThat(leader.conflicts.values()).map(conflict -> conflict.documentId()).isEqualTo(IDS);
    for (String id : IDS) {
      assertThat(leader.findSource(id)).isEqualTo(SMALL_SOURCE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedImportFromAJoinerContinuesInsideARecord(boolean areOwnLarge) throws IOException {
    String offeredSource = areOwnLarge ? SMALL_SOURCE : LARGE_SOURCE;
    try (var joiner = new Region(directory, new ShardId(77, 0))) {
      writeDocuments(joiner, 1, offeredSource);
      writeDocuments(home, 2, areOwnLarge ? LARGE_SOURCE : SMALL_SOURCE);
      home.faultInjector =
          () -> {
            if (home.index.getAppliedEnd() > IDS.size()) {
              throw new IllegalStateException("interrupted after the first step");
            }
          };
      assertThatIllegalStateException()
          .isThrownBy(() -> home.importTail(joiner, /* isFromJoiner= */ true));
      String deletedId = IDS.get(DOCUMENTS_PER_STEP - 1);
      home.write(DELETE, deletedId, "");
      home.faultInjector = () -> {};

      home.importTail(joiner, /* isFromJoiner= */ true);

      assertThat(home.maxStepBytes).isLessThan(MAX_STEP_BYTES);
      for (String id : IDS) {
        assertThat(home.findSource(id)).isEqualTo(id.equals(deletedId) ? null : offeredSource);
      }
    }
  }

  @Test
  void lookupReturnsHashesAndOnlyARemovalWithAnotherHashIsAConflict() throws IOException {
    writeDocuments(home, 1, LARGE_SOURCE);

    RecordResponse page = home.answerRecordRequest(RecordRequest.newBuilder().addAllIds(IDS));

    assertThat(page.getRemainingIdCount()).isEqualTo(IDS.size() - DOCUMENTS_PER_STEP);
    assertThat(page.getSerializedSize()).isLessThan(1000);

    var _ =
        home.answerRecordRequest(
            RecordRequest.newBuilder()
                .addRemovals(page.getDocuments(0))
                .addRemovals(page.getDocuments(1).toBuilder().clearSource())
                .addRemovals(
                    page.getDocuments(2).toBuilder().setSource(ByteString.copyFromUtf8("other"))));

    assertThat(home.listConflicts()).containsExactly(IDS.get(2) + LARGE_SOURCE);
    for (String id : IDS.subList(0, 3)) {
      assertThat(home.findSource(id)).isNull();
    }
  }

  @Test
  void conflictSourceIsSplitBetweenCodePoints() {
    String source = "a" + Character.toString(0x1F4E6).repeat(2 << 20);

    List<String> parts = ConflictStream.splitSource(source);

    assertThat(parts).hasSize(2).noneMatch(part -> Character.isLowSurrogate(part.charAt(0)));
    assertThat(String.join("", parts)).isEqualTo(source);
  }

  private static void writeDocuments(Region region, long epoch, String source) {
    region.startEpoch(epoch);
    region.writeAll(INDEX, IDS, source);
  }
}
