package dev.convoy.model.freeze;

import com.google.protobuf.ByteString;
import dev.convoy.model.proto.FrozenDigests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Compares the frozen indices of two catalogs in one round trip, so that a snapshot can omit those
 * that its reader has. The reader divides its own into ranges of their creation time and sends one
 * digest per range. Two catalogs differ mostly in their oldest and newest generations, and so in
 * few ranges.
 *
 * <p>The methods read two numbers per index, and no entry.
 */
public final class FrozenRanges {
  private static final int MAX_RANGE_COUNT = 512;

  private final long[] startMillis;
  private final BitSet omittedRanges;

  private FrozenRanges(long[] startMillis, BitSet omittedRanges) {
    this.startMillis = startMillis;
    this.omittedRanges = omittedRanges;
  }

  /**
   * Returns the digests for a reader's request. They are empty if {@code table} has no frozen
   * index.
   */
  public static FrozenDigests computeDigests(IndexTable table) {
    // UUIDs are random, so the first ones are a sample that yields ranges of similar sizes.
    long[] startMillis =
        table.getSlots().values().stream()
            .filter(slot -> slot.freezeId != 0)
            .limit(MAX_RANGE_COUNT - 1)
            .mapToLong(slot -> slot.createdMillis)
            .sorted()
            .distinct()
            .toArray();
    FrozenDigests.Builder digests = FrozenDigests.newBuilder();
    if (startMillis.length > 0) {
      Arrays.stream(startMillis).forEach(digests::addStartMillis);
      Arrays.stream(sumFreezeIds(table, startMillis)).forEach(digests::addDigests);
    }
    return digests.build();
  }

  /** On the source: omits the ranges in which {@code table} has the digest of {@code reader}. */
  public static FrozenRanges compareDigests(IndexTable table, FrozenDigests reader) {
    var equalRanges = new BitSet();
    long[] startMillis = toStartMillis(reader);
    if (reader.getDigestsCount() == startMillis.length + 1) {
      long[] digests = sumFreezeIds(table, startMillis);
      for (int range = 0; range < digests.length; range++) {
        equalRanges.set(range, digests[range] != 0 && digests[range] == reader.getDigests(range));
      }
    }
    return new FrozenRanges(startMillis, equalRanges);
  }

  /** On the reader: {@code omittedRanges} is the source's {@link #toBytes} for {@code sent}. */
  public static FrozenRanges parse(FrozenDigests sent, ByteString omittedRanges) {
    return new FrozenRanges(toStartMillis(sent), BitSet.valueOf(omittedRanges.toByteArray()));
  }

  public ByteString toBytes() {
    return ByteString.copyFrom(omittedRanges.toByteArray());
  }

  /** Returns, in ascending order, the indices of {@code table} that are not omitted. */
  public List<Long> listRemainingUuids(IndexTable table) {
    List<Long> uuids = new ArrayList<>();
    table
        .getSlots()
        .forEach(
            (uuid, slot) -> {
              if (!isOmitted(slot)) {
                uuids.add(uuid);
              }
            });
    return uuids;
  }

  public boolean isOmitted(IndexTable table, long uuid) {
    IndexSlot slot = table.getSlots().get(uuid);
    return slot != null && isOmitted(slot);
  }

  /**
   * Returns the omitted indices of {@code table} that are absent or not frozen in {@code later}.
   */
  public List<Long> listUnfrozenSince(IndexTable table, IndexTable later) {
    List<Long> uuids = new ArrayList<>();
    if (omittedRanges.isEmpty()) {
      return uuids;
    }
    Iterator<Map.Entry<Long, IndexSlot>> laterEntries = later.getSlots().entrySet().iterator();
    Map.Entry<Long, IndexSlot> candidate = null;
    for (Map.Entry<Long, IndexSlot> entry : table.getSlots().entrySet()) {
      long uuid = entry.getKey();
      while ((candidate == null || candidate.getKey() < uuid) && laterEntries.hasNext()) {
        candidate = laterEntries.next();
      }
      if ((candidate == null || candidate.getKey() != uuid || candidate.getValue().freezeId == 0)
          && isOmitted(entry.getValue())) {
        uuids.add(uuid);
      }
    }
    return uuids;
  }

  private boolean isOmitted(IndexSlot slot) {
    return slot.freezeId != 0 && omittedRanges.get(findRange(startMillis, slot));
  }

  private static long[] sumFreezeIds(IndexTable table, long[] startMillis) {
    long[] sums = new long[startMillis.length + 1];
    table.getSlots().values().forEach(slot -> sums[findRange(startMillis, slot)] += slot.freezeId);
    return sums;
  }

  private static int findRange(long[] startMillis, IndexSlot slot) {
    return Math.abs(Arrays.binarySearch(startMillis, slot.createdMillis) + 1);
  }

  private static long[] toStartMillis(FrozenDigests digests) {
    return digests.getStartMillisList().stream().mapToLong(Long::longValue).toArray();
  }
}
