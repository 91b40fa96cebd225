package dev.convoy.protocol.controller.catalog;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.WriteErrors;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.CreateIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.Rollover;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.lifecycle.IndexAges;
import dev.convoy.protocol.controller.merge.PendingAliases;
import dev.convoy.protocol.controller.merge.PendingDeletions;
import dev.convoy.protocol.controller.merge.RetainedDeletions;
import dev.convoy.protocol.controller.merge.UnfollowedCopies;
import dev.convoy.protocol.controller.placement.PlacementGroups;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.stream.Stream;

/** Creates, rolls over and deletes data streams. */
public final class Streams {
  static final String TIMESTAMP_FIELD = "@timestamp";

  private Streams() {}

  /**
   * Creates {@code name} for a write, which reports the outcome if this has no effect.
   *
   * @param requiresStream whether the write forbids a plain index
   */
  public static void autoCreate(Transaction transaction, String name, boolean requiresStream) {
    ClusterState state = transaction.getState();
    if (Names.isUsed(state, name)
        || state.findResource(Resource.Kind.ALIAS, name) != null
        || PendingAliases.isPending(state.cluster(), name)) {
      return;
    }
    Following.checkNameIsLocal(state, name);
    Leadership.checkCatalogWritable(transaction);
    if (hasTemplate(state, name)) {
      create(transaction, name);
    } else if (!ClusterSettings.isAutoCreateEnabled(state.cluster())) {
      throw Leadership.isLeader(state.cluster())
              && !EpochProofs.listUnproven(state.cluster()).isEmpty()
          ? WriteErrors.createOutstandingTailError(name)
          : ConvoyException.indexNotFound(name);
    } else if (!requiresStream) {
      Indices.create(transaction, CreateIndex.newBuilder().setName(name).build());
    }
  }

  public static void create(Transaction transaction, String name) {
    Indices.checkCreatable(transaction, name);
    appendWriteIndex(transaction, StreamInfo.newBuilder().setName(name).build());
    if (name.equals(ConflictStreamName.NAME)) {
      Aliases.addAdoptedTarget(transaction, name, name);
    } else {
      Aliases.addNewTarget(transaction, name, List.of());
      Indices.checkShardLimit(transaction);
    }
  }

  public static void delete(Transaction transaction, String name) {
    List<IndexInfo> generations =
        getStream(transaction, name).getIndexUuidsList().stream()
            .map(uuid -> Indices.getWritableIndex(transaction, uuid))
            .toList();
    UnfollowedCopies.renewLocalBranch(transaction, generations);
    transaction.removeStream(name);
    generations.forEach(index -> RetainedDeletions.deleteIndex(transaction, index, false));
    Aliases.removeDeletedTarget(transaction, name);
  }

  public static CommandResult rollOver(Transaction transaction, Rollover request) {
    StreamInfo stream = getStream(transaction, request.getStream());
    List<Long> uuids = stream.getIndexUuidsList();
    IndexInfo writeIndex = Indices.getWritableIndex(transaction, uuids.getLast());
    long expected = request.getExpectedWriteIndex();
    CommandResult.Builder result = CommandResult.newBuilder();
    if (expected == 0 || expected == writeIndex.getUuid()) {
      IndexInfo created =
          request.getForRecovery()
              ? appendForRecovery(transaction, stream)
              : appendWriteIndex(transaction, stream, /* isFallbackAllowed= */ false);
      result.setOldIndex(writeIndex.getName()).setNewIndex(created.getName());
      if (!request.getForRecovery()) {
        Indices.checkLiveShardLimit(transaction);
      }
    } else {
      result
          .setOldIndex(transaction.getIndex(expected).getName())
          .setNewIndex(transaction.getIndex(uuids.get(uuids.indexOf(expected) + 1)).getName());
    }
    return result.build();
  }

  /** Makes the write index of stream {@code name}, if there is one, refuse earlier id checks. */
  public static void fenceCreates(Transaction transaction, String name) {
    StreamInfo stream = transaction.getState().streams().get(name);
    if (stream == null) {
      return;
    }
    IndexInfo writeIndex =
        Indices.getWritableIndex(transaction, stream.getIndexUuidsList().getLast());
    if (writeIndex.hasRetryWindow()) {
      IndexInfo.Builder fenced = writeIndex.toBuilder();
      fenced.getRetryWindowBuilder().setCheckRound(RetryWindow.getCheckRound(writeIndex) + 1);
      transaction.putIndex(fenced.build());
    } else {
      // A round would make the derived window of the first release's index an empty one.
      appendForRecovery(transaction, stream);
    }
  }

