package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.model.DocumentRouting;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CreateIndex;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.util.List;

/** The {@link FaultScript}s in which several leaders write one id, some with external versions. */
final class VersionScripts extends ScriptedTestCase {
  private static final String DOCUMENT_ID = "versioned-scripted";
  private static final String SHARED_INDEX = "plain";
  private static final String MERGED_INDEX = "deletable";

  VersionScripts(long seed) {
    super(seed);
  }

  /** East's updates refuse west's version, after that has replaced home's in a first join. */
  void refuseVersionByLastTail() {
    runThreeLeaders(
        () -> putVersion(home, SHARED_INDEX, 1),
        () -> updateDocument(east, -1, -2),
        () -> putVersion(world.getRegion("west"), SHARED_INDEX, 2));
  }

  /** Home's updates refuse east's version, although west's have overwritten all their values. */
  void refuseVersionByOverwrittenUpdates() {
    runThreeLeaders(
        () -> updateDocument(home, -1, -2, -3),
        () -> putVersion(east, SHARED_INDEX, 2),
        () -> updateDocument(world.getRegion("west"), -4, -5, -6));
  }

  /**
   * Two leaders create one index, and east's delete has a lower version than home's put. The
   * erasure in the hidden index falls due before the join.
   */
  void eraseBeforeJoin() {
    compactsHistory = true;
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          Runnable heal = isolateRegion("home");
          promoteRegion(east);
          scheduler.runFor(3 * SECOND);
          for (Region region : List.of(home, east)) {
            region.submitCommand(
                Command.newBuilder()
                    .setCreateIndex(
                        CreateIndex.newBuilder()
                            .setName(MERGED_INDEX)
                            .putSettings(IndexSettings.ERASURE_DELAY, "2s")));
          }
          scheduler.runFor(2 * SECOND);
          putVersion(home, MERGED_INDEX, 10);
          putVersion(east, MERGED_INDEX, 4);
          writeItem(
              east,
              MERGED_INDEX,
              createItem(WriteItem.Type.DELETE, "")
                  .withExternalVersion(new ExternalVersion(5, /* allowsEqual= */ false)));
          scheduler.runFor(3 * SECOND);

          var hiddenShardId =
              new ShardId(home.getState().indicesByName().get(MERGED_INDEX).getUuid(), 0);
          heal.run();
          waitUntil(() -> isJoinPending(hiddenShardId));
          SimulatedCopy hidden = getPrimary(east, hiddenShardId);
          hidden.node.machine.execute(_ -> hidden.compaction.startNextStep());
          scheduler.runFor(5 * SECOND);
        });
  }

  private boolean isJoinPending(ShardId hiddenShardId) {
    return east.getState().shards().values().stream()
        .flatMap(placement -> placement.getTailSourcesList().stream())
        .anyMatch(source -> source.getIndexUuid() == hiddenShardId.indexUuid());
  }

  /** Each region writes as an isolated leader. West then joins home's tail before east's. */
  private void runThreeLeaders(Runnable homeWrites, Runnable eastWrites, Runnable westWrites) {
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          Runnable healHome = isolateRegion("home");
          homeWrites.run();
          promoteRegion(east);
          scheduler.runFor(5 * SECOND);
          Runnable healEast = isolateRegion("east");
          eastWrites.run();
          promoteRegion(world.getRegion("west"));
          scheduler.runFor(5 * SECOND);
          westWrites.run();
          healHome.run();
          scheduler.runFor(10 * SECOND);
          healEast.run();
        });
  }

  private void putVersion(Region region, String indexName, long version) {
    writeItem(
        region,
        indexName,
        createItem(WriteItem.Type.INDEX, "{\"offset\":%d}".formatted(version))
            .withExternalVersion(new ExternalVersion(version, /* allowsEqual= */ false)));
  }

  private void updateDocument(Region region, int... values) {
    for (int value : values) {
      writeItem(
          region, SHARED_INDEX, createItem(WriteItem.Type.UPDATE, "{\"a\":%d}".formatted(value)));
    }
  }

  private void writeItem(Region region, String indexName, WriteItem item) {
    ShardId shardId =
        DocumentRouting.selectShard(region.getState().indicesByName().get(indexName), DOCUMENT_ID);
    SimulatedWriter writer = getPrimary(region, shardId).getWriter();
    SimulatedRecord record = writer.startRecord();
    record.addItem(item);
    record.createRecords(RequestId.INTERNAL).forEach(writer::appendRecord);
    scheduler.runFor(SECOND / 2);
  }

  private static WriteItem createItem(WriteItem.Type type, String source) {
    return DocumentWorkload.createItem(type, DOCUMENT_ID, WriteItem.UNCONDITIONAL, source);
  }
}
