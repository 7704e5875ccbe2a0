package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.access.Wraps;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.Member;
import org.blindrelay.client.auth.keys.Grantee;
import org.blindrelay.client.auth.keys.Notes;
import org.blindrelay.client.auth.keys.Recorder;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.client.auth.quarantine.DemotionNotes;
import org.blindrelay.client.auth.quarantine.KeptDigest;
import org.blindrelay.client.auth.quarantine.OpenCase;
import org.blindrelay.client.auth.quarantine.Quarantine;
import org.blindrelay.client.auth.quarantine.StoredBundles;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * Grants, removals and admissions in one space. Each is checked in full before anything is written.
 */
public final class Membership {
  private static final int MAX_LISTED_IDS = 4096;

  private final AuthContext auth;
  private final Hash space;

  public Membership(AuthContext auth, Hash space) {
    this.auth = auth;
    this.space = space;
  }

  /** The current members in order of name, without the recovery key. */
  public List<Member> members() {
    SpaceAccess access = access();
    List<Member> members = new ArrayList<>();
    for (PublicKey device : access.rights().everGranted()) {
      Role role = access.rights().role(device);
      if (role != null && !isRecoveryKey(device) && !auth.trust.list().isRevoked(device)) {
        Hash grant = requireNonNull(Recorder.grantOf(access, device, role));
        members.add(
            new Member(
                nameOf(device),
                device,
                role,
                nameOf(access.record(grant).author()),
                auth.keyring.personOf(space, device)));
      }
    }
    members.sort(Comparator.comparing(Member::name).thenComparing(Member::id));
    return members;
  }

  /**
   * Gives each named device exactly that role. Only this admin's own grant saves another, since
   * anyone else's may yet fall with its author.
   */
  public void add(Map<String, Role> roles) {
    grantUnless(named(roles), this::hasOwnGrant);
  }

  /** The same for a list that many admins apply: anyone's grant will do. */
  public void addMissing(Map<String, Role> roles) {
    grant(named(roles));
  }

  /** Whether the device would have that role on this admin's word alone. */
  private boolean hasOwnGrant(Grantee grantee) {
    SpaceAccess access = access();
    PublicKey device = grantee.keys().id();
    PublicKey self = auth.identity.id();
    List<AccessRecord> own = access.rights().currentGrants(device);
    own.removeIf(grant -> !grant.author().equals(self) || grant.roleOf(device) != grantee.role());
    for (AccessRecord other : access.rights().allGrants(device)) {
      if (other.roleOf(device) != grantee.role()) {
        own.removeIf(grant -> !access.follows(grant.id(), other.id()));
      }
    }
    return !own.isEmpty() || device.equals(self) || isRecoveryKey(device);
  }

  private List<Grantee> named(Map<String, Role> roles) {
    auth.recorder.authority(access(), Role.ADMIN);
    List<Grantee> grantees = new ArrayList<>();
    new TreeMap<>(roles).forEach((name, role) -> grantees.add(resolve(name, role)));
    Predicate<PublicKey> hasLeft = auth.staffing.leavers(space);
    for (Grantee each : grantees) {
      if (hasLeft.test(each.keys().id())) {
        throw new BlindrelayException(
            "The roster has dropped " + each.name() + ". List it there again; see 'people plan'.");
      }
    }
    return grantees;
  }

  /** A lower role is closed later, by {@link #closeDemotions}. A stranger is one no more. */
  void grant(List<Grantee> wanted) {
    grantUnless(wanted, each -> true);
  }

  /** The same, as this admin's own word. */
  void grantOwn(Grantee wanted) {
    grantUnless(List.of(wanted), this::hasOwnGrant);
  }

