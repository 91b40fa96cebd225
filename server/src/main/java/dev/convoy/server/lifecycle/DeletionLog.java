package dev.convoy.server.lifecycle;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicies;
import dev.convoy.protocol.controller.lifecycle.Retention;
import dev.convoy.server.metadata.client.MetadataService;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs every committed deletion of an index, a stream or a catalog document, whether a request,
 * retention or the leader cluster caused it.
 */
final class DeletionLog implements MetadataService.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeletionLog.class);

  private final LongAdder deletedIndexCount = new LongAdder();
  private ClusterState previous;

  DeletionLog(ClusterState state) {
    previous = state;
  }

  long getDeletedIndexCount() {
    return deletedIndexCount.sum();
  }

  @Override
  public void onStateChanged(ClusterState state, MetadataDelta delta) {
    for (IndexInfo index : previous.listIndicesDeletedBy(delta)) {
      deletedIndexCount.increment();
      long ageMillis = RunningTime.getMillis(state.cluster()) - Retention.getAgeStartMillis(index);
      LOGGER.info(
          "deleted index [{}] with UUID [{}], lifecycle policy [{}] and age [{}s], as decided by cluster [{}]",
          index.getName(),
          ShardId.formatUuid(index.getUuid()),
          LifecyclePolicies.getPolicyName(index.getSettingsMap()),
          Math.max(0, TimeUnit.MILLISECONDS.toSeconds(ageMillis)),
          index.hasFollow() ? state.cluster().getLeader() : state.cluster().getName());
    }
    delta.getRemovedStreamsList().forEach(name -> LOGGER.info("deleted data stream [{}]", name));
    for (Resource key : delta.getRemovedResourcesList()) {
      LOGGER.info("deleted {} [{}]", key.getKind().name().toLowerCase(Locale.ROOT), key.getName());
    }
    previous = state;
  }
}
