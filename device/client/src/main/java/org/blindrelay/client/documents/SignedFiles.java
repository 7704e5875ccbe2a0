package org.blindrelay.client.documents;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  /** False too if the history does not tell. */
  static boolean areSaved(Past past, Supplier<Seals> seals, Predicate<byte[]> isSaved) {
    try {
      return !firstName(past, seals, isSaved.negate()).isPresent();
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException e) {
      return false;
    }
  }

  /** Of one that passes a test. Versions are merged only if the document ever had such a file. */
  static Optional<String> firstName(Past past, Supplier<Seals> seals, Predicate<byte[]> test) {
    List<byte[]> attached = new ArrayList<>();
    past.forEach(change -> ChangeSummary.attached(change.plaintext()).ifPresent(attached::add));
    if (attached.stream().noneMatch(test)) {
      return Optional.empty();
    }
    History history = History.of(past);
    return seals.get().all().stream()
        .filter(entry -> entry.standing() != Standing.WITHDRAWN)
        .map(entry -> HeldThen.merge(entry.seal(), history.upTo(entry.seal().heads())))
        .flatMap(signed -> signed.attachments().entrySet().stream())
        .filter(file -> test.test(file.getValue()))
        .map(Map.Entry::getKey)
        .findFirst();
  }
}
