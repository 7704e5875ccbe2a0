package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.keys.EpochKeys;
import org.blindrelay.client.auth.keys.Recorder;
import org.blindrelay.client.auth.keys.Sealed;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.client.auth.quarantine.Quarantine;
import org.blindrelay.client.issue.Appointment;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * Who may sign reports off: a space's admins, and the writers whom they appoint in sealed notes. An
 * appointment ends with a withdrawal or a removal that it does not follow. A withdrawal that does
 * not count voids nothing, but may have been honest, so the approver signs no more until an admin
 * decides. Needs the lock.
 */
public final class Approvals {
  private static final int MAX_CACHED = 256;
  private static final int MAX_LISTED = 16;

  /** Whether a sign-off counts, from the worst answer to the best. */
  public enum Standing {
    WITHDRAWN,
    /** It takes bundles that are not here to tell whether a withdrawal keeps it. */
    UNKNOWN,
    COUNTS
  }

  private record Noted(Hash id, Appointment appointment) {}

  private record Opened(Object stamp, List<Noted> notes) {}

  private final Map<Hash, Opened> opened = new LruMap<>(MAX_CACHED);

  private final VerifiedStore verifiedStore;
  private final EpochKeys keys;
  private final Quarantine quarantine;

  Approvals(VerifiedStore verifiedStore, EpochKeys keys, Quarantine quarantine) {
    this.verifiedStore = verifiedStore;
    this.keys = keys;
    this.quarantine = quarantine;
  }

  public boolean maySign(Hash space, PublicKey device) {
    Role role = verifiedStore.access(space).rights().role(device);
    return role == Role.ADMIN || (role == Role.WRITER && appointed(space).contains(device));
  }

  /**
   * Appoints a member, or withdraws that. Only this admin's own appointment saves another, since
   * anyone else's may yet fall with its author. Nothing saves a withdrawal, which must also end the
   * appointments that have yet to arrive.
   */
  public static void set(AuthContext auth, Hash space, String name, boolean appointed) {
    SpaceAccess access = auth.verifiedStore.access(space);
    auth.recorder.authority(access, Role.ADMIN);
    PublicKey device = auth.keyring.findDevice(space, name, access::isMember);
    if (device == null || (appointed && Recorder.grantOf(access, device, Role.WRITER) == null)) {
      throw new BlindrelayException("'" + name + "' is no writer in that space. Add it first.");
    }
    set(auth, space, device, appointed);
  }

  static void set(AuthContext auth, Hash space, PublicKey device, boolean appointed) {
    SpaceAccess access = auth.verifiedStore.access(space);
    DeviceKeyring keyring = auth.keyring;
    ChangeContext context = keyring.writeContext(space, Role.ADMIN);
    Approvals approvals = keyring.approvals();
    Predicate<Noted> isOwn = note -> access.record(note.id).author().equals(context.author());
    if (appointed
        && approvals.isSure(access, device)
        && approvals.usable(access, device).stream()
            .anyMatch(isOwn.and(note -> isNamedAsNow(keyring, space, note)))) {
      return;
    }
    String behind =
        auth.following.ahead().exceedsLog(space) && !auth.coverage.isBehind(space)
            ? "has fetched edits whose history is not; sync first"
            : keyring.whyBehind(space);
    if (!appointed && behind != null) {
      throw new BlindrelayException(
          "A withdrawal keeps only the sign-offs that are here, and the space " + behind);
    }
    record(auth, space, context.epoch(), device, appointed);
  }

  /** Appoints a writer for a roster, which also reaches the spaces that are not followed here. */
  static void appoint(AuthContext auth, Hash space, PublicKey device) {
    record(
        auth,
        space,
        auth.recorder.epochsToHandOn(auth.verifiedStore.access(space)).get(0),
        device,
        true);
  }

  /** An appointment has the signer's name, so an approver whose name has changed gets another. */
  static void rename(AuthContext auth, Hash space, PublicKey device) {
    SpaceAccess access = auth.verifiedStore.access(space);
    List<Noted> usable = auth.keyring.approvals().usable(access, device);
    if (usable.stream().noneMatch(note -> isNamedAsNow(auth.keyring, space, note))
        && usable.stream()
            .anyMatch(note -> auth.keyring.approvals().isBeyondDoubt(access, note.id))) {
      appoint(auth, space, device);
    }
  }

