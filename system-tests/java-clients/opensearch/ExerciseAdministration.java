import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.opensearch.action.admin.cluster.health.ClusterHealthRequest;
import org.opensearch.action.admin.cluster.node.tasks.list.ListTasksRequest;
import org.opensearch.action.admin.cluster.repositories.cleanup.CleanupRepositoryRequest;
import org.opensearch.action.admin.cluster.repositories.delete.DeleteRepositoryRequest;
import org.opensearch.action.admin.cluster.repositories.get.GetRepositoriesRequest;
import org.opensearch.action.admin.cluster.repositories.put.PutRepositoryRequest;
import org.opensearch.action.admin.cluster.settings.ClusterGetSettingsRequest;
import org.opensearch.action.admin.cluster.settings.ClusterUpdateSettingsRequest;
import org.opensearch.action.admin.cluster.snapshots.create.CreateSnapshotRequest;
import org.opensearch.action.admin.cluster.snapshots.delete.DeleteSnapshotRequest;
import org.opensearch.action.admin.cluster.snapshots.get.GetSnapshotsRequest;
import org.opensearch.action.admin.cluster.snapshots.restore.RestoreSnapshotRequest;
import org.opensearch.action.admin.cluster.snapshots.status.SnapshotsStatusRequest;
import org.opensearch.action.admin.indices.alias.Alias;
import org.opensearch.action.admin.indices.alias.IndicesAliasesRequest;
import org.opensearch.action.admin.indices.alias.IndicesAliasesRequest.AliasActions;
import org.opensearch.action.admin.indices.alias.get.GetAliasesRequest;
import org.opensearch.action.admin.indices.flush.FlushRequest;
import org.opensearch.action.admin.indices.forcemerge.ForceMergeRequest;
import org.opensearch.action.admin.indices.settings.get.GetSettingsRequest;
import org.opensearch.action.admin.indices.settings.put.UpdateSettingsRequest;
import org.opensearch.action.fieldcaps.FieldCapabilitiesRequest;
import org.opensearch.action.get.GetRequest;
import org.opensearch.action.search.SearchRequest;
import org.opensearch.action.support.WriteRequest.RefreshPolicy;
import org.opensearch.action.update.UpdateRequest;
import org.opensearch.client.RequestOptions;
import org.opensearch.client.RestHighLevelClient;
import org.opensearch.client.core.GetSourceRequest;
import org.opensearch.client.indices.ComponentTemplatesExistRequest;
import org.opensearch.client.indices.CreateDataStreamRequest;
import org.opensearch.client.indices.CreateIndexRequest;
import org.opensearch.client.indices.DeleteAliasRequest;
import org.opensearch.client.indices.DeleteComponentTemplateRequest;
import org.opensearch.client.indices.DeleteComposableIndexTemplateRequest;
import org.opensearch.client.indices.DeleteDataStreamRequest;
import org.opensearch.client.indices.GetComponentTemplatesRequest;
import org.opensearch.client.indices.GetComposableIndexTemplateRequest;
import org.opensearch.client.indices.GetDataStreamRequest;
import org.opensearch.client.indices.GetIndexRequest;
import org.opensearch.client.indices.PutComponentTemplateRequest;
import org.opensearch.client.indices.PutComposableIndexTemplateRequest;
import org.opensearch.client.indices.PutMappingRequest;
import org.opensearch.client.indices.rollover.RolloverRequest;
import org.opensearch.cluster.metadata.AliasMetadata;
import org.opensearch.cluster.metadata.ComponentTemplate;
import org.opensearch.cluster.metadata.ComposableIndexTemplate;
import org.opensearch.cluster.metadata.Template;
import org.opensearch.common.compress.CompressedXContent;
import org.opensearch.common.settings.Settings;
import org.opensearch.search.builder.SearchSourceBuilder;
import org.opensearch.search.slice.SliceBuilder;
import org.opensearch.search.sort.SortBuilders;

