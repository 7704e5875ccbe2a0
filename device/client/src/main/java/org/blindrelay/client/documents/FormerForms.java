package org.blindrelay.client.documents;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.blindrelay.client.Form;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.edit.Document;

/** What a report held under each form that it named before its present one. */
final class FormerForms {
  private FormerForms() {}

  /**
   * For each edit of {@link Form#KEY}, the merge of all changes whose authors had not seen it. A
   * form that is not on this device says nothing.
   */
  static List<FixedVersion> versions(FixedVersion present, List<Change> past) {
    List<FixedVersion> found = new ArrayList<>();
    StoredForms forms = new StoredForms(present.documents(), present.host(), present.space());
    boolean isFirst = true;
    for (Change change : past) {
      if (change.held() || !ChangeSummary.places(change.plaintext()).contains("/" + Form.KEY)) {
        continue;
      }
      if (!isFirst) {
        Document before = without(change, past);
        FixedVersion version =
            new FixedVersion(
                before.value(),
                before.attachments(),
                present.documents(),
                present.host(),
                present.space());
        if (!Objects.equals(version.value().get(Form.KEY), present.value().get(Form.KEY))
            && forms.has(version.value())) {
          found.add(version);
        }
      }
      isFirst = false;
    }
    return found;
  }

  private static Document without(Change move, List<Change> past) {
    Set<Hash> aware = new HashSet<>(Set.of(move.id()));
    Document merged = new Document();
    for (Change change : past) {
      if (aware.contains(change.id()) || change.dependencies().stream().anyMatch(aware::contains)) {
        aware.add(change.id());
      } else {
        merged.apply(change);
      }
    }
    return merged;
  }
}
