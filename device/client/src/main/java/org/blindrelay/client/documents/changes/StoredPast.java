package org.blindrelay.client.documents.changes;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.blindrelay.client.auth.Approvals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.crdt.PieceMark;
import org.blindrelay.merge.crdt.StrandedPieces;
import org.blindrelay.merge.crdt.TextMark;
import org.blindrelay.merge.edit.Document;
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

  /** The changes that are stored, and wait for earlier ones. */
  public static Set<Hash> waitingIn(Document merged) {
    return merged.waiting().stream().map(Change::id).collect(toSet());
  }

  /** Only what has been merged. A log may also have changes without their past. */
  public Past merged() {
    return action -> forEach(unlessWaiting(action));
  }

  private Consumer<Change> unlessWaiting(Consumer<Change> action) {
    requireHistory();
    Set<Hash> waiting = source.shared.waiting().apply(source.address);
    return change -> {
      if (!waiting.contains(change.id())) {
        action.accept(change);
      }
    };
  }

  /** At least the merged changes that carry a seal or a review note. */
  public Past marked() {
    return action -> {
      Consumer<Change> ifMerged = unlessWaiting(action);
      if (!visitMarked((change, context, bundle) -> ifMerged.accept(change))) {
        forEach(ifMerged);
      }
    };
  }

  public Seals seals() {
    Seals seals = new Seals(source.address.space(), source::isName);
    Approvals approvals = source.shared.keyring().approvals();
    requireHistory();
    Set<Hash> waiting = source.shared.waiting().apply(source.address);
    Visitor offer =
        (change, context, bundle) -> {
          if (!waiting.contains(change.id())) {
            seals.offer(change, () -> approvals.rightsOf(context, bundle));
          }
        };
    if (!visitMarked(offer)) {
      visit(offer);
    }
    return seals.settled(() -> History.of(source), source.shared.sealsFollowed());
  }

  /** Gives each copy of a change, held if its bundle is. */
  public void visit(Visitor visitor) {
    visit(copy -> {}, UnaryOperator.identity(), visitor);
  }

  /** {@code survey} first gets all copies by the authors who have a held one. */
  private void visit(Consumer<Change> survey, UnaryOperator<Change> standing, Visitor visitor) {
    requireHistory();
    StrandedPieces pieces = new StrandedPieces();
    source.forEachByHeldAuthors((bundle, copy) -> survey.andThen(pieces::add).accept(copy));
    var withEnds = StrandedPieces.holding(pieces.ids());
    readBundles(
        bundle -> false,
        (slice, changes) ->
            changes.stream()
                .map(standing)
                .map(withEnds)
                .forEach(
                    change -> visitor.visit(change, slice.header().context(), slice.bundle())));
    readUnsealed(visitor);
  }

  /**
   * Gives the copies that may carry a seal or a review note, and does not read a bundle twice that
   * has none. If one is held, or is a piece, its standing depends on other changes: then this gives
   * nothing, and returns false.
   */
  private boolean visitMarked(Visitor visitor) {
    record Copy(Change change, ChangeContext context, @Nullable Hash bundle) {}
    requireHistory();
    List<Copy> marked = new ArrayList<>();
    Visitor collect =
        (change, context, bundle) -> {
          if (TextMark.SIGN_OFF.mayBeIn(change) || TextMark.REVIEW.mayBeIn(change)) {
            marked.add(new Copy(change, context, bundle));
          }
        };
    BundleReader bundles = source.shared.bundles();
    readBundles(
        bundle -> bundles.isKnownUnmarked(source.address, bundle) && source.holds(bundle),
        (slice, changes) -> {
          int before = marked.size();
          changes.forEach(each -> collect.visit(each, slice.header().context(), slice.bundle()));
          if (marked.size() == before && changes.size() == slice.changes().size()) {
            bundles.foundUnmarked(source.address, slice.bundle());
          }
        });
    readUnsealed(collect);
    if (marked.stream().anyMatch(copy -> copy.change.held() || PieceMark.isIn(copy.change))) {
      return false;
    }
    marked.forEach(copy -> visitor.visit(copy.change, copy.context, copy.bundle));
    return true;
  }

  private void requireHistory() {
    if (isPreview) {
      throw new Unavailable("that needs the document's history; sync to get it");
    }
  }

  /** Gives each slice with those of its changes whose keys have arrived. */
  private void readBundles(Predicate<Hash> isSkipped, BiConsumer<Slice, List<Change>> reader) {
    source.visitAllBut(
        isSkipped,
        (bundle, slice) -> {
          if (slice != null) {
            List<Change> changes = source.keys.decryptKnown(slice.changes(), source.isHeld(slice));
            changes.replaceAll(source.keys.marksOf(slice));
            reader.accept(slice, changes);
          } else if (!source.holds(bundle)) {
            throw new Unavailable(
                "part of the document's history is damaged on this device; sync to repair it");
          }
          return true;
        });
  }

  private void readUnsealed(Visitor visitor) {
    var unsealed = source.unsealed();
    source
        .decryptUnsealed(unsealed)
        .forEach(change -> visitor.visit(change, unsealed.get(0).context(), null));
  }
}
