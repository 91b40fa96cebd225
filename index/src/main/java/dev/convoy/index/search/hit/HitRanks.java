package dev.convoy.index.search.hit;

import dev.convoy.index.document.GeoPoint;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.Scores;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.SloppyMath;

/**
 * Reads a long per document that is far cheaper than the value of a sort key. Equal ranks mean
 * equal values, and a document with a higher rank never has an earlier value.
 */
@FunctionalInterface
interface HitRanks {
  /** Every rank is below this. */
  long NO_LIMIT = Long.MAX_VALUE;

  /** The rank of a document that says nothing about others. */
  long NO_RANK = Long.MIN_VALUE;

  long FIRST_RANK = NO_RANK + 1;
  long LAST_RANK = NO_LIMIT - 1;

  /** No meridian is shorter per degree, with a margin for the error of computed distances. */
  double MIN_METERS_PER_DEGREE = 111_000;

  HitRanks NONE = (batch, _, ranks) -> Arrays.fill(ranks, 0, batch.getCount(), NO_RANK);

  /** Writes each document's rank. For one from {@code limit} on it may write {@code limit}. */
  void readRanks(DocumentBatch batch, long limit, long[] ranks);

  /** Ranks stored numbers, or the term ids of a segment. */
  static HitRanks ofColumn(ColumnValues column, SortKey key) {
    long inversion = key.descending() ? -1 : 0;
    return (batch, _, ranks) -> {
      int valueCount = column.readBatch(batch);
      long[] values = column.getValues();
      if (column.hasOneValuePerDocument()) {
        for (int i = 0; i < valueCount; i++) {
          ranks[i] = toRank(values[i] ^ inversion);
        }
        return;
      }
      Arrays.fill(ranks, 0, batch.getCount(), getMissingRank(key));
      int[] rows = column.getRows();
      // A document's values ascend, and the last assignment counts.
      boolean takesLargest = key.mode() == SortKey.Mode.MAX;
      for (int i = 0; i < valueCount; i++) {
        int index = takesLargest ? i : valueCount - 1 - i;
        ranks[rows[index]] = toRank(values[index] ^ inversion);
      }
    };
  }

  /** Gives the stored values of -0.0 and 0.0, which are -1 and 0 and sort alike, one rank. */
  static HitRanks ofFractions(ColumnValues column, SortKey key) {
    HitRanks stored = ofColumn(column, key);
    return (batch, limit, ranks) -> {
      stored.readRanks(batch, limit, ranks);
      // A descending key swaps these two ranks.
      for (int i = 0, count = batch.getCount(); i < count; i++) {
        ranks[i] = ranks[i] == -1 ? 0 : ranks[i];
      }
    };
  }

  /** Ranks sums or averages. Those of integers are rounded. */
  static HitRanks ofSums(ColumnValues column, FieldType type, SortKey key) {
    long inversion = key.descending() ? -1 : 0;
    return (batch, _, ranks) -> {
      int valueCount = column.readBatch(batch);
      long[] values = column.getValues();
      int[] rows = column.getRows();
      Arrays.fill(ranks, 0, batch.getCount(), getMissingRank(key));
      for (int start = 0, end; start < valueCount; start = end) {
        long sum = 0;
        long magnitudes = 0;
        for (end = start; end < valueCount && rows[end] == rows[start]; end++) {
          sum += values[end];
          magnitudes |= values[end] ^ (values[end] >> 63);
        }
        if (type.isFloatingPoint()) {
          long stored = reduceFractions(type, key, values, start, end);
          // An infinite sum ties with the marker of a missing value.
          ranks[rows[start]] =
              Double.isFinite(type.decodeDouble(stored)) ? toRank(inversion ^ stored) : NO_RANK;
          continue;
        }
        long count = (long) end - start;
        boolean mayOverflow =
            Long.numberOfLeadingZeros(magnitudes) + Long.numberOfLeadingZeros(count)
                < Long.SIZE + 3;
        ranks[rows[start]] =
            mayOverflow
                ? NO_RANK
                : inversion
                    ^ (key.mode() == SortKey.Mode.SUM
                        ? sum
                        : Math.floorDiv(2 * sum + count, 2 * count));
      }
    };
  }

  static HitRanks ofScores(Scores scores, SortKey key) {
    return (batch, _, ranks) -> {
      int[] docs = batch.getDocs();
      for (int i = 0; i < batch.getCount(); i++) {
        long rank = NumericUtils.floatToSortableInt(scores.getScore(docs[i]));
        ranks[i] = key.descending() ? ~rank : rank;
      }
    };
  }

  /** Ranks single points by ascending distance. Most are too far by their latitude alone. */
  static HitRanks ofDistances(ColumnValues column, GeoPoint origin) {
    return (batch, limit, ranks) -> {
      double limitDegrees =
          limit >= LAST_RANK ? 360 : (Double.longBitsToDouble(limit) + 1) / MIN_METERS_PER_DEGREE;
      int valueCount = column.readBatch(batch);
      long[] points = column.getValues();
      int[] rows = column.getRows();
      Arrays.fill(ranks, 0, batch.getCount(), LAST_RANK);
      for (int i = 0; i < valueCount; i++) {
        double latitude = GeoEncodingUtils.decodeLatitude((int) (points[i] >> Integer.SIZE));
        ranks[rows[i]] =
            Math.abs(latitude - origin.latitude()) > limitDegrees
                ? limit
                : Double.doubleToRawLongBits(
                    SloppyMath.haversinMeters(
                        origin.latitude(),
                        origin.longitude(),
                        latitude,
                        GeoEncodingUtils.decodeLongitude((int) points[i])));
      }
    };
  }

  private static long getMissingRank(SortKey key) {
    return key.hasSubstitute()
        ? NO_RANK
        : key.missing().equals(SortKey.LAST) ? LAST_RANK : FIRST_RANK;
  }

  /** The extreme longs are reserved, so values there get no rank. */
  private static long toRank(long value) {
    return value >= LAST_RANK || value == FIRST_RANK ? NO_RANK : value;
  }

  /** Returns the stored value of what {@link SortSource} reads. */
  private static long reduceFractions(
      FieldType type, SortKey key, long[] values, int from, int to) {
    var statistics = new DoubleSummaryStatistics();
    for (int i = from; i < to; i++) {
      statistics.accept(type.decodeDouble(values[i]));
    }
    return to == from + 1
        ? values[from]
        : type.encodeDouble(
            key.mode() == SortKey.Mode.SUM ? statistics.getSum() : statistics.getAverage());
  }
}
