package dev.convoy.simulation;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandBatch;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.UpdateAliases;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.settings.Names;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Samples a user's changes of one name. Each leaves an alias with exactly one write index, or
 * removes it.
 */
final class NameCommands {
  static final String MEMBER_PREFIX = "member-";

  /** Few enough that two leaders often create the same member. */
  private static final int MEMBER_COUNT = 8;

  private NameCommands() {}

  static Command createStreamTemplate() {
    Command.Builder command = Command.newBuilder();
    command
        .getPutResourceBuilder()
        .setKind(Resource.Kind.INDEX_TEMPLATE)
        .setName("streams")
        .setJson("{\"index_patterns\": [\"stream-*\"], \"data_stream\": {}}");
    return command.build();
  }

  /** Returns null if the sampled change does not apply to {@code state}. */
  static @Nullable Command sampleCommand(SplittableRandom random, ClusterState state, String name) {
    String writeTarget = Aliases.findWriteTarget(state, name);
    List<String> members = CatalogChanges.listAliasTargets(state, name);
    String member =
        members.size() > 1 && random.nextBoolean()
            ? members.get(random.nextInt(members.size()))
            : MEMBER_PREFIX + name + "-" + random.nextInt(MEMBER_COUNT);
    IndexInfo holder = Names.findNewestIndex(state, name);
    CommandBatch.Builder batch = CommandBatch.newBuilder();
    if (holder != null) {
      // An alias replaces the index.
      if (!members.isEmpty() || !holder.getStream().isEmpty() || random.nextInt(4) > 0) {
        return null;
      }
      batch.addCommandsBuilder().setDeleteIndex(holder.getUuid()).setPurge(true);
    } else if (members.isEmpty() && random.nextInt(3) == 0) {
      Command.Builder command = Command.newBuilder();
      command.getCreateIndexBuilder().setName(name).putSettings(IndexSettings.SHARD_COUNT, "2");
      return command.build();
    } else if (member.equals(writeTarget) || !member.startsWith(MEMBER_PREFIX)) {
      return random.nextInt(4) == 0 ? createRemoval(name, members) : null;
    } else if (members.contains(member) && random.nextBoolean()) {
      return sampleRemoval(random, state, name, member, writeTarget);
    }
    if (!Names.isUsed(state, member)) {
      batch.addCommandsBuilder().getCreateIndexBuilder().setName(member);
    }
    UpdateAliases.Builder update = batch.addCommandsBuilder().getUpdateAliasesBuilder();
    boolean movesFlag = members.size() > (writeTarget == null ? 0 : 1) || random.nextInt(3) == 0;
    UpdateAliases.Change.Builder addition =
        update.addChangesBuilder().setAlias(name).setTarget(member);
    if (movesFlag) {
      addition.setIsWriteIndex(true);
    }
    if (writeTarget != null) {
      UpdateAliases.Change.Builder former =
          update.addChangesBuilder().setAlias(name).setTarget(writeTarget);
      if (movesFlag && random.nextBoolean()) {
        former.setIsWriteIndex(false);
      } else {
        former.setRemove(true);
      }
    }
    return Command.newBuilder().setBatch(batch).build();
  }

  /** Removes or deletes {@code member}, which takes no writes. */
  private static @Nullable Command sampleRemoval(
      SplittableRandom random,
      ClusterState state,
      String name,
      String member,
      @Nullable String writeTarget) {
    IndexInfo index = state.indicesByName().get(member);
    if (index == null || writeTarget == null) {
      return null;
    }
    return random.nextBoolean()
        ? Command.newBuilder().setDeleteIndex(index.getUuid()).setPurge(true).build()
        : createRemoval(name, List.of(member));
  }

  private static Command createRemoval(String name, List<String> members) {
    Command.Builder command = Command.newBuilder();
    for (String member : members) {
      command
          .getUpdateAliasesBuilder()
          .addChangesBuilder()
          .setAlias(name)
          .setTarget(member)
          .setRemove(true);
    }
    return command.build();
  }
}
