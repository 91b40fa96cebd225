import java.util.List;
import org.opensearch.action.search.CreatePitRequest;
import org.opensearch.action.search.DeletePitRequest;
import org.opensearch.action.search.SearchRequest;
import org.opensearch.client.RestHighLevelClient;
import org.opensearch.common.unit.TimeValue;
import org.opensearch.search.builder.PointInTimeBuilder;
import org.opensearch.search.builder.SearchSourceBuilder;

/** The calls that only OpenSearch's high-level client has. */
class ExerciseExtensions extends ExerciseAdministration {
  static void checkEndpoints(RestHighLevelClient client, String index) {
    for (boolean allowsPartial : List.of(false, true)) {
      check(
          "point in time",
          () -> {
            String id =
                client
                    .createPit(
                        new CreatePitRequest(TimeValue.timeValueMinutes(1), allowsPartial, index),
                        OPTIONS)
                    .getId();
            var search =
                new SearchRequest()
                    .source(
                        new SearchSourceBuilder().pointInTimeBuilder(new PointInTimeBuilder(id)));
            return client.search(search, OPTIONS).getHits().getHits().length == 1
                && client
                    .deletePit(new DeletePitRequest(id), OPTIONS)
                    .getDeletePitResults()
                    .get(0)
                    .isSuccessful();
          });
    }
  }
}
