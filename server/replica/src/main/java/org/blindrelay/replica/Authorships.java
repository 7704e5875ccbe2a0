package org.blindrelay.replica;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Authorship;
import org.blindrelay.reconcile.FormerMember;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Receipt;
import org.blindrelay.wire.ReceiptContext;

/**
 * Whose work one Put brings. Its receipt says which of that may be held, since a courier cannot
 * read, and its sender may be another device than the author.
 */
final class Authorships {
  private final PublicKey uploader;
  private final boolean areAllKnown;
  private final Set<Authorship> all = new LinkedHashSet<>();

  Authorships(PublicKey uploader, Put put) {
    this.uploader = uploader;
    this.areAllKnown = put.getOfferedItems().isEmpty();
  }

  void add(Item item) {
    Authorship made = Authorship.of(item);
    if (made != null) {
      all.add(made);
    }
  }

  /** Call it once the receipt has its context, if it gets one. */
  void judge(Receipt.Builder receipt, VerifiedStore store, Hash space) {
    SpaceAccess access = store.access(space);
    List<Authorship> lapsed = all.stream().filter(made -> made.hasLapsedIn(access)).toList();
    if (!receipt.getContext().isEmpty()) {
      List<Hash> grants = lapsed.stream().map(Authorship::grant).distinct().toList();
      ByteString more =
          ReceiptContext.newBuilder()
              .setLapsedGrants(Wire.bytes(grants))
              .setJudgedAll(areAllKnown)
              .build()
              .toByteString();
      receipt.setContext(receipt.getContext().concat(more));
    }
    Stream.concat(lapsed.stream().map(Authorship::author), Stream.of(uploader))
        .map(
            device -> {
              List<Hash> decisions = FormerMember.records(store, space, device);
              return decisions.isEmpty()
                  ? access.lastEnding(device)
                  : decisions.get(decisions.size() - 1);
            })
        .filter(Objects::nonNull)
        .findFirst()
        .ifPresent(ending -> receipt.setRemoval(Wire.bytes(ending)));
  }
}
