package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.blindrelay.client.Invitation;
import org.blindrelay.client.Invitation.State;
import org.blindrelay.client.auth.InvitationBook.Entry;
import org.blindrelay.client.auth.identity.InvitationLink;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.sync.revocation.Restores;
import org.jspecify.annotations.Nullable;

/** Makes, lists and withdraws invitations. {@link JoinRound} answers those who use them. */
public final class Inviter {
  private static final int MAX_NOTICES = 10;

  private final AuthContext auth;
  private @Nullable InvitationBook book;

  public Inviter(AuthContext auth) {
    this.auth = auth;
  }

  private InvitationBook of(Personnel personnel) {
    if (book == null || !book.personnel.equals(personnel)) {
      book = new InvitationBook(personnel);
    }
    return book;
  }

  /** Throws unless this is an administrator that can read all of the directory. */
  InvitationBook book() {
    return of(auth.staffing.whole());
  }

  /** Whether anyone may be asking this device for an answer. */
  public boolean hasAny() {
    return auth.directory.isAdministrator()
        && !auth.verifiedStore.isAccessDamaged(auth.organization.directory())
        && !of(auth.staffing.known()).entries.isEmpty();
  }

  /** The devices that got in by an invitation. */
  private List<DirectoryEntry> enrolledBy(Entry invitation) {
    return invitation.lastClaims.stream()
        .map(auth.directory::get)
        .filter(Objects::nonNull)
        .collect(toList());
  }

  /** What stands in the way of even its only claim, or null. */
  @Nullable State endOf(Entry invitation) {
    if (invitation.isWithdrawn || invitation.person.isEmpty() || isOutdated(invitation)) {
      return State.WITHDRAWN;
    }
    return auth.revocations.list().withholdsKeysFrom(invitation.maker) ? State.MAKER_REVOKED : null;
  }

  /** A cluster that has gone back, or has taken another's place, may lack its withdrawal. */
  private boolean isOutdated(Entry invitation) {
    return invitation.generation.isEmpty()
        ? auth.holds.attestations.isRestored()
        : !invitation.generation.equals(generation());
  }

  private String generation() {
    return Restores.generationOf(auth.cluster.get()).toString();
  }

  private State stateOf(Entry invitation, Instant now, Set<PublicKey> shutOut) {
    State end = endOf(invitation);
    if (!enrolledBy(invitation).isEmpty()
        || !Collections.disjoint(shutOut, invitation.lastClaims)) {
      return State.USED;
    } else if (end != null) {
      return end;
    } else if (!invitation.claims.isEmpty()) {
      return invitation.claims.size() == 1 ? State.CLAIMED : State.CONTESTED;
    }
    return now.isBefore(invitation.expires) ? State.OPEN : State.EXPIRED;
  }

  /** In order of device, and then of expiry. */
  public List<Invitation> list(Instant now) {
    InvitationBook known = book();
    List<Invitation> all = new ArrayList<>();
    Set<PublicKey> shutOut = auth.directory.shutOut();
    for (Entry each : known.entries.values()) {
      String person =
          enrolledBy(each).stream()
              .map(entry -> known.personnel.ownerOf(entry.keys().id()))
              .findFirst()
              .orElse(each.person);
      int further = Math.max(0, each.uses.size() - 1);
      all.add(
          new Invitation(each.device, person, stateOf(each, now, shutOut), each.expires, further));
    }
    all.sort(Comparator.comparing(Invitation::device).thenComparing(Invitation::expires));
    return all;
  }

  /**
   * The awaited devices that have no invitation which could still be used, in order of name. A
   * revoked person's is invited only by name.
   */
  public List<String> uninvited(Instant now) {
    InvitationBook known = book();
    Set<String> names = new TreeSet<>();
    known.personnel.facts.keySet().stream()
        .filter(fact -> fact.kind() == Fact.Kind.AWAITED && !isEnrolled(fact.subject()))
        .forEach(fact -> names.add(fact.subject()));
    names.removeAll(known.ofRevokedPeople());
    Set<PublicKey> shutOut = auth.directory.shutOut();
    for (Entry each : known.entries.values()) {
      State state = stateOf(each, now, shutOut);
      if (state == State.OPEN || state == State.CLAIMED) {
        names.remove(each.device);
      }
    }
    return new ArrayList<>(names);
  }

  /** Whose a device that was just invited is to be. */
  public String personOf(String device) {
    return requireNonNull(book).personnel.facts.getOrDefault(Fact.awaited(device), "");
  }

  private boolean isEnrolled(String name) {
    return auth.directory.named(name).stream().anyMatch(entry -> !entry.revoked());
  }