  /** Notes whether {@link #renew} may have work. */
  static void review(AuthContext auth, SpaceAccess access, Batch batch) {
    Approvals approvals = auth.keyring.approvals();
    if (approvals.open(access).stream()
            .anyMatch(note -> !isNamedAsNow(auth.keyring, access.space(), note))
        || (!access.rights().regranted().isEmpty() && !outdated(auth, access).isEmpty())) {
      batch.put(PRIVATE, PrivateRow.APPROVER_RENAMED.key(access.space()), new byte[0]);
    }
  }

  /**
   * Repeats this admin's own appointments that lack their approvers' present names, or that came
   * between a demotion and its closing. Returns whether there were any. Call it only when the space
   * has just been read from the cluster.
   */
  public static boolean renew(AuthContext auth, Hash space) {
    SpaceState state = auth.spaces.current(space);
    byte[] due = PrivateRow.APPROVER_RENAMED.key(space);
    if (state == null
        || state.role() != Role.ADMIN
        || auth.engine.get(PRIVATE, due) == null
        || state.lacksKeys() // It could miss a withdrawal, and so undo it.
        || auth.verifiedStore.isAccessDamaged(space)) {
      return false;
    }
    SpaceAccess access = auth.verifiedStore.access(space);
    if (!auth.trust.unremoved(access).isEmpty()) {
      return false; // The name may be a thief's work.
    }
    Set<PublicKey> devices = outdated(auth, access);
    devices.forEach(device -> appoint(auth, space, device));
    auth.engine.write(new Batch().delete(PRIVATE, due));
    return !devices.isEmpty();
  }

  private static Set<PublicKey> outdated(AuthContext auth, SpaceAccess access) {
    Approvals approvals = auth.keyring.approvals();
    Set<PublicKey> devices = approvals.noted(access);
    devices.removeIf(
        device -> {
          Predicate<Noted> isOwn =
              note -> access.record(note.id).author().equals(auth.identity.id());
          if (access.rights().role(device) == Role.WRITER
              && !approvals.isSure(access, device)
              && approvals.unended(access, device).stream().anyMatch(isOwn)) {
            return false;
          }
          List<Noted> usable = approvals.usable(access, device);
          return usable.stream().noneMatch(isOwn)
              || usable.stream().anyMatch(note -> isNamedAsNow(auth.keyring, access.space(), note));
        });
    return devices;
  }

  private boolean isBeyondDoubt(SpaceAccess access, Hash record) {
    return access.lineOf(record).stream()
        .allMatch(each -> each.founds() || !quarantine.hasOpenCase(access, each.author()));
  }

  private static boolean isNamedAsNow(Keyring keyring, Hash space, Noted note) {
    return note.appointment.name().equals(signatory(keyring, space, note.appointment.device()));
  }

  private static void record(
      AuthContext auth, Hash space, Hash epoch, PublicKey device, boolean appointed) {
    DeviceKeyring keyring = auth.keyring;
    List<Hash> kept =
        appointed
            ? List.of()
            : requireNonNull(new KeptBundles(auth, space).of(List.of(device)).get(device));
    byte[] salt = new byte[Hash.BYTES];
    auth.random.nextBytes(salt);
    Appointment appointment =
        new Appointment(
            Hash.fromBytes(salt), device, signatory(keyring, space, device), !appointed, kept);
    ContentKey key = requireNonNull(keyring.key(space, epoch));
    byte[] sealed = Sealed.APPOINTMENT.seal(key, appointment.padded(), auth.random);
    Action note =
        new Action.Note(
            List.of(epoch), new Encoder().id(appointment.commitment()).raw(sealed).toBytes());
    auth.recorder.record(space, note, Wrapping.NONE, new Batch());
  }

  /** The name under which a device signs: its owner's, if that is known, with its own. */
  public static String signatory(Keyring keyring, Hash space, PublicKey device) {
    String name = Names.base(keyring.deviceName(space, device));
    String person = keyring.personOf(space, device);
    return person == null ? name : person + " (" + name + ")";
  }

  /** The writers who may sign now by an appointment. */
  public Set<PublicKey> appointed(Hash space) {
    SpaceAccess access = verifiedStore.access(space);
    Set<PublicKey> devices = noted(access);
    devices.removeIf(device -> usable(access, device).isEmpty());
    return devices;
  }

