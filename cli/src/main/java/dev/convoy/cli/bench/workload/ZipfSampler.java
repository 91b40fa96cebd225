package dev.convoy.cli.bench.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Samples zero-based ranks with probability proportional to {@code (rank + 1) ^ -exponent}. */
final class ZipfSampler {
  private static final int SLICE_COUNT = 1 << 15;

  private final double[] cumulativeWeights;

  /** The first rank of each equal slice of the total weight. It saves a dozen cache misses. */
  private final int[] sliceStarts = new int[SLICE_COUNT + 1];

  ZipfSampler(int rankCount, double exponent) {
    cumulativeWeights = new double[rankCount];
    double sum = 0;
    for (int rank = 0; rank < rankCount; rank++) {
      sum += Math.pow(rank + 1, -exponent);
      cumulativeWeights[rank] = sum;
    }
    for (int slice = 0; slice <= SLICE_COUNT; slice++) {
      sliceStarts[slice] = findRank((double) slice / SLICE_COUNT, 0, rankCount - 1);
    }
  }

  int sampleRank(SplittableRandom random) {
    double fraction = random.nextDouble();
    int slice = (int) (fraction * SLICE_COUNT);
    return findRank(fraction, sliceStarts[slice], sliceStarts[slice + 1]);
  }

  double getProbability(int rank) {
    return (cumulativeWeights[rank] - (rank == 0 ? 0 : cumulativeWeights[rank - 1]))
        / cumulativeWeights[cumulativeWeights.length - 1];
  }

  private int findRank(double fraction, int minRank, int maxRank) {
    double weight = fraction * cumulativeWeights[cumulativeWeights.length - 1];
    int index = Arrays.binarySearch(cumulativeWeights, minRank, maxRank, weight);
    return index >= 0 ? index : -index - 1;
  }
}
