package org.blindrelay.client.documents.changes;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes of held bundles that have effect all the same, since a restored device sealed
 * them a second time. Both bundles then start with the same change, so it reads one document's
 * history, and only for the first of a run of held bundles. Make another once the log or the rights
 * have changed.
 */
public final class SealedTwice {
  /** Some changes of a held bundle, and the documents to which it has no others. */
  public record InEffect(Set<Hash> changes, Set<Topic> documents) {}

  private static final InEffect NONE = new InEffect(Set.of(), Set.of());

  private final DocumentSource.Shared shared;
  private final Hash space;
  private final Map<Hash, InEffect> found = new HashMap<>();

  public SealedTwice(DocumentSource.Shared shared, Hash space) {
    this.shared = shared;
    this.space = space;
  }

  /** Nothing, unless the bundle is held. */
  public InEffect in(Hash bundle) {
    return found.computeIfAbsent(bundle, this::search);
  }

  private InEffect search(Hash id) {
    BundleHeader header = headerIfHeld(id);
    if (header == null || headerIfHeld(header.previous()) != null) {
      return NONE;
    }
    List<Change> held = changesOf(id);
    Set<Hash> copies = held.isEmpty() ? Set.of() : inEffectWith(held.get(0));
    if (copies.isEmpty()) {
      return NONE;
    }
    InEffect result = new InEffect(new HashSet<>(), new HashSet<>());
    held.forEach(change -> result.documents.add(change.document()));
    for (Change change : held) {
      if (copies.contains(change.id()) && !source(change).isErased()) {
        result.changes.add(change.id());
      } else {
        result.documents.remove(change.document());
      }
    }
    return result;
  }

  /** All the changes of the bundles that have this one, and are not held. */
  private Set<Hash> inEffectWith(Change first) {
    DocumentSource source = source(first);
    Set<Hash> ids = new HashSet<>();
    source.visit(
        0,
        (bundle, slice) -> {
          if (slice != null && slice.indexOf(first.id()) >= 0 && !source.isHeld(slice)) {
            changesOf(bundle).forEach(change -> ids.add(change.id()));
          }
          return true;
        });
    return ids;
  }

  private @Nullable BundleHeader headerIfHeld(@Nullable Hash bundle) {
    byte[] body = bundle == null ? null : store().body(bundle);
    if (bundle == null || body == null || !Bundle.isBundle(body)) {
      return null;
    }
    BundleHeader header = BundleHeader.ofStored(space, body);
    return shared.keyring().isHeld(bundle, header) ? header : null;
  }

  private List<Change> changesOf(Hash id) {
    byte[] body = store().body(id);
    return body != null && Item.parseStored(space, body) instanceof Bundle bundle
        ? bundle.changes()
        : List.of();
  }

  private DocumentSource source(Change change) {
    return new DocumentSource(shared, new Address(space, change.document()));
  }

  private SpaceStore store() {
    return shared.verifiedStore().store().space(space);
  }
}
