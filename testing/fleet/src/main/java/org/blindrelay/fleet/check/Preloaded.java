package org.blindrelay.fleet.check;

import java.util.HashMap;
import java.util.Map;
import org.blindrelay.fleet.history.HistoryPlan;
import org.blindrelay.fleet.record.Fingerprints;
import org.blindrelay.fleet.workload.Edit;

/**
 * One document's counter and fields after the history and the shore edits, drawn again from the
 * seed. Each of those edits saw all earlier ones, so only the last write to a field can show.
 */
final class Preloaded {
  /**
   * The last write to a field.
   *
   * @param ashore whether it was a shore edit, which nobody at sea had seen
   */
  record Field(int value, boolean ashore) {}

  final Map<Integer, Field> fields = new HashMap<>();
  long counter;

  /** The documents of a space that the plan has any edits for. */
  static Map<Long, Preloaded> of(HistoryPlan plan, int space) {
    Map<Long, Preloaded> documents = new HashMap<>();
    plan.replay(
        space,
        (author, number, ashore, edits) -> {
          Preloaded document = documents.computeIfAbsent((long) number, unused -> new Preloaded());
          for (Edit edit : edits) {
            if (edit.kind() == Edit.Kind.COUNTER) {
              document.counter += edit.at();
            } else if (edit.kind() == Edit.Kind.FIELD) {
              document.fields.put(edit.at(), new Field(Fingerprints.of(edit.characters()), ashore));
            }
          }
        });
    return documents;
  }
}
