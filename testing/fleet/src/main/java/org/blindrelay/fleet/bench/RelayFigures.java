package org.blindrelay.fleet.bench;

import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/**
 * What it costs to relay one device's changes. CPU is summed over the servers, and bytes are those
 * at the device's socket, both ways, TLS included.
 *
 * @param wireBytesPerChange of the upload or of the download, whichever is more
 */
public record RelayFigures(
    double uploadMs,
    double downloadMs,
    double uploadServerCpuMs,
    double downloadServerCpuMs,
    double wireBytesPerChange,
    double uploadWireBytesPerChange,
    double downloadWireBytesPerChange,
    double bundles) {

  static RelayFigures mean(List<RelayFigures> all) {
    return combine(all, values -> values.average().orElseThrow());
  }

  static RelayFigures median(List<RelayFigures> all) {
    return combine(all, values -> values.sorted().toArray()[all.size() / 2]);
  }

  static RelayFigures worst(List<RelayFigures> all) {
    return combine(all, values -> values.max().orElseThrow());
  }

  /** Sums up each figure on its own, to one decimal. */
  private static RelayFigures combine(
      List<RelayFigures> all, ToDoubleFunction<DoubleStream> summary) {
    ToDoubleFunction<ToDoubleFunction<RelayFigures>> of =
        figure -> Math.round(10 * summary.applyAsDouble(all.stream().mapToDouble(figure))) / 10.0;
    return new RelayFigures(
        of.applyAsDouble(RelayFigures::uploadMs),
        of.applyAsDouble(RelayFigures::downloadMs),
        of.applyAsDouble(RelayFigures::uploadServerCpuMs),
        of.applyAsDouble(RelayFigures::downloadServerCpuMs),
        of.applyAsDouble(RelayFigures::wireBytesPerChange),
        of.applyAsDouble(RelayFigures::uploadWireBytesPerChange),
        of.applyAsDouble(RelayFigures::downloadWireBytesPerChange),
        of.applyAsDouble(RelayFigures::bundles));
  }
}
