package org.blindrelay.replica;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.SpaceStore;

/** Who has signed for the parts of one Put, by the headers that came with it. */
final class PartAuthors {
  /** A frame of tiny attachments may name more. Their carrier pays for those. */
  private static final int MAX_HEADERS = 64;

  private final VerifiedStore verifiedStore;
  private final SpaceStore space;
  private final List<ByteString> unread;
  private final List<AttachmentHeader> headers = new ArrayList<>();

  PartAuthors(VerifiedStore verifiedStore, SpaceStore space, List<ByteString> encoded) {
    this.verifiedStore = verifiedStore;
    this.space = space;
    this.unread = new ArrayList<>(encoded.subList(0, Math.min(encoded.size(), MAX_HEADERS)));
  }

  /** Throws {@code FormatException} at a header that is forged, or not a writer's. */
  Optional<PublicKey> of(Hash part) {
    while (!unread.isEmpty()) {
      Item item = Item.parseStored(space.id(), unread.remove(0).toByteArray());
      if (item instanceof AttachmentHeader header && space.holds(header.grant())) {
        verifiedStore.verifier().verify(header);
        verifiedStore.access(space.id()).check(header, verifiedStore.verifier());
        headers.add(header);
      }
    }
    return headers.stream()
        .filter(header -> header.parts().stream().anyMatch(root -> isOrLists(root, part)))
        .map(AttachmentHeader::author)
        .findFirst();
  }

  private boolean isOrLists(Hash root, Hash part) {
    List<Hash> children = space.partChildren(root);
    return root.equals(part) || (children != null && children.contains(part));
  }
}
