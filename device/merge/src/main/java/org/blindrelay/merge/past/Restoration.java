package org.blindrelay.merge.past;

import java.util.Set;
import org.blindrelay.merge.crdt.HeldSince.Target;
import org.blindrelay.merge.crdt.Path;

/**
 * An undo that may have repeated work which has been held since.
 *
 * @param changes the undo, what it took back, and what was done and undone between those
 */
public record Restoration(Target target, int undo, Set<Integer> changes) {
  /** A row comes back as a new one, so its list is what is in dispute. */
  public static Target disputed(Target replaced) {
    Path path = replaced.path();
    return path.key == null ? new Target(path.prefix(path.length - 1), false) : replaced;
  }
}
