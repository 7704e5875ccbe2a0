package org.blindrelay.client.documents;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.HeldWork;
import org.blindrelay.client.documents.changes.LogView;
import org.blindrelay.client.documents.changes.SealedTwice;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.state.Saved;
import org.jspecify.annotations.Nullable;

/**
 * Turns what {@link Saved} says of bundles into the status of a document's edits. An edit is saved
 * if any saved bundle has it, and the saved records give that effect. Needs the lock.
 */
final class TextStatuses {
  private final Documents documents;
  private final DocumentSource.Shared shared;
  private final Hash space;
  private @Nullable SealedTwice sealedTwice;
  private @Nullable LogView sealedTwiceIn;

  TextStatuses(Documents documents, Hash space) {
    this.documents = documents;
    this.shared = documents.shared;
    this.space = space;
  }

  DocumentStatus of(Topic document, LogView view) {
    Address address = new Address(space, document);
    if (!shared.backlog().changes(address).isEmpty()
        || documents.preview(address) != null
        || shared.outbox().saved().isUnsavedAhead(space, document)
        || hasUnsavedEdits(document, view)) {
      return DocumentStatus.ON_DEVICE;
    } else if (shared.following().ahead().find(space, document) != null) {
      DocumentSource source = new DocumentSource(shared, address);
      if (restsOnUnsavedRecords(source, view)) {
        return DocumentStatus.ON_DEVICE;
      }
      return HeldWork.of(source).isEmpty() ? DocumentStatus.SAVED : DocumentStatus.HELD;
    }
    return among(document, view.held()).anyMatch(position -> isHeldAt(position, document, view))
        ? DocumentStatus.HELD
        : DocumentStatus.SAVED;
  }

  private boolean hasUnsavedEdits(Topic document, LogView view) {
    return among(document, view.unsaved())
        .map(position -> store().entry(position).id())
        .filter(bundle -> !shared.outbox().saved().isListedAhead(space, document, bundle))
        .anyMatch(
            bundle ->
                !sealedTwice(view)
                    .hasCopyOfAll(
                        bundle, document, at -> !view.unsaved().get(at) && !view.held().get(at)));
  }

  /** The view says so only of the bundles in the log. */
  private boolean restsOnUnsavedRecords(DocumentSource source, LogView view) {
    var elsewhere = shared.keyring().holdsWithout(space, view.unsaved());
    boolean[] rests = {false};
    if (elsewhere != null) {
      source.forEachSlice(
          slice ->
              rests[0] |= !source.isHeld(slice) && elsewhere.test(slice.bundle(), slice.header()));
    }
    return rests[0];
  }

  boolean isHeldAt(int position, Topic document, LogView view) {
    return view.held().get(position)
        && !sealedTwice(view).includesAll(store().entry(position).id(), document);
  }

  private SealedTwice sealedTwice(LogView view) {
    if (sealedTwice == null || !view.equals(sealedTwiceIn)) {
      sealedTwice = documents.sealedTwice(space);
      sealedTwiceIn = view;
    }
    return sealedTwice;
  }

  private Stream<Integer> among(Topic document, BitSet positions) {
    int first = first(document, positions);
    if (first < 0) {
      return Stream.empty();
    }
    return store().positions(document, first - 1, Integer.MAX_VALUE).stream()
        .map(Math::toIntExact)
        .filter(positions::get);
  }

  /**
   * A document's first position in a set, or -1. It leaps between the two, and so costs the
   * smaller.
   */
  int first(Topic document, BitSet positions) {
    for (int next = positions.nextSetBit(1); next > 0; ) {
      List<Long> own = store().positions(document, next - 1, 1);
      if (own.isEmpty()) {
        return -1;
      }
      int position = Math.toIntExact(own.get(0));
      next = positions.nextSetBit(position);
      if (next == position) {
        return position;
      }
    }
    return -1;
  }

  private SpaceStore store() {
    return shared.verifiedStore().store().space(space);
  }
}
