package org.blindrelay.fleet.net;

import java.util.HashMap;
import java.util.Map;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Workload;
import org.jspecify.annotations.Nullable;

/** Gives each device a line of its own, or its ship's. */
public final class Lines {
  private final Fleet fleet;
  private final Workload.@Nullable Link link;
  private final Map<Integer, Line> lines = new HashMap<>();

  public Lines(Fleet fleet, Workload.@Nullable Link link) {
    this.fleet = fleet;
    this.link = link;
  }

  /** Null without a link. */
  public @Nullable Line of(int device) {
    return link == null
        ? null
        : lines.computeIfAbsent(
            link.perShip() ? fleet.ship(device) : device, unused -> new Line(link));
  }
}