  /**
   * Rolls over the streams whose settings or mappings a merge has changed since {@code before}. The
   * leader built their write indices from templates that were already replaced.
   */
  public static void applyMergedTemplates(Transaction transaction, ClusterState before) {
    ClusterState after = transaction.getState();
    for (StreamInfo stream : after.streams().values()) {
      if (GenerationContent.hasTemplateChanged(before, after, stream.getName())) {
        appendForRecovery(transaction, stream);
      }
    }
  }

  /** Creates the next generation. No template makes that fail for a stream that has one. */
  public static IndexInfo appendWriteIndex(Transaction transaction, StreamInfo stream) {
    return appendWriteIndex(transaction, stream, /* isFallbackAllowed= */ true);
  }

  private static IndexInfo appendForRecovery(Transaction transaction, StreamInfo stream) {
    IndexInfo created =
        appendWriteIndex(transaction, stream).toBuilder().setCreatedByRecovery(true).build();
    transaction.putIndex(created);
    return created;
  }

  private static IndexInfo appendWriteIndex(
      Transaction transaction, StreamInfo stream, boolean isFallbackAllowed) {
    IndexInfo previous =
        stream.getIndexUuidsCount() == 0 ? null : transaction.getWriteIndex(stream);
    PlacementGroups groups = transaction.getSamples().getGroups(transaction);
    int group = groups.selectGroup(stream.getName());
    GenerationContent content =
        GenerationContent.build(transaction, stream, previous, isFallbackAllowed);
    StreamInfo.Builder updated =
        stream.toBuilder().setTemplate(content.template()).setTemplateProblem(content.problem());
    IndexInfo.Builder index =
        Indices.describeNewIndex(transaction, content.settings(), groups.getSetCount(group))
            .setMappingJson(content.mappingJson());
    do {
      updated.setGeneration(updated.getGeneration() + 1);
      index.setName(
          BackingIndexNames.format(
              stream.getName(), updated.getGeneration(), transaction.getCluster()));
    } while (Names.isUsed(transaction.getState(), index.getName()));
    if (previous != null) {
      LocalSettings.inherit(index, previous);
      double rate = transaction.getSamples().getRates().getWriteRate(previous);
      index.setExpectedWriteRate((int) Math.ceil(rate));
      PendingDeletions.inheritStreamOrigin(transaction.getState(), index, previous);
    }
    IndexInfo created = index.setStream(stream.getName()).setPlacementGroup(group).build();
    Indices.add(transaction, created, previous);
    if (previous != null) {
      IndexInfo.Builder rolledOver = IndexAges.markRolledOver(transaction, previous.toBuilder());
      // A leader that has booted kept writing to the generation that it had.
      if (created.getTemplateUnverified()
          && previous.getOrigin().getEpoch() == created.getOrigin().getEpoch()) {
        rolledOver.setTemplateUnverified(true);
      }
      transaction.putIndex(rolledOver.build());
    }
    transaction.putStream(updated.addIndexUuids(created.getUuid()).build());
    return Generations.recordWindow(transaction, stream.getName());
  }

  /** Omits a write index that a mirrored update has removed before it updates the stream. */
  public static List<IndexInfo> listWriteIndices(ClusterState state) {
    return state.streams().values().stream()
        .flatMap(
            stream ->
                Stream.ofNullable(
                        state.indices().get(stream.getIndexUuids(stream.getIndexUuidsCount() - 1)))
                    .filter(index -> index.getStream().equals(stream.getName())))
        .toList();
  }

  public static boolean isWriteIndex(ClusterState state, IndexInfo index) {
    StreamInfo stream = state.streams().get(index.getStream());
    return stream != null && stream.getIndexUuidsList().getLast() == index.getUuid();
  }

  /** Drops the indices that no longer back stream {@code name}, and the stream if none is left. */
  public static void pruneIndices(Transaction transaction, String name) {
    ClusterState state = transaction.getState();
    StreamInfo stream = state.streams().get(name);
    if (stream == null) {
      return;
    }
    List<Long> remaining =
        stream.getIndexUuidsList().stream()
            .filter(
                uuid ->
                    state
                        .indices()
                        .getOrDefault(uuid, IndexInfo.getDefaultInstance())
                        .getStream()
                        .equals(name))
            .toList();
    if (remaining.isEmpty()) {
      transaction.removeStream(name);
    } else {
      transaction.putStream(
          stream.toBuilder().clearIndexUuids().addAllIndexUuids(remaining).build());
    }
  }

  private static StreamInfo getStream(Transaction transaction, String name) {
    StreamInfo stream = transaction.getState().streams().get(name);
    if (stream == null) {
      throw ConvoyException.indexNotFound(name);
    }
    return stream;
  }

  /** Returns whether a write to the unused {@code name} would create a stream. */
  public static boolean hasTemplate(ClusterState state, String name) {
    IndexTemplate template = IndexTemplate.findMatching(state, name);
    return template != null && template.createsStream();
  }
}
