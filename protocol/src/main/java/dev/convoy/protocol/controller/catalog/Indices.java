package dev.convoy.protocol.controller.catalog;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.DocumentRouting;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CreateIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.PutMapping;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.SettingsChange;
import dev.convoy.model.proto.UpdateIndexSettings;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.lifecycle.IndexAges;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicies;
import dev.convoy.protocol.controller.merge.PendingAliases;
import dev.convoy.protocol.controller.merge.RetainedDeletions;
import dev.convoy.protocol.controller.merge.UnfollowedCopies;
import dev.convoy.protocol.controller.placement.Allocator;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.settings.MappingMerger;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.RunningClock;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Creates, changes and deletes indices. */
public final class Indices {
  private static final String TIMESTAMP_MAPPING =
      "{\"properties\":{\"@timestamp\":{\"type\":\"date\"}}}";

  private Indices() {}

  public static void create(Transaction transaction, CreateIndex request) {
    String name = request.getName();
    checkCreatable(transaction, name);
    ConflictStreamName.checkUnreserved(name);
    IndexTemplate template = IndexTemplate.findMatching(transaction.getState(), name);
    if (template != null && template.createsStream()) {
      throw ConvoyException.illegalArgument(
          "cannot create index with name [%s], because it matches with template [%s] that creates data streams only, use create data stream api instead"
              .formatted(name, template.name()));
    }
    IndexSettings.validate(request.getSettingsMap());
    IndexSettings.checkResetKeys(request.getResetSettingsList());
    IndexSettings.checkRequestedSettings(transaction.getCluster(), request.getSettingsMap());
    TemplateContent content =
        (template == null ? TemplateContent.EMPTY : template.composeContent(transaction.getState()))
            .overrideWith(
                new TemplateContent(
                    request.getSettingsMap(),
                    request.getResetSettingsList(),
                    List.of(request.getMappingJson()),
                    List.of()));
    String mapping = buildMapping(transaction, content, false);
    IndexInfo.Builder index = describeNewIndex(transaction, content.settings(), 1);
    if (index.getShardCount() > 1) {
      index.setUuid(
          transaction.generateIndexUuid(
              uuid -> DocumentRouting.applyTag(uuid, name, index.getShardCount())));
    }
    add(transaction, index.setName(name).setMappingJson(mapping).build(), null);
    if (request.containsSettings(IndexSettings.LIFECYCLE_NAME)) {
      ClusterState state = transaction.getState();
      new LifecyclePolicies(state)
          .checkIndex(Objects.requireNonNull(state.indicesByName().get(name)));
    }
    Aliases.addNewTarget(transaction, name, request.getAliasesList());
    checkShardLimit(transaction);
  }

  /** Fails unless this cluster may create an index or a stream called {@code name}. */
  public static void checkCreatable(Transaction transaction, String name) {
    Names.checkIndexName(name);
    Following.checkNameIsLocal(transaction.getState(), name);
    Leadership.checkCatalogWritable(transaction);
    PendingAliases.checkNotPending(transaction.getCluster(), name);
    if (transaction.getState().findResource(Resource.Kind.ALIAS, name) != null) {
      throw new ConvoyException(
          ErrorCode.INVALID_INDEX_NAME,
          "Invalid index name [%s], already exists as alias".formatted(name));
    }
    if (Names.isUsed(transaction.getState(), name)) {
      String kind = transaction.getState().streams().containsKey(name) ? "data_stream" : "index";
      throw new ConvoyException(
          ErrorCode.RESOURCE_ALREADY_EXISTS, "%s [%s] already exists".formatted(kind, name));
    }
  }

  /** Fails above the limit, with a 429 if only the copies of deleted indices exceed it. */
  public static void checkShardLimit(Transaction transaction) {
    checkLiveShardLimit(transaction, /* countsSuccessorShards= */ true);
    int limit = ClusterSettings.getMaxShardCount(transaction.getCluster());
    if (transaction.getState().shards().size() > limit) {
      throw new ConvoyException(
          ErrorCode.CATALOG_FULL,
          ("this action would exceed [cluster.max_shards] of %d, because the copies of deleted"
                  + " indices are kept until every possible successor knows of their deletion;"
                  + " retry, or raise the limit")
              .formatted(limit));
    }
  }

  /**
   * Ignores the copies that are kept for a successor. They neither delay a rollover nor end a
   * snapshot.
   */
  public static void checkLiveShardLimit(Transaction transaction) {
    checkLiveShardLimit(transaction, /* countsSuccessorShards= */ false);
  }

