package dev.convoy.simulation;

import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Checks that the leaders of two epochs never both commit a conditional write over one version. */
final class ConditionChecker {
  private final World world;
  private final Map<Version, List<History>> writesByVersion = new LinkedHashMap<>();

  private record Version(ShardId shardId, String id, DocumentOrigins origins) {}

  ConditionChecker(World world) {
    this.world = world;
  }

  /** {@code log} ends with a write whose condition matched {@code replaced}. */
  void recordLogged(ShardId shardId, DocumentRecord replaced, History log) {
    if (!world.exemptions.mayHaveSkippedTails()) {
      writesByVersion
          .computeIfAbsent(
              new Version(shardId, replaced.id(), replaced.origins()), _ -> new ArrayList<>())
          .add(log);
    }
  }

  void checkVersions() {
    writesByVersion.forEach(
        (version, writes) ->
            Invariant.CONDITIONS_HOLD.check(
                writes.stream()
                        .filter(log -> world.histories.isCommitted(version.shardId, log))
                        .map(log -> log.branch.epoch())
                        .distinct()
                        .count()
                    <= 1,
                () -> "%s was replaced conditionally by %s".formatted(version, writes)));
  }
}
