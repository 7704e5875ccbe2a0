package org.blindrelay.fleet.rig.wire;

import java.util.Arrays;

/**
 * What a link has carried so far, in whole IP packets.
 *
 * @param at by {@link System#nanoTime}, which all processes on Linux share
 * @param lateNanos the sum of how much later than due it handed each packet over
 * @param busiestPort the port ashore that has exchanged the most bytes with the ship
 */
public record Counts(
    long at,
    long bytesUp,
    long bytesDown,
    long dropsUp,
    long dropsDown,
    long packets,
    long lateNanos,
    long busiestPort) {
  static final String LINE = "\\[[-0-9, ]+]";

  String toLine() {
    return Arrays.toString(
        new long[] {at, bytesUp, bytesDown, dropsUp, dropsDown, packets, lateNanos, busiestPort});
  }

  static Counts parse(String line) {
    long[] n =
        Arrays.stream(line.substring(1, line.length() - 1).split(", "))
            .mapToLong(Long::parseLong)
            .toArray();
    return new Counts(n[0], n[1], n[2], n[3], n[4], n[5], n[6], n[7]);
  }
}