  /** It passes over those that have their role, if they pass the test. */
  private void grantUnless(List<Grantee> wanted, Predicate<Grantee> isSure) {
    SpaceAccess access = access();
    List<Grantee> grantees = Grantee.sorted(wanted);
    Set<PublicKey> inQuestion = new HashSet<>(auth.trust.strangers(access));
    inQuestion.addAll(access.rights().ignoredRemovals().keySet());
    grantees.removeIf(
        each ->
            access.rights().role(each.keys().id()) == each.role()
                && !inQuestion.contains(each.keys().id())
                && isSure.test(each));
    List<PublicKey> demoted = new ArrayList<>();
    for (Grantee grantee : grantees) {
      Role now = access.rights().role(grantee.keys().id());
      if (now != null && !grantee.role().includes(now)) {
        demoted.add(grantee.keys().id());
      }
    }
    requireRemovable(demoted);
    // To repeat an open demotion makes another, which must keep what was seen too.
    grantees.stream()
        .filter(each -> access.rights().role(each.keys().id()) == each.role())
        .map(each -> each.keys().id())
        .filter(device -> !access.rights().openDemotions(device).isEmpty())
        .forEach(demoted::add);
    grantees.forEach(each -> Demotions.carryOver(auth, access, each.keys().id()));
    recordGrants(grantees);
    auth.staffing.name(space, grantees.stream().map(each -> each.keys().id()).collect(toList()));
    Demotions.noteSeen(auth, access(), demoted);
  }

  /**
   * Ends the higher grants of demoted devices, which could else go on citing them. Call it only
   * when the whole space has been read from the cluster since this device's records were saved.
   * Returns whether there were any.
   */
  public boolean closeDemotions() {
    SpaceState state = auth.spaces.current(space);
    if (state == null
        || !state.closesDemotions()
        || auth.coverage.isBehind(space)
        || auth.verifiedStore.isAccessDamaged(space)
        || !auth.trust.unremoved(access()).isEmpty()
        || !new KeyGaps(auth, access()).needed().isEmpty()) {
      return false;
    }
    List<PublicKey> due = Demotions.dueHere(auth, access());
    if (due.isEmpty()) {
      return grantAgain(due);
    }
    List<Grantee> demoted = Grantee.sorted(Demotions.lowered(auth, access(), due));
    requireRemovable(due);
    close(due, Role.READER, KeptBundles::of);
    recordGrants(demoted);
    grantAgain(due);
    auth.recorder.rotate(space);
    return true;
  }

  private boolean grantAgain(List<PublicKey> closed) {
    List<Grantee> grantees = Grantee.sorted(Demotions.toGrantAgain(auth, access(), closed));
    recordGrants(grantees);
    return !grantees.isEmpty();
  }

  /**
   * Goes before any other removal of these devices, which would keep their held bundles along with
   * those that follow them under a later grant. Each turn closes one demotion of every device.
   *
   * @param left besides those that were carried over, it closes an open demotion that leaves at
   *     least this role
   */
  private void close(
      Collection<PublicKey> devices,
      Role left,
      BiFunction<KeptBundles, Set<PublicKey>, Map<PublicKey, List<Hash>>> kept) {
    List<Map<PublicKey, AccessRecord>> turns = new ArrayList<>();
    for (PublicKey device : devices) {
      List<AccessRecord> grants = DemotionNotes.carriedOver(access(), access().rights(), device);
      access().rights().openDemotions(device).stream()
          .limit(1)
          .filter(grant -> grant.gives(device, left))
          .forEach(grants::add);
      for (int turn = 0; turn < grants.size(); turn++) {
        if (turn == turns.size()) {
          turns.add(new TreeMap<>());
        }
        turns.get(turn).put(device, grants.get(turn));
      }
    }
    for (Map<PublicKey, AccessRecord> turn : turns) {
      KeptBundles earlier =
          new KeptBundles(
              auth,
              space,
              bundle ->
                  OpenCase.demoted(bundle.author(), requireNonNull(turn.get(bundle.author())))
                      .reaches(access(), bundle.grant()));
      Quarantine.Doubts doubts = auth.holds.doubts(access(), null);
      Map<PublicKey, Action.Remove> closings = new TreeMap<>();
      kept.apply(earlier, turn.keySet())
          .forEach(
              (device, own) ->
                  closings.put(
                      device, closer(device, requireNonNull(turn.get(device)), doubts).apply(own)));
      closings.forEach(
          (device, closing) -> {
            // An earlier one may have closed it too, or have revived a removal of this very device.
            if (access().rights().unclosedDemotions(device).contains(turn.get(device))
                && access().rights().role(auth.identity.id()) == Role.ADMIN) {
              recordRemoval(closing);
            }
          });
    }
  }

