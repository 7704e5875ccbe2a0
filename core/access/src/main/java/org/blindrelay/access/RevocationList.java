package org.blindrelay.access;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.RevocationEntry.Reinstate;
import org.blindrelay.access.RevocationEntry.Revoke;
import org.blindrelay.access.RevocationEntry.Vouch;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * Who is shut out of an organization, as a function of a set of entries. Every node and every
 * device holds all of them. Immutable.
 *
 * <p>A revocation is <em>in force</em> unless it is late or the recovery key has annulled it. It
 * stays so whatever becomes of its issuer. It <em>cuts</em> the certificates and spaces that its
 * target made, but for those that it keeps. A device is <em>shut out</em> if it is revoked, or if
 * any certificate in its credential is cut.
 */
public final class RevocationList {
  private final Organization organization;
  private final Map<Hash, RevocationEntry> byId;

  /** By id, whether an entry is late, where this holder knows better than its mark. */
  private final Map<Hash, Boolean> lateHere;

  private final List<RevocationEntry> ordered;
  private final List<Hash> runningHashes = new ArrayList<>();
  private final Map<PublicKey, List<RevocationEntry>> inForce = new HashMap<>();
  private final Map<PublicKey, List<RevocationEntry>> doubts = new HashMap<>();
  private final Map<PublicKey, List<RevocationEntry>> reports = new HashMap<>();
  private final Map<PublicKey, Integer> reinstatements = new HashMap<>();
  private final Map<Hash, List<Credential>> vouchers = new HashMap<>();
  private final Set<PublicKey> named = new HashSet<>();
  private final Relocations relocations;
  private int raisedTo;

  /** An empty list. */
  public RevocationList(Organization organization) {
    this(organization, Map.of(), Map.of());
  }

  private RevocationList(
      Organization organization, Map<Hash, RevocationEntry> byId, Map<Hash, Boolean> lateHere) {
    this.lateHere = lateHere;
    this.organization = organization;
    this.byId = byId;
    this.ordered = new ArrayList<>(byId.values());
    ordered.sort(Comparator.comparing(RevocationEntry::sequence).thenComparing(e -> e.id()));
    relocations = new Relocations(ordered);
    runningHashes.add(Hash.ZERO);
    Set<Hash> annulled = new HashSet<>();
    for (RevocationEntry entry : ordered) {
      runningHashes.add(extend(runningHashes.get(runningHashes.size() - 1), entry));
      if (entry.content() instanceof Reinstate reinstate && !entry.isLate()) {
        annulled.addAll(reinstate.revocations());
        reinstatements.merge(reinstate.device(), 1, Integer::sum);
      } else if (entry.content() instanceof Vouch vouch && !isLate(entry)) {
        vouchers.computeIfAbsent(vouch.subject(), id -> new ArrayList<>()).add(entry.credential());
      }
      if (!entry.isLate() || !isLate(entry)) {
        raisedTo = Math.max(raisedTo, Raises.levelOf(entry));
      }
    }
    for (RevocationEntry entry : ordered) {
      if (entry.content() instanceof Revoke report && report.isReport()) {
        if (!vouchers.containsKey(entry.id())) {
          reports.computeIfAbsent(report.device(), id -> new ArrayList<>()).add(entry);
        }
      } else if (entry.content() instanceof Revoke revoke) {
        named.add(revoke.device());
        if (!annulled.contains(entry.id())) {
          (isLate(entry) ? doubts : inForce)
              .computeIfAbsent(revoke.device(), id -> new ArrayList<>())
              .add(entry);
        }
      }
    }
    doubts.forEach((device, entries) -> entries.removeIf(entry -> isDismissed(device, entry)));
    doubts.values().removeIf(List::isEmpty);
  }

  /** A late answer to one's own revoker needs no dismissing. */
  private boolean isDismissed(PublicKey device, RevocationEntry late) {
    return isRevoked(device)
        || vouchers.containsKey(late.id())
        || vouchers.containsKey(term(late.issuer()))
        || revocationsOf(late.issuer()).stream().anyMatch(each -> each.issuer().equals(device));
  }

  /** This list with verified entries added. Each takes the place of any that has its id. */
  public RevocationList with(Collection<RevocationEntry> entries) {
    if (entries.isEmpty()) {
      return this;
    }
    Map<Hash, RevocationEntry> all = new HashMap<>(byId);
    entries.forEach(entry -> all.put(entry.id(), entry));
    return new RevocationList(organization, all, lateHere);
  }

  /** This list as it was before these entries came. */
  public RevocationList without(Collection<RevocationEntry> entries) {
    if (entries.isEmpty()) {
      return this;
    }
    Map<Hash, RevocationEntry> rest = new HashMap<>(byId);
    entries.forEach(entry -> rest.remove(entry.id()));
    return new RevocationList(organization, rest, lateHere);
  }

  /**
   * This list, in which these entries count as late whatever their marks say. Its hash is the same,
   * and so is what it passes on.
   */
  public RevocationList takingAsLate(Collection<Hash> ids) {
    return taking(ids, true);
  }

