package org.blindrelay.client.documents;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.internal.Keyring;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/** What is held of one document. Its cost follows the space's held bundles, not the history. */
final class HeldWork {
  private HeldWork() {}

  static List<HeldEdits> of(DocumentSource source) {

    List<HeldEdits> held = new ArrayList<>();
    for (Hash bundle : source.shared.keyring().heldBundles(source.address.space())) {
      Slice slice = source.isOfThisDocument(bundle) ? source.slice(bundle) : null;
      if (slice != null) {
        PublicKey author = slice.header().context().author();
        held.add(new HeldEdits(bundle, source.nameOf(author), author, slice.changes().size()));
      }
    }
    return held;
  }

  /** A line for the edits that are held, and one for those that may yet be. */
  static List<String> warnings(DocumentSource source) {
    List<String> warnings = new ArrayList<>(ofHeld(source));
    Keyring keyring = source.shared.keyring();
    if (keyring.hasUnsettled(source.address.space())) {
      Set<String> authors = new TreeSet<>();
      source.visit(
          0,
          (bundle, slice) -> {
            if (slice != null && keyring.isUnsettled(bundle, slice.header())) {
              authors.add(source.nameOf(slice.header().context().author()));
            }
            return true;
          });
      if (!authors.isEmpty()) {
        warnings.add(
            ("it shows edits by " + String.join(", ", authors) + " that may have been made after")
                + " a removal or demotion; a full sync settles that, or else an admin of the space");
      }
    }
    return warnings;
  }

  private static List<String> ofHeld(DocumentSource source) {
    Set<String> authors = new TreeSet<>();
    long changes = 0;
    for (HeldEdits edits : of(source)) {
      authors.add(edits.author());
      changes += edits.changes();
    }
    String what =
        changes + (changes == 1 ? " edit by " : " edits by ") + String.join(", ", authors);
    return changes == 0
        ? List.of()
        : List.of(
            (what + (changes == 1 ? " is" : " are") + " held and not shown")
                + "; see 'space held', and have an administrator run 'space admit'");
  }
}