  /** Makes a demotion's closing from the bundles that it is to keep. */
  private Function<List<Hash>, Action.Remove> closer(
      PublicKey device, AccessRecord grant, Quarantine.Doubts doubts) {
    List<Hash> late = new ArrayList<>(doubts.lateRecordsOf(device));
    OpenCase open = OpenCase.demoted(device, grant);
    late.addAll(new LostWork(auth, space).markFor(open));
    Action.Demotion demotion = new Action.Demotion(grant.id(), grant.roleOf(device));
    return kept ->
        Action.Remove.closing(
            device, withSeen(kept, open), Chunks.last(late, MAX_LISTED_IDS / 2), demotion);
  }

  /** Adds the bundles that a decision's author had seen, which may not be here yet. */
  private List<Hash> withSeen(List<Hash> own, OpenCase open) {
    Set<Hash> kept = new LinkedHashSet<>(own);
    kept.addAll(Chunks.last(open.kept(access()), MAX_LISTED_IDS / 2));
    if (own.isEmpty() && !kept.isEmpty()) {
      kept.add(space); // Or nothing would be held until one of those had come.
    }
    return new ArrayList<>(kept);
  }

  private void recordGrants(List<Grantee> grantees) {
    if (grantees.isEmpty()) {
      return;
    }
    List<Hash> epochs = auth.recorder.epochsToHandOn(access());
    List<ContentKey> keys = auth.keys.keys(space, epochs);
    for (List<Grantee> some : Chunks.of(grantees, Action.MAX_GRANTS)) {
      byte[] names = Grantee.sealNames(some, keys.get(0), auth.random);
      Wraps wraps = auth.recorder.wrap(space, keys, Grantee.devices(some));
      Action add = new Action.Add(epochs, Grantee.grants(some), names);
      auth.recorder.record(space, add, wraps, new Batch());
    }
  }

  /** Removes the named devices and starts one new epoch. */
  public void remove(Collection<String> names, boolean erase) {
    remove(names, erase, false);
  }

  /** The same. If they are hostile, no removal of theirs that is not here yet suspends anyone. */
  public void remove(Collection<String> names, boolean erase, boolean areHostile) {
    Set<PublicKey> devices = requireRemovable(names, erase);
    Set<PublicKey> again = new HashSet<>(devices);
    again.removeIf(
        device -> !areHostile && (isMemberOrSuspended(device) || !hasMadeTrouble(device)));
    removeDevices(devices, again, erase);
  }

  /** The devices that a removal of these names means. */
  public Set<PublicKey> requireRemovable(Collection<String> names, boolean erase) {
    auth.recorder.authority(access(), Role.ADMIN);
    Set<PublicKey> devices = new TreeSet<>();
    for (String name : names) {
      PublicKey device = toRemove(name, erase);
      if (device == null) {
        throw new BlindrelayException(
            name + " is not a member of that space. 'space members' lists those that are.");
      }
      devices.add(device);
    }
    requireRemovable(devices);
    requireNotLeftToSync(devices);
    return devices;
  }

  /** A removal accepts the records that it has seen, and only the replicas can date these. */
  void requireNotLeftToSync(Collection<PublicKey> devices) {
    for (PublicKey device : auth.trust.unremoved(access())) {
      if (devices.contains(device)) {
        throw new BlindrelayException(
            (nameOf(device) + " is revoked and gets no new keys, and the next sync removes it.")
                + " Only that sync can tell which of its edits and grants came in time. Nothing"
                + " was changed; remove any others without it.");
      }
    }
  }

