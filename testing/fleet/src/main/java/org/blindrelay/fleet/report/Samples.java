package org.blindrelay.fleet.report;

import com.google.gson.JsonObject;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Collects measurements, to be summarized once. Percentiles are by nearest rank. */
public final class Samples {
  private static final double NANOS_PER_MILLI = 1e6;

  private final LongStream.Builder values = LongStream.builder();

  public void add(long value) {
    values.add(value);
  }

  /** Summarizes nanoseconds as milliseconds. */
  public JsonObject times() {
    return summary("_ms", NANOS_PER_MILLI);
  }

  JsonObject amounts() {
    return summary("", 1);
  }

  static double millis(long nanos) {
    return rounded(nanos / NANOS_PER_MILLI);
  }

  static double seconds(long nanos) {
    return rounded(nanos / 1e9);
  }

  /** 0 if there are none. */
  long percentile(int percent) {
    long[] sorted = values.build().sorted().toArray();
    return sorted.length == 0 ? 0 : percentile(sorted, percent);
  }

  public static double rounded(double value) {
    return Math.round(value * 100) / 100.0;
  }

  private JsonObject summary(String suffix, double unit) {
    long[] sorted = values.build().sorted().toArray();
    JsonObject json = new JsonObject();
    json.addProperty("count", sorted.length);
    boolean any = sorted.length > 0;
    json.addProperty("p50" + suffix, any ? rounded(percentile(sorted, 50) / unit) : null);
    json.addProperty("p90" + suffix, any ? rounded(percentile(sorted, 90) / unit) : null);
    json.addProperty("p99" + suffix, any ? rounded(percentile(sorted, 99) / unit) : null);
    json.addProperty("max" + suffix, any ? rounded(percentile(sorted, 100) / unit) : null);
    double mean = Arrays.stream(sorted).average().orElse(0);
    json.addProperty("mean" + suffix, any ? rounded(mean / unit) : null);
    return json;
  }

  private static long percentile(long[] sorted, long percent) {
    return sorted[(int) ((sorted.length * percent + 99) / 100) - 1];
  }
}
