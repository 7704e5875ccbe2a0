package org.blindrelay.client.auth;

import java.util.TreeSet;
import java.util.function.Predicate;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.PublicKey;

/**
 * Says what counts in the directory's notes. The revocation list decides, so that the directory
 * lists a device just when servers would let it in.
 */
final class NoteJudge {
  private final SpaceAccess access;
  private final RevocationList list;
  private final Predicate<PublicKey> isAppointed;

  /** {@code isAppointed} knows the uncut appointments in the earlier notes. */
  NoteJudge(SpaceAccess access, RevocationList list, Predicate<PublicKey> isAppointed) {
    this.access = access;
    this.list = list;
    this.isAppointed = isAppointed;
  }

  /** Stays the same for as long as every verdict on an earlier note does. */
  byte[] grounds() {
    Encoder out = new Encoder().varint(access.rights().removals().size());
    for (PublicKey administrator : new TreeSet<>(access.rights().everGranted())) {
      if (list.names(administrator)) {
        out.id(list.term(administrator));
        list.revocationsOf(administrator).forEach(revocation -> out.id(revocation.id()));
      }
    }
    return out.hash().toBytes();
  }

  /** A removal undoes no note that rests on what a revocation keeps, or on a reinstated device. */
  boolean stands(AccessRecord note) {
    AccessRecord at = note;
    while (!at.founds() && !access.rights().stands(at.id())) {
      if (isSpared(at)) {
        return true;
      }
      at = access.record(at.authority());
    }
    return access.rights().stands(note.id());
  }

  private boolean isSpared(AccessRecord record) {
    return list.isRevoked(record.author())
        ? list.keeps(record.author(), record.id())
        : list.wasReinstated(record.author());
  }

  /** Whether the enrolment that an entry tells of is cut. */
  boolean isCut(AccessRecord note, DirectoryEntry entry) {
    PublicKey author = note.author();
    return !mayEnrol(author)
        || (list.isRevoked(author) && !list.keeps(author, list.enrolmentOf(entry.keys().id())));
  }

  /** Whether any enrolment in a note can be. */
  boolean mayBeCut(AccessRecord note) {
    return !mayEnrol(note.author()) || list.isRevoked(note.author());
  }

  private boolean mayEnrol(PublicKey author) {
    return author.equals(list.organization().recovery().id())
        || author.equals(access.record(access.space()).author())
        || isAppointed.test(author);
  }

  /**
   * Whether a note's facts count. Until its removal has dated it, a revoked author's may be a
   * thief's.
   */
  boolean isTrusted(AccessRecord note) {
    return stands(note) && mayEnrol(note.author()) && (!awaitsRemoval(note) || isSpared(note));
  }

  private boolean awaitsRemoval(AccessRecord note) {
    return list.isRevoked(note.author()) && access.rights().isLive(note.author(), note.authority());
  }

  /** Until a revoked author's removal has dated its note, a revocation in it may be a thief's. */
  DirectoryEntry believed(AccessRecord note, DirectoryEntry entry) {
    return awaitsRemoval(note)
        ? new DirectoryEntry(entry.name(), entry.keys(), entry.appointment(), false)
        : entry;
  }
}
