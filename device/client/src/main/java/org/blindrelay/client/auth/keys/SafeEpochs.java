package org.blindrelay.client.auth.keys;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * Finds an epoch whose key is known to have been kept from all whom the revocation list bars.
 *
 * <p>A revoked device may have a grant that is not here, so no epoch from before its revocation is
 * safe, in any space. Each epoch therefore says which list its author had, and is safe only while
 * no later entry could bar anyone. A key opens all earlier ones, so a record that may bring one to
 * a barred member spoils those too.
 */
public final class SafeEpochs {
  private static final int COUNT_BYTES = 4;

  private record ListMark(Hash hash, long entries, Hash ids) {}

  private final VerifiedStore verifiedStore;
  private final EpochKeys keys;
  private final Trust trust;
  private @Nullable ListMark ownMark;

  SafeEpochs(VerifiedStore verifiedStore, EpochKeys keys, Trust trust) {
    this.verifiedStore = verifiedStore;
    this.keys = keys;
    this.trust = trust;
  }

  /** What a new epoch seals: the earlier keys, then which list this is, unless it is empty. */
  byte[] toSeal(List<ContentKey> earlier) {
    Encoder out = new Encoder().raw(ContentKey.join(earlier));
    ListMark own = ownList();
    return (own.entries == 0 ? out : out.id(own.hash).fixed(own.entries, COUNT_BYTES).id(own.ids))
        .toBytes();
  }

  /**
   * Whether an epoch's key may be wrapped to others or sealed under a new one. Not while its author
   * knew of more than this device does, which could else give it to one whom that author barred.
   */
  public boolean mayHandOn(SpaceAccess access, AccessRecord epoch) {
    ListMark theirs = listOf(access, epoch);
    return theirs == null
        || theirs.entries < ownList().entries
        || theirs.ids.equals(ownList().ids)
        || !access.rights().isLive(epoch.author(), epoch.authority());
  }

  /** The newest epochs whose keys may be handed on, as many as one record can name. */
  public List<Hash> toHandOn(SpaceAccess access) {
    List<Hash> all = allToHandOn(access);
    return all.subList(0, Math.min(all.size(), Action.MAX_EPOCHS));
  }

  public List<Hash> allToHandOn(SpaceAccess access) {
    return keys.newest(access, epoch -> mayHandOn(access, epoch));
  }

  /** The newest safe epoch that is also usable, or null. */
  public @Nullable Hash newest(SpaceAccess access, Predicate<AccessRecord> usable) {
    boolean allAreSafe = trust.list().entries().isEmpty();
    Set<PublicKey> barred = new HashSet<>(allAreSafe ? Set.of() : access.rights().everGranted());
    barred.removeIf(device -> !trust.bars(access, device) || !access.isMember(device));
    SpaceStore store = verifiedStore.store().space(access.space());
    List<AccessRecord> records = barred.isEmpty() ? access.epochs() : access.records();
    for (int i = records.size() - 1; i >= 0; i--) {
      AccessRecord record = records.get(i);
      if (allAreSafe || (!barred.contains(record.author()) && barsAsMany(listOf(access, record)))) {
        if (usable.test(record)) {
          return record.id();
        }
      } else if (barred.stream()
          .anyMatch(device -> record.mayDeliverTo(device, id -> Wrapping.part(store, id)))) {
        break;
      }
    }
    return null;
  }

  /** Whether this device's list is that one, followed at most by entries that only clear doubts. */
  private boolean barsAsMany(@Nullable ListMark theirs) {
    List<RevocationEntry> entries = trust.list().entries();
    return theirs != null
        && theirs.entries <= entries.size()
        && theirs.hash.equals(trust.list().hashOfFirst((int) theirs.entries))
        && (theirs.entries < entries.size() || theirs.equals(ownList()))
        && entries.subList((int) theirs.entries, entries.size()).stream()
            .allMatch(entry -> entry.content() instanceof RevocationEntry.Vouch);
  }

  private ListMark ownList() {
    RevocationList list = trust.list();
    if (ownMark == null || !ownMark.hash.equals(list.hash())) {
      ownMark = new ListMark(list.hash(), list.entries().size(), list.hashOfIds());
    }
    return ownMark;
  }

  /** The list under which a record starts an epoch, or null if that cannot be told here. */
  private @Nullable ListMark listOf(SpaceAccess access, AccessRecord record) {
    if (!(record.action() instanceof Action.Rotate rotate)) {
      return null;
    }
    ContentKey key = keys.key(access.space(), record.id());
    Decoder in =
        new Decoder(key == null ? new byte[0] : Sealed.EARLIER_KEYS.open(key, rotate.sealedKeys()));
    int keyBytes = rotate.epochs().size() * ContentKey.BYTES;
    if (in.remaining() != keyBytes + 2 * Hash.BYTES + COUNT_BYTES) {
      return null;
    }
    in.skip(keyBytes);
    return new ListMark(in.hash(), in.fixed(COUNT_BYTES), in.hash());
  }
}
