package org.blindrelay.merge.crdt;

import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.graph.Numbering;

/**
 * What a list item keeps of its {@link GuessMark}s: enough to tell when {@code GuessedRow} must
 * read the history.
 *
 * @param guesses the last changes that had one
 * @param crossing the last edits of the item that may have crossed one, since that was settled
 */
record Guesses(Editors guesses, Editors crossing) {
  static final Guesses NONE = new Guesses(Editors.NONE, Editors.NONE);

  static Guesses read(Decoder from, StateReader in) {
    Editors guesses = Editors.read(from, in);
    return guesses.isEmpty() ? NONE : new Guesses(guesses, Editors.read(from, in));
  }

  void write(Encoder out, Numbering numbering) {
    guesses.write(out, numbering);
    if (!guesses.isEmpty()) {
      crossing.write(out, numbering);
    }
  }

  /**
   * With an operation inside the item.
   *
   * @param steps the length of the item's path
   * @param editors the item's, with this change or not
   */
  Guesses with(Operation operation, int steps, Editors editors, Context context) {
    boolean isGuess = GuessMark.isAt(operation, steps);
    if (!isGuess && guesses.isEmpty()) {
      return this;
    }
    Editors crossed = crossing;
    if (GuessMark.settles(operation, steps)) {
      crossed = crossed.unseenBy(context);
    }
    if (isGuess) {
      crossed = crossed.with(editors.unseenBy(context), context.history);
    }
    // What was held for its author is in its past, and yet may have crossed it.
    if (context.seenTags != null || !guesses.unseenBy(context).isEmpty()) {
      crossed = crossed.with(context);
    }
    return new Guesses(isGuess ? guesses.with(context) : guesses, crossed);
  }

  boolean isCrossed() {
    return !crossing.isEmpty();
  }

  long footprint() {
    return guesses.isEmpty() ? 0 : 24 + guesses.footprint() + crossing.footprint();
  }
}
