package org.blindrelay.merge.crdt;

import static java.util.Objects.requireNonNull;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.graph.History;
import org.jspecify.annotations.Nullable;

/**
 * Everything that operations act on: the value, the attachments, the name and the deletion mark.
 */
public final class State {
  private static final int EXISTS = 1;
  private static final int HAS_BLIND_EDITS = 2;
  private static final int HAS_REOPENED = 4;
  private static final int HAS_HELD = 8;
  private static final int HAS_VEILED = 16;
  private static final int MAY_BE_SIGNED = 64;
  private static final int HAS_UNDOS = 128;
  private static final int MAY_HAVE_TWINS = 256;
  private static final int HAS_CORRECTED = 512;
  private static final int MAY_BE_REVIEWED = 1024;
  private static final int HAS_OWN_WORDINGS = 2048;

  public final SharedMap value;
  final SharedMap attachments;
  public final BlindEdits blind = new BlindEdits();
  public boolean hasHeld;
  public boolean mayBeSigned;
  public boolean mayBeReviewed;

  /** Whether any change has a {@link TakeBackMark}. */
  public boolean hasUndos;

  /** The places that {@link BeneathMark}s name. */
  public final MarkedPlaces veiled = new MarkedPlaces();

  /** The numbers in which an increment was undone. */
  public final MarkedPlaces corrected = new MarkedPlaces();

  public final ReopenedPlaces reopened = new ReopenedPlaces();
  public final Twins twins = new Twins();
  private final Slot deletions;
  private final Predicate<String> isName;
  private @Nullable String name;
  private boolean exists;
  private @Nullable PathHistory recall;

  @Nullable LiftedVeils veils;

  /** Set while it is known that no undo has brought these back. */
  public @Nullable HeldChanges unrestored;

  /** What was found of their mixes with later edits. It is void while that is null. */
  public @Nullable Memo mixes;

  /**
   * Set while no text with held or admitted work has a sentence that nobody wrote. It tells the
   * paths at which an edit that was made apart can end that.
   */
  public @Nullable Predicate<Path> unmixedUnless;

  /** What a walk found under a top-level key, until an operation goes there. */
  public final Map<String, SoftReference<Memo>> suspectsByKey = new HashMap<>();

  /** The same for the conflicts there. */
  public final Map<String, SoftReference<Memo>> findingsByKey = new HashMap<>();

  /** Whether operations on the value are passed over. */
  public boolean isOutline;

  public State(Predicate<String> isName) {
    this.isName = isName;
    this.value = new SharedMap();
    this.attachments = new SharedMap();
    this.deletions = new Slot();
  }

  public State(Predicate<String> isName, StateReader in, History history) {
    this.isName = isName;
    int flags =
        in.root.varint(
            EXISTS
                | HAS_BLIND_EDITS
                | HAS_REOPENED
                | HAS_HELD
                | HAS_VEILED
                | MAY_BE_SIGNED
                | HAS_UNDOS
                | MAY_HAVE_TWINS
                | HAS_CORRECTED
                | MAY_BE_REVIEWED
                | HAS_OWN_WORDINGS);
    this.exists = (flags & EXISTS) != 0;
    if ((flags & HAS_BLIND_EDITS) != 0) {
      blind.decode(in.root.string());
    }
    hasHeld = (flags & HAS_HELD) != 0;
    hasUndos = (flags & HAS_UNDOS) != 0;
    mayBeSigned = (flags & MAY_BE_SIGNED) != 0;
    mayBeReviewed = (flags & MAY_BE_REVIEWED) != 0;
    if ((flags & HAS_VEILED) != 0) {
      veiled.readFrom(in);
    }
    if ((flags & HAS_REOPENED) != 0) {
      reopened.readFrom(in);
    }
    if ((flags & MAY_HAVE_TWINS) != 0) {
      twins.readFrom(in);
    }
    if ((flags & HAS_CORRECTED) != 0) {
      corrected.readFrom(in);
    }
    if ((flags & HAS_OWN_WORDINGS) != 0) {
      in.nodes(history.ownWordings::add);
    }
    String claimed = in.root.string();
    this.name = !claimed.isEmpty() && isName.test(claimed) ? claimed : null;
    this.deletions = Slot.read(in, 1);
    this.attachments = SharedMap.read(in, 1);
    this.value = SharedMap.read(in, 1);
  }

  public void write(StateWriter out) {
    out.root.varint(
        (exists ? EXISTS : 0)
            | (blind.isEmpty() ? 0 : HAS_BLIND_EDITS)
            | (reopened.isEmpty() ? 0 : HAS_REOPENED)
            | (hasHeld ? HAS_HELD : 0)
            | (corrected.isEmpty() ? 0 : HAS_CORRECTED)
            | (hasUndos ? HAS_UNDOS : 0)
            | (twins.isEmpty() ? 0 : MAY_HAVE_TWINS)
            | (mayBeSigned ? MAY_BE_SIGNED : 0)
            | (mayBeReviewed ? MAY_BE_REVIEWED : 0)
            | (out.history.ownWordings.isEmpty() ? 0 : HAS_OWN_WORDINGS)
            | (veiled.isEmpty() ? 0 : HAS_VEILED));
    if (!blind.isEmpty()) {
      out.root.string(blind.encode());
    }
    if (!veiled.isEmpty()) {
      veiled.write(out);
    }
    if (!reopened.isEmpty()) {
      reopened.write(out);
    }
    if (!twins.isEmpty()) {
      twins.write(out);
    }
    if (!corrected.isEmpty()) {
      corrected.write(out);
    }
    if (!out.history.ownWordings.isEmpty()) {
      out.nodes(out.history.ownWordings.firsts());
    }
    out.root.string(name == null ? "" : name);
    deletions.write(out);
    attachments.write(out, List.of());
    value.write(out, List.of());
  }

