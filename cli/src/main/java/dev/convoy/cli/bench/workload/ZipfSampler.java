package dev.convoy.cli.bench.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Samples zero-based ranks with probability proportional to {@code (rank + 1) ^ -exponent}. */
final class ZipfSampler {
  private final double[] cumulativeWeights;

  ZipfSampler(int rankCount, double exponent) {
    cumulativeWeights = new double[rankCount];
    double sum = 0;
    for (int rank = 0; rank < rankCount; rank++) {
      sum += Math.pow(rank + 1, -exponent);
      cumulativeWeights[rank] = sum;
    }
  }

  int sampleRank(SplittableRandom random) {
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return index >= 0 ? index : -index - 1;
  }
}
