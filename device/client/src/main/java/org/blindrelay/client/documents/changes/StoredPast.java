package org.blindrelay.client.documents.changes;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.blindrelay.client.auth.Approvals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.crdt.StrandedPieces;
import org.jspecify.annotations.Nullable;

/** A document's history, read from the store one bundle at a time. It needs the lock. */
public record StoredPast(DocumentSource source, boolean isPreview) implements Past {
  /** The device cannot read the history just now. */
  public static final class Unavailable extends BlindrelayException {
    private static final long serialVersionUID = 1;

    private Unavailable(String message) {
      super(message);
    }
  }

  /** Takes each change with its context, and its bundle if it is in one yet. */
  public interface Visitor {
    void visit(Change change, ChangeContext context, @Nullable Hash bundle);
  }

  @Override
  public void forEach(Consumer<Change> action) {
    // A change that was sealed twice is held only if both copies are.
    Set<Hash> inEffect = new HashSet<>();
    visit(
        copy -> {
          if (!copy.held()) {
            inEffect.add(copy.id());
          }
        },
        copy -> copy.held() && inEffect.contains(copy.id()) ? copy.withHeld(false) : copy,
        (change, context, bundle) -> action.accept(change));
  }

  public Seals seals() {
    Seals seals = new Seals(source.address.space(), source::isName);
    Approvals approvals = source.shared.keyring().approvals();
    visit(
        (change, context, bundle) ->
            seals.offer(change, () -> approvals.rightsOf(context, bundle)));
    return seals.settled(() -> History.of(source));
  }

  /** Gives each copy of a change, held if its bundle is. */
  public void visit(Visitor visitor) {
    visit(copy -> {}, UnaryOperator.identity(), visitor);
  }

  /** {@code survey} first gets all copies by the authors who have a held one. */
  private void visit(Consumer<Change> survey, UnaryOperator<Change> standing, Visitor visitor) {
    if (isPreview) {
      throw new Unavailable("that needs the document's history; sync to get it");
    }
    StrandedPieces pieces = new StrandedPieces();
    source.forEachByHeldAuthors((bundle, copy) -> survey.andThen(pieces::add).accept(copy));
    var withEnds = StrandedPieces.holding(pieces.ids());
    source.visit(
        0,
        (bundle, slice) -> {
          if (slice != null) {
            source.keys.decryptKnown(slice.changes(), source.isHeld(slice)).stream()
                .map(source.keys.marksOf(slice))
                .map(standing)
                .map(withEnds)
                .forEach(change -> visitor.visit(change, slice.header().context(), bundle));
          } else if (!source.holds(bundle)) {
            throw new Unavailable(
                "part of the document's history is damaged on this device; sync to repair it");
          }
          return true;
        });
    var unsealed = source.unsealed();
    source
        .decryptUnsealed(unsealed)
        .forEach(change -> visitor.visit(change, unsealed.get(0).context(), null));
  }
}
