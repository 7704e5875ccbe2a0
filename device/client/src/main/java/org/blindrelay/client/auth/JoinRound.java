package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;
import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.client.Invitation;
import org.blindrelay.client.JoinProgress.State;
import org.blindrelay.client.auth.InvitationBook.Entry;
import org.blindrelay.client.auth.identity.EnrolmentRequest;
import org.blindrelay.client.auth.identity.JoinLetters;
import org.blindrelay.client.auth.identity.JoinLetters.Answer;
import org.blindrelay.client.auth.keys.Grantee;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.JoinWire;
import org.blindrelay.wire.JoinRequest;
import org.jspecify.annotations.Nullable;

/**
 * Answers some requests to join, in steps that each follow a complete sync.
 *
 * <p>A device is enrolled only if its claim is still the invitation's only one in a sync that began
 * after that claim was saved. Of two claims, the later one's administrator therefore sees both,
 * whoever holds which copy of what. A round keeps nothing: if it ends at any step, the next one, on
 * any administrator's device, goes on from what the directory says.
 */
public final class JoinRound {
  /** So that whoever has a spent link cannot make the directory grow. */
  static final int MAX_USES = 4;

  private enum Step {
    CLAIM,
    CONFIRM,
    ENROL,
    GRANT,
    ANSWER
  }

  private static final class Applicant {
    final JoinRequest request;
    final PublicKey invitation;
    final JoinLetters letters;
    final EnrolmentRequest device;
    final PublicKey id;
    @Nullable State refusal;
    String invite = "";

    /** Whether it was its person's before this invitation, as one that was shut out is. */
    boolean isBack;

    Applicant(JoinRequest request, Entry invitation) {
      this.request = request;
      this.invitation = invitation.id;
      this.letters = new JoinLetters(invitation.letterKey);
      this.device = letters.openRequest(request);
      this.id = device.keys().id();
      check(device.name().equals(invitation.device), "the request is for another name");
    }
  }

  /**
   * How one device was answered. One that is left waiting has a space that is out of reach here, or
   * roles on which rosters clash.
   */
  public record Outcome(Hash request, String device, State state, ByteString sealed) {}

  private final Collection<JoinRequest> requests;
  private final List<Applicant> applicants = new ArrayList<>();
  private Step step = Step.CLAIM;

  public JoinRound(Collection<JoinRequest> requests) {
    this.requests = requests;
  }

  /**
   * Takes the next step. Call it after each sync that was begun since the last call and is
   * complete. Returns null until all that the answers rest on is saved. A request that is garbled,
   * or whose invitation is not known here, gets none. If this throws, give the round up.
   */
  public @Nullable List<Outcome> advance(AuthContext auth, Instant now) {
    switch (step) {
      case CLAIM -> {
        if (!claim(auth, now) && pending().isEmpty()) {
          return outcomes(auth);
        }
        goOnTo(Step.CONFIRM);
      }
      case CONFIRM -> goOnTo(Step.ENROL);
      case ENROL -> {
        judgeAgain(auth);
        enrol(auth);
        goOnTo(Step.GRANT);
      }
      case GRANT -> {
        judgeAgain(auth);
        grant(auth);
        goOnTo(Step.ANSWER);
      }
      case ANSWER -> {
        judgeAgain(auth);
        return outcomes(auth);
      }
    }
    return null;
  }

  private void goOnTo(Step next) {
    step = pending().isEmpty() ? Step.ANSWER : next;
  }

  private List<Applicant> pending() {
    return applicants.stream().filter(each -> each.refusal == null).collect(toList());
  }

  /** Returns whether it has written anything. */
  private boolean claim(AuthContext auth, Instant now) {
    InvitationBook book = auth.inviter.book();
    Map<Fact, String> changes = new HashMap<>();
    Map<PublicKey, PublicKey> claimedNow = new HashMap<>();
    Set<String> outOfReach =
        book.personnel.entitlements.peopleBeyond(
            auth.administration.administeredSpaces().stream().map(Hash::toString).collect(toSet()),
            new SpaceList(auth).isAllInReach());
    outOfReach.addAll(book.personnel.clashes.keySet());
    for (JoinRequest request : requests) {
      Applicant each = read(request, book);
      if (each == null) {
        continue;
      }
      applicants.add(each);
      Entry invitation = requireNonNull(book.entries.get(each.invitation));
      each.refusal = refusalOf(auth, book, each);
      if (each.refusal == null && !invitation.claims.contains(each.id)) {
        if (!now.isBefore(invitation.expires)) {
          each.refusal = State.EXPIRED;
        } else if (outOfReach.contains(invitation.person)) {
          each.refusal = State.WAITING;
        } else if (claimedNow.computeIfAbsent(invitation.id, key -> each.id).equals(each.id)) {
          changes.put(Fact.use(invitation.id, each.id), Fact.CLAIM);
        } else {
          each.refusal = State.USED;
        }
      }
      if (each.refusal == State.USED
          && !invitation.uses.contains(each.id)
          && invitation.uses.size() < MAX_USES) {
        changes.put(Fact.use(invitation.id, each.id), Fact.TOO_LATE);
      }
    }
    auth.staffing.state(changes);
    return !changes.isEmpty();
  }

