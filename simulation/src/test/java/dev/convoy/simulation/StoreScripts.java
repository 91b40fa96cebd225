package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import java.util.ArrayList;
import java.util.List;

/** The {@link FaultScript}s in which uploads overlap with garbage collection. */
final class StoreScripts extends ScriptedTestCase {
  private static final int UPLOAD_COUNT = 40;

  StoreScripts(long seed) {
    super(seed);
  }

  /**
   * The stored commit alternates between two prefixes. Each upload therefore needs the content of
   * objects whose deletion the previous one has requested.
   */
  void uploadAlternatingCommits() {
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          simulation.writing = false;
          scheduler.runFor(3 * SECOND);
          SimulatedCopy primary = getPrimary(home, ShardId.fromKey(getPlainShard().getKey()));
          List<History> prefixes = List.of(primary.getApplied().getParent(), primary.getApplied());
          var client = new StoreClient(primary);
          List<Boolean> results = new ArrayList<>();
          while (results.size() < UPLOAD_COUNT) {
            int index = results.size();
            client.writeCommit(
                primary.getPlacement().getTerm(),
                new CopyContents(prefixes.get(index % 2), primary.getSealedEnd()),
                results::add);
            waitUntil(() -> results.size() > index);
          }
          assertThat(results).as("whether each upload was recorded").contains(true);
          simulation.writing = true;
        });
  }
}