  /** Above the limit, first removes the copies that only snapshots need. */
  private static void checkLiveShardLimit(Transaction transaction, boolean countsSuccessorShards) {
    int limit = ClusterSettings.getMaxShardCount(transaction.getCluster());
    int shardCount = transaction.getState().shards().size();
    if (shardCount <= limit
        || (!countsSuccessorShards
            && shardCount - RetainedDeletions.countSuccessorShards(transaction) <= limit)) {
      return;
    }
    RetainedDeletions.releaseAtLimit(transaction);
    ClusterState state = transaction.getState();
    int retainedCount =
        state.listDeletedIndices().stream().mapToInt(IndexInfo::getShardCount).sum();
    if (state.shards().size() - retainedCount > limit) {
      throw new ConvoyException(
          ErrorCode.VALIDATION, "this action would exceed [cluster.max_shards] of " + limit);
    }
  }

  public static IndexInfo.Builder describeNewIndex(
      Transaction transaction, Map<String, String> settings, int defaultShardCount) {
    String shardCount = settings.get(IndexSettings.SHARD_COUNT);
    return IndexAges.markCreated(transaction, IndexInfo.newBuilder())
        .setUuid(transaction.generateIndexUuid(uuid -> uuid))
        .setShardCount(shardCount == null ? defaultShardCount : Integer.parseInt(shardCount))
        .putAllSettings(settings)
        .setMappingVersion(1)
        .setTemplateUnverified(Completeness.mayLackCatalogChange(transaction.getCluster()))
        .setUsesLocalIncarnations(true)
        .setOrigin(transaction.createOrigin());
  }

  /** Stores a new index and places its shards, next to those of {@code previous} if given. */
  public static void add(Transaction transaction, IndexInfo index, @Nullable IndexInfo previous) {
    transaction.putIndex(index);
    Allocator.placeShards(transaction, index, previous);
  }

  /** Returns the mapping of {@code content}, whose aliases and normalizers may name nothing yet. */
  static String mergeLayers(Transaction transaction, TemplateContent content) {
    IndexSettings.checkCapability(transaction.getCluster(), content.settings());
    MappingMerger merger = transaction.getMappingMerger();
    Map<String, String> settings = content.settings();
    List<String> layers = content.mappings().stream().filter(json -> !json.isEmpty()).toList();
    String mapping = merger.merge("", layers.isEmpty() ? "" : layers.getFirst(), false, settings);
    for (int i = 1; i < layers.size(); i++) {
      var merged = (ObjectNode) Json.MAPPER.readTree(mapping);
      overrideFields(
          merged, Json.MAPPER.readTree(merger.merge("", layers.get(i), false, settings)));
      mapping = merger.merge("", merged.toString(), false, settings);
    }
    return mapping;
  }

  /** Validates and returns a new index's mapping. */
  static String buildMapping(
      Transaction transaction, TemplateContent content, boolean backsStream) {
    MappingMerger merger = transaction.getMappingMerger();
    Map<String, String> settings = content.settings();
    String mapping = merger.merge(mergeLayers(transaction, content), "", false, settings);
    if (backsStream) {
      mapping = merger.merge(mapping, TIMESTAMP_MAPPING, true, settings);
      if (!Json.MAPPER
          .readTree(mapping)
          .path("properties")
          .path(Streams.TIMESTAMP_FIELD)
          .path("type")
          .asString("")
          .matches("date(_nanos)?")) {
        throw ConvoyException.illegalArgument(
            "the field [@timestamp] of a data stream must have type [date] or [date_nanos]");
      }
    }
    return mapping;
  }

  public static void delete(Transaction transaction, long uuid) {
    IndexInfo index = getWritableIndex(transaction, uuid);
    if (Streams.isWriteIndex(transaction.getState(), index)) {
      throw ConvoyException.illegalArgument(
          "index [%s] is the write index for data stream [%s] and cannot be deleted"
              .formatted(index.getName(), index.getStream()));
    }
    if (index.getStream().isEmpty()) {
      UnfollowedCopies.renewLocalBranch(transaction, List.of(index));
    }
    RetainedDeletions.deleteIndex(transaction, index, false);
  }

  /**
   * Removes an index, which must not be a write index, from the catalog, its aliases and stream.
   */
  public static void remove(Transaction transaction, IndexInfo index) {
    RunningClock.storeTime(transaction);
    transaction.removeIndex(index);
    if (ClusterState.isVisible(index)) {
      Aliases.removeDeletedTarget(transaction, index.getName());
    }
    Streams.pruneIndices(transaction, index.getStream());
  }

