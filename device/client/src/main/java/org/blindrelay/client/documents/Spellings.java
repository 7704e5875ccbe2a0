package org.blindrelay.client.documents;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentNames;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.Hash;
import org.blindrelay.sync.state.Joining;

/**
 * Finds the document that a name means, however its characters are composed.
 *
 * <p>A document's id is a hash of its name's bytes, so each spelling has an id of its own. A new
 * document gets the composed one. But older versions stored a name as it was typed, and their
 * documents keep their ids, so that devices of both versions go on editing the same one.
 */
public final class Spellings {
  private Spellings() {}

  /** The text as it is, composed and decomposed: one, two or three spellings. */
  public static Set<String> of(String text) {
    Set<String> spellings = new LinkedHashSet<>();
    spellings.add(text);
    spellings.add(composed(text));
    spellings.add(Normalizer.normalize(text, Normalizer.Form.NFD));
    return spellings;
  }

  public static String composed(String text) {
    return Names.normalized(text);
  }

  /** The spelling that a new document gets. */
  static String forNew(String name) {
    return DocumentNames.isFit(composed(name)) ? composed(name) : name;
  }

  /** The spellings under which this device has a document, the given one first. Needs the lock. */
  static List<String> stored(Documents documents, Hash space, String name) {
    List<String> stored = new ArrayList<>();
    for (String spelling : of(name)) {
      Address address = new Address(space, documents.shared.keyring().topic(space, spelling));
      DocumentSource source = new DocumentSource(documents.shared, address);
      if (!source.store().positions(address.topic(), 0, 1).isEmpty()
          || !source.unsealed().isEmpty()
          || documents.preview(address) != null
          || source.hasListedBundles()
          || (of(name).size() > 1 && isNamedByCluster(documents, address))
          || source.isErased()) {
        stored.add(spelling);
      }
    }
    return stored;
  }

  private static boolean isNamedByCluster(Documents documents, Address address) {
    return documents.shared.following().coverage().isJoining(address.space())
        && new Joining(documents.shared.verifiedStore().store().engine(), address.space())
            .has(address.topic());
  }

  /** Tells of any other document that looks as if it had this one's name. Needs the lock. */
  static List<String> warnings(Documents documents, Hash space, String spelling) {
    List<String> warnings = new ArrayList<>();
    for (String other :
        of(spelling).size() == 1 ? List.<String>of() : stored(documents, space, spelling)) {
      Address address = new Address(space, documents.shared.keyring().topic(space, other));
      if (!other.equals(spelling)
          && documents.show(address, false, merged -> merged.exists() && !merged.isDeleted())) {
        warnings.add(
            "another document has this name with its accents "
                + (other.equals(composed(other)) ? "composed" : "decomposed")
                + ", since a device of an older version told the two apart. Both are listed; move"
                + " the work into one, and delete the other");
      }
    }
    return warnings;
  }
}
