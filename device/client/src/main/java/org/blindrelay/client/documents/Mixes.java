package org.blindrelay.client.documents;

import static java.util.stream.Collectors.toList;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.client.Form;
import org.blindrelay.client.documents.changes.StoredPast;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.edit.Document;

/**
 * The texts that a hold has mixed. Where no conflict may be listed for one, since an earlier
 * release would list none, it is still kept from all that lasts.
 */
final class Mixes {
  static final String PROBLEM =
      "has a text that nobody wrote, since an edit of it was held; write the whole field anew";

  private Mixes() {}

  /** If the history cannot be read, listing the conflicts says so. */
  static Set<String> in(Document merged, Past past) {
    try {
      return merged.mixes(past);
    } catch (StoredPast.Unavailable | TooLargeException e) {
      return Set.of();
    }
  }

  /** Those that have no conflict. */
  static List<Form.Problem> problems(Document merged, Past past) {
    Set<String> places = new LinkedHashSet<>(in(merged, past));
    if (!places.isEmpty()) {
      merged.conflicts(past).forEach(conflict -> places.remove(conflict.pointer()));
    }
    return places.stream().map(place -> new Form.Problem(place, PROBLEM)).collect(toList());
  }
}
