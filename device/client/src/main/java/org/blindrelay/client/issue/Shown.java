package org.blindrelay.client.issue;

import com.google.gson.JsonObject;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.jspecify.annotations.Nullable;

/**
 * All that a customer's copy is made from.
 *
 * @param form null for a report that names none
 * @param files the names of its attachments
 * @param hasPaths whether each finding is headed by all the titles on the way to it
 */
public record Shown(JsonObject value, @Nullable Form form, Set<String> files, boolean hasPaths) {
  Shown(JsonObject value, @Nullable Form form, Set<String> files) {
    this(value, form, files, false);
  }

  /**
   * With paths only if the title above a finding does not tell which it is. 0.6.0 reads no path.
   */
  public Shown withPathsIfNeeded() {
    return new Shown(
        value, form, files, form != null && sharesHeading(form.fields(), "", new HashSet<>()));
  }

  private static boolean sharesHeading(List<Field> fields, String heading, Set<List<String>> seen) {
    for (Field field : fields) {
      // A table, and a section at the top, show their own title too.
      String own = heading.isEmpty() || field.kind() != Form.Kind.SECTION ? field.title() : "";
      if (field.marks().finding()
          ? !seen.add(List.of(heading, own))
          : sharesHeading(field.fields(), field.title(), seen)) {
        return true;
      }
    }
    return false;
  }
}
