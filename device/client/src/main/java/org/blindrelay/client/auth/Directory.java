package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.Credential;
import org.blindrelay.access.Organization;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.keys.Grantee;
import org.blindrelay.client.auth.keys.Sealed;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * The organization's enrolled devices, which only its administrators hold.
 *
 * <p>Look-ups and additions use local rows, so they cost the same however many devices there are.
 * Before each sync, new entries are shared as encrypted notes in the directory space. The rows are
 * always the merge of {@linkplain NoteJudge what counts} in the notes, and the entries not yet
 * shared.
 */
public final class Directory {
  private static final byte[] ABSORBED = PrivateRow.DIRECTORY_POSITION.key();

  private static final byte[] CUT = PrivateRow.DIRECTORY_CUT.key();

  /** With the longest names and credentials, a note stays under the size limit of an item. */
  private static final int MAX_NOTE_ENTRIES = 128;

  private final AuthContext auth;
  private final Engine engine;
  private final Hash space;

  public Directory(AuthContext auth) {
    this.auth = auth;
    this.engine = auth.engine;
    this.space = auth.organization.directory();
  }

  boolean isAdministrator() {
    SpaceState state = auth.spaces.current(space);
    return state != null
        && state.role() == Role.ADMIN
        && new Credentials(auth).best().isAdministrator()
        && !auth.revoker().isShutOut();
  }

  /** Returns this device's credential, or throws unless it administers the organization. */
  Credential requireAdministrator() {
    auth.trust.requireWritable(space);
    if (!isAdministrator()) {
      throw new BlindrelayException(
          "This device is not an administrator of the organization. Use one that is; or have one"
              + " run 'org promote' for this device and sync, then sync here.");
    }
    return auth.identity.credential();
  }

  @Nullable DirectoryEntry get(PublicKey device) {
    DirectoryEntry entry = stored(device);
    return entry == null ? null : present(entry);
  }

  /** A reinstated device's appointment counts only once it has been promoted again. */
  private DirectoryEntry present(DirectoryEntry stored) {
    PublicKey device = stored.keys().id();
    DirectoryEntry entry = stored.under(auth.revocations.list());
    return entry.administers()
            && auth.revocations.list().wasReinstated(device)
            && !auth.verifiedStore.access(space).isMember(device)
        ? new DirectoryEntry(entry.name(), entry.keys(), null, false)
        : entry;
  }

  private @Nullable DirectoryEntry stored(PublicKey device) {
    byte[] row = engine.get(PRIVATE, PrivateRow.DIRECTORY_ENTRY.key(device));
    return row == null ? null : DirectoryEntry.decode(new Decoder(row));
  }

  /** The device that a user means, for what cannot be done to a revoked one; or null. */
  @Nullable DirectoryEntry find(String reference) {
    List<PublicKey> active = new ArrayList<>();
    List<PublicKey> revoked = new ArrayList<>();
    for (DirectoryEntry entry : named(Names.base(reference))) {
      (entry.revoked() ? revoked : active).add(entry.keys().id());
    }
    PublicKey device = Names.pick(reference, active);
    if (device == null && !revoked.isEmpty()) {
      device = Names.pick(reference, revoked);
    }
    return device == null ? null : get(device);
  }

  List<DirectoryEntry> named(String name) {
    return entriesOf(PrivateRow.DEVICE_NAME.values(engine, blind(name)));
  }

  List<DirectoryEntry> all() {
    List<DirectoryEntry> all = new ArrayList<>(decode(PrivateRow.DIRECTORY_ENTRY.values(engine)));
    all.replaceAll(this::present);
    return all;
  }

  /** The entries that an administrator has shared: those whom it enrolled or appointed. */
  List<DirectoryEntry> enteredBy(PublicKey administrator) {
    List<DirectoryEntry> entries = new ArrayList<>();
    notesBy(administrator).forEach(note -> entries.addAll(entriesIn(note)));
    return entries;
  }

  /** An administrator's notes that count, be it only because it was reinstated. */
  List<AccessRecord> notesBy(PublicKey administrator) {
    SpaceAccess access = auth.verifiedStore.access(space);
    NoteJudge judge = judge(access);
    return access.records().stream()
        .filter(record -> record.author().equals(administrator))
        .filter(record -> record.action() instanceof Action.Note && judge.stands(record))
        .collect(toList());
  }

  /** A revoked administrator's grants of the directory to devices whose appointments are cut. */
  List<Hash> cutPromotionsBy(PublicKey revoked) {
    List<Hash> cut = new ArrayList<>();
    for (AccessRecord record : auth.verifiedStore.access(space).records()) {
      if (record.author().equals(revoked)
          && record.action() instanceof Action.Add add
          && add.grants().stream().noneMatch(grant -> isAppointed(grant.device().id()))) {
        cut.add(record.id());
      }
    }
    return cut;
  }

