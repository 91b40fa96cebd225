package dev.convoy.simulation;

import com.google.protobuf.TextFormat;
import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.Rollover;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Samples users' changes of policies, templates and the streams and indices that use them. The few
 * names make the changes of different clusters collide. A cluster may refuse any command.
 */
final class PolicyCommands {
  static final String PREFIX = "policy-";

  /** Holds a number that grows with each template, and so shows what an index was built from. */
  static final String SERIAL_SETTING = "index.max_result_window";

  private static final String COMPONENT = PREFIX + "component";
  private static final int MAX_GENERATION_COUNT = 4;

  private final SplittableRandom random;
  private final Set<Long> usedMillis = new HashSet<>();
  private int serial;

  PolicyCommands(SplittableRandom random) {
    this.random = random;
  }

  Command sampleCommand(ClusterState state) {
    boolean isStream = random.nextBoolean();
    String name = sampleName(isStream);
    Command.Builder command = Command.newBuilder();
    return (switch (random.nextInt(12)) {
          case 0, 1, 2 -> putResource(Resource.Kind.LIFECYCLE_POLICY, name, samplePolicy(isStream));
          case 3, 4, 5 -> putResource(Resource.Kind.INDEX_TEMPLATE, name, sampleTemplate(isStream));
          case 6 -> putResource(Resource.Kind.COMPONENT_TEMPLATE, COMPONENT, sampleComponent());
          case 7 -> command.setDeleteResource(sampleKey(name));
          case 8 -> sampleSetting(state, name, isStream);
          default -> createOrRollOver(state, name, isStream);
        })
        .build();
  }

  @Nullable Command sampleFollowerCommand(ClusterState state) {
    List<IndexInfo> indices = List.copyOf(state.indicesByName().values());
    Command.Builder command =
        FollowerCommands.sampleCommand(
            random,
            state,
            List.of("*-0", "*-1"),
            indices.isEmpty() ? null : indices.get(random.nextInt(indices.size())));
    return command == null ? null : command.build();
  }

  static String format(Command command) {
    return TextFormat.printer().emittingSingleLine(true).printToString(command).replace("\\\"", "");
  }

  private String sampleName(boolean isStream) {
    return getPrefix(isStream) + random.nextInt(2);
  }

  /** No two policies have one retention, so that identifies a policy and its copies. */
  private ObjectNode samplePolicy(boolean isStream) {
    long millis = random.nextLong(2_000, 60_000);
    while (!usedMillis.add(millis)) {
      millis++;
    }
    ObjectNode body = Json.MAPPER.createObjectNode();
    body.withObject("/policy/phases/delete").put("min_age", millis + "ms");
    body.withObject("/policy/phases/delete/actions/delete");
    if (isStream) {
      body.withObject("/policy/phases/hot/actions/rollover").put("max_age", "1h");
    }
    return body;
  }

  private ObjectNode sampleTemplate(boolean isStream) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("priority", random.nextInt(2));
    body.put(
        "index_patterns", random.nextBoolean() ? getPrefix(isStream) + "*" : sampleName(isStream));
    ObjectNode settings = body.withObject("/template/settings").put(SERIAL_SETTING, ++serial);
    if (random.nextInt(6) > 0) {
      settings.put(IndexSettings.LIFECYCLE_NAME, sampleName(isStream));
    }
    if (isStream) {
      body.putObject("data_stream");
      if (random.nextInt(3) == 0) {
        body.putArray("composed_of").add(COMPONENT);
      }
    }
    return body;
  }

  /** One of the two is valid only while no stream's template uses it. */
  private ObjectNode sampleComponent() {
    ObjectNode body = Json.MAPPER.createObjectNode();
    body.withObject("/template/mappings/properties/@timestamp")
        .put("type", random.nextBoolean() ? "date" : "keyword");
    return body;
  }

  private Resource.Builder sampleKey(String name) {
    return switch (random.nextInt(3)) {
      case 0 -> Resource.newBuilder().setKind(Resource.Kind.LIFECYCLE_POLICY).setName(name);
      case 1 -> Resource.newBuilder().setKind(Resource.Kind.INDEX_TEMPLATE).setName(name);
      default -> Resource.newBuilder().setKind(Resource.Kind.COMPONENT_TEMPLATE).setName(COMPONENT);
    };
  }

  private Command.Builder sampleSetting(ClusterState state, String name, boolean isStream) {
    List<IndexInfo> indices =
        state.indicesByName().values().stream()
            .filter(index -> ClusterState.getAccessName(index).equals(name))
            .toList();
    if (indices.isEmpty()) {
      return createOrRollOver(state, name, isStream);
    }
    Command.Builder command = Command.newBuilder();
    command
        .getUpdateIndexSettingsBuilder()
        .addIndexUuids(indices.get(random.nextInt(indices.size())).getUuid())
        .getChangeBuilder()
        .putUpdated(IndexSettings.LIFECYCLE_NAME, sampleName(isStream));
    return command;
  }

  private static Command.Builder createOrRollOver(
      ClusterState state, String name, boolean isStream) {
    var stream = state.streams().get(name);
    if (stream != null && stream.getIndexUuidsCount() < MAX_GENERATION_COUNT) {
      return Command.newBuilder().setRollover(Rollover.newBuilder().setStream(name));
    }
    return isStream
        ? Command.newBuilder().setCreateStream(name)
        : Command.newBuilder().setAutoCreate(name);
  }

  static Command.Builder putResource(Resource.Kind kind, String name, ObjectNode body) {
    return Command.newBuilder()
        .setPutResource(Resource.newBuilder().setKind(kind).setName(name).setJson(body.toString()));
  }

  private static String getPrefix(boolean isStream) {
    return PREFIX + (isStream ? "stream-" : "index-");
  }
}
