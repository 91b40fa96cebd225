package dev.convoy.server.api.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Branch;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.server.api.read.ReadCluster.Response;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The deletes that {@code _delete_by_query} sends for five documents, newest first. */
final class DeleteByQueryTest extends ReadClusterTestCase {
  private static final String ALL = "'query':{'match_all':{}}";

  private final List<BulkItem> deletes = new CopyOnWriteArrayList<>();
  private final Set<String> changedIds = new HashSet<>();
  private boolean isIndexMissing;
  private String overloadedId = "";
  private boolean failsWholeBatch;

  @BeforeEach
  void writeDocuments() throws IOException {
    for (int number = 1; number < 5; number++) {
      cluster.indexDocument(1, "d" + number, 2L * number, ReadCluster.DATA_NODES);
    }
    cluster.registerDeleteByQuery(
        "a",
        (items, _, _) -> {
          items.forEach(this::completeDelete);
          return CompletableFuture.completedFuture(new CheckpointToken(1, Map.of()));
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          max_docs=1           | 'max_docs':null       | 200 | 1
          max_docs=2           | 'max_docs':2          | 200 | 2
          max_docs=1           | 'max_docs':4          | 400 | 0
          q=value:2            | 'max_docs':null       | 400 | 0
          default_operator=AND | 'max_docs':null       | 400 | 0
          conflicts=abort      | 'conflicts':'proceed' | 409 | 2
          conflicts=proceed    | 'conflicts':null      | 200 | 4
          """)
  void noParameterIsIgnored(String parameter, String option, int status, int deletedCount) {
    changedIds.add("d2");

    assertThat(delete("scroll_size=1&" + parameter, ALL + "," + option).status()).isEqualTo(status);
    assertThat(deletes).hasSize(deletedCount);
  }

  @ParameterizedTest
  @CsvSource({"d4,false,429,0", "d2,false,503,2", "d4,true,429,0", "d2,true,503,2"})
  void statusDeniesNoDeletion(String id, boolean failsBatch, int status, int deletedCount) {
    overloadedId = id;
    failsWholeBatch = failsBatch;

    assertThat(delete("scroll_size=1", ALL).status()).isEqualTo(status);
    assertThat(deletes).hasSize(deletedCount);
  }

  @Test
  void maxDocsIsReachedAfterAConflict() {
    changedIds.add("d4");

    assertThat(delete("conflicts=proceed&max_docs=2", ALL).status()).isEqualTo(200);
    assertThat(deletes).map(item -> item.getWrite().id()).containsExactly("d3", "d2");
  }

  @Test
  void eachDeleteNamesThePinnedIndex() {
    assertThat(delete("scroll_size=2", ALL).status()).isEqualTo(200);
    assertThat(deletes).hasSize(5).map(BulkItem::getIndexUuid).containsOnly(1L);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void deletesWaitForATailUnlessTheRequestAllowsIncomplete(boolean isAllowed) {
    assertThat(delete("allow_incomplete=" + isAllowed, ALL).status()).isEqualTo(200);
    assertThat(deletes).map(item -> item.getWrite().allowsIncomplete()).containsOnly(isAllowed);
  }

  @ParameterizedTest
  @CsvSource({"false,200,5", "true,503,0"})
  void missingIndexCountsAsDeletedOnlyOnACompleteLeader(
      boolean allowsIncomplete, int status, int deletedCount) {
    isIndexMissing = true;

    Response response = delete("allow_incomplete=" + allowsIncomplete, ALL);

    assertThat(response.status()).isEqualTo(status);
    assertThat(response.body().required("deleted").asInt()).isEqualTo(deletedCount);
  }

  @Test
  void tokenNamesTheLeaderThatAcknowledgedEarlierDeletions() {
    ClusterInfo.Builder info = cluster.metadata.getState().cluster().toBuilder();
    info.getLeadershipBuilder()
        .setLineage("lineage")
        .setCompletionId(1)
        .setBaseIncarnation(1L << 40);
    cluster.metadata.applyDelta(MetadataDelta.newBuilder().setCluster(info));

    String token = delete("", "'query':{'match_none':{}}").body().path("_checkpoint").asString();

    assertThat(CheckpointToken.parse(token).marks().values())
        .containsExactly(HighWaterMarks.EMPTY.raise(new Branch(info.getEpoch(), 1L << 40), 1));
  }

  @Test
  void excludedAliasIsSpared() {
    var alias = Resource.newBuilder().setKind(Resource.Kind.ALIAS).setName("current");
    cluster.metadata.applyDelta(
        MetadataDelta.newBuilder().addResources(alias.setJson("[\"events\"]")));
    String query = "'query':{'bool':{'must_not':{'term':{'_index':'current'}}}}";

    assertThat(delete("", query).status()).isEqualTo(200);
    assertThat(deletes).isEmpty();
  }

  private void completeDelete(BulkItem item) {
    if (overloadedId.equals(item.getWrite().id())) {
      ConvoyException error = ConvoyException.overloaded("the queue is full");
      if (failsWholeBatch) {
        throw error;
      }
      item.fail(error);
    } else if (isIndexMissing) {
      item.fail(ConvoyException.indexNotFound(item.getTarget()));
    } else if (changedIds.contains(item.getWrite().id())) {
      item.fail(new ConvoyException(ErrorCode.VERSION_CONFLICT, "changed"));
    } else {
      item.complete(new WriteResult.Success(WriteResult.Outcome.DELETED, 1, 1, 0, 2), null);
      deletes.add(item);
    }
  }

  private Response delete(String parameters, String properties) {
    return cluster.sendRequest(
        "a",
        "POST /events/_delete_by_query?max_staleness=1h&" + parameters,
        "{" + properties + "}");
  }
}