  boolean isAppointed(PublicKey device) {
    DirectoryEntry entry = stored(device);
    return entry != null && entry.appointment() != null;
  }

  NoteJudge judge(SpaceAccess access) {
    return new NoteJudge(access, auth.revocations.list(), this::isAppointed);
  }

  /** The devices whose only enrolments are cut. */
  Set<PublicKey> shutOut() {
    Set<PublicKey> shutOut = storedCut();
    shutOut.removeIf(device -> stored(device) != null);
    return shutOut;
  }

  /**
   * Their entries. Those may be a thief's words, and so serve only to list, remove or revoke them.
   */
  Map<PublicKey, DirectoryEntry> shutOutEntries() {
    Set<PublicKey> shutOut = shutOut();
    Map<PublicKey, DirectoryEntry> entries = new TreeMap<>();
    if (!shutOut.isEmpty()) {
      SpaceAccess access = auth.verifiedStore.access(space);
      NoteJudge judge = judge(access);
      access.records().stream()
          .filter(record -> record.action() instanceof Action.Note && judge.mayBeCut(record))
          .flatMap(note -> entriesIn(note).stream())
          .filter(entry -> shutOut.contains(entry.keys().id()))
          .map(entry -> new DirectoryEntry(entry.name(), entry.keys(), null, false))
          .forEach(
              entry ->
                  entries.putIfAbsent(entry.keys().id(), entry.under(auth.revocations.list())));
    }
    return entries;
  }

  /** Looks devices up among those too. Take one for many look-ups. */
  Function<PublicKey, @Nullable DirectoryEntry> evenIfShutOut() {
    Map<PublicKey, DirectoryEntry> shutOut = shutOutEntries();
    return device -> shutOut.containsKey(device) ? shutOut.get(device) : get(device);
  }

  private List<DirectoryEntry> entriesIn(AccessRecord record) {
    Action.Note note = (Action.Note) record.action();
    ContentKey key = auth.keys.key(space, note.epochs().get(0));
    return key == null ? List.of() : open(note, key);
  }

  private Set<PublicKey> storedCut() {
    Set<PublicKey> cut = new TreeSet<>();
    byte[] row = engine.get(PRIVATE, CUT);
    for (Decoder in = new Decoder(row == null ? new byte[0] : row); in.remaining() > 0; ) {
      cut.add(in.publicKey());
    }
    return cut;
  }

  private static List<DirectoryEntry> open(Action.Note note, ContentKey key) {
    return Sealed.DIRECTORY_ENTRIES.openList(key, note.sealedEntries(), DirectoryEntry::decode);
  }

  List<Grantee> administrators() {
    List<Grantee> administrators = new ArrayList<>();
    entriesOf(PrivateRow.ADMINISTRATOR.values(engine)).stream()
        .filter(DirectoryEntry::administers)
        .forEach(entry -> administrators.add(entry.as(Role.ADMIN)));
    return administrators;
  }

  boolean hasOtherAdministrator() {
    return administrators().stream().anyMatch(each -> !each.keys().id().equals(auth.identity.id()));
  }

  /** The devices that older versions' entries say were revoked, even if reinstated since. */
  Set<PublicKey> revoked() {
    return PrivateRow.REVOKED.values(engine).stream()
        .map(PublicKey::fromBytes)
        .collect(Collectors.toSet());
  }

  /** Records an entry that this device made, with the rest of the batch. */
  public Batch put(DirectoryEntry entry, Batch batch) {
    byte[] merged = merge(entry, batch).encode(new Encoder()).toBytes();
    return batch.put(PRIVATE, PrivateRow.UNSHARED.key(entry.keys().id()), merged);
  }

  /** How many entries are on this device alone. */
  public int unsharedCount() {
    return PrivateRow.UNSHARED.values(engine).size();
  }

  public boolean canShare() {
    return !auth.verifiedStore.isAccessDamaged(space) && isAdministrator();
  }

  /** Whether this device could start an epoch that no revoked administrator gets. */
  public boolean mayStartEpoch() {
    SpaceState state = auth.spaces.current(space);
    return state != null
        && !state.lacksKeys()
        && canShare()
        && auth.trust.unremoved(auth.verifiedStore.access(space)).isEmpty();
  }

  /** Publishes the entries made here since the last call. */
  public void share() {
    List<DirectoryEntry> unshared = decode(PrivateRow.UNSHARED.values(engine));
    if (unshared.isEmpty() || !canShare()) {
      return;
    }
    Hash epoch = auth.keyring.writeContext(space).epoch();
    ContentKey key = requireNonNull(auth.keys.key(space, epoch));
    for (List<DirectoryEntry> entries : Chunks.of(unshared, MAX_NOTE_ENTRIES)) {
      Batch batch = new Batch();
      entries.forEach(entry -> batch.delete(PRIVATE, PrivateRow.UNSHARED.key(entry.keys().id())));
      byte[] sealed =
          Sealed.DIRECTORY_ENTRIES.sealList(
              key, entries, (out, entry) -> entry.encode(out), auth.random);
      auth.recorder.record(space, new Action.Note(List.of(epoch), sealed), Wrapping.NONE, batch);
    }
  }

