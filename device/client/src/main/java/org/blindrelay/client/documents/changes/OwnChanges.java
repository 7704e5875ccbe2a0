package org.blindrelay.client.documents.changes;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.PieceMark;
import org.jspecify.annotations.Nullable;

/**
 * Reads this device's changes to a document from the latest backwards, without those that are held.
 * It decrypts only the ones that are asked for. Needs the lock.
 */
public final class OwnChanges {
  private final DocumentSource source;

  /** What is left of the bundle that is being read, or at first of the unsealed changes. */
  private final Deque<org.blindrelay.format.Change> unread;

  /** The places of the earlier bundles. Null until one is needed. */
  private @Nullable Deque<Long> positions;

  public OwnChanges(DocumentSource source) {
    this.source = source;
    this.unread = new ArrayDeque<>(source.unsealed());
  }

  /** Goes back to the next change whose id passes the test, or returns null at the start. */
  public @Nullable Change previous(Predicate<Hash> isWanted) {
    while (hasMore()) {
      var encrypted = unread.removeLast();
      Change change = isWanted.test(encrypted.id()) ? decrypt(encrypted) : null;
      if (change != null) {
        return change;
      }
    }
    return null;
  }

  /** Goes back one change if that is a piece which this one goes on with, or returns null. */
  public @Nullable Change previousPiece(Change next) {
    boolean isFollowed = hasMore() && next.dependencies().contains(unread.getLast().id());
    Change change = isFollowed ? decrypt(unread.getLast()) : null;
    if (change == null || !PieceMark.isIn(change)) {
      return null;
    }
    unread.removeLast();
    return change;
  }

  private @Nullable Change decrypt(org.blindrelay.format.Change change) {
    return source.keys.decryptKnown(List.of(change), false).stream().findAny().orElse(null);
  }

  private boolean hasMore() {
    while (unread.isEmpty()) {
      if (positions == null) {
        positions = new ArrayDeque<>(source.places());
      }
      if (positions.isEmpty()) {
        return false;
      }
      long position = positions.removeLast();
      Slice slice = source.slice(position, source.idAt(position));
      if (slice != null && source.isOwn(slice) && !source.isHeld(slice)) {
        unread.addAll(slice.changes());
      }
    }
    return true;
  }
}
