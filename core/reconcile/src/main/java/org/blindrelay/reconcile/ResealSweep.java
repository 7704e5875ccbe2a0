package org.blindrelay.reconcile;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.Action;
import org.blindrelay.access.ErasureIndex;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Citation;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.store.Batch;
import org.blindrelay.store.ErasureQueue;
import org.blindrelay.store.Purge;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * Takes erased changes out of the bundles in which a restored device has sealed them again. It
 * collects what is left of some erased documents, which is seldom anything, and then looks for
 * those changes in the bundles that the documents' erasures list.
 */
final class ResealSweep {
  private static final int MAX_DOCUMENTS = 1024;
  private static final int MAX_CHANGES = 1 << 16;
  private static final int ENTRIES_PER_STEP = 256;
  private static final int BODIES_PER_STEP = 16;

  final Hash space;
  private final VerifiedStore verifiedStore;
  private final ErasureQueue queue;
  private final Eraser.Owner owner;

  /** The documents that leave the queue at the end. */
  private final Set<Topic> swept;

  private final Deque<Topic> unread;
  private long position;
  private final Set<Long> seen = new HashSet<>();

  /** By change that is left, the bundles that have it. */
  private final Map<Hash, List<Hash>> left = new HashMap<>();

  private final Set<ChangeContext> contexts = new HashSet<>();
  private final Set<Topic> documents = new HashSet<>();
  private final Deque<Hash> erasures = new ArrayDeque<>();
  private @Nullable Comparison comparison;
  private final Set<Topic> redacted = new TreeSet<>();

  private record Comparison(Hash erasure, Set<Topic> documents, Deque<Action.Erased> items) {}

  ResealSweep(VerifiedStore verifiedStore, ErasureQueue queue, Hash space, Eraser.Owner owner) {
    this.verifiedStore = verifiedStore;
    this.queue = queue;
    this.space = space;
    this.owner = owner;
    this.unread = new ArrayDeque<>(queue.documents(space, MAX_DOCUMENTS));
    this.swept = new TreeSet<>(unread);
  }

  /** Leaves a document in the queue, since something has come that this sweep may have passed. */
  void keepQueued(Topic document) {
    swept.remove(document);
  }

  /** Returns false once it has ended. */
  boolean step() {
    if (comparison != null) {
      compare(comparison);
    } else if (!erasures.isEmpty()) {
      open(erasures.remove());
    } else if (!unread.isEmpty()) {
      collect();
    } else {
      if (!redacted.isEmpty()) {
        owner.erasing(space, redacted);
      }
      Batch batch = new Batch();
      swept.forEach(document -> queue.removeDocument(batch, space, document));
      verifiedStore.store().engine().write(batch);
      return false;
    }
    return true;
  }

  private void collect() {
    if (left.size() >= MAX_CHANGES) {
      left.clear(); // They have been compared.
    }
    int cost = 0;
    while (cost < ENTRIES_PER_STEP && !unread.isEmpty()) {
      Topic document = unread.element();
      List<Long> page = stored().positions(document, position, BODIES_PER_STEP);
      for (long at : page) {
        cost++;
        if (!index().lists(stored().entry(at).id(), document) && seen.add(at)) {
          cost += ENTRIES_PER_STEP / BODIES_PER_STEP;
          note(verifiedStore.item(space, at));
        }
        position = at;
      }
      if (page.size() < BODIES_PER_STEP) {
        cost++;
        unread.remove();
        position = 0;
      }
    }
    if (unread.isEmpty() || left.size() >= MAX_CHANGES) {
      erasures.addAll(index().recordsOf(documents));
      documents.clear();
    }
  }

  /** A bundle from before 0.4.0 that has parts stays whole, for only its changes lead to those. */
  private void note(@Nullable Item item) {
    if (item instanceof Bundle bundle && bundle.parts().isEmpty()) {
      ErasureIndex index = index();
      for (Change change : bundle.changes()) {
        if (index.isErased(change.document())) {
          left.computeIfAbsent(change.id(), unused -> new ArrayList<>(1)).add(bundle.id());
          contexts.add(bundle.context());
          documents.add(change.document());
        }
      }
    }
  }

  private void open(Hash erasure) {
    Item record = read(erasure);
    Action.Erase erase = record == null ? null : verifiedStore.eraser().erasureIn(record);
    if (erase != null) {
      comparison = new Comparison(erasure, erase.documents(), new ArrayDeque<>(erase.items()));
    }
  }

  private void compare(Comparison present) {
    for (int read = 0; read < BODIES_PER_STEP && !present.items.isEmpty(); read++) {
      Action.Erased listed = present.items.remove();
      if (!listed.isHeader()
          && stored().item(listed.item()) instanceof Bundle candidate
          && contexts.contains(candidate.context())
          && read(listed.item()) instanceof Bundle bundle) {
        Citation citation = bundle.cite(present.documents);
        if (citation.digest().equals(listed.changes())) {
          Set<Hash> sharers = new TreeSet<>();
          citation.changes().forEach(id -> sharers.addAll(left.getOrDefault(id, List.of())));
          sharers.forEach(sharer -> redact(sharer, present.erasure, citation));
        }
      }
    }
    if (present.items.isEmpty()) {
      comparison = null;
    }
  }

  private void redact(Hash id, Hash erasure, Citation citation) {
    if (!(read(id) instanceof Bundle bundle)) {
      return;
    }
    Bundle now;
    try {
      now = bundle.without(erasure, citation);
    } catch (FormatException e) {
      return; // It cites too much already, and is left to a follow-up.
    }
    if (now.changes().size() < bundle.changes().size()) {
      Batch batch = Purge.SOON.request(new Batch());
      owner.replacing(bundle, now, batch);
      stored().replace(verifiedStore.verifier().verify(now), List.of(), batch);
      redacted.addAll(now.erasedDocuments());
    }
  }

  /** What is damaged or absent is queued again when it comes. */
  private @Nullable Item read(Hash id) {
    long at = stored().position(id);
    return at == 0 ? null : verifiedStore.recheckedItem(space, at);
  }

  private SpaceStore stored() {
    return verifiedStore.store().space(space);
  }

  private ErasureIndex index() {
    return verifiedStore.access(space).erasures();
  }
}