  /** Takes in new notes. After whatever can undo notes, it starts again from the first. */
  void absorb(SpaceAccess access) {
    NoteJudge judge = judge(access);
    byte[] row = engine.get(PRIVATE, ABSORBED);
    Decoder in = new Decoder(row == null ? new byte[1] : row);
    int from = in.varint(Integer.MAX_VALUE);
    byte[] grounds = judge.grounds();
    if (!Arrays.equals(in.raw(in.remaining()), grounds)) {
      from = 0;
      startOver();
    }
    Set<PublicKey> cut = storedCut();
    boolean moreAreCut = false;
    List<AccessRecord> records = access.records();
    int done = records.size();
    for (int i = from; i < records.size(); i++) {
      AccessRecord record = records.get(i);
      if (record.action() instanceof Action.Note note) {
        ContentKey key = auth.keys.key(space, note.epochs().get(0));
        boolean stands = judge.stands(record);
        if (key == null && stands) {
          done = Math.min(done, i);
        }
        for (DirectoryEntry entry : key == null ? List.<DirectoryEntry>of() : open(note, key)) {
          if (judge.isCut(record, entry)) {
            moreAreCut |= cut.add(entry.keys().id());
          } else if (stands) {
            absorb(judge.believed(record, entry));
          }
        }
      }
    }
    Batch batch = new Batch();
    if (moreAreCut) {
      Encoder out = new Encoder();
      cut.forEach(out::id);
      // Any space may have one of them as a member.
      batch.put(PRIVATE, CUT, out.toBytes()).delete(PRIVATE, Spaces.REVOCATIONS_SEEN);
    }
    engine.write(batch.put(PRIVATE, ABSORBED, new Encoder().varint(done).raw(grounds).toBytes()));
  }

  /** Keeps only the entries not yet shared, so that every note is taken in again. */
  public void startOver() {
    Batch batch = new Batch();
    for (PrivateRow row : PrivateRow.values()) {
      if (row.repair == PrivateRow.Repair.REREAD_DIRECTORY) {
        row.deleteAll(engine, batch);
      }
    }
    engine.write(batch);
    decode(PrivateRow.UNSHARED.values(engine)).forEach(this::absorb);
  }

  private void absorb(DirectoryEntry noted) {
    DirectoryEntry entry = noted.withoutCutAppointment(auth.revocations.list());
    Batch batch = new Batch();
    Credential appointment = entry.appointment();
    if (appointment != null && entry.keys().id().equals(auth.identity.id())) {
      adopt(appointment, batch);
    }
    merge(entry, batch);
    engine.write(batch);
  }

  private void adopt(Credential appointment, Batch batch) {
    Organization organization = auth.organization;
    try {
      PublicKey holder =
          organization.authenticate(appointment.encode(), auth.verifiedStore.verifier());
      if (holder.equals(auth.identity.id()) && appointment.isAdministrator()) {
        new Credentials(auth).appoint(appointment, batch);
      }
    } catch (FormatException e) {
      // A forged appointment would lock this device out, so it keeps the credential that it has.
    }
  }

  private DirectoryEntry merge(DirectoryEntry entry, Batch batch) {
    PublicKey id = entry.keys().id();
    DirectoryEntry known = stored(id);
    DirectoryEntry merged = known == null ? entry : known.mergedWith(entry);
    batch.put(PRIVATE, PrivateRow.DIRECTORY_ENTRY.key(id), merged.encode(new Encoder()).toBytes());
    batch.put(PRIVATE, PrivateRow.DEVICE_NAME.key(blind(merged.name()), id), id.toBytes());
    if (merged.appointment() != null) {
      batch.put(PRIVATE, PrivateRow.ADMINISTRATOR.key(id), id.toBytes());
    }
    if (merged.revoked()) {
      batch.put(PRIVATE, PrivateRow.REVOKED.key(id), id.toBytes());
    }
    return merged;
  }

  private List<DirectoryEntry> entriesOf(List<byte[]> ids) {
    return ids.stream().map(id -> requireNonNull(get(PublicKey.fromBytes(id)))).collect(toList());
  }

  private static List<DirectoryEntry> decode(List<byte[]> rows) {
    return rows.stream().map(row -> DirectoryEntry.decode(new Decoder(row))).collect(toList());
  }

  private Topic blind(String name) {
    return auth.identity.secrets().seed().blind("device " + name);
  }
}
