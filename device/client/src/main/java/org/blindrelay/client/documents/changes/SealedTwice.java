package org.blindrelay.client.documents.changes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes of held bundles that have effect all the same, since a restored device sealed
 * them a second time. It reads each document's bundles once. Make another once the log or the
 * rights have changed.
 */
public final class SealedTwice {
  /** Bounds what the status of a document with an unsaved bundle reads. */
  private static final int MAX_SEARCHED = 64;

  private final DocumentSource.Shared shared;
  private final Hash space;
  private final Map<Topic, Set<Hash>> found = new HashMap<>();
  private @Nullable Set<Hash> heldBundles;

  public SealedTwice(DocumentSource.Shared shared, Hash space) {
    this.shared = shared;
    this.space = space;
  }

  /** Whether a change lies both in a held bundle and in one that has effect. */
  public boolean includes(Change change) {
    return found.computeIfAbsent(change.document(), this::search).contains(change.id());
  }

  /** How many such changes a held bundle has. */
  public int countIn(Hash bundle) {
    byte[] body = store().body(bundle);
    return body != null && Item.parseStored(space, body) instanceof Bundle held
        ? (int) held.changes().stream().filter(this::includes).count()
        : 0;
  }

  /** Whether all that a held bundle does to a document is such changes. */
  public boolean includesAll(Hash bundle, Topic document) {
    Slice slice = source(document).slice(bundle);
    return slice != null && slice.changes().stream().allMatch(this::includes);
  }

  /**
   * Whether all that a bundle of the log does to a document is also in others, at positions that
   * pass a test. Two sealings of a change follow the same bundle, so it reads none before that.
   */
  public boolean hasCopyOfAll(Hash bundle, Topic document, IntPredicate counts) {
    DocumentSource source = source(document);
    Slice slice = source.slice(bundle);
    if (slice == null) {
      return false;
    }
    Set<Hash> lacking = new HashSet<>();
    slice.changes().forEach(change -> lacking.add(change.id()));
    Hash previous = slice.header().previous();
    long fork = previous == null ? 0 : store().position(previous);
    for (long position : store().positions(document, fork, MAX_SEARCHED)) {
      if (counts.test(Math.toIntExact(position))) {
        changesIn(source, store().entry(position).id()).forEach(one -> lacking.remove(one.id()));
      }
    }
    return lacking.isEmpty();
  }

  private Set<Hash> search(Topic document) {
    DocumentSource source = source(document);
    Set<Hash> candidates =
        source.listed() == null ? heldInLog() : new HashSet<>(source.heldBundles());
    List<Hash> held = new ArrayList<>();
    List<Hash> others = new ArrayList<>();
    for (long place : source.places()) {
      Hash bundle = source.idAt(place);
      (candidates.contains(bundle) ? held : others).add(bundle);
    }
    if (held.isEmpty() || others.isEmpty()) {
      return Set.of();
    }
    Set<Hash> heldChanges = new HashSet<>();
    held.forEach(bundle -> changesIn(source, bundle).forEach(one -> heldChanges.add(one.id())));
    Set<Hash> twice = new HashSet<>();
    for (Hash bundle : others) {
      changesIn(source, bundle).stream()
          .map(Change::id)
          .filter(heldChanges::contains)
          .forEach(twice::add);
    }
    return twice;
  }

  private Set<Hash> heldInLog() {
    if (heldBundles == null) {
      heldBundles = new HashSet<>(shared.keyring().heldBundles(space));
    }
    return heldBundles;
  }

  private static List<Change> changesIn(DocumentSource source, Hash bundle) {
    Slice slice = source.slice(bundle);
    return slice == null ? List.of() : slice.changes();
  }

  private DocumentSource source(Topic document) {
    return new DocumentSource(shared, new Address(space, document));
  }

  private SpaceStore store() {
    return shared.verifiedStore().store().space(space);
  }
}
