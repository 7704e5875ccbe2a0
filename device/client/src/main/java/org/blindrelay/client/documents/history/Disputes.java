package org.blindrelay.client.documents.history;

import com.google.gson.JsonElement;
import java.util.List;
import java.util.Set;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.edit.Document;
import org.jspecify.annotations.Nullable;

/**
 * The conflicts of a version, as a device that had just that version listed them.
 *
 * @param conflicts null if they do not fit in memory, so that all is in doubt
 */
record Disputes(@Nullable List<Conflict> conflicts) {
  static final Disputes NONE = new Disputes(List.of());

  /** Those under these top-level places. */
  static Disputes in(Document version, Set<String> places, Past past) {
    try {
      return new Disputes(version.conflictsUnder(places, past));
    } catch (TooLargeException e) {
      return new Disputes(null);
    }
  }

  /** The pointer is the one that the value has in this version. */
  boolean concern(String pointer, @Nullable JsonElement value) {
    return value != null
        && (conflicts == null
            || conflicts.stream()
                .anyMatch(each -> (each.pointer() + "/").startsWith(pointer + "/")));
  }
}
