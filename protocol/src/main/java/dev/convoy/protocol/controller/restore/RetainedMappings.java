package dev.convoy.protocol.controller.restore;

import dev.convoy.model.CatalogSize;
import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.DetachedIndex;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;

/** Sums the heap of the distinct mappings that deleted indices have and the catalog lacks. */
final class RetainedMappings {
  private final CatalogSize catalogSize;
  private final Set<String> mappings = new HashSet<>();

  /** Spares the comparison of long, equal texts. */
  private final Set<String> seenInstances = Collections.newSetFromMap(new IdentityHashMap<>());

  private long byteCount;

  RetainedMappings(ClusterState state) {
    catalogSize = state.catalogSize();
  }

  /** Returns the sum in bytes, after adding the deleted ones of {@code indices}. */
  long addIndices(Collection<DetachedIndex> indices) {
    for (DetachedIndex detached : indices) {
      String mapping = detached.getIndex().getMappingJson();
      if (detached.hasDeletion()
          && seenInstances.add(mapping)
          && !catalogSize.mappingCounts().containsKey(mapping)
          && mappings.add(mapping)) {
        byteCount += CatalogSize.estimateTextBytes(mapping);
      }
    }
    return byteCount;
  }
}
