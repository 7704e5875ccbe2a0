package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Role;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.host.KnownRevocations;
import org.blindrelay.reconcile.Holdings;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.wire.Cutoff;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Locate;
import org.blindrelay.wire.Place;
import org.blindrelay.wire.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Where a device's revocation falls in each of a replica's logs, so that its removal can keep just
 * the work that came before. Standing members still bring its items, and those are <em>late</em>.
 * An item that was acked before the revocation is not late on two replicas, so on no whole quorum.
 */
final class Cutoffs {
  private static final int PAGE_ENTRIES = 4096;
  private static final int PAGE_BYTES = 8 * 1024 * 1024;

  private final Replica replica;
  private final Holdings holdings;
  private final KnownRevocations revocations;

  Cutoffs(Replica replica) {
    this.replica = replica;
    this.holdings = replica.holdings;
    this.revocations = replica.shard.host.revocations();
  }

  /** A replica that is catching up cannot tell when an item came, and notes that instead. */
  void added(Item item) {
    RevocationList list = revocations.list();
    PublicKey author = authorOf(item);
    if (author != null && list.isRevoked(author)) {
      SpaceStore space = holdings.store().space(item.space());
      Hash mark = replica.isVoting() ? list.term(author) : undatedMark(list.term(author));
      boolean isNew = space.position(item.id()) == space.end().position();
      if (isNew && space.cursor(mark) == null) {
        space.saveCursor(mark, space.end());
      }
    }
  }

  private static Hash undatedMark(Hash term) {
    return Domain.REVOCATION_TERM.begin().id(term).hash();
  }

  /** Where a mark is, or else the position after the log's end. */
  private static long positionOf(SpaceStore space, Hash mark) {
    Cursor cursor = space.cursor(mark);
    return cursor == null ? space.end().position() + 1 : cursor.position();
  }

  private static @Nullable PublicKey authorOf(Item item) {
    if (item instanceof Bundle bundle) {
      return bundle.context().author();
    }
    return item instanceof Statement record && record.isAccessRecord() ? record.author() : null;
  }

  /** Once it has answered, this replica signs no receipt for any further upload by that device. */
  Frame.Builder answer(PublicKey asker, Locate request) {
    RevocationList list = revocations.list();
    PublicKey device = PublicKey.fromBytes(request.getRevoked().toByteArray());
    SpaceStore space = holdings.store().space(Wire.hash(request.getSpace()));
    if (!replica.isVoting() || !list.isRevoked(device)) {
      throw new Refused(Refusal.Reason.NOT_READY, "the replica is catching up");
    }
    holdings.requireMember(space.id(), asker);
    long firstLate = positionOf(space, list.term(device));
    if (!request.getDisputed().isEmpty()) {
      List<Hash> missed = Wire.hashes(request.getDisputed());
      missed.removeIf(id -> space.knows(id) && space.position(id) < firstLate);
      return Frame.newBuilder().setCutoff(Cutoff.newBuilder().setMissed(Wire.bytes(missed)));
    }
    long firstUndated = Math.min(firstLate, positionOf(space, undatedMark(list.term(device))));
    long from =
        Math.max(request.getAfter(), Math.min(known(space, device, request), firstUndated - 1));
    Cutoff.Builder page = scan(space, device, from, firstUndated, firstLate);
    return Frame.newBuilder().setCutoff(page.addAllIncarnations(replica.incarnations()));
  }

  /** How much of the log can hold nothing of the device's that the asker lacks. */
  private long known(SpaceStore space, PublicKey device, Locate request) {
    if (holdings.access(space.id()).rights().allGrants(device).stream()
        .noneMatch(grant -> grant.gives(device, Role.WRITER))) {
      return space.end().position();
    }
    Place held = request.getHeld();
    return !held.getHash().isEmpty() && space.passes(Wire.cursor(held)) ? held.getPosition() : 0;
  }

  private static Cutoff.Builder scan(
      SpaceStore space, PublicKey device, long from, long firstUndated, long firstLate) {
    List<Hash> late = new ArrayList<>();
    List<Hash> undated = new ArrayList<>();
    List<Hash> records = new ArrayList<>();
    List<Hash> followed = new ArrayList<>();
    Set<Hash> heads = new LinkedHashSet<>();
    long reached = from;
    long bytes = 0;
    for (LogEntry entry : space.log(from, PAGE_ENTRIES)) {
      if (bytes > PAGE_BYTES) {
        break;
      }
      reached = entry.position();
      byte[] body = space.body(reached);
      if (body == null) {
        throw new Refused(Refusal.Reason.NOT_READY, "an item is damaged, awaiting repair");
      }
      bytes += body.length;
      BundleHeader header = Bundle.isBundle(body) ? BundleHeader.ofStored(space.id(), body) : null;
      PublicKey author =
          header != null ? header.context().author() : authorOf(Item.parseStored(space.id(), body));
      if (device.equals(author) && reached >= firstUndated && reached < firstLate) {
        undated.add(entry.id());
      }
      if (device.equals(author) && reached >= firstLate) {
        late.add(entry.id());
      } else if (device.equals(author) && header != null) {
        if (header.previous() != null && !heads.remove(header.previous())) {
          followed.add(header.previous());
        }
        heads.add(entry.id());
      } else if (device.equals(author)) {
        records.add(entry.id());
      }
    }
    return Cutoff.newBuilder()
        .setLate(Wire.bytes(late))
        .setUndated(Wire.bytes(undated))
        .setRecords(Wire.bytes(records))
        .setHeads(Wire.bytes(heads))
        .setFollowed(Wire.bytes(followed))
        .setResume(reached < space.end().position() ? reached : 0);
  }
}