  public void apply(Operation operation, Context context) {
    if (unrestored != null
        && !context.isTrial()
        && (context.held || TakeBackMark.is(operation) || unrestored.showedTo(context))) {
      unrestored = null;
    }
    if (unmixedUnless != null
        && !context.isTrial()
        && (context.held
            || (hasHeld && unrestored == null)
            || (!context.sawEverything() && unmixedUnless.test(operation.path())))) {
      unmixedUnless = null;
    }
    if (TextMark.isAny(operation)) {
      mayBeReviewed |= TextMark.REVIEW.is(operation) && !context.isTrial();
      if (TextMark.SIGN_OFF.is(operation) && !context.isTrial()) {
        mayBeSigned = true;
        findingsByKey.clear();
      }
      return;
    }
    if (WordingMark.is(operation)) {
      if (!context.isTrial()) {
        context.history.ownWordings.offer(context.node, context.history);
      }
      return;
    }
    if (TakeBackMark.is(operation)) {
      hasUndos |= !context.isTrial();
      return;
    }
    exists |= !context.held && !context.isTrial();
    if (!context.held && !veiled.isEmpty() && UndoMark.is(operation)) {
      veiled.forgetSeen(place -> true, context); // It names those that stay as reopened.
    }
    reopened.apply(operation, context);
    if (!context.held && operation.correctsIncrement()) {
      corrected.forgetSeen(operation.path()::equals, context);
      corrected.add(operation.path(), context);
    }
    if (!context.held && PathHistory.isClearing(operation)) {
      Path veil = BeneathMark.placeOf(operation);
      veiled.settle(operation.path(), context);
      if (veil != null) {
        veiled.add(veil, context);
      }
    }
    switch (operation.kind()) {
      case NAME -> offerName(operation.value().text(), context);
      case DELETE, UNDELETE -> deletions.apply(operation, 0, context);
      case ATTACH, DETACH -> {
        descend(attachments, operation, context);
        blind.attachmentWritten();
      }
      default -> {
        if (!isOutline && !(context.isDoomed && !operation.kind().hasPlace())) {
          forgetSuspects(operation.path().prefix(1).key, context);
          descend(value, operation, context);
        }
        if (veils != null && !context.isTrial() && veils.concerns(operation, context)) {
          veils = null;
        }
        if (recall != null && !context.isTrial()) {
          recall.follow(operation, context);
          recall = recall.isTooLarge() ? null : recall;
        }
      }
    }
  }

  private void forgetSuspects(@Nullable String key, Context context) {
    forget(key);
    if (context.isTrial()) {
      context.onUndo(() -> forget(key));
    }
  }

  private void forget(@Nullable String key) {
    suspectsByKey.remove(key);
    findingsByKey.remove(key);
  }

  /** The operations at these places, or null if there are no places. It is kept for next time. */
  public @Nullable PathHistory recall(List<Path> places, Steps past) {
    if (places.isEmpty()) {
      recall = null;
    } else if (recall == null || !recall.covers(places)) {
      recall = new PathHistory(places, past);
    }
    return recall;
  }

  /** They are kept for next time. */
  public LiftedVeils veils(History history, Steps past) {
    if (veils == null) {
      veils = hasHeld ? LiftedVeils.read(history, past) : new LiftedVeils();
    }
    return veils;
  }

  public long recallFootprint() {
    return blind.recallFootprint()
        + reopened.recallFootprint()
        + (unrestored == null ? 0 : unrestored.footprint())
        + (veils == null ? 0 : veils.footprint())
        + (recall == null ? 0 : recall.footprint());
  }

  /** The slot at a path in the value, whether it shows or not. */
  public @Nullable Slot slotAt(Path path) {
    if (path.length <= 1) {
      return value.slot(String.valueOf(path.key));
    }
    Slot parent = slotAt(path.prefix(path.length - 1));
    if (parent == null) {
      return null;
    }
    return path.key == null ? parent.list().slot(path.item) : parent.map().slot(path.key);
  }

  /** The value, unless this is an outline. */
  public SharedMap wholeValue() {
    if (isOutline) {
      throw TooLargeException.ofDocument();
    }
    return value;
  }

  /** The deletion mark is left out, so that deleting never makes a document grow. */
  public long footprint() {
    return value.footprint()
        + attachments.footprint()
        + blind.footprint()
        + veiled.footprint()
        + corrected.footprint()
        + twins.footprint()
        + reopened.footprint();
  }

  public @Nullable String name() {
    return name;
  }

  public boolean exists() {
    return exists;
  }

  public boolean isDeleted() {
    return deletions.isVisible();
  }

  /** The changes whose deletions stand, in the total order. */
  public List<Integer> deleters() {
    List<Integer> deleters = new ArrayList<>();
    deletions.forEachWriter(deleters::add);
    return deleters;
  }

  private static void descend(SharedMap map, Operation operation, Context context) {
    map.descend(requireNonNull(operation.path().prefix(1).key), operation, 1, context);
  }

  /** Held changes count too: the changes that built on them do not repeat the name. */
  private void offerName(String offered, Context context) {
    String old = name;
    if ((old == null || offered.compareTo(old) < 0) && isName.test(offered)) {
      name = offered;
      context.onUndo(() -> name = old);
    }
  }
}
