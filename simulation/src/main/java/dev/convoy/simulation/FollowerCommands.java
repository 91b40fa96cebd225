package dev.convoy.simulation;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.model.proto.Unfollow;
import dev.convoy.protocol.controller.leadership.Leadership;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Samples the commands that decide what a cluster follows. A cluster may refuse any of them. */
final class FollowerCommands {
  static final String PATTERN_NAME = "simulation";

  private FollowerCommands() {}

  /**
   * Returns a change of the patterns, an unfollow or a deletion of {@code index}, or null.
   *
   * @param names the streams and indices that a pattern may exclude
   */
  static Command.@Nullable Builder sampleCommand(
      SplittableRandom random, ClusterState state, List<String> names, @Nullable IndexInfo index) {
    Command.Builder command = Command.newBuilder();
    if (!Leadership.isLeader(state.cluster()) && random.nextBoolean()) {
      Resource failback = state.findResource(Resource.Kind.AUTO_FOLLOW_PATTERN, "failback");
      return failback != null && state.listResources(failback.getKind()).size() > 1
          ? command.setDeleteResource(failback)
          : createPattern(
              state.cluster(), names.stream().filter(_ -> random.nextInt(3) == 0).toList());
    }
    if (index == null) {
      return null;
    }
    StreamInfo stream = state.streams().get(index.getStream());
    if (index.hasFollow()) {
      return command.setUnfollow(
          Unfollow.newBuilder()
              .addAllIndexUuids(
                  stream == null ? List.of(index.getUuid()) : stream.getIndexUuidsList()));
    }
    return stream != null && stream.getIndexUuidsList().getLast() == index.getUuid()
        ? command.setDeleteStream(stream.getName())
        : command.setDeleteIndex(index.getUuid());
  }

  /** Replaces the pattern of the setup by one that selects all but {@code excludedNames}. */
  static Command.Builder createPattern(ClusterInfo cluster, List<String> excludedNames) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("remote_cluster", cluster.getLeader());
    body.putArray("leader_index_patterns").add("*");
    excludedNames.forEach(body.putArray("leader_index_exclusion_patterns")::add);
    return Command.newBuilder()
        .setPutResource(
            Resource.newBuilder()
                .setKind(Resource.Kind.AUTO_FOLLOW_PATTERN)
                .setName(PATTERN_NAME)
                .setJson(body.toString()));
  }
}
