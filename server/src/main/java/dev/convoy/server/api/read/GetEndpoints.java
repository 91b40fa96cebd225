package dev.convoy.server.api.read;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.hit.SourceFilter;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.DocumentRouting;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.server.http.MissingTargetException;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.read.coordinator.CompletedRead;
import dev.convoy.server.read.coordinator.NumericIds;
import dev.convoy.server.read.coordinator.ReadCoordinator;
import dev.convoy.server.read.coordinator.ReadOptions;
import dev.convoy.server.read.coordinator.ReadRoutes;
import dev.convoy.server.read.coordinator.SearchParameters;
import dev.convoy.server.read.local.GetRead;
import dev.convoy.server.rest.TargetResolver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** Reads documents by id: {@code _doc}, {@code _source} and {@code _mget}. */
record GetEndpoints(ReadCoordinator coordinator) {
  /** Committed writes are always visible, so {@code refresh} has nothing to do. */
  private static final Set<String> PARAMETERS =
      Route.addParameters(
          Route.addParameters(ReadOptions.PARAMETERS, "realtime", "refresh"),
          SearchParameters.SOURCE_PARAMETERS.toArray(String[]::new));

  /** The version -3 matches any. */
  private static final Map<String, String> DOCUMENT_DEFAULTS =
      Map.of(
          "_type",
          "null",
          "routing",
          "null",
          "stored_fields",
          "null",
          "version",
          "-3",
          "version_type",
          "\"internal\"");

  /** One requested document. Each attempt resolves it again. */
  private static final class Item {
    final String target;
    final String id;
    final SourceFilter source;
    final boolean hasType;
    String indexName;
    GetRead.@Nullable Key key;
    @Nullable StoredDocument document;
    @Nullable ConvoyException error;

    Item(RestRequest request, String target, String id, SourceFilter source) {
      this.hasType = request.context().getClientDialect().requiresType();
      this.target = target;
      this.indexName = target;
      this.id = id;
      this.source = source;
    }
  }

  void registerRoutes(ReadRoutes routes) {
    routes.addWithoutBody(
        "GET",
        "/{target}/_doc/{id}",
        Route.addParameters(PARAMETERS, "stored_fields=_none_"),
        request -> getOne(request, GetEndpoints::renderDocument));
    routes.addWithoutBody(
        "GET",
        "/{target}/_source/{id}",
        PARAMETERS,
        request -> getOne(request, GetEndpoints::renderSource));
    routes.add("GET|POST", "/_mget|/{target}/_mget", PARAMETERS, this::getMany);
  }

  private CompletableFuture<RestResponse> getOne(
      RestRequest request, BiFunction<Item, CompletedRead<?>, RestResponse> renderer) {
    SourceFilter source = SourceFilter.parse(SearchParameters.buildSourceOption(request));
    var item =
        new Item(request, request.getParameter("target"), request.getParameter("id"), source);
    return readItems(
        request,
        List.of(item),
        read -> item.error == null ? renderer.apply(item, read) : renderError(item.error, read));
  }

  private CompletableFuture<RestResponse> getMany(RestRequest request) {
    List<Item> items = parseItems(request);
    BiConsumer<JsonOutput, CompletedRead<?>> writer =
        (output, read) -> {
          output.getGenerator().writeArrayPropertyStart("docs");
          for (Item item : items) {
            output.getGenerator().writeStartObject();
            writeProperties(output, item);
            output.getGenerator().writeEndObject();
          }
          output.getGenerator().writeEndArray();
          read.renderFreshness(output.getGenerator());
        };
    return readItems(
        request,
        items,
        read -> ReadRoutes.renderObject(200, 0, output -> writer.accept(output, read)));
  }

  private static List<Item> parseItems(RestRequest request) {
    Options body = Options.parse("_mget", NumericIds.parseBody(request), "docs", "ids");
    SourceFilter defaultSource = SourceFilter.parse(SearchParameters.buildSourceOption(request));
    List<JsonNode> documents = new ArrayList<>(Options.toList(body.get("docs")));
    List<JsonNode> ids = Options.toList(body.get("ids"));
    ReadRoutes.checkItemCount("docs", documents.size() + ids.size());
    ids.forEach(id -> documents.add(Json.MAPPER.createObjectNode().set("_id", id)));
    String target = request.findDefaultTarget();
    List<Item> items = new ArrayList<>();
    for (JsonNode node : documents) {
      Options document =
          Options.parse(
              "docs", Options.removeDefaults(node, DOCUMENT_DEFAULTS), "_index", "_id", "_source");
      items.add(
          new Item(
              request,
              target == null ? document.getString("_index") : document.getString("_index", target),
              document.getString("_id"),
              document.has("_source")
                  ? SourceFilter.parse(document.get("_source"))
                  : defaultSource));
    }
    return items;
  }