  /**
   * The writers who may sign whichever grant they cite. Among grants that were made apart, that
   * depends on the order in which they reached the device.
   */
  Set<PublicKey> surelyAppointed(SpaceAccess access) {
    Set<PublicKey> devices = noted(access);
    devices.removeIf(device -> !isSure(access, device));
    return devices;
  }

  private boolean isSure(SpaceAccess access, PublicKey device) {
    return signsUnderEachGrant(access, device).equals(Set.of(true));
  }

  /** Those who may sign under any grant, or may come to with no admin's new word. */
  Set<PublicKey> possiblyAppointed(SpaceAccess access) {
    Set<PublicKey> devices = noted(access);
    devices.removeIf(
        device ->
            !signsUnderEachGrant(access, device).contains(true)
                && unended(access, device).isEmpty());
    return devices;
  }

  private Set<Boolean> signsUnderEachGrant(SpaceAccess access, PublicKey device) {
    List<Noted> notes = unwithdrawn(access, device, other -> true);
    return access.rights().currentGrants(device).stream()
        .filter(grant -> grant.gives(device, Role.WRITER))
        .map(grant -> notes.stream().anyMatch(note -> holdsUnder(access, note, grant.id())))
        .collect(toSet());
  }

  /** The members who would be appointed, but for a withdrawal that does not count. */
  public Set<PublicKey> suspended(Hash space) {
    SpaceAccess access = verifiedStore.access(space);
    Set<PublicKey> devices = noted(access);
    devices.removeIf(
        device ->
            !usable(access, device).isEmpty()
                || current(
                        access, device, unwithdrawn(access, device, other -> counts(access, other)))
                    .isEmpty());
    return devices;
  }

  private Set<PublicKey> noted(SpaceAccess access) {
    Set<PublicKey> devices = new TreeSet<>();
    open(access).forEach(note -> devices.add(note.appointment.device()));
    return devices;
  }

  /**
   * The record by right of which a new change may sign: for an admin the oldest of its grants that
   * is beyond doubt, since a public file may not know of later ones, or else an appointment, in
   * that name if there is one, that rests on the fewest admins. Null if there is none.
   */
  public @Nullable Hash authority(ChangeContext context, String name) {
    SpaceAccess access = verifiedStore.access(context.space());
    List<Hash> asAdmin = adminGrantsUpTo(access, context);
    if (!asAdmin.isEmpty()) {
      return access.rights().currentGrants(context.author()).stream()
          .map(AccessRecord::id)
          .filter(grant -> asAdmin.contains(grant) && isBeyondDoubt(access, grant))
          .findFirst()
          .orElse(context.grant());
    }
    return usable(access, context.author()).stream()
        .min(
            Comparator.comparing((Noted note) -> !note.appointment.name().equals(name))
                .thenComparing(note -> access.lineOf(note.id).size()))
        .map(Noted::id)
        .orElse(null);
  }

  /** If a change is made as an admin: its grant, and the earlier ones of that role. */
  private static List<Hash> adminGrantsUpTo(SpaceAccess access, ChangeContext context) {
    if (!access.record(context.grant()).gives(context.author(), Role.ADMIN)) {
      return List.of();
    }
    return access.rights().allGrants(context.author()).stream()
        .filter(grant -> grant.gives(context.author(), Role.ADMIN))
        .map(AccessRecord::id)
        .filter(grant -> access.follows(context.grant(), grant))
        .collect(toList());
  }

  /** What a new seal lists beside the appointment that it cites, in case that one falls. */
  public List<Hash> otherAppointments(Hash space, PublicKey device, Hash cited) {
    List<Hash> all = new ArrayList<>();
    usable(verifiedStore.access(space), device).forEach(note -> all.add(note.id));
    return all.remove(cited) ? Chunks.last(all, MAX_LISTED) : List.of();
  }