  /** Invites each of these devices, and withdraws their earlier invitations. */
  public List<InvitationLink> make(Collection<String> devices, ClusterMap map, Instant expires) {
    InvitationBook known = book();
    Set<String> names = normalized(devices);
    Map<Fact, String> changes = new HashMap<>();
    List<InvitationLink> links = new ArrayList<>();
    for (String name : names) {
      if (isEnrolled(name)) {
        throw new BlindrelayException(
            name + " is enrolled already. To replace it, revoke it and apply the roster again.");
      } else if (!known.personnel.facts.containsKey(Fact.awaited(name))) {
        throw new BlindrelayException(
            ("The roster awaits no device called " + Names.shown(name) + ". List it there with the")
                + " request 'invitation', and apply that.");
      }
      InvitationLink link =
          InvitationLink.make(auth.identity, auth.organization, map, name, auth.random);
      InvitationBook.put(link, expires, changes);
      links.add(link);
    }
    withdraw(known, names, changes);
    Map<Fact, String> generations = new HashMap<>();
    links.forEach(link -> generations.put(Fact.generation(link.id()), generation()));
    auth.staffing.state(generations); // First, so that nobody has an invitation without it.
    auth.staffing.state(changes);
    return links;
  }

  /** Withdraws every invitation of these devices. One that has joined stays. */
  public void withdraw(Collection<String> devices) {
    InvitationBook known = book();
    Set<String> unknown = normalized(devices);
    known.entries.values().forEach(each -> unknown.remove(each.device));
    if (!unknown.isEmpty()) {
      throw new BlindrelayException(
          Names.shown(unknown.iterator().next()) + " has no invitation. Nothing was changed.");
    }
    Map<Fact, String> changes = new HashMap<>();
    withdraw(known, normalized(devices), changes);
    auth.staffing.state(changes);
  }

  /** Adds the withdrawals that go with a change of who is awaited. */
  Map<Fact, String> withWithdrawals(Map<Fact, String> changes) {
    Map<Fact, String> all = new HashMap<>(changes);
    Map<Fact, String> present = auth.staffing.whole().facts;
    Set<String> names =
        changes.keySet().stream()
            .filter(fact -> fact.kind() == Fact.Kind.AWAITED && present.containsKey(fact))
            .map(Fact::subject)
            .collect(toSet());
    if (!names.isEmpty()) {
      withdraw(book(), names, all);
    }
    return all;
  }

  private static void withdraw(InvitationBook known, Set<String> names, Map<Fact, String> changes) {
    known.entries.values().stream()
        .filter(each -> names.contains(each.device) && !each.isWithdrawn)
        .forEach(each -> changes.put(Fact.withdrawn(each.id), Fact.YES));
  }

  private static Set<String> normalized(Collection<String> names) {
    return names.stream().map(Names::normalized).collect(Collectors.toCollection(TreeSet::new));
  }

  /** Why awaited devices will not join as things stand, and which may have joined wrongly. */
  List<String> notices() {
    InvitationBook known = of(auth.staffing.known());
    List<String> notices = new ArrayList<>(misuses(known));
    long outdated =
        known.entries.values().stream()
            .filter(each -> !each.isWithdrawn && !each.person.isEmpty() && isOutdated(each))
            .count();
    if (outdated > 0) {
      notices.add(
          ("Invitations (" + outdated + ") were made before the cluster was restored or moved,")
              + " and no longer work. 'invitation make' makes new ones.");
    }
    known.ofRevokedPeople().stream()
        .limit(MAX_NOTICES)
        .forEach(device -> notices.add(whyUninvited(personOf(device), device)));
    return notices;
  }

  static String whyUninvited(String person, String device) {
    return (person
            + " was revoked, so "
            + device
            + " gets a link only if 'invitation make' names it.")
        + " If none is due, take it off the roster.";
  }

  /** One for each invitation that may have reached the wrong device, until that is seen to. */
  private List<String> misuses(InvitationBook known) {
    return known.entries.values().stream()
        .filter(
            each ->
                each.uses.size() > 1
                    || enrolledBy(each).stream()
                        .anyMatch(entry -> known.isWithdrawnBefore(each, entry.keys().id())))
        .map(each -> noticeOf(known, each))
        .filter(notice -> !notice.isEmpty())
        .limit(MAX_NOTICES)
        .collect(toList());
  }

  private String noticeOf(InvitationBook known, Entry invitation) {
    List<DirectoryEntry> enrolled = enrolledBy(invitation);
    List<String> standing =
        enrolled.stream()
            .filter(entry -> !entry.revoked())
            .map(entry -> Names.qualified(entry.name(), entry.keys().id()))
            .collect(toList());
    String start = "The invitation of " + invitation.device + " was used by more than one device";
    if (standing.size() > 1) {
      return start + ", and " + String.join(" and ", standing) + " got in. Revoke all but one.";
    } else if (enrolled.stream()
        .anyMatch(
            entry -> !entry.revoked() && known.isWithdrawnBefore(invitation, entry.keys().id()))) {
      return ("The invitation of "
              + invitation.device
              + " was withdrawn while another administrator")
          + (" enrolled a device by it. Revoke "
              + standing.get(0)
              + ", and invite it again if need be.");
    } else if (invitation.isWithdrawn || (standing.isEmpty() && !enrolled.isEmpty())) {
      return "";
    }
    return standing.isEmpty()
        ? start + ". See 'invitation list', and make a new one if none has joined."
        : (start + ". If its person's tablet was the one refused, revoke " + standing.get(0))
            + ". If not, 'invitation withdraw' ends this notice.";
  }
}
