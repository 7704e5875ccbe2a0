package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Rights;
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
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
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
import org.jspecify.annotations.Nullable;

/**
 * Who may sign reports off: a space's admins, and the writers whom they appoint in sealed notes. An
 * appointment ends with a withdrawal or a removal that it does not follow. Needs the lock.
 */
public final class Approvals {
  private static final int MAX_CACHED = 256;

  private record Noted(Hash id, Appointment appointment) {}

  private record Opened(Object stamp, List<Noted> notes) {}

  private final Map<Hash, Opened> opened = new LruMap<>(MAX_CACHED);
  private final Map<Hash, Set<Hash>> keptByWithdrawal = new LruMap<>(MAX_CACHED);
  private final VerifiedStore verifiedStore;
  private final EpochKeys keys;
  private final Quarantine quarantine;

  Approvals(VerifiedStore verifiedStore, EpochKeys keys, Quarantine quarantine) {
    this.verifiedStore = verifiedStore;
    this.keys = keys;
    this.quarantine = quarantine;
  }

  /** Appoints a member, or withdraws that. It records nothing if that is so already. */
  public static void set(AuthContext auth, Hash space, String name, boolean appointed) {
    SpaceAccess access = auth.verifiedStore.access(space);
    DeviceKeyring keyring = auth.keyring;
    Hash epoch = keyring.writeContext(space, Role.ADMIN).epoch();
    PublicKey device = keyring.findDevice(space, name, access::isMember);
    if (device == null || (appointed && Recorder.grantOf(access, device, Role.WRITER) == null)) {
      throw new BlindrelayException("'" + name + "' is no writer in that space. Add it first.");
    }
    if (keyring.approvals().appointed(space).contains(device) == appointed) {
      return;
    }
    String behind = appointed ? null : keyring.whyBehind(space);
    if (behind != null) {
      throw new BlindrelayException(
          "A withdrawal keeps only the sign-offs that are here, and the space " + behind);
    }
    List<Hash> kept =
        appointed ? List.of() : new KeptBundles(auth, space).headsOf(device, bundle -> true);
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

  /** The devices whose appointments have not ended. */
  public Set<PublicKey> appointed(Hash space) {
    SpaceAccess access = verifiedStore.access(space);
    Set<PublicKey> devices = new TreeSet<>();
    standing(access).forEach(note -> devices.add(note.appointment.device()));
    devices.removeIf(
        device ->
            access.rights().currentGrants(device).stream()
                .allMatch(grant -> appointments(access, device, grant.id(), null).isEmpty()));
    return devices;
  }

  /**
   * The records by right of which a change may sign a report off: its own grant if that makes an
   * admin, and its author's appointments.
   *
   * @param bundle null if the change is in none yet
   */
  public SortedSet<Hash> rightsOf(ChangeContext context, @Nullable Hash bundle) {
    SpaceAccess access = verifiedStore.access(context.space());
    SortedSet<Hash> rights = new TreeSet<>();
    if (access.has(context.grant())) {
      rights.addAll(appointments(access, context.author(), context.grant(), bundle));
      if (access.record(context.grant()).gives(context.author(), Role.ADMIN)) {
        rights.add(context.grant());
      }
    }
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
    List<Noted> notes = standing(access);
    if (notes.isEmpty()) {
      return Hash.ZERO;
    }
    Encoder all = new Encoder().bytes(quarantine.version(space));
    notes.forEach(note -> all.id(note.id).varint(keptBy(space, note).size()));
    return all.hash();
  }

  private List<Hash> appointments(
      SpaceAccess access, PublicKey device, Hash grant, @Nullable Hash bundle) {
    List<Hash> appointments = new ArrayList<>();
    List<Hash> ends = new ArrayList<>();
    for (Noted note : standing(access)) {
      if (!note.appointment.device().equals(device)) {
        continue;
      }
      if (!note.appointment.withdrawn()) {
        appointments.add(note.id);
      } else if (!keptBy(access.space(), note).contains(bundle)) {
        ends.add(note.id);
      }
    }
    if (!appointments.isEmpty()) {
      access.rights().allGrants(device).stream()
          .flatMap(earlier -> access.rights().endings(device, earlier.id()).stream())
          .filter(removal -> access.follows(grant, removal.id()))
          .forEach(removal -> ends.add(removal.id()));
    }
    appointments.removeIf(note -> !ends.stream().allMatch(end -> access.follows(note, end)));
    return appointments;
  }

  /** The heads that a withdrawal names and the bundles before them, as far as they are here. */
  private Set<Hash> keptBy(Hash space, Noted note) {
    Set<Hash> kept = keptByWithdrawal.get(note.id);
    if (kept != null) {
      return kept;
    }
    kept = new HashSet<>();
    SpaceStore store = verifiedStore.store().space(space);
    boolean isWhole = true;
    for (Hash head : note.appointment.kept()) {
      for (Hash id = head; id != null && !kept.contains(id); ) {
        byte[] body = store.body(id);
        if (body == null || !Bundle.isBundle(body)) {
          isWhole = false;
          break;
        }
        kept.add(id);
        id = BundleHeader.ofStored(space, body).previous();
      }
    }
    if (isWhole) {
      keptByWithdrawal.put(note.id, kept);
    }
    return kept;
  }

  /** Leaves out the notes that their authors may have made after losing the right to. */
  private List<Noted> standing(SpaceAccess access) {
    List<Noted> notes = open(access);
    if (notes.isEmpty()) {
      return notes;
    }
    Rights rights = quarantine.cases(access).rights();
    return notes.stream().filter(note -> rights.stands(note.id)).collect(toList());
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
