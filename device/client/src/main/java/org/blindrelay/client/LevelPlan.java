package org.blindrelay.client;

import java.util.List;
import org.blindrelay.format.FormatLevel;

/**
 * What raising the organization's format level would do. Show it before {@link
 * OrganizationView#raiseLevel}, which cannot be undone.
 *
 * @param stops what will stop working, in sentences. Empty if the level is already that high.
 * @param nodesBehind the nodes that must be upgraded first
 * @param nodesUnknown the nodes that could not be asked, each with the reason
 */
public record LevelPlan(
    FormatLevel from,
    FormatLevel to,
    List<String> stops,
    List<String> nodesBehind,
    List<String> nodesUnknown) {
  /** Whether there is anything to raise. */
  public boolean raises() {
    return from.isBelow(to);
  }
}