  /**
   * Whether a device is a member only by grants of this one's that are not saved, and has written
   * nothing under them as far as is known here. A revoked one is let in by no sync. An admin does
   * not count, since others' saved work may rest on its grants.
   */
  public boolean awaitsOwnGrant(String reference) {
    PublicKey device = toRemove(reference, false);
    if (device == null
        || auth.trust.list().isRevoked(device)
        || access().rights().role(device) == Role.ADMIN) {
      return false;
    }
    SpaceStore store = auth.verifiedStore.store().space(space);
    BitSet unsaved = auth.outbox.saved().unsavedPositions(space);
    long first = store.end().position();
    for (AccessRecord grant : access().rights().liveGrants(device)) {
      long position = store.position(grant.id());
      if (!grant.author().equals(auth.identity.id()) || !unsaved.get(Math.toIntExact(position))) {
        return false;
      }
      first = Math.min(first, position);
    }
    Set<PublicKey> authors = new HashSet<>();
    StoredBundles.forEach(store, first, (id, header) -> authors.add(header.context().author()));
    return access().isMember(device) && !authors.contains(device);
  }

  /**
   * Removing a device again overrules what it did in a dispute, closes its history, and gives up
   * those of its edits that wait for a key.
   */
  private boolean isWorthRemoving(PublicKey device) {
    return isMemberOrSuspended(device)
        || Recorder.everHad(access(), device, Role.ADMIN)
        || new KeyGaps(auth, access()).waitingAuthors().contains(device);
  }

  /** Without that, a second removal may be no more than two administrators doing the same. */
  private boolean hasMadeTrouble(PublicKey device) {
    Rights rights = access().rights();
    return rights.removals().stream()
        .anyMatch(
            each ->
                each.author().equals(device)
                    && (!rights.takesEffect(each.id()) || rights.isInCycle(each.id())));
  }

  private boolean isMemberOrSuspended(PublicKey device) {
    return access().isMember(device) || access().rights().suspension(device) != null;
  }

  /**
   * A reference that goes on meaning the device that this one means now, whatever a sync brings.
   */
  public String pinned(String reference, boolean erase) {
    PublicKey device = toRemove(reference, erase);
    return device == null ? reference : Names.qualified(Names.base(reference), device);
  }

  /**
   * A pinned device is removed even if the sync has brought another admin's removal of it, unless a
   * member has its name by now. The caller may have meant that one.
   */
  private @Nullable PublicKey toRemove(String reference, boolean erase) {
    String name = Names.base(reference);
    PublicKey device =
        auth.keyring.findDevice(space, reference, each -> erase || isWorthRemoving(each));
    return device != null || auth.keyring.findDevice(space, name, this::isMemberOrSuspended) != null
        ? device
        : auth.keyring.findDevice(
            space, reference, each -> reference.equals(Names.qualified(name, each)));
  }

  /** The held bundles of one device. Throws if another ever had its name in the space. */
  public List<HeldEdits> heldBy(String reference) {
    PublicKey device = auth.keyring.findDevice(space, reference, each -> true);
    List<HeldEdits> held = held();
    held.removeIf(each -> !each.authorId().equals(device));
    return held;
  }

  void removeDevices(Collection<PublicKey> devices, boolean erase) {
    removeDevices(devices, Set.of(), erase);
  }

  /** No removal that comes later from a device in {@code closed} will suspend anyone. */
  private void removeDevices(Collection<PublicKey> devices, Set<PublicKey> closed, boolean erase) {
    if (!devices.isEmpty()) {
      auth.recorder.epochsToHandOn(access());
      requireRemovable(devices);
      close(devices, Role.WRITER, KeptBundles::of);
      recordRemovals(
          devices,
          (device, kept) -> {
            List<Hash> overruled = new ArrayList<>(disputedRecords(device));
            overruled.addAll(closed.contains(device) ? List.of(space) : List.of());
            return new Action.Remove(device, kept, overruled, erase);
          });
      rotateIfAble();
    }
  }

