import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.http.HttpHost;
import org.opensearch.action.admin.cluster.health.ClusterHealthRequest;
import org.opensearch.action.admin.indices.delete.DeleteIndexRequest;
import org.opensearch.action.admin.indices.refresh.RefreshRequest;
import org.opensearch.action.bulk.BulkRequest;
import org.opensearch.action.delete.DeleteRequest;
import org.opensearch.action.get.GetRequest;
import org.opensearch.action.get.MultiGetRequest;
import org.opensearch.action.index.IndexRequest;
import org.opensearch.action.search.ClearScrollRequest;
import org.opensearch.action.search.MultiSearchRequest;
import org.opensearch.action.search.SearchRequest;
import org.opensearch.action.search.SearchScrollRequest;
import org.opensearch.action.update.UpdateRequest;
import org.opensearch.client.RequestOptions;
import org.opensearch.client.RestClient;
import org.opensearch.client.RestHighLevelClient;
import org.opensearch.client.core.CountRequest;
import org.opensearch.client.indices.CreateIndexRequest;
import org.opensearch.client.indices.GetIndexRequest;
import org.opensearch.client.indices.GetMappingsRequest;
import org.opensearch.index.query.QueryBuilders;
import org.opensearch.index.reindex.DeleteByQueryRequest;
import org.opensearch.search.aggregations.AggregationBuilders;
import org.opensearch.search.aggregations.bucket.terms.Terms;
import org.opensearch.search.builder.SearchSourceBuilder;

/**
 * Arguments: URL INDEX. Leaves 20 documents in INDEX. ClientCompatibilityTest also runs it with the
 * package names of the Elasticsearch client.
 */
class ExerciseClient {
  private static final RequestOptions OPTIONS = RequestOptions.DEFAULT;

  public static void main(String[] arguments) throws Exception {
    try (var client = new RestHighLevelClient(RestClient.builder(HttpHost.create(arguments[0])))) {
      String index = arguments[1];
      checkEqual(true, client.ping(OPTIONS));
      checkEqual(true, client.info(OPTIONS).getVersion().getNumber() != null);
      checkEqual(
          1, client.cluster().health(new ClusterHealthRequest(), OPTIONS).getNumberOfNodes());
      manageIndices(client, index);
      writeDocuments(client, index);
      readDocuments(client, index);
      var deletion =
          new DeleteByQueryRequest(index).setQuery(QueryBuilders.termQuery("depot", "Oslo"));
      checkEqual(5L, client.deleteByQuery(deletion, OPTIONS).getDeleted());
      ExerciseAdministration.checkEndpoints(client, index);
    }
  }

  private static void manageIndices(RestHighLevelClient client, String index) throws Exception {
    Map<String, Object> mapping = Map.of("properties", Map.of("depot", Map.of("type", "keyword")));
    client.indices().create(new CreateIndexRequest(index).mapping(mapping), OPTIONS);
    client.indices().create(new CreateIndexRequest(index + "-unused"), OPTIONS);
    client.indices().delete(new DeleteIndexRequest(index + "-unused"), OPTIONS);
    checkEqual(true, client.indices().exists(new GetIndexRequest(index), OPTIONS));
    checkEqual(false, client.indices().exists(new GetIndexRequest(index + "-unused"), OPTIONS));
    checkEqual(1, client.indices().get(new GetIndexRequest(index), OPTIONS).getIndices().length);
    var mappings = client.indices().getMapping(new GetMappingsRequest().indices(index), OPTIONS);
    checkEqual(mapping, mappings.mappings().get(index).sourceAsMap());
  }

  private static void writeDocuments(RestHighLevelClient client, String index) throws Exception {
    var bulk = new BulkRequest();
    for (int id = 0; id < 25; id++) {
      bulk.add(new IndexRequest(index).id("" + id).source("depot", id < 5 ? "Oslo" : "Bergen"));
    }
    bulk.add(new IndexRequest(index).id("0").create(true).source("depot", "Oslo"));
    var items = client.bulk(bulk, OPTIONS).getItems();
    checkEqual(201, items[0].status().getStatus());
    checkEqual(409, items[25].status().getStatus());

    var created =
        client.index(new IndexRequest(index).id("a").create(true).source("speed", 1), OPTIONS);
    var update = new UpdateRequest(index, "a").doc("speed", 2).setIfSeqNo(created.getSeqNo());
    checkEqual(
        2L, client.update(update.setIfPrimaryTerm(created.getPrimaryTerm()), OPTIONS).getVersion());
    var repeated = client.bulk(new BulkRequest().add(update), OPTIONS).getItems()[0];
    checkEqual(409, repeated.status().getStatus());
    checkEqual(Map.of("speed", 2), client.get(new GetRequest(index, "a"), OPTIONS).getSource());
    checkEqual(200, client.delete(new DeleteRequest(index, "a"), OPTIONS).status().getStatus());
    client.indices().refresh(new RefreshRequest(index), OPTIONS);
  }

  private static void readDocuments(RestHighLevelClient client, String index) throws Exception {
    var documents =
        client.mget(new MultiGetRequest().add(index, "1").add(index, "a"), OPTIONS).getResponses();
    checkEqual(
        List.of(true, false),
        List.of(documents[0].getResponse().isExists(), documents[1].getResponse().isExists()));
    checkEqual(25L, client.count(new CountRequest(index), OPTIONS).getCount());

    var source =
        new SearchSourceBuilder()
            .query(QueryBuilders.boolQuery().must(QueryBuilders.matchQuery("depot", "Oslo")))
            .aggregation(AggregationBuilders.terms("depots").field("depot"));
    var search = new SearchRequest(index).source(source);
    Terms depots = client.search(search, OPTIONS).getAggregations().get("depots");
    checkEqual(5L, depots.getBucketByKey("Oslo").getDocCount());
    var responses = client.msearch(new MultiSearchRequest().add(search), OPTIONS).getResponses();
    checkEqual(5, responses[0].getResponse().getHits().getHits().length);

    var page =
        client.search(
            new SearchRequest(index).source(new SearchSourceBuilder().size(20)).scroll("1m"),
            OPTIONS);
    page = client.scroll(new SearchScrollRequest(page.getScrollId()).scroll("1m"), OPTIONS);
    checkEqual(5, page.getHits().getHits().length);
    var release = new ClearScrollRequest();
    release.addScrollId(page.getScrollId());
    checkEqual(true, client.clearScroll(release, OPTIONS).isSucceeded());
  }

  private static void checkEqual(Object expected, Object actual) {
    if (!Objects.equals(expected, actual)) {
      throw new AssertionError("expected " + expected + " but was " + actual);
    }
  }
}