  public static void putMapping(Transaction transaction, PutMapping request) {
    for (long uuid : skipDeletedIndices(transaction, request.getIndexUuidsList())) {
      IndexInfo index = getWritableIndex(transaction, uuid);
      if (request.getDynamic()
          && FieldTypeConflicts.hasConflict(index.getMappingJson(), request.getMappingJson())) {
        // The primary validates again against this state, so a rejected document adds no field.
        continue;
      }
      String merged =
          transaction
              .getMappingMerger()
              .merge(
                  index.getMappingJson(),
                  request.getMappingJson(),
                  request.getDynamic(),
                  index.getSettingsMap());
      if (!merged.equals(index.getMappingJson())) {
        transaction.putIndex(
            index.toBuilder()
                .setMappingJson(merged)
                .setMappingVersion(index.getMappingVersion() + 1)
                .build());
      }
    }
  }

  public static void updateSettings(Transaction transaction, UpdateIndexSettings request) {
    SettingsChange change = IndexSettings.expandRemovals(request.getChange());
    IndexSettings.validate(change.getUpdatedMap());
    IndexSettings.checkRequestedSettings(transaction.getCluster(), change.getUpdatedMap());

    List<String> keys =
        Lists.computeUnion(change.getUpdatedMap().keySet(), change.getRemovedList());
    List<String> staticKeys = keys.stream().filter(IndexSettings::isStatic).toList();
    if (!staticKeys.isEmpty()) {
      throw ConvoyException.illegalArgument(
          "Can't update non dynamic settings [%s] for open indices".formatted(staticKeys));
    }
    var policies = new LifecyclePolicies(transaction.getState());
    boolean isLocalChange = IndexSettings.LOCAL_KEYS.containsAll(keys);
    for (long uuid : skipDeletedIndices(transaction, request.getIndexUuidsList())) {
      IndexInfo index =
          isLocalChange ? transaction.getIndex(uuid) : getWritableIndex(transaction, uuid);
      IndexInfo updated = LocalSettings.update(transaction, index, change);
      replace(
          transaction,
          index,
          UnfollowedCopies.addOwnSettings(transaction.getCluster(), updated, keys));
      if (change.containsUpdated(IndexSettings.LIFECYCLE_NAME)) {
        policies.checkIndex(transaction.getIndex(uuid));
      }
    }
  }

  /** Stores {@code updated} and queues its shards if their copy counts may have changed. */
  public static void replace(Transaction transaction, IndexInfo current, IndexInfo updated) {
    transaction.putIndex(updated);
    if (!current.getSettingsMap().equals(updated.getSettingsMap())) {
      transaction.listShards(updated).forEach(shard -> transaction.queueRepair(shard.getKey()));
    }
  }

  static IndexInfo getWritableIndex(Transaction transaction, long uuid) {
    IndexInfo index = transaction.getState().findIndex(uuid);
    if (index == null) {
      throw ConvoyException.indexNotFound(ShardId.formatUuid(uuid));
    }
    if (Following.isReadOnly(transaction.getCluster(), index)) {
      throw Following.createWriteError(transaction.getCluster(), index.getName());
    }
    Leadership.checkCatalogWritable(transaction);
    return index;
  }

  /**
   * Omits the indices that retention has deleted since the caller resolved its target. If none is
   * left, all are returned, so that the request fails.
   */
  private static List<Long> skipDeletedIndices(Transaction transaction, List<Long> uuids) {
    List<Long> existing =
        uuids.stream().filter(uuid -> transaction.getState().findIndex(uuid) != null).toList();
    return existing.isEmpty() ? uuids : existing;
  }

  /** Replaces the templates that have the same name, and appends the others. */
  private static void overrideDynamicTemplates(ArrayNode target, JsonNode source) {
    Map<Set<String>, JsonNode> templatesByName = new LinkedHashMap<>();
    Stream.concat(target.valueStream(), source.valueStream())
        .forEach(template -> templatesByName.put(Set.copyOf(template.propertyNames()), template));
    target.removeAll().addAll(templatesByName.values());
  }

  private static boolean isObjectField(JsonNode definition) {
    return List.of("object", "nested").contains(definition.path("type").asString("object"));
  }

  /** Merges object fields recursively and replaces every other field and parameter. */
  private static void overrideFields(ObjectNode target, JsonNode source) {
    for (Map.Entry<String, JsonNode> parameter : source.properties()) {
      if (parameter.getKey().equals("dynamic_templates")) {
        overrideDynamicTemplates(
            target.withArrayProperty(parameter.getKey()), parameter.getValue());
      } else if (!parameter.getKey().equals("properties")) {
        target.set(parameter.getKey(), parameter.getValue());
      }
    }
    for (Map.Entry<String, JsonNode> field : source.path("properties").properties()) {
      ObjectNode properties = target.withObjectProperty("properties");
      if (properties.get(field.getKey()) instanceof ObjectNode existing
          && isObjectField(existing)
          && isObjectField(field.getValue())) {
        overrideFields(existing, field.getValue());
      } else {
        properties.set(field.getKey(), field.getValue());
      }
    }
  }
}
