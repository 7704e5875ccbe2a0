package org.blindrelay.merge.conflict;

import java.util.Set;
import org.blindrelay.merge.crdt.HeldSince.Target;
import org.blindrelay.merge.crdt.Path;

/**
 * An undo that may have repeated work which has been held since.
 *
 * @param changes the undo, what it took back, and what was done and undone between those
 */
record Restoration(Target target, int undo, Set<Integer> changes) {
  /** A row comes back as a new one, so its list is what is in dispute. */
  static Target disputed(Target replaced) {
    Path path = replaced.path();
    return path.key == null ? new Target(path.prefix(path.length - 1), false) : replaced;
  }
}
