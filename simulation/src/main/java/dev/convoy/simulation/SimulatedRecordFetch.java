package dev.convoy.simulation;

import dev.convoy.model.RecordBatch;
import dev.convoy.protocol.replication.RebuildHost;
import dev.convoy.protocol.replication.RecordRequest;

/** One request of a repair for another node's records. It ends exactly once. */
final class SimulatedRecordFetch implements RebuildHost.Callback<RecordBatch> {
  private static final long TIMEOUT_NANOS = 2 * Scheduler.SECOND;
  private static final int MAX_BYTES = 400;

  private final NodeProcess node;
  private final Machine source;
  private final RecordRequest request;
  private final RebuildHost.Callback<RecordBatch> callback;
  private boolean isFinished;

  SimulatedRecordFetch(
      NodeProcess node,
      Machine source,
      RecordRequest request,
      RebuildHost.Callback<RecordBatch> callback) {
    this.node = node;
    this.source = source;
    this.request = request;
    this.callback = callback;
  }

  void sendRequest() {
    node.loop.schedule(TIMEOUT_NANOS, () -> finishOnce(() -> callback.onFailure("timeout")));
    node.world.network.send(
        node.machine.host,
        source.host,
        () ->
            source.execute(
                process ->
                    process.callReplication(
                        replication -> request.readRecords(replication, this))));
  }

  @Override
  public void onSuccess(RecordBatch current) {
    RecordBatch records =
        current.operationCount() > 0
            ? current
            : source.disk.listIntactSetAsideFiles(request.shardId()).stream()
                .map(
                    files ->
                        request.selectRecords(files.readHistory(request.fromSeqNo(), MAX_BYTES)))
                .filter(batch -> batch.operationCount() > 0)
                .findFirst()
                .orElse(current);
    sendResponse(() -> callback.onSuccess(records));
  }

  @Override
  public void onFailure(String cause) {
    sendResponse(() -> callback.onFailure(cause));
  }

  private void sendResponse(Runnable response) {
    node.world.network.send(
        source.host, node.machine.host, () -> node.loop.execute(() -> finishOnce(response)));
  }

  private void finishOnce(Runnable response) {
    if (!isFinished) {
      isFinished = true;
      node.callReplication(_ -> response.run());
    }
  }
}
