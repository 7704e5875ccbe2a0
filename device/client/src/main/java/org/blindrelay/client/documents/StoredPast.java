package org.blindrelay.client.documents;

import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.blindrelay.access.Role;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Past;

/** A document's history, read from the store one bundle at a time. It needs the lock. */
record StoredPast(DocumentSource source, boolean isPreview) implements Past {
  /** The device cannot read the history just now. */
  static final class Unavailable extends BlindrelayException {
    private static final long serialVersionUID = 1;

    private Unavailable(String message) {
      super(message);
    }
  }

  @Override
  public void forEach(Consumer<Change> action) {
    read(context -> true, action);
  }

  /** The changes that have effect, and were made under a grant of at least this role. */
  Past by(Role role) {
    return action ->
        read(
            context -> source.gives(context, role),
            change -> {
              if (!change.held()) {
                action.accept(change);
              }
            });
  }

  Seals seals() {
    return new Seals(by(Role.APPROVER), source.address.space(), source::isName);
  }

  private void read(Predicate<ChangeContext> isWanted, Consumer<Change> action) {
    if (isPreview) {
      throw new Unavailable("that needs the document's history; sync to get it");
    }
    source.visit(
        0,
        (bundle, slice) -> {
          if (slice != null && isWanted.test(slice.header().context())) {
            source.keys.decryptKnown(slice.changes(), source.isHeld(slice)).stream()
                .map(source.keys.marksOf(slice))
                .forEach(action);
          } else if (slice == null && !source.store().holds(bundle)) {
            throw new Unavailable(
                "part of the document's history is damaged on this device; sync to repair it");
          }
          return true;
        });
    source
        .decryptUnsealed(
            source.unsealed().stream()
                .filter(each -> isWanted.test(each.context()))
                .collect(Collectors.toList()))
        .forEach(action);
  }
}
