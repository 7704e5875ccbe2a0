package org.blindrelay.merge;

import java.util.function.Consumer;

/** A document's history, which is read only if a conflict concerns something that was removed. */
@FunctionalInterface
public interface Past {
  /** Reports every change that was applied, in any order. Repeats and others do no harm. */
  void forEach(Consumer<Change> action);
}
