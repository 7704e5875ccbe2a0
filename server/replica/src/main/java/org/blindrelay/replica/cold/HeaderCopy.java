package org.blindrelay.replica.cold;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.format.Verified;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.ColdParts.PackKey;
import org.blindrelay.store.ColdParts.Prefix;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * An attachment's header and index parts, as a pack under its document's prefix. It leads an
 * erasure to the attachment's packs after a restore has taken the header from the nodes.
 */
record HeaderCopy(PackKey key, Pack pack) {
  /** Null if an index part cannot be read, or there are more than a device would make. */
  static @Nullable HeaderCopy of(VerifiedStore verifiedStore, AttachmentHeader header) {
    SpaceStore stored = verifiedStore.store().space(header.space());
    List<Part> parts = new ArrayList<>(List.of(Part.of(List.of(), header.encoded())));
    for (Hash id : verifiedStore.reachableParts(header)) {
      if (!List.of().equals(stored.partChildren(id))) {
        byte[] body = stored.part(id);
        if (body == null
            || !Part.isEncodingOf(id, body)
            || parts.size() == ColdParts.MAX_PER_PACK) {
          return null;
        }
        parts.add(Part.decode(body));
      }
    }
    Prefix prefix = Prefix.ofDocument(header.space(), header.document());
    Hash id = ColdParts.packId(parts.stream().map(Part::id).toList());
    return new HeaderCopy(new PackKey(prefix.space(), prefix.header(), id), new Pack(parts));
  }

  /** Null unless it is a signed header of the document under which it lay. */
  @Nullable Verified header(VerifiedStore verifiedStore) {
    try {
      byte[] encoded = pack.parts().stream().findFirst().map(Part::payload).orElse(new byte[0]);
      Verified verified = verifiedStore.verifier().verify(key.space(), encoded);
      return verified.item() instanceof AttachmentHeader header
              && header.document().equals(key.prefix().document())
          ? verified
          : null;
    } catch (FormatException e) {
      return null;
    }
  }
}
