import java.util.List;
import java.util.Map;
import org.elasticsearch.action.admin.indices.settings.put.UpdateSettingsRequest;
import org.elasticsearch.action.search.ClosePointInTimeRequest;
import org.elasticsearch.action.search.OpenPointInTimeRequest;
import org.elasticsearch.action.search.SearchRequest;
import org.elasticsearch.client.RestHighLevelClient;
import org.elasticsearch.client.ccr.CcrStatsRequest;
import org.elasticsearch.client.ccr.FollowStatsRequest;
import org.elasticsearch.client.ccr.GetAutoFollowPatternRequest;
import org.elasticsearch.client.indexlifecycle.DeleteAction;
import org.elasticsearch.client.indexlifecycle.DeleteLifecyclePolicyRequest;
import org.elasticsearch.client.indexlifecycle.ExplainLifecycleRequest;
import org.elasticsearch.client.indexlifecycle.GetLifecyclePolicyRequest;
import org.elasticsearch.client.indexlifecycle.LifecyclePolicy;
import org.elasticsearch.client.indexlifecycle.Phase;
import org.elasticsearch.client.indexlifecycle.PutLifecyclePolicyRequest;
import org.elasticsearch.client.slm.DeleteSnapshotLifecyclePolicyRequest;
import org.elasticsearch.client.slm.ExecuteSnapshotLifecyclePolicyRequest;
import org.elasticsearch.client.slm.GetSnapshotLifecyclePolicyRequest;
import org.elasticsearch.client.slm.PutSnapshotLifecyclePolicyRequest;
import org.elasticsearch.client.slm.SnapshotLifecyclePolicy;
import org.elasticsearch.client.slm.SnapshotRetentionConfiguration;
import org.elasticsearch.core.TimeValue;
import org.elasticsearch.search.builder.PointInTimeBuilder;
import org.elasticsearch.search.builder.SearchSourceBuilder;

/** The calls that only Elasticsearch's high-level client has. */
class ExerciseExtensions extends ExerciseAdministration {
  private static final TimeValue MONTH = TimeValue.timeValueDays(30);

  /** {@code name} is both an index and a repository. */
  static void checkEndpoints(RestHighLevelClient client, String name) {
    check(
        "point in time",
        () -> {
          String id =
              client
                  .openPointInTime(
                      new OpenPointInTimeRequest(name).keepAlive(TimeValue.timeValueMinutes(1)),
                      OPTIONS)
                  .getPointInTimeId();
          var search =
              new SearchRequest()
                  .source(new SearchSourceBuilder().pointInTimeBuilder(new PointInTimeBuilder(id)));
          return client.search(search, OPTIONS).getHits().getHits().length == 1
              && client.closePointInTime(new ClosePointInTimeRequest(id), OPTIONS).isSucceeded();
        });
    checkLifecycle(client, name);
    checkSnapshotPolicy(client, name);
    check(
        "getAutoFollowPattern",
        () ->
            client
                .ccr()
                .getAutoFollowPattern(new GetAutoFollowPatternRequest(), OPTIONS)
                .getPatterns()
                .isEmpty());
    check(
        "getCcrStats",
        () ->
            client
                .ccr()
                .getCcrStats(new CcrStatsRequest(), OPTIONS)
                .getIndicesFollowStats()
                .getShardFollowStats()
                .isEmpty());
    check(
        "getFollowStats",
        () ->
            client
                .ccr()
                .getFollowStats(new FollowStatsRequest(name), OPTIONS)
                .getIndicesFollowStats()
                .getShardFollowStats()
                .isEmpty());
  }

  private static void checkLifecycle(RestHighLevelClient client, String name) {
    var lifecycle = client.indexLifecycle();
    var phases = Map.of("delete", new Phase("delete", MONTH, Map.of("delete", new DeleteAction())));

    for (String policy : List.of(name, name + "-unused")) {
      check(
          "putLifecyclePolicy",
          () ->
              lifecycle
                  .putLifecyclePolicy(
                      new PutLifecyclePolicyRequest(new LifecyclePolicy(policy, phases)), OPTIONS)
                  .isAcknowledged());
    }
    check(
        "getLifecyclePolicy",
        () ->
            lifecycle
                .getLifecyclePolicy(new GetLifecyclePolicyRequest(name), OPTIONS)
                .getPolicies()
                .get(name)
                .getPolicy()
                .getPhases()
                .equals(phases));
    check(
        "deleteLifecyclePolicy",
        () ->
            lifecycle
                .deleteLifecyclePolicy(new DeleteLifecyclePolicyRequest(name + "-unused"), OPTIONS)
                .isAcknowledged());
    check(
        "set a policy",
        () ->
            client
                .indices()
                .putSettings(
                    new UpdateSettingsRequest(name).settings(Map.of("index.lifecycle.name", name)),
                    OPTIONS)
                .isAcknowledged());
    check(
        "explainLifecycle",
        () ->
            lifecycle
                .explainLifecycle(new ExplainLifecycleRequest(name + "*"), OPTIONS)
                .getIndexResponses()
                .get(name)
                .managedByILM());
  }

  private static void checkSnapshotPolicy(RestHighLevelClient client, String name) {
    var lifecycle = client.indexLifecycle();
    var policy =
        new SnapshotLifecyclePolicy(
            name,
            "yearly",
            "0 0 1 1 1 ?",
            name,
            Map.of("indices", name),
            new SnapshotRetentionConfiguration(MONTH, 1, 5));
    check(
        "putSnapshotLifecyclePolicy",
        () ->
            lifecycle
                .putSnapshotLifecyclePolicy(new PutSnapshotLifecyclePolicyRequest(policy), OPTIONS)
                .isAcknowledged());
    check(
        "executeSnapshotLifecyclePolicy",
        () ->
            lifecycle
                .executeSnapshotLifecyclePolicy(
                    new ExecuteSnapshotLifecyclePolicyRequest(name), OPTIONS)
                .getSnapshotName()
                .startsWith("yearly"));
    check(
        "getSnapshotLifecyclePolicy",
        () -> {
          while (lifecycle
                  .getSnapshotLifecyclePolicy(new GetSnapshotLifecyclePolicyRequest(name), OPTIONS)
                  .getPolicies()
                  .get(name)
                  .getLastSuccess()
              == null) {
            Thread.sleep(50);
          }
          return true;
        });
    check(
        "deleteSnapshotLifecyclePolicy",
        () ->
            lifecycle
                .deleteSnapshotLifecyclePolicy(
                    new DeleteSnapshotLifecyclePolicyRequest(name), OPTIONS)
                .isAcknowledged());
  }
}
