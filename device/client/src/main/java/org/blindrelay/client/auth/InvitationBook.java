package org.blindrelay.client.auth;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.blindrelay.client.auth.identity.InvitationLink;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.secrets.ContentKey;

/** The invitations among the directory's {@link Facts} at one moment, and who has used them. */
final class InvitationBook {
  /** One invitation. */
  static final class Entry {
    final PublicKey id;
    final String device;
    final Instant expires;
    final ContentKey letterKey;
    final PublicKey maker;
    final Hash note;

    /** Empty if a release before 0.7.0 made it. */
    final String generation;

    /** The devices that asked with it while their administrator knew of no other. */
    final Set<PublicKey> claims = new TreeSet<>();

    /** Those of them that have claimed no later invitation, and so may have got in by this. */
    final Set<PublicKey> lastClaims = new TreeSet<>();

    /** All claims, and the devices that came too late. */
    final Set<PublicKey> uses = new TreeSet<>();

    final boolean isWithdrawn;

    /** Whose device it is for. Empty unless the roster has awaited that ever since it was made. */
    final String person;

    private Entry(Fact fact, Facts.Stated stated, Personnel personnel) {
      int space = stated.value().indexOf(' ');
      id = fact.device();
      device = fact.object();
      expires = Instant.ofEpochSecond(Long.parseLong(stated.value().substring(0, space)));
      letterKey = ContentKey.fromSecret(FixedBytes.unhex(stated.value().substring(space + 1)));
      note = stated.note();
      maker = personnel.access.record(note).author();
      generation = personnel.stored.get(Fact.generation(id));
      isWithdrawn = !personnel.stored.get(Fact.withdrawn(id)).isEmpty();
      boolean isAwaited =
          personnel.notesAwaiting(device).stream()
              .anyMatch(note -> personnel.access.follows(stated.note(), note));
      person = isAwaited ? personnel.facts.getOrDefault(Fact.awaited(device), "") : "";
    }
  }

  final Personnel personnel;
  final Map<PublicKey, Entry> entries = new TreeMap<>();

  InvitationBook(Personnel personnel) {
    this.personnel = personnel;
    Map<Fact, String> all = personnel.stored.all();
    for (Fact fact : all.keySet()) {
      if (fact.kind() == Fact.Kind.INVITATION) {
        entries.put(
            fact.device(), new Entry(fact, personnel.stored.rivals(fact).get(0), personnel));
      }
    }
    all.forEach(
        (fact, value) -> {
          Entry entry = fact.kind() == Fact.Kind.USE ? entries.get(fact.device()) : null;
          if (entry != null) {
            entry.uses.add(PublicKey.fromHex(fact.object()));
            if (value.equals(Fact.CLAIM)) {
              entry.claims.add(PublicKey.fromHex(fact.object()));
            }
          }
        });
    Map<PublicKey, List<Entry>> claimed = new HashMap<>();
    entries
        .values()
        .forEach(
            each ->
                each.claims.forEach(
                    device ->
                        claimed.computeIfAbsent(device, key -> new ArrayList<>(1)).add(each)));
    claimed.forEach(
        (device, own) ->
            own.stream()
                .filter(each -> own.stream().noneMatch(other -> isLater(other, each)))
                .forEach(each -> each.lastClaims.add(device)));
  }

  private boolean isLater(Entry one, Entry other) {
    return !one.note.equals(other.note) && personnel.access.follows(one.note, other.note);
  }

  /** Whether it was withdrawn by someone who did not know that it had got this device enrolled. */
  boolean isWithdrawnBefore(Entry invitation, PublicKey device) {
    List<Facts.Stated> enrolments = personnel.stored.rivals(Fact.owner(device));
    return Stream.concat(
            personnel.stored.rivals(Fact.withdrawn(invitation.id)).stream(),
            personnel.dropsByEarlierRelease(personnel.ownerOf(device), invitation.device).stream())
        .anyMatch(
            withdrawal ->
                enrolments.stream()
                    .noneMatch(each -> personnel.access.follows(withdrawal.note(), each.note())));
  }

  /** The awaited devices of revoked people, but for those that have been invited since. */
  Set<String> ofRevokedPeople() {
    Map<String, List<Hash>> revocations = new HashMap<>();
    personnel.facts.forEach(
        (fact, person) -> {
          if (fact.kind() == Fact.Kind.AWAITED && !personnel.dismissalsOf(person).isEmpty()) {
            revocations.put(fact.subject(), personnel.dismissalsOf(person));
          }
        });
    for (Entry each : entries.values()) {
      if (revocations.getOrDefault(each.device, List.of()).stream()
          .allMatch(revocation -> personnel.access.follows(each.note, revocation))) {
        revocations.remove(each.device);
      }
    }
    return new TreeSet<>(revocations.keySet());
  }

  /** The fact and its value for a new invitation. */
  static void put(InvitationLink link, Instant expires, Map<Fact, String> changes) {
    changes.put(
        new Fact(Fact.Kind.INVITATION, link.id().toString(), link.device),
        expires.getEpochSecond() + " " + FixedBytes.hex(link.letterKey().exportSecret()));
  }
}