  /** The opposite. It does not apply to an entry that is already taken as late. */
  public RevocationList takingAsTimely(Collection<Hash> ids) {
    return taking(ids, false);
  }

  private RevocationList taking(Collection<Hash> ids, boolean late) {
    Map<Hash, Boolean> all = new HashMap<>(lateHere);
    ids.forEach(id -> all.putIfAbsent(id, late));
    return all.equals(lateHere) ? this : new RevocationList(organization, byId, all);
  }

  /** This list as a node sees it, by the marks alone. */
  public RevocationList asMarked() {
    return lateHere.isEmpty() ? this : new RevocationList(organization, byId, Map.of());
  }

  private boolean isLate(RevocationEntry entry) {
    return lateHere.getOrDefault(entry.id(), entry.isLate());
  }

  /**
   * The number of the highest level of any {@linkplain Raises raise} that came in time, by its mark
   * or as this holder knows, or zero. A raise stays whatever becomes of its issuer. One that is
   * late only here counts too, or this holder would stay behind all others.
   */
  public int raisedTo() {
    return raisedTo;
  }

  public Relocations relocations() {
    return relocations;
  }

  /** In order of id. */
  public Set<PublicKey> revoked() {
    return new TreeSet<>(inForce.keySet());
  }

  /** Whether this list has the entry, and with another mark. */
  public boolean marksOtherwise(RevocationEntry entry) {
    RevocationEntry held = byId.get(entry.id());
    return held != null && held.isLate() != entry.isLate();
  }

  /** Whether this list has the entry, and does not take it as late. */
  public boolean hasAsTimely(Hash id) {
    RevocationEntry held = byId.get(id);
    return held != null && !isLate(held);
  }

  /** Whether all the revocations of a device that are in force here are late at the cluster. */
  public boolean isRevokedOnlyHere(PublicKey device) {
    return isRevoked(device) && revocationsOf(device).stream().allMatch(RevocationEntry::isLate);
  }

  /**
   * What an administrator is to sign again: the revocations that are in force here and late at the
   * cluster. They ask for no erasure, which nobody does on the word of an issuer that is shut out.
   */
  public List<Revoke> toRepeat(PublicKey administrator) {
    List<Revoke> repeats = new ArrayList<>();
    for (RevocationEntry entry : ordered) {
      if (entry.isLate() && entry.content() instanceof Revoke lost && isInForce(entry)) {
        Revoke again = new Revoke(lost.device(), Erase.NO, lost.part(), lost.parts(), lost.kept());
        if (!repeats.contains(again)
            && ordered.stream()
                .filter(each -> each.content().equals(again))
                .noneMatch(
                    each ->
                        each.issuer().equals(administrator)
                            || (!each.isLate() && isInForce(each)))) {
          repeats.add(again);
        }
      }
    }
    return repeats;
  }

  /** A revocation that shuts out an entry's issuer, or null. */
  public @Nullable RevocationEntry against(RevocationEntry entry) {
    return shutOutBy(entry.credential());
  }

  /** Whether an entry is new here, or is in force while this list has it as late. */
  public boolean lacks(RevocationEntry entry) {
    RevocationEntry held = byId.get(entry.id());
    return held == null || (held.isLate() && !entry.isLate());
  }

  /** An entry as it is to be taken from a device: late, if its issuer is already shut out. */
  public RevocationEntry judged(RevocationEntry entry) {
    return against(entry) == null ? entry : entry.asLate(organization);
  }

  /** A revocation that shuts out the holder of a verified credential, or null. */
  public @Nullable RevocationEntry shutOutBy(Credential credential) {
    List<RevocationEntry> own = revocationsOf(credential.holder(root()));
    return own.isEmpty()
        ? cutBy(credential)
        : Collections.max(own, Comparator.comparing(each -> ((Revoke) each.content()).erase()));
  }

  private @Nullable RevocationEntry cutBy(Credential credential) {
    PublicKey issuer = root();
    for (Credential.Certificate certificate : credential.certificates()) {
      RevocationEntry cut = isRevoked(issuer) ? cutBy(issuer, certificate.id(root())) : null;
      if (cut != null) {
        return cut;
      }
      issuer = certificate.device();
    }
    return null;
  }

  private @Nullable RevocationEntry cutBy(PublicKey maker, Hash made) {
    for (RevocationEntry entry : revocationsOf(maker)) {
      if (((Revoke) entry.content()).cuts(made)) {
        return entry;
      }
    }
    return null;
  }

  /** Whether a revocation cuts any certificate in a credential. */
  public boolean isCut(Credential credential) {
    return cutBy(credential) != null;
  }

  /** Whether every revocation of a device, if it has any, keeps something that it made. */
  public boolean keeps(PublicKey maker, Hash made) {
    return cutBy(maker, made) == null;
  }

  /** Whether any administrator's word for something still counts. */
  boolean isVouchedFor(Hash subject) {
    return vouchers.getOrDefault(subject, List.of()).stream().anyMatch(by -> counts(by, subject));
  }

