package org.blindrelay.fleet.workload;

import java.util.List;
import java.util.stream.IntStream;

/** A weighted choice among items numbered from 0. */
final class Weights {
  private final double[] cumulative;

  private Weights(double[] weights) {
    cumulative = weights;
    for (int i = 1; i < weights.length; i++) {
      cumulative[i] += cumulative[i - 1];
    }
  }

  static Weights of(List<Double> weights) {
    return new Weights(weights.stream().mapToDouble(Double::doubleValue).toArray());
  }

  /** Item i weighs (i+1) to the power of minus the skew. */
  static Weights skewed(int count, double skew) {
    return new Weights(
        IntStream.range(0, count).mapToDouble(i -> StrictMath.pow(i + 1.0, -skew)).toArray());
  }

  int draw(Draws draws) {
    return draw(draws, cumulative.length);
  }

  /** Chooses among the first so many items. */
  int draw(Draws draws, int count) {
    double target = draws.uniform() * cumulative[count - 1];
    int low = 0;
    int high = count - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (cumulative[middle] > target) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** The chance that a draw falls on this item or a later one. */
  double tail(int first) {
    return first == 0 ? 1 : 1 - cumulative[first - 1] / cumulative[cumulative.length - 1];
  }
}