/** The calls beyond those of ExerciseClient that both high-level clients have. */
class ExerciseAdministration {
  static final RequestOptions OPTIONS = RequestOptions.DEFAULT;
  private static final List<String> failures = new ArrayList<>();

  static void checkEndpoints(RestHighLevelClient client, String name) throws Exception {
    checkIndex(client, name + "-depots");
    checkStream(client, name + "-stream");
    checkCluster(client);
    checkSnapshots(client, name + "-depots");
    ExerciseExtensions.checkEndpoints(client, name + "-depots");
    if (!failures.isEmpty()) {
      throw new AssertionError(String.join("\n", failures));
    }
  }

  /** Records a call that throws or returns false, so that one run reports every failure. */
  static void check(String label, Callable<Boolean> call) {
    try {
      if (!call.call()) {
        failures.add(label + ": unexpected result");
      }
    } catch (Exception | AssertionError failure) {
      StringBuilder causes = new StringBuilder(label);
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        causes.append(": ").append(cause);
      }
      failures.add(causes.toString());
    }
  }

  private static void checkIndex(RestHighLevelClient client, String index) {
    var indices = client.indices();
    String alias = index + "-alias";
    Map<String, Object> mapping =
        Map.of("properties", Map.of("location", Map.of("type", "geo_point")));
    check(
        "create",
        () ->
            indices
                .create(
                    new CreateIndexRequest(index)
                        .alias(new Alias(alias).writeIndex(true).isHidden(false)),
                    OPTIONS)
                .isAcknowledged());
    check(
        "putMapping",
        () ->
            indices
                .putMapping(new PutMappingRequest(index).source(mapping), OPTIONS)
                .isAcknowledged());
    var upsert = new UpdateRequest(index, "1").doc("location", "60,10").docAsUpsert(true);
    check(
        "docAsUpsert",
        () ->
            client
                    .update(upsert.setRefreshPolicy(RefreshPolicy.IMMEDIATE), OPTIONS)
                    .status()
                    .getStatus()
                == 201);
    check(
        "exists", () -> client.exists(new GetRequest(index, "1").storedFields("_none_"), OPTIONS));
    check("existsSource", () -> client.existsSource(new GetSourceRequest(index, "1"), OPTIONS));
    check(
        "getSource",
        () ->
            client
                .getSource(new GetSourceRequest(index, "1"), OPTIONS)
                .getSource()
                .containsKey("location"));
    var byDistance =
        new SearchSourceBuilder().sort(SortBuilders.geoDistanceSort("location", 60, 10));
    check(
        "geoDistanceSort",
        () ->
            client
                    .search(new SearchRequest(index).source(byDistance), OPTIONS)
                    .getHits()
                    .getHits()
                    .length
                == 1);
    var slice = new SearchSourceBuilder().slice(new SliceBuilder(0, 2));
    check(
        "slice",
        () ->
            client
                    .search(new SearchRequest(index).source(slice).scroll("10s"), OPTIONS)
                    .getScrollId()
                != null);
    check(
        "fieldCaps",
        () ->
            client
                .fieldCaps(new FieldCapabilitiesRequest().indices(index).fields("*"), OPTIONS)
                .get()
                .containsKey("location"));
    check("flush", () -> indices.flush(new FlushRequest(index), OPTIONS).getFailedShards() == 0);
    check(
        "forcemerge",
        () -> indices.forcemerge(new ForceMergeRequest(index), OPTIONS).getFailedShards() == 0);
    check(
        "putSettings",
        () ->
            indices
                .putSettings(
                    new UpdateSettingsRequest(index)
                        .settings(Map.of("index.refresh_interval", "2s")),
                    OPTIONS)
                .isAcknowledged());
    check(
        "getSettings",
        () ->
            "2s"
                .equals(
                    indices
                        .getSettings(new GetSettingsRequest().indices(index), OPTIONS)
                        .getSetting(index, "index.refresh_interval")));
    check(
        "get",
        () -> indices.get(new GetIndexRequest(index), OPTIONS).getAliases().get(index).size() == 1);
    var addition = AliasActions.add().index(index).alias(alias + "-2").isHidden(false);
    check(
        "updateAliases",
        () ->
            indices
                .updateAliases(new IndicesAliasesRequest().addAliasAction(addition), OPTIONS)
                .isAcknowledged());
    check("existsAlias", () -> indices.existsAlias(new GetAliasesRequest(alias), OPTIONS));
    check(
        "getAlias",
        () ->
            indices
                    .getAlias(new GetAliasesRequest().indices(index), OPTIONS)
                    .getAliases()
                    .get(index)
                    .size()
                == 2);
    check(
        "getAlias of a missing name",
        () ->
            indices.getAlias(new GetAliasesRequest("absent"), OPTIONS).status().getStatus() == 404);
    var removal = AliasActions.remove().index(index).alias(alias + "-2");
    check(
        "remove action",
        () ->
            indices
                .updateAliases(new IndicesAliasesRequest().addAliasAction(removal), OPTIONS)
                .isAcknowledged());
    check(
        "deleteAlias",
        () -> indices.deleteAlias(new DeleteAliasRequest(index, alias), OPTIONS).isAcknowledged());
  }

  private static void checkStream(RestHighLevelClient client, String name) throws Exception {
    var indices = client.indices();
    var cluster = client.cluster();
    var content =
        new Template(
            Settings.builder().put("index.lifecycle.name", "_retention:30d").build(),
            new CompressedXContent("{\"properties\":{\"depot\":{\"type\":\"keyword\"}}}"),
            Map.of(
                name + "-alias", AliasMetadata.builder(name + "-alias").isHidden(false).build()));
    var component =
        new PutComponentTemplateRequest()
            .name(name)
            .componentTemplate(new ComponentTemplate(content, 1L, Map.of("owner", "depots")));
    check(
        "putComponentTemplate",
        () -> cluster.putComponentTemplate(component, OPTIONS).isAcknowledged());
    check(
        "existsComponentTemplate",
        () -> cluster.existsComponentTemplate(new ComponentTemplatesExistRequest(name), OPTIONS));
    check(
        "getComponentTemplate",
        () ->
            cluster
                .getComponentTemplate(new GetComponentTemplatesRequest(name), OPTIONS)
                .getComponentTemplates()
                .containsKey(name));
    var template =
        new ComposableIndexTemplate(
            List.of(name),
            null,
            List.of(name),
            1L,
            1L,
            null,
            new ComposableIndexTemplate.DataStreamTemplate());
    check(
        "putIndexTemplate",
        () ->
            indices
                .putIndexTemplate(
                    new PutComposableIndexTemplateRequest().name(name).indexTemplate(template),
                    OPTIONS)
                .isAcknowledged());
    check(
        "getIndexTemplate",
        () ->
            indices
                .getIndexTemplate(new GetComposableIndexTemplateRequest(name), OPTIONS)
                .getIndexTemplates()
                .containsKey(name));
    check(
        "createDataStream",
        () ->
            indices.createDataStream(new CreateDataStreamRequest(name), OPTIONS).isAcknowledged());
    check(
        "rollover",
        () -> indices.rollover(new RolloverRequest(name, null), OPTIONS).isRolledOver());
    check(
        "conditional rollover",
        () ->
            !indices
                .rollover(new RolloverRequest(name, null).addMaxIndexDocsCondition(9), OPTIONS)
                .isRolledOver());
    check(
        "getDataStream",
        () ->
            indices
                    .getDataStream(new GetDataStreamRequest(name), OPTIONS)
                    .getDataStreams()
                    .get(0)
                    .getIndices()
                    .size()
                == 2);
    check(
        "deleteDataStream",
        () ->
            indices.deleteDataStream(new DeleteDataStreamRequest(name), OPTIONS).isAcknowledged());
    check(
        "deleteIndexTemplate",
        () ->
            indices
                .deleteIndexTemplate(new DeleteComposableIndexTemplateRequest(name), OPTIONS)
                .isAcknowledged());
    check(
        "deleteComponentTemplate",
        () ->
            cluster
                .deleteComponentTemplate(new DeleteComponentTemplateRequest(name), OPTIONS)
                .isAcknowledged());
  }

  private static void checkCluster(RestHighLevelClient client) {
    var cluster = client.cluster();
    var health = new ClusterHealthRequest();
    health.level(ClusterHealthRequest.Level.INDICES);
    check("health", () -> !cluster.health(health, OPTIONS).getIndices().isEmpty());
    var settings =
        new ClusterUpdateSettingsRequest()
            .persistentSettings(Map.of("action.destructive_requires_name", true));
    check(
        "putSettings of the cluster",
        () -> cluster.putSettings(settings, OPTIONS).isAcknowledged());
    check(
        "getSettings of the cluster",
        () ->
            "true"
                .equals(
                    cluster
                        .getSettings(new ClusterGetSettingsRequest(), OPTIONS)
                        .getSetting("action.destructive_requires_name")));
    check(
        "tasks",
        () -> client.tasks().list(new ListTasksRequest(), OPTIONS).getNodeFailures().isEmpty());
  }

  private static void checkSnapshots(RestHighLevelClient client, String name) {
    var snapshots = client.snapshot();
    var repository =
        new PutRepositoryRequest(name)
            .type("s3")
            .settings(Map.of("bucket", "convoy", "base_path", name));
    check(
        "createRepository", () -> snapshots.createRepository(repository, OPTIONS).isAcknowledged());
    check(
        "deleteRepository",
        () ->
            snapshots
                .deleteRepository(new DeleteRepositoryRequest(name), OPTIONS)
                .isAcknowledged());
    check(
        "createRepository again",
        () -> snapshots.createRepository(repository, OPTIONS).isAcknowledged());
    check(
        "create snapshot",
        () ->
            snapshots
                .create(
                    new CreateSnapshotRequest(name, "first").indices(name).waitForCompletion(true),
                    OPTIONS)
                .getSnapshotInfo()
                .indices()
                .equals(List.of(name)));
    check(
        "getRepository",
        () ->
            snapshots
                    .getRepository(new GetRepositoriesRequest(new String[] {name}), OPTIONS)
                    .repositories()
                    .size()
                == 1);
    check(
        "get snapshots",
        () -> snapshots.get(new GetSnapshotsRequest(name), OPTIONS).getSnapshots().size() == 1);
    check(
        "get deleted indices",
        () -> !snapshots.get(new GetSnapshotsRequest("deleted"), OPTIONS).getSnapshots().isEmpty());
    check(
        "status",
        () ->
            snapshots
                    .status(new SnapshotsStatusRequest(name, new String[] {"first"}), OPTIONS)
                    .getSnapshots()
                    .get(0)
                    .getShardsStats()
                    .getDoneShards()
                == 1);
    var restore =
        new RestoreSnapshotRequest(name, "first")
            .indices(name)
            .renamePattern("(.+)")
            .renameReplacement("$1-restored")
            .waitForCompletion(true);
    check(
        "restore",
        () -> snapshots.restore(restore, OPTIONS).getRestoreInfo().successfulShards() == 1);
    check(
        "delete snapshot",
        () -> snapshots.delete(new DeleteSnapshotRequest(name, "first"), OPTIONS).isAcknowledged());
    check(
        "cleanupRepository",
        () ->
            snapshots.cleanupRepository(new CleanupRepositoryRequest(name), OPTIONS).result()
                != null);
    check(
        "start snapshot",
        () ->
            snapshots
                    .create(new CreateSnapshotRequest(name, "second").indices(name), OPTIONS)
                    .status()
                    .getStatus()
                == 202);
    check(
        "running snapshots",
        () -> {
          while (!snapshots
              .status(new SnapshotsStatusRequest(name), OPTIONS)
              .getSnapshots()
              .isEmpty()) {
            snapshots.get(new GetSnapshotsRequest(name), OPTIONS);
          }
          return true;
        });
  }
}