  private boolean counts(Credential word, Hash subject) {
    return !isCut(word) && keeps(word.holder(root()), subject);
  }

  /** The administrators on whose word a space may be written to: its founder, and any voucher. */
  public List<PublicKey> sponsors(Hash space, Credential founder) {
    List<Credential> all = new ArrayList<>(vouchers.getOrDefault(space, List.of()));
    all.add(founder);
    List<PublicKey> sponsors = new ArrayList<>();
    for (Credential credential : all) {
      if (counts(credential, space)) {
        sponsors.add(credential.holder(root()));
      }
    }
    return sponsors;
  }

  public boolean isRevoked(PublicKey device) {
    return inForce.containsKey(device);
  }

  public boolean isInForce(RevocationEntry revocation) {
    return revocation.content() instanceof Revoke revoke
        && revocationsOf(revoke.device()).stream()
            .anyMatch(each -> each.id().equals(revocation.id()));
  }

  /** The revocations of a device that are in force. */
  public List<RevocationEntry> revocationsOf(PublicKey device) {
    return Collections.unmodifiableList(inForce.getOrDefault(device, List.of()));
  }

  /**
   * By device, the late revocations that no administrator has upheld or dismissed. Their issuers
   * may have been honest, so such a device gets no new keys.
   */
  public Map<PublicKey, List<RevocationEntry>> doubts() {
    return Collections.unmodifiableMap(doubts);
  }

  /** By device, the {@linkplain Revoke#report reports} that no administrator has dismissed. */
  public Map<PublicKey, List<RevocationEntry>> reports() {
    return Collections.unmodifiableMap(reports);
  }

  public boolean withholdsKeysFrom(PublicKey device) {
    return isRevoked(device) || doubts.containsKey(device) || reports.containsKey(device);
  }

  /** The reinstatements of a credential's holder, and of those who enrolled it. */
  public List<RevocationEntry> reinstatementsOf(Credential credential) {
    List<PublicKey> chain = new ArrayList<>();
    credential.certificates().forEach(certificate -> chain.add(certificate.device()));
    List<RevocationEntry> found = new ArrayList<>(entries());
    found.removeIf(
        entry -> !(entry.content() instanceof Reinstate undo && chain.contains(undo.device())));
    return found;
  }

  /** In order of id, the devices that are revoked, or were until a reinstatement. */
  public Set<PublicKey> everRevoked() {
    Set<PublicKey> devices = revoked();
    devices.addAll(reinstatements.keySet());
    return devices;
  }

  public boolean wasReinstated(PublicKey device) {
    return reinstatements.containsKey(device);
  }

  /** The id by which a revocation keeps a device, and by which an administrator vouches for it. */
  public Hash enrolmentOf(PublicKey device) {
    return Credential.certificateId(root(), device, false);
  }

  /** Whether any revocation names the device, in force or not. */
  public boolean names(PublicKey device) {
    return named.contains(device);
  }

  /** Names the device's present time out, which is another after each reinstatement. */
  public Hash term(PublicKey device) {
    return term(device, reinstatements.getOrDefault(device, 0));
  }

  /** Those that its reinstatements have ended. */
  public List<Hash> pastTerms(PublicKey device) {
    return IntStream.range(0, reinstatements.getOrDefault(device, 0))
        .mapToObj(earlier -> term(device, earlier))
        .collect(toList());
  }

  private static Hash term(PublicKey device, int earlier) {
    return Domain.REVOCATION_TERM.begin().id(device).varint(earlier).hash();
  }

  /** All entries, in the one order that every holder of the same set has. */
  public List<RevocationEntry> entries() {
    return Collections.unmodifiableList(ordered);
  }

  /** A hash of the first so many entries. */
  public Hash hashOfFirst(int count) {
    return runningHashes.get(count);
  }

  /** The hash of a list that has one more entry at its end. */
  public static Hash extend(Hash before, RevocationEntry entry) {
    return Domain.REVOCATION_LIST
        .begin()
        .id(before)
        .id(entry.id())
        .u8(entry.isLate() ? 1 : 0)
        .hash();
  }

  /** Whether it starts with the list that has this hash. */
  public boolean startsWith(Hash list) {
    return runningHashes.contains(list);
  }

  /** Whether it has the entry, late or not. */
  public boolean has(RevocationEntry entry) {
    return byId.containsKey(entry.id());
  }

  /** A hash of the whole list, which is zero if it is empty. */
  public Hash hash() {
    return hashOfFirst(ordered.size());
  }

  /** A hash of the entries' ids, which does not change when one turns out not to be late. */
  public Hash hashOfIds() {
    Encoder ids = Domain.REVOCATION_LIST.begin().varint(ordered.size());
    ordered.forEach(entry -> ids.id(entry.id()));
    return ids.hash();
  }

  public Organization organization() {
    return organization;
  }

  private PublicKey root() {
    return organization.recovery().id();
  }
}
