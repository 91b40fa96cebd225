package dev.convoy.simulation;

import dev.convoy.model.ExternalVersion;
import dev.convoy.model.WriteItem;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A topic of keyed records that a sink writes with their offsets as external versions, and often
 * delivers again. It has a generator of its own, so that it changes no other draw of a seed.
 */
final class VersionedTopic {
  private static final int KEY_COUNT = 24;
  private static final int MAX_REWIND = 60;

  /** Leaves room for the deletes without a version, each of which takes the next one. */
  private static final long VERSION_STEP = 1_000;

  private final SplittableRandom random;
  private final List<WriteItem> records = new ArrayList<>();

  VersionedTopic(long seed) {
    random = new SplittableRandom(~seed);
  }

  /** Returns a new record, an earlier one, or a user's delete without a version. */
  WriteItem sampleDelivery() {
    if (!records.isEmpty() && random.nextBoolean()) {
      return records.get(records.size() - 1 - random.nextInt(Math.min(records.size(), MAX_REWIND)));
    }
    String id = "versioned-" + random.nextInt(1 + random.nextInt(KEY_COUNT));
    WriteItem delete =
        DocumentWorkload.createItem(WriteItem.Type.DELETE, id, WriteItem.UNCONDITIONAL, "");
    if (random.nextInt(12) == 0) {
      return delete;
    }
    long version = (records.size() + 1) * VERSION_STEP;
    WriteItem write =
        random.nextInt(4) == 0
            ? delete
            : DocumentWorkload.createItem(
                WriteItem.Type.INDEX,
                id,
                WriteItem.UNCONDITIONAL,
                "{\"offset\":%d}".formatted(version));
    records.add(write.withExternalVersion(new ExternalVersion(version, /* allowsEqual= */ false)));
    return records.getLast();
  }
}
