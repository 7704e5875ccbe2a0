package org.blindrelay.client.documents;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.client.auth.Approvals.Standing;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.documents.changes.Seals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.store.StoreException;

/** The attachments of a document's signed versions, which it may no longer show. */
final class SignedFiles {
  private SignedFiles() {}

  /**
   * False too if the history does not tell. Signed versions are merged only if the document has
   * ever had a file that is not saved.
   */
  static boolean areSaved(Past past, Supplier<Seals> seals, Predicate<byte[]> isSaved) {
    try {
      List<byte[]> attached = new ArrayList<>();
      past.forEach(change -> ChangeSummary.attached(change.plaintext()).ifPresent(attached::add));
      if (attached.stream().allMatch(isSaved)) {
        return true;
      }
      History history = History.of(past);
      return seals.get().all().stream()
          .filter(entry -> entry.standing() != Standing.WITHDRAWN)
          .map(entry -> HeldThen.merge(entry.seal(), history.upTo(entry.seal().heads())))
          .allMatch(signed -> signed.attachments().values().stream().allMatch(isSaved));
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException e) {
      return false;
    }
  }
}
