package org.blindrelay.fleet.workload;

/** Whole numbers from a positive minimum to a maximum, drawn log-uniformly. */
public final class Range {
  /** Far more than the relative error of {@link Math#exp}. */
  private static final double DOUBT = 1e-12;

  private final int min;
  private final int max;
  private final double ratio;
  private final double logRatio;

  public Range(int min, int max) {
    this.min = min;
    this.max = max;
    this.ratio = (max + 1.0) / min;
    this.logRatio = Math.log(ratio);
  }

  public int max() {
    return max;
  }

  /** Gives the same number on every machine: the quick formula is not trusted near a boundary. */
  public int draw(Draws draws) {
    double u = draws.uniform();
    double quick = min * Math.exp(u * logRatio);
    boolean doubtful = Math.abs(quick - Math.rint(quick)) < quick * DOUBT;
    return Math.min(max, (int) (doubtful ? min * StrictMath.pow(ratio, u) : quick));
  }
}