  /**
   * Settles a revoked device's demotion or suspension. It keeps the bundles that the replicas had
   * before that decision, and those that its author had seen.
   */
  void settle(
      Hash authority, OpenCase open, Collection<Hash> late, Collection<Hash> replicasHeads) {
    List<Hash> kept = new KeptBundles(auth, space).before(open.device(), late, replicasHeads);
    Action.Remove removal;
    if (open.kind() == OpenCase.Kind.DEMOTED) {
      AccessRecord grant = access().record(requireNonNull(open.record()));
      removal = closer(open.device(), grant, auth.holds.doubts(access(), null)).apply(kept);
    } else {
      List<Hash> marks = new LostWork(auth, space).markFor(OpenCase.revoked(open.device()));
      removal = new Action.Remove(open.device(), withSeen(kept, open), marks, false);
    }
    auth.recorder.record(space, authority, removal, Wrapping.NONE, new Batch());
  }

  /**
   * Removes a revoked device, so that of all its items just the late ones lose effect. The caller
   * starts a new key, once for all that it removes.
   */
  void removeRevoked(
      Hash authority, PublicKey device, Collection<Hash> late, Collection<Hash> replicasHeads) {
    close(
        List.of(device),
        Role.WRITER,
        (bundles, one) -> Map.of(device, bundles.before(device, late, replicasHeads)));
    List<Hash> kept = new KeptBundles(auth, space).before(device, late, replicasHeads);
    Set<Hash> overruled = new LinkedHashSet<>(late);
    overruled.removeIf(id -> !access().has(id));
    if (space.equals(auth.organization.directory())) {
      overruled.removeIf(id -> auth.trust.list().keeps(device, id));
      overruled.addAll(auth.directory.cutPromotionsBy(device));
    }
    overruled.addAll(disputedRecords(device));
    overruled.addAll(new LostWork(auth, space).markFor(OpenCase.revoked(device)));
    List<Hash> listed = Chunks.last(new ArrayList<>(overruled), MAX_LISTED_IDS);
    List<Action> removals = new ArrayList<>();
    // Earlier releases can store this one, and so stop writing under a key that the device has.
    Action.Remove plain = new Action.Remove(device, kept, listed, false);
    removals.add(plain);
    if (access().rights().role(auth.identity.id()) == Role.ADMIN) {
      recordDigest(plain);
    }
    if (Recorder.everHad(access(), device, Role.ADMIN)) {
      auth.trust.list().revocationsOf(device).stream()
          .filter(entry -> entry.encoded().length <= Action.Remove.MAX_REVOCATION_BYTES)
          .min(
              Comparator.comparing(
                      (RevocationEntry entry) -> !entry.issuer().equals(auth.identity.id()))
                  .thenComparing(entry -> entry.encoded().length))
          .ifPresent(
              entry ->
                  removals.add(Action.Remove.ofRevoked(device, kept, listed, entry.encoded())));
    }
    removals.forEach(
        each -> auth.recorder.record(space, authority, each, Wrapping.NONE, new Batch()));
  }

  /** Overruling can revive a removal of this very device. The next writer then starts the epoch. */
  void rotateIfAble() {
    if (Recorder.grantOf(access(), auth.identity.id(), Role.WRITER) != null) {
      auth.recorder.rotate(space);
    }
  }

  /** The bundles that are stored but without effect, in order of arrival. */
  public List<HeldEdits> held() {
    List<HeldEdits> held = new ArrayList<>();
    for (Hash id : auth.keyring.heldBundles(space)) {
      byte[] body = auth.verifiedStore.store().space(space).body(id);
      if (body != null) {
        BundleHeader header = BundleHeader.ofStored(space, body);
        PublicKey author = header.context().author();
        held.add(new HeldEdits(id, nameOf(author), author, header.changeCount()));
      }
    }
    return held;
  }

  public void admit(Collection<Hash> bundles) {
    auth.recorder.authority(access(), Role.ADMIN);
    if (auth.coverage.isJoining(space)) {
      throw new BlindrelayException(
          "Nothing was admitted, since the space " + auth.coverage.whyBehind(space) + ".");
    }
    Set<Hash> held = new HashSet<>(auth.keyring.heldBundles(space));
    for (Hash bundle : bundles) {
      if (!held.contains(bundle)) {
        throw new BlindrelayException(
            "Bundle " + bundle.brief() + " is not held. 'space held' lists those that are.");
      }
    }
    recordAdmissions(bundles);
  }

