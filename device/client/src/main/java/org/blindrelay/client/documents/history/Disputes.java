package org.blindrelay.client.documents.history;

import com.google.gson.JsonElement;
import java.util.List;
import java.util.Set;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.edit.Document;
import org.jspecify.annotations.Nullable;

/**
 * The conflicts of a version that its state alone tells, which include every mixed text.
 *
 * @param conflicts null if they do not fit in memory, so that all is in doubt
 */
record Disputes(@Nullable List<Conflict> conflicts) {
  static final Disputes NONE = new Disputes(List.of());

  /** Those under these top-level places. */
  static Disputes in(Document version, Set<String> places) {
    try {
      return new Disputes(version.conflictsUnder(places));
    } catch (TooLargeException e) {
      return new Disputes(null);
    }
  }

  /** A text is also known by its words, since the change may have shifted its row. */
  boolean concern(String pointer, @Nullable JsonElement value) {
    return value != null
        && (conflicts == null
            || conflicts.stream()
                .anyMatch(
                    each ->
                        (each.pointer() + "/").startsWith(pointer + "/")
                            || (each.kind() == Conflict.Kind.TEXT
                                && value.equals(each.values().get(0).value()))));
  }
}