  /** If a new seal cites an admin's grant, the signer's other such grants, by other admins. */
  public List<Hash> otherAdminGrants(Hash space, PublicKey device, Hash cited) {
    SpaceAccess access = verifiedStore.access(space);
    AccessRecord first = access.record(cited);
    if (first.founds() || !first.gives(device, Role.ADMIN)) {
      return List.of();
    }
    Set<PublicKey> authors = new TreeSet<>(List.of(first.author(), device));
    List<Hash> others = new ArrayList<>();
    for (AccessRecord grant : access.rights().currentGrants(device)) {
      if (grant.gives(device, Role.ADMIN) && authors.add(grant.author())) {
        others.add(grant.id());
      }
    }
    return Chunks.last(others, MAX_LISTED);
  }

  /** Every grant and appointment by right of which a device may sign now. */
  public List<Hash> authorities(SpaceAccess access, PublicKey device) {
    List<Hash> records = new ArrayList<>();
    usable(access, device).forEach(note -> records.add(note.id));
    for (AccessRecord grant : access.rights().allGrants(device)) {
      if (grant.gives(device, Role.ADMIN)
          && access.rights().stands(grant.id())
          && access.rights().endings(device, grant.id()).isEmpty()) {
        records.add(grant.id());
      }
    }
    return records;
  }

  /**
   * How a seal in a change stands, for each record that it could cite. With any other it is
   * withdrawn.
   *
   * @param bundle null if the change is in none yet
   */
  public Map<Hash, Standing> rightsOf(ChangeContext context, @Nullable Hash bundle) {
    SpaceAccess access = verifiedStore.access(context.space());
    Map<Hash, Standing> rights = new HashMap<>();
    if (!access.has(context.grant())) {
      return rights;
    }
    open(access).stream()
        .filter(note -> note.appointment.device().equals(context.author()))
        .filter(note -> !note.appointment.withdrawn())
        .forEach(note -> rights.put(note.id, Standing.WITHDRAWN));
    List<Noted> notes = counting(access, context.author());
    for (Noted note : notes) {
      if (!note.appointment.withdrawn() && holdsUnder(access, note, context.grant())) {
        rights.put(
            note.id,
            notes.stream()
                .filter(other -> withdraws(access, other, note))
                .map(withdrawal -> after(access.space(), withdrawal, bundle))
                .min(Comparator.naturalOrder())
                .orElse(Standing.COUNTS));
      }
    }
    adminGrantsUpTo(access, context).forEach(grant -> rights.put(grant, Standing.COUNTS));
    return rights;
  }

  /** Null unless that record is a note that has one. */
  public @Nullable Appointment appointmentIn(Hash space, Hash record) {
    return open(verifiedStore.access(space)).stream()
        .filter(note -> note.id.equals(record))
        .findFirst()
        .map(Noted::appointment)
        .orElse(null);
  }

  /**
   * Differs whenever {@link #rightsOf} may for a stored bundle. It is zero with no appointments.
   */
  public Hash version(Hash space) {
    SpaceAccess access = verifiedStore.access(space);
    List<Noted> notes = open(access);
    if (notes.isEmpty()) {
      return Hash.ZERO;
    }
    boolean isJoining = Coverage.isJoining(verifiedStore.store().engine(), space);
    Encoder all =
        new Encoder()
            .bytes(isJoining ? quarantine.settledVersion(space) : quarantine.version(space));
    SpaceStore store = verifiedStore.store().space(space);
    for (Noted note : notes) {
      if (counts(access, note)) {
        all.id(note.id);
        untraced(store, note).forEach(head -> all.id(head).u8(store.knows(head) ? 1 : 0));
      }
    }
    return all.hash();
  }

  /** The appointments under which a device may sign now. */
  private List<Noted> usable(SpaceAccess access, PublicKey device) {
    return current(access, device, unwithdrawn(access, device, other -> true));
  }

  /** Those that follow each removal of the device, or else the demotion that it closes. */
  private List<Noted> unended(SpaceAccess access, PublicKey device) {
    List<Noted> notes = unwithdrawn(access, device, other -> true);
    endings(access, device)
        .forEach(
            removal -> {
              Action.Demotion closed = ((Action.Remove) removal.action()).closes();
              Hash decision =
                  closed != null
                          && access.rights().allGrants(device).stream()
                              .anyMatch(grant -> grant.id().equals(closed.grant()))
                      ? closed.grant()
                      : removal.id();
              notes.removeIf(note -> !access.follows(note.id, decision));
            });
    return notes;
  }