  /** Gives effect to held bundles, or to records that a removal undercuts. */
  void recordAdmissions(Collection<Hash> items) {
    Hash authority = auth.recorder.authority(access(), Role.ADMIN);
    for (List<Hash> some : Chunks.of(new ArrayList<>(new TreeSet<>(items)), MAX_LISTED_IDS)) {
      Hash admission =
          auth.recorder.record(
              space, authority, new Action.Admit(some), Wrapping.NONE, new Batch());
      Recalls.publish(admission, some, access(), auth);
    }
  }

  private void recordRemovals(
      Collection<PublicKey> devices, BiFunction<PublicKey, List<Hash>, Action.Remove> removal) {
    requireRemovable(devices);
    new KeptBundles(auth, space)
        .of(devices)
        .forEach((device, kept) -> recordRemoval(removal.apply(device, kept)));
  }

  private void recordRemoval(Action.Remove remove) {
    recordDigest(remove);
    auth.recorder.record(space, remove, Wrapping.NONE, new Batch());
  }

  private void requireRemovable(Collection<PublicKey> devices) {
    for (PublicKey device : devices) {
      if (isRecoveryKey(device) || device.equals(auth.identity.id())) {
        throw new BlindrelayException(
            isRecoveryKey(device)
                ? "The recovery key administers every space, and cannot be removed."
                : "A device cannot remove or demote itself. Ask another administrator.");
      }
    }
    if (!devices.isEmpty()
        && !auth.coverage.isBehind(space)
        && auth.following.ahead().exceedsLog(space)) {
      throw new BlindrelayException(
          "This device shows fetched edits whose history it lacks, and a removal would hold them. Sync first.");
    } else if (!devices.isEmpty() && auth.coverage.isBehind(space)) {
      throw new BlindrelayException(
          "This device has not read all of that space, and a removal would hold every edit that it"
              + (auth.coverage.isJoining(space)
                  ? " lacks. Sync until its whole history is here, as with 'sync --history all'."
                  : " lacks. Follow it and sync first."));
    }
  }

  /** The device's records that an earlier removal undercuts. Seeing them is not accepting them. */
  private List<Hash> disputedRecords(PublicKey device) {
    List<Hash> disputed = new ArrayList<>();
    for (AccessRecord record : access().records()) {
      if (record.author().equals(device) && !access().rights().stands(record.id())) {
        disputed.add(record.id());
      }
    }
    return Chunks.last(disputed, MAX_LISTED_IDS);
  }

  private Grantee resolve(String name, Role role) {
    if (auth.directory.isAdministrator()) {
      return auth.administration.active(name).as(role);
    }
    PublicKey device = auth.keyring.findDevice(space, name, this::isMemberOrSuspended);
    List<DeviceKeys> keys = device == null ? List.of() : claimedKeys(device);
    if (keys.size() != 1) {
      throw new BlindrelayException(
          name
              + " is not a member, and only an administrator of the organization knows other"
              + " devices. Add it from such a device, or have one run 'org promote' for this one.");
    }
    return new Grantee(Names.base(name), keys.get(0), role);
  }

  /** The keys that the device's grants give it, be they live or only suspended. */
  private List<DeviceKeys> claimedKeys(PublicKey device) {
    Rights rights = access().rights();
    return rights.allGrants(device).stream()
        .filter(grant -> rights.stands(grant.id()) && rights.endings(device, grant.id()).isEmpty())
        .map(grant -> grant.grants().get(grant.indexOf(device)).device())
        .distinct()
        .collect(toList());
  }

  private boolean isRecoveryKey(PublicKey device) {
    return device.equals(auth.organization.recovery().id());
  }

  private String nameOf(PublicKey device) {
    return auth.keyring.deviceName(space, device);
  }

  private SpaceAccess access() {
    return auth.verifiedStore.access(space);
  }

  private void recordDigest(Action.Remove removal) {
    Encoder note = KeptDigest.note(auth.verifiedStore.store(), space, removal);
    if (note != null) {
      Notes.record(auth.recorder, auth.organization, space, note);
    }
  }
}