  private CompletableFuture<RestResponse> readItems(
      RestRequest request, List<Item> items, Function<CompletedRead<?>, RestResponse> renderer) {
    ReadOptions options = ReadOptions.parse(request, request.getBoolean("realtime", true));
    ClusterState known = coordinator.metadata().getState();
    CompletableFuture<?> barrier =
        items.stream().allMatch(item -> isKnown(known, item.indexName))
            ? CompletableFuture.completedFuture(known)
            : coordinator.waitForCatalog();
    return barrier.thenCompose(
        _ ->
            coordinator.read(
                options,
                state -> planRead(state, request, items),
                read -> {
                  assignResults(read, items);
                  return renderer.apply(read);
                }));
  }

  private static ReadCoordinator.Plan<List<GetRead.Found>> planRead(
      ClusterState state, RestRequest request, List<Item> items) {
    Set<GetRead.Key> keys = new HashSet<>();
    Set<ShardId> shardIds = new HashSet<>();
    for (Item item : items) {
      item.key = null;
      item.error = null;
      try {
        IndexInfo index = resolveIndex(state, request, item.target);
        ShardId shardId = DocumentRouting.selectShard(index, item.id);
        item.indexName = index.getName();
        item.key = new GetRead.Key(shardId, item.id);
        keys.add(item.key);
        shardIds.add(shardId);
      } catch (ConvoyException unresolved) {
        item.error = unresolved;
      }
    }
    return new ReadCoordinator.Plan<>(new GetRead(keys), shardIds);
  }

  private static boolean isKnown(ClusterState state, String name) {
    return state.indicesByName().containsKey(name)
        || state.findResource(Resource.Kind.ALIAS, name) != null;
  }

  private static IndexInfo resolveIndex(ClusterState state, RestRequest request, String name) {
    IndexInfo index = state.indicesByName().get(name);
    if (index == null && state.findResource(Resource.Kind.ALIAS, name) != null) {
      List<IndexInfo> indices = TargetResolver.resolveIndices(state, request, name);
      if (indices.size() != 1) {
        throw ConvoyException.illegalArgument(
            "alias [%s] has %d indices, and a get needs exactly one"
                .formatted(name, indices.size()));
      }
      return indices.getFirst();
    }
    request.checkAccess(index == null ? name : ClusterState.getAccessName(index));
    if (index != null) {
      return index;
    }
    throw state.streams().containsKey(name)
        ? ConvoyException.illegalArgument(
            "["
                + name
                + "] is a data stream: get from a backing index, or search with an [ids] query")
        : ConvoyException.indexNotFound(name);
  }

  private static void assignResults(CompletedRead<List<GetRead.Found>> read, List<Item> items) {
    Map<GetRead.Key, StoredDocument> documents = new HashMap<>();
    read.results()
        .forEach(result -> result.forEach(found -> documents.put(found.key(), found.document())));
    Map<ShardId, ConvoyException> errors = new HashMap<>();
    read.failures()
        .forEach(failure -> errors.put(failure.target().shardId(), read.describeFailure(failure)));
    for (Item item : items) {
      if (item.key != null) {
        item.error = errors.get(item.key.shardId());
        StoredDocument document = documents.get(item.key);
        if (document != null) {
          read.budget().reserveBytes(2L * document.source().length);
          item.document = item.source.apply(document);
        }
      }
    }
  }

  private static RestResponse renderDocument(Item item, CompletedRead<?> read) {
    return ReadRoutes.renderObject(
        item.document == null ? 404 : 200,
        0,
        output -> {
          writeProperties(output, item);
          read.renderFreshness(output.getGenerator());
        });
  }

  /** That an index or a document is absent is an answer too, so a 404 says how fresh it is. */
  private static RestResponse renderError(ConvoyException error, CompletedRead<?> read) {
    if (!error.isIndexNotFound() && !error.hasCode(ErrorCode.RESOURCE_NOT_FOUND)) {
      return RestResponse.ofError(error);
    }
    return RestResponse.ofError(new MissingTargetException(error, read.freshness(), read.state()));
  }

  private static RestResponse renderSource(Item item, CompletedRead<?> read) {
    if (!item.source.enabled()) {
      throw ConvoyException.illegalArgument("parameter [_source] must not be [false] here");
    }
    if (item.document == null) {
      return renderError(
          new ConvoyException(
              ErrorCode.RESOURCE_NOT_FOUND,
              "Document not found [%s]/[%s]".formatted(item.indexName, item.id)),
          read);
    }
    return RestResponse.ofJson(200, item.document.source());
  }

  private static void writeProperties(JsonOutput output, Item item) {
    JsonGenerator json = output.getGenerator();
    StoredDocument document = item.document;
    json.writeStringProperty("_index", item.indexName);
    if (item.hasType) {
      json.writeStringProperty("_type", "_doc");
    }
    json.writeStringProperty("_id", item.id);
    if (item.error != null) {
      json.writePOJOProperty("error", RestErrors.formatResponse(item.error).get("error"));
      return;
    }
    json.writeBooleanProperty("found", document != null);
    if (document != null) {
      json.writeNumberProperty("_version", document.version());
      json.writeNumberProperty("_seq_no", document.seqNo());
      json.writeNumberProperty("_primary_term", document.primaryTerm());
      item.source.render(output, document);
    }
  }
}