  /** Those of some appointments that hold under the grant which the device's next edit cites. */
  private static List<Noted> current(SpaceAccess access, PublicKey device, List<Noted> notes) {
    Hash grant = notes.isEmpty() ? null : Recorder.grantToCite(access, device, Role.WRITER);
    return notes.stream()
        .filter(note -> grant != null && holdsUnder(access, note, grant))
        .collect(toList());
  }

  private List<Noted> unwithdrawn(SpaceAccess access, PublicKey device, Predicate<Noted> by) {
    List<Noted> notes = counting(access, device);
    notes.removeIf(
        note ->
            note.appointment.withdrawn()
                || open(access).stream()
                    .anyMatch(other -> withdraws(access, other, note) && by.test(other)));
    return notes;
  }

  private static boolean withdraws(SpaceAccess access, Noted other, Noted note) {
    return other.appointment.withdrawn()
        && other.appointment.device().equals(note.appointment.device())
        && !access.follows(note.id, other.id);
  }

  /** Whether an appointment follows each removal of its device that a grant follows. */
  private static boolean holdsUnder(SpaceAccess access, Noted note, Hash grant) {
    return endings(access, note.appointment.device())
        .allMatch(
            removal ->
                !access.follows(grant, removal.id()) || access.follows(note.id, removal.id()));
  }

  private static Stream<AccessRecord> endings(SpaceAccess access, PublicKey device) {
    return access.rights().allGrants(device).stream()
        .flatMap(grant -> access.rights().endings(device, grant.id()).stream());
  }

  /** A withdrawal keeps what a removal with the same list would. */
  private Standing after(Hash space, Noted withdrawal, @Nullable Hash bundle) {
    if (bundle == null || withdrawal.appointment.kept().isEmpty()) {
      return Standing.WITHDRAWN;
    }
    SpaceStore store = verifiedStore.store().space(space);
    List<Hash> untraced =
        quarantine.kept.keeps(space, withdrawal.id, bundle)
            ? List.of()
            : untraced(store, withdrawal);
    if (quarantine.kept.keeps(space, withdrawal.id, bundle)) {
      return Standing.COUNTS;
    }
    return untraced.stream().anyMatch(head -> store.knows(head) || !store.knows(bundle))
            || withdrawal.appointment.kept().stream().noneMatch(store::knows)
        ? Standing.UNKNOWN
        : Standing.WITHDRAWN;
  }

  /**
   * Marks what a withdrawal keeps, and returns the bundles that it names and that cannot be traced.
   */
  private List<Hash> untraced(SpaceStore store, Noted note) {
    List<Hash> heads = new ArrayList<>(note.appointment.kept());
    heads.removeIf(head -> quarantine.kept.trace(store, note.id, head));
    return heads;
  }

  private List<Noted> counting(SpaceAccess access, PublicKey device) {
    List<Noted> notes = new ArrayList<>(open(access));
    notes.removeIf(note -> !note.appointment.device().equals(device) || !counts(access, note));
    return notes;
  }

  private boolean counts(SpaceAccess access, Noted note) {
    return quarantine.cases(access).counts(access.record(note.id));
  }

  private List<Noted> open(SpaceAccess access) {
    Opened known = opened.get(access.space());
    if (known != null && known.stamp.equals(access.stamp())) {
      return known.notes;
    }
    List<Noted> notes = new ArrayList<>();
    boolean hasKeys = true;
    for (AccessRecord record : access.records()) {
      if (record.action() instanceof Action.Note note && note.sealedEntries().length > Hash.BYTES) {
        ContentKey key = keys.key(access.space(), note.epochs().get(0));
        hasKeys &= key != null;
        Appointment appointment = key == null ? null : open(key, note.sealedEntries());
        if (appointment != null && appointment.isIn(record)) {
          notes.add(new Noted(record.id(), appointment));
        }
      }
    }
    if (hasKeys) {
      opened.put(access.space(), new Opened(access.stamp(), notes));
    }
    return notes;
  }

  private static @Nullable Appointment open(ContentKey key, byte[] note) {
    try {
      byte[] sealed = Arrays.copyOfRange(note, Hash.BYTES, note.length);
      return Appointment.decode(new Decoder(Sealed.APPOINTMENT.open(key, sealed)));
    } catch (FormatException e) {
      return null; // It is some other note.
    }
  }
}