  private static @Nullable Applicant read(JoinRequest request, InvitationBook book) {
    try {
      Entry invitation = book.entries.get(JoinWire.invitation(request));
      return invitation == null ? null : new Applicant(request, invitation);
    } catch (BlindrelayException e) {
      return null;
    }
  }

  private static @Nullable State refusalOf(AuthContext auth, InvitationBook book, Applicant each) {
    Entry invitation = book.entries.get(each.invitation);
    DirectoryEntry known = auth.directory.get(each.id);
    String owner = book.personnel.ownerOf(each.id);
    if (invitation == null) {
      return State.MAKER_REVOKED; // Nothing else makes a note cease to count.
    } else if (auth.revocations.list().isRevoked(each.id) || (known != null && known.revoked())) {
      return State.REVOKED;
    } else if (auth.revocations.list().doubts().containsKey(each.id)) {
      return State.WAITING; // For an administrator to uphold or dismiss a late revocation.
    }
    try {
      boolean isEnrolled = !auth.administration.isNew(each.device);
      if (isEnrolled && !owner.isEmpty() && invitation.claims.contains(each.id)) {
        // It has yet to hear.
        return book.isWithdrawnBefore(invitation, each.id) ? State.WITHDRAWN : null;
      }
    } catch (BlindrelayException e) {
      return isTaken(invitation, each) ? State.USED : State.NAME_TAKEN;
    }
    Invitation.State end = auth.inviter.endOf(invitation);
    if (isTaken(invitation, each)) {
      return State.USED;
    } else if (end != null) {
      return end == Invitation.State.WITHDRAWN ? State.WITHDRAWN : State.MAKER_REVOKED;
    }
    return owner.isEmpty() || owner.equals(invitation.person) ? null : State.NAME_TAKEN;
  }

  private static boolean isTaken(Entry invitation, Applicant each) {
    return invitation.claims.stream().anyMatch(other -> !other.equals(each.id));
  }

  private void judgeAgain(AuthContext auth) {
    InvitationBook book = auth.inviter.book();
    pending().forEach(each -> each.refusal = refusalOf(auth, book, each));
  }

  private void enrol(AuthContext auth) {
    InvitationBook book = auth.inviter.book();
    Map<Fact, String> changes = new HashMap<>();
    Map<String, EnrolmentRequest> byName = new HashMap<>();
    Map<PublicKey, EnrolmentRequest> byId = new HashMap<>();
    for (Applicant each : pending()) {
      Entry invitation = requireNonNull(book.entries.get(each.invitation));
      if (!byName.computeIfAbsent(each.device.name(), key -> each.device).equals(each.device)
          || !byId.computeIfAbsent(each.id, key -> each.device).equals(each.device)) {
        each.refusal = State.NAME_TAKEN;
      } else if (!invitation.person.isEmpty()) {
        changes.put(Fact.awaited(invitation.device), "");
        if (book.personnel.ownerOf(each.id).isEmpty()) {
          changes.put(Fact.owner(each.id), invitation.person);
        } else {
          each.isBack = true;
          changes.put(Fact.owner(each.id).unlisted(), "");
        }
      }
    }
    List<Applicant> approved = pending();
    Iterator<String> invites =
        auth.administration
            .enroll(approved.stream().map(each -> each.device).collect(toList()))
            .iterator();
    approved.forEach(each -> each.invite = invites.next());
    auth.directory.share(); // Whoever has the facts then has the entries too.
    auth.staffing.state(changes);
  }

  /** Only now, so that no space has a member that the directory could lose. */
  private void grant(AuthContext auth) {
    Personnel personnel = auth.staffing.whole();
    Map<PublicKey, DirectoryEntry> newcomers = new TreeMap<>();
    Set<PublicKey> back =
        pending().stream().filter(each -> each.isBack).map(each -> each.id).collect(toSet());
    for (Applicant each : pending()) {
      DirectoryEntry entry = auth.directory.get(each.id);
      if (entry != null && entry.followsRoster()) {
        newcomers.put(each.id, entry);
      }
    }
    for (Hash space : auth.administration.administeredSpaces()) {
      Map<PublicKey, Role> due = personnel.entitlements.in(space.toString());
      due.keySet().retainAll(newcomers.keySet());
      if (!due.isEmpty() && !auth.trust.doubts(space)) {
        Rights rights = auth.verifiedStore.access(space).rights();
        List<Grantee> grantees = new ArrayList<>();
        due.keySet()
            .removeIf(
                device ->
                    back.contains(device)
                        ? rights.role(device) != null || rights.suspension(device) != null
                        : !rights.allGrants(device).isEmpty());
        due.forEach((device, role) -> grantees.add(requireNonNull(newcomers.get(device)).as(role)));
        auth.membership(space).grant(grantees);
        auth.staffing.appointAmong(space, grantees);
      }
    }
  }

  private List<Outcome> outcomes(AuthContext auth) {
    List<Outcome> outcomes = new ArrayList<>();
    for (Applicant each : applicants) {
      State state = each.refusal == null ? State.JOINED : each.refusal;
      Answer answer = new Answer(state, each.refusal == null ? each.invite : "");
      ByteString sealed = each.letters.sealAnswer(each.request, answer, auth.random);
      outcomes.add(new Outcome(JoinWire.id(each.request), each.device.name(), state, sealed));
    }
    return outcomes;
  }
}
