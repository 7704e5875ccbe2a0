package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.host.KnownRevocations;
import org.blindrelay.reconcile.CutoffProof.Question;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.replica.Dates.Age;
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
 * A demotion, or a removal that has failed, divides the log likewise, by where its record lies.
 */
final class Cutoffs {
  private static final int PAGE_ENTRIES = 4096;
  private static final int PAGE_BYTES = 8 * 1024 * 1024;

  final Redating redating;
  private final CutoffSigner signer;
  private final Replica replica;
  private final VerifiedStore verifiedStore;
  private final KnownRevocations revocations;

  Cutoffs(Replica replica) {
    this.replica = replica;
    this.verifiedStore = replica.verifiedStore;
    this.redating = new Redating(replica, this);
    this.signer = new CutoffSigner(replica, this);
    this.revocations = replica.shard.host.revocations();
  }

  /**
   * A replica that may have lost its disk cannot tell when an item came, and notes that instead.
   */
  void added(Item item) {
    RevocationList list = revocations.list();
    PublicKey author = authorOf(item);
    boolean isCopied = !replica.isVoting() && !replica.isResumed();
    if (author != null && isCopied && hasLostRole(item.space(), author)) {
      redating.add(item.space(), author);
    }
    if (author != null && list.isRevoked(author)) {
      SpaceStore space = verifiedStore.store().space(item.space());
      if (space.position(item.id()) != space.end().position()) {
        return;
      }
      CutoffMarks marks = marks(space, author);
      if (isCopied) {
        marks.lastIsUndated();
        redating.add(item.space(), author);
      } else {
        marks.lastIsLate();
      }
    }
  }

  private boolean hasLostRole(Hash space, PublicKey device) {
    Rights rights = verifiedStore.access(space).rights();
    return (!rights.removals().isEmpty() && rights.role(device) == null)
        || !rights.unclosedDemotions(device).isEmpty();
  }

  static boolean isAsked(Frame frame) {
    return !frame.getLocate().getRevoked().isEmpty() || !frame.getLocate().getRecord().isEmpty();
  }

  /** The dates that a request asks about. */
  Dates dates(Locate request) {
    SpaceStore space = verifiedStore.store().space(Wire.hash(request.getSpace()));
    return request.getRecord().isEmpty()
        ? marks(space, PublicKey.fromBytes(request.getRevoked().toByteArray()))
        : new RecordDates(space, Wire.hash(request.getRecord()));
  }

  private CutoffMarks marks(SpaceStore space, PublicKey device) {
    return new CutoffMarks(space, revocations.list().term(device));
  }

  static @Nullable PublicKey authorOf(Item item) {
    if (item instanceof Bundle bundle) {
      return bundle.context().author();
    }
    return item instanceof Statement record && record.isAccessRecord() ? record.author() : null;
  }

  /** Once it has answered, this replica signs no receipt for any further upload by that device. */
  Frame.Builder answer(PublicKey asker, Locate request) {
    RevocationList list = revocations.list();
    boolean revoked = request.getRecord().isEmpty();
    PublicKey device =
        PublicKey.fromBytes((revoked ? request.getRevoked() : request.getAuthor()).toByteArray());
    SpaceStore space = verifiedStore.store().space(Wire.hash(request.getSpace()));
    if (!replica.isVoting() || (revoked && !list.isRevoked(device))) {
      throw new Refused(Refusal.Reason.NOT_READY, "the replica is catching up");
    }
    // Its revoker may be out only by a late removal, which it is then to overrule.
    if (verifiedStore.access(space.id()).rights().allGrants(asker).isEmpty()
        || list.revocationsOf(device).stream().noneMatch(each -> each.issuer().equals(asker))) {
      verifiedStore.requireMember(space.id(), asker);
    }
    Dates marks = dates(request);
    if (request.getSigned()) {
      Hash decision = revoked ? list.term(device) : Wire.hash(request.getRecord());
      if (!revoked && !space.knows(decision)) {
        throw new Refused(Refusal.Reason.NOT_READY, "the replica is catching up");
      }
      Question question = new Question(space.id(), device, decision);
      return Frame.newBuilder().setCutoff(signer.answer(question, marks));
    } else if (!request.getDisputed().isEmpty()) {
      List<Hash> missed = Wire.hashes(request.getDisputed());
      missed.removeIf(id -> space.knows(id) && marks.ageOf(id) != Age.LATE);
      return Frame.newBuilder().setCutoff(Cutoff.newBuilder().setMissed(Wire.bytes(missed)));
    }
    long from =
        Math.max(request.getAfter(), Math.min(known(space, device, request), marks.early()));
    Cutoff.Builder page = scan(space, device, marks, from);
    return Frame.newBuilder().setCutoff(page.addAllIncarnations(replica.incarnations()));
  }

  /** Says which of some items did not come early here, to a peer that has copied them. */
  Frame.Builder answerPeer(Locate request) {
    SpaceStore space = verifiedStore.store().space(Wire.hash(request.getSpace()));
    return Frame.newBuilder()
        .setCutoff(
            notEarly(space, dates(request), request)
                .setDatedUnderFence(replica.fencing.inSyncUnder()));
  }

  /** Those of the disputed items that are late, and those of which it cannot tell. */
  static Cutoff.Builder notEarly(SpaceStore space, Dates marks, Locate request) {
    List<Hash> late = new ArrayList<>();
    List<Hash> missed = new ArrayList<>();
    for (Hash id : Wire.hashes(request.getDisputed())) {
      Age age = space.knows(id) ? marks.ageOf(id) : Age.UNDATED;
      if (age != Age.EARLY) {
        (age == Age.LATE ? late : missed).add(id);
      }
    }
    return Cutoff.newBuilder().setLate(Wire.bytes(late)).setMissed(Wire.bytes(missed));
  }

  /** How much of the log can hold nothing of the device's that the asker lacks. */
  private long known(SpaceStore space, PublicKey device, Locate request) {
    if (verifiedStore.access(space.id()).rights().allGrants(device).stream()
        .noneMatch(grant -> grant.gives(device, Role.WRITER))) {
      return space.end().position();
    }
    Place held = request.getHeld();
    return !held.getHash().isEmpty() && space.passes(Wire.cursor(held)) ? held.getPosition() : 0;
  }

  /** One page of the log. */
  Cutoff.Builder scan(SpaceStore space, PublicKey device, Dates marks, long from) {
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
      Item item = verifiedStore.item(space.id(), reached);
      if (item == null) {
        throw new Refused(Refusal.Reason.NOT_READY, "an item is damaged, awaiting repair");
      }
      bytes += item.encoded().length;
      BundleHeader header = item instanceof Bundle bundle ? bundle.header() : null;
      PublicKey author = authorOf(item);
      Age age = device.equals(author) ? marks.ageOf(entry.id()) : null;
      if (age == Age.UNDATED) {
        undated.add(entry.id());
      }
      if (age == Age.LATE) {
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
