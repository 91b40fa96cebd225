import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.springframework.dao.DataAccessException;
import org.springframework.data.annotation.Id;
import org.springframework.data.annotation.Version;
import org.springframework.data.domain.PageRequest;
import org.springframework.data.domain.Sort;
import org.springframework.data.elasticsearch.annotations.Alias;
import org.springframework.data.elasticsearch.annotations.Document;
import org.springframework.data.elasticsearch.annotations.Field;
import org.springframework.data.elasticsearch.annotations.FieldType;
import org.springframework.data.elasticsearch.client.ClientConfiguration;
import org.springframework.data.elasticsearch.client.elc.ElasticsearchClients;
import org.springframework.data.elasticsearch.client.elc.ElasticsearchTemplate;
import org.springframework.data.elasticsearch.core.geo.GeoPoint;
import org.springframework.data.elasticsearch.core.query.GeoDistanceOrder;
import org.springframework.data.elasticsearch.core.query.Query;
import org.springframework.data.elasticsearch.repository.ElasticsearchRepository;
import org.springframework.data.elasticsearch.repository.support.ElasticsearchRepositoryFactory;

/**
 * Arguments: URL spring-data. Leaves 20 documents in that index. Run by ClientCompatibilityTest.
 */
public class ExerciseClient {
  @Document(indexName = "spring-data")
  public record Shipment(@Id String id, @Field(type = FieldType.Keyword) String depot) {}

  @Document(indexName = "spring-data-versions")
  public record Status(@Id String id, @Version Long version) {}

  @Document(indexName = "spring-data-depots", aliases = @Alias("spring-data-alias"))
  public record Depot(@Id String id, GeoPoint location) {}

  public interface Shipments extends ElasticsearchRepository<Shipment, String> {
    List<Shipment> findByDepot(String depot);

    long countByDepot(String depot);
  }

  public static void main(String[] arguments) throws Exception {
    var configuration = ClientConfiguration.create(URI.create(arguments[0]).getAuthority());
    try (var client = ElasticsearchClients.createImperative(configuration)) {
      var template = new ElasticsearchTemplate(client);
      Shipments shipments =
          new ElasticsearchRepositoryFactory(template).getRepository(Shipments.class);
      checkEqual(true, template.indexOps(Shipment.class).getMapping().containsKey("properties"));
      checkEqual(
          "1", template.indexOps(Shipment.class).getSettings().get("index.number_of_shards"));

      shipments.save(new Shipment("a", "Oslo"));
      checkEqual("Oslo", shipments.findById("a").orElseThrow().depot());
      shipments.deleteAll();
      checkEqual(false, shipments.existsById("a"));

      shipments.saveAll(
          IntStream.range(0, 21)
              .mapToObj(id -> new Shipment("" + id, id < 5 ? "Oslo" : "Bergen"))
              .toList());
      checkEqual(21L, shipments.count());
      checkEqual(5L, shipments.countByDepot("Oslo"));
      checkEqual(5, shipments.findByDepot("Oslo").size());
      checkEqual(1, shipments.findAll(PageRequest.of(2, 10)).getNumberOfElements());
      checkEqual(true, shipments.findAll().iterator().hasNext());
      checkEqual(
          new Shipment("7", "Bergen"), shipments.findAllById(List.of("7")).iterator().next());
      shipments.deleteById("7");

      template.indexOps(Depot.class).createWithMapping();
      checkEqual(1, template.indexOps(Depot.class).getAliases("spring-data-alias").size());
      template.save(
          new Depot("far", new GeoPoint(70, 20)), new Depot("near", new GeoPoint(60, 10)));
      template.indexOps(Depot.class).refresh();
      Query byDistance =
          Query.findAll().addSort(Sort.by(new GeoDistanceOrder("location", new GeoPoint(59, 10))));
      checkEqual("near", template.search(byDistance, Depot.class).getSearchHit(0).getId());

      template.save(new Status("a", 7L));
      try {
        template.save(new Status("a", 6L));
        throw new AssertionError("version 6 replaced version 7");
      } catch (DataAccessException conflict) {
        checkEqual(new Status("a", 7L), template.get("a", Status.class));
      }
    }
  }

  private static void checkEqual(Object expected, Object actual) {
    if (!Objects.equals(expected, actual)) {
      throw new AssertionError("expected " + expected + " but was " + actual);
    }
  }
}
