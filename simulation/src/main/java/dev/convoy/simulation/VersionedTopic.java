package dev.convoy.simulation;

import dev.convoy.model.ExternalVersion;
import dev.convoy.model.WriteItem;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A topic of keyed records that a sink writes with external versions, and often delivers again. A
 * key's versions are 1 to 3 apart, so they meet those of the writes without a version. Half of the
 * keys have {@code external_gte}. Users delete every key without a version, and also put and update
 * half of them, at times without a change. The topic has a generator of its own, so that it changes
 * no other draw of a seed.
 */
final class VersionedTopic {
  private static final int KEY_COUNT = 24;
  private static final int MAX_REWIND = 60;
  private static final int MAX_VERSION_STEP = 3;

  private final SplittableRandom random;
  private final List<WriteItem> records = new ArrayList<>();
  private final long[] lastVersions = new long[KEY_COUNT];
  private final @Nullable WriteItem[] lastRecords = new WriteItem[KEY_COUNT];
  private @Nullable WriteItem nextRedelivery;
  private int userWriteCount;

  VersionedTopic(long seed) {
    random = new SplittableRandom(~seed);
  }

  /** Returns a new record, an earlier one, or a user's write without a version. */
  WriteItem sampleDelivery() {
    WriteItem redelivery = nextRedelivery;
    if (redelivery != null && random.nextBoolean()) {
      nextRedelivery = null;
      return redelivery;
    }
    if (!records.isEmpty() && random.nextBoolean()) {
      return records.get(records.size() - 1 - random.nextInt(Math.min(records.size(), MAX_REWIND)));
    }
    int key = random.nextInt(1 + random.nextInt(KEY_COUNT));
    String id = "versioned-" + key;
    WriteItem delete = createItem(WriteItem.Type.DELETE, id, "");
    // A user's write matters most if the key's last record is delivered again after it.
    nextRedelivery = lastRecords[key];
    if (random.nextInt(12) == 0) {
      return delete;
    }
    if (key % 4 >= 2 && random.nextInt(3) == 0) {
      if (random.nextInt(4) == 0) {
        return createItem(WriteItem.Type.UPDATE, id, formatSource(lastVersions[key]));
      }
      return createItem(
          random.nextBoolean() ? WriteItem.Type.INDEX : WriteItem.Type.UPDATE,
          id,
          "{\"a\":%d}".formatted(- ++userWriteCount));
    }
    lastVersions[key] += 1 + random.nextInt(1 + random.nextInt(MAX_VERSION_STEP));
    long version = lastVersions[key];
    WriteItem write =
        random.nextInt(4) == 0
            ? delete
            : createItem(WriteItem.Type.INDEX, id, formatSource(version));
    records.add(
        write.withExternalVersion(new ExternalVersion(version, /* allowsEqual= */ key % 2 == 1)));
    lastRecords[key] = records.getLast();
    nextRedelivery = redelivery;
    return records.getLast();
  }

  private static String formatSource(long version) {
    return "{\"offset\":%d}".formatted(version);
  }

  private static WriteItem createItem(WriteItem.Type type, String id, String source) {
    return DocumentWorkload.createItem(type, id, WriteItem.UNCONDITIONAL, source);
  }
}
