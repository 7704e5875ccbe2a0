package org.blindrelay.access;

import static java.util.stream.Collectors.toList;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Tombstone;
import org.blindrelay.format.Verifier;
import org.jspecify.annotations.Nullable;

/**
 * One space's access records, as servers and devices alike see them. Not thread-safe.
 *
 * <p>Whether an item is <em>admissible</em> depends only on the item and its past, so all stores
 * agree on it for ever. Whether it has <em>effect</em> depends on all the records held, and is for
 * {@link Rights} to say: a removed author's bundle is admissible, but held.
 */
public final class SpaceAccess {
  /** Outside the directory, a note starts with the ids of its subject and of a device. */
  private static final int NOTE_START_BYTES = 64;

  private static final int EMPTY_BYTES = 2048;
  private static final int RECORD_BYTES = 512;
  private static final int BYTES_PER_ENCODED = 3;

  private final Organization organization;
  private final Hash space;
  private final RecordGraph graph = new RecordGraph();
  private final Rights rights;
  private final List<AccessRecord> epochs = new ArrayList<>();
  private final Map<PublicKey, List<AccessRecord>> testimony = new HashMap<>();
  private final Map<ByteBuffer, List<AccessRecord>> notes = new HashMap<>();

  private final ErasureIndex erasures;
  private Object stamp = new Object();
  private long heapBytes = EMPTY_BYTES;
  private boolean isWithoutSome;
  private FormatLevel level = FormatLevel.OLDEST;

  public SpaceAccess(Organization organization, Hash space) {
    this(organization, space, ListingRows.NONE);
  }

  public SpaceAccess(Organization organization, Hash space, ListingRows rows) {
    this.erasures = new ErasureIndex(rows);
    this.organization = organization;
    this.space = space;
    this.rights = new Rights(graph, organization, Set.of());
  }

  /**
   * Throws {@link FormatException} unless the item is admissible. Its signature must have been
   * checked, and its needs must be held.
   */
  public void check(Item item, Verifier verifier) {
    require(item.space().equals(space), "an item belongs to another space");
    require(
        item.erasures().isEmpty() || erasures.accountsFor(item),
        "an item lacks something that no erasure lists");
    if (item instanceof Bundle bundle) {
      ChangeContext context = bundle.context();
      requireGrant(context.grant(), context.author(), Role.WRITER);
      requireEpoch(context.epoch());
    } else if (item instanceof AttachmentHeader header) {
      requireGrant(header.grant(), header.author(), Role.WRITER);
    } else if (item instanceof Statement statement && statement.isAccessRecord()) {
      checkRecord(new AccessRecord(statement), verifier);
    } else if (item instanceof Statement snapshot) {
      require(
          snapshot.needs().stream().anyMatch(id -> gives(id, snapshot.author(), Role.WRITER)),
          "a snapshot does not name a record that lets its author write");
    } else if (!(item instanceof Tombstone)) {
      throw new FormatException("a notice belongs in an inbox");
    }
  }

  private void checkRecord(AccessRecord record, Verifier verifier) {
    Action action = record.action();
    if (action instanceof Action.Found found) {
      checkFounding(record, found, verifier);
      return;
    }
    require(
        record.needs().stream().allMatch(need -> graph.find(need) != null),
        "an access record needs something other than access records");
    Set<Hash> needs = new HashSet<>(record.needs());
    require(
        needs.contains(record.authority())
            && needs.containsAll(action.epochs())
            && (!(action instanceof Action.Repair repair) || needs.contains(repair.repaired())),
        "an access record mentions one that it does not need");
    requireGrant(record.authority(), record.author(), action.requires());
    action.epochs().forEach(this::requireEpoch);
    PublicKey recovery = organization.recovery().id();
    require(
        !(action instanceof Action.Remove remove && remove.device().equals(recovery))
            && record.indexOf(recovery) < 0,
        "the recovery key's role cannot be changed");
    require(
        !(action instanceof Action.Erase)
            || (record.author().equals(recovery) && record.needs().equals(List.of(space))),
        "only the recovery key can erase");
    if (action instanceof Action.Remove remove && remove.citesRevocation()) {
      RevocationEntry entry = new RevocationEntry(organization, remove.revocation());
      entry.verify(organization, verifier);
      require(
          entry.content() instanceof RevocationEntry.Revoke revoke
              && revoke.device().equals(remove.device())
              && !revoke.isReport(),
          "a removal cites something other than its target's revocation");
    }
  }

  private void checkFounding(AccessRecord record, Action.Found found, Verifier verifier) {
    require(
        organization.authenticate(found.credential(), verifier).equals(record.author())
            && Credential.decode(found.credential()).isAdministrator(),
        "only an administrator of the organization may found a space");
    require(
        record.gives(record.author(), Role.ADMIN)
            && found.grants().contains(new Grant(organization.recovery(), Role.ADMIN)),
        "a space must start with its founder and the recovery key as administrators");
  }

  /** Adds an admissible record after its needs. Adding one again does nothing. */
  public void add(Statement statement) {
    if (graph.find(statement.id()) == null) {
      add(erasures.add(new AccessRecord(statement)));
      heapBytes += RECORD_BYTES + (long) BYTES_PER_ENCODED * statement.encoded().length;
    }
  }

  /** About what it takes of the heap. */
  public long heapBytes() {
    return heapBytes;
  }

  /**
   * A copy as it would be before these records had come, or any that need them. It erases nothing.
   */
  public SpaceAccess without(Set<Hash> records) {
    SpaceAccess rest = new SpaceAccess(organization, space);
    for (AccessRecord record : records()) {
      if (!records.contains(record.id()) && record.needs().stream().allMatch(rest::has)) {
        rest.add(record);
      }
    }
    rest.isWithoutSome = true;
    rest.heapBytes = heapBytes;
    return rest;
  }

  /** Whether it is such a copy. */
  public boolean isWithoutSome() {
    return isWithoutSome;
  }

  private void add(AccessRecord record) {
    graph.add(record);
    rights.add(record);
    stamp = new Object();
    if (record.action() instanceof Action.StartsEpoch) {
      epochs.add(record);
    } else if (record.action() instanceof Action.Level raised) {
      level = level.orHigher(raised.level());
    } else if (record.action() instanceof Action.Testifies word) {
      testimony.computeIfAbsent(word.device(), device -> new ArrayList<>()).add(record);
    } else if (record.action() instanceof Action.Note note
        && note.sealedEntries().length >= NOTE_START_BYTES) {
      ByteBuffer start = ByteBuffer.wrap(Arrays.copyOf(note.sealedEntries(), NOTE_START_BYTES));
      notes.computeIfAbsent(start, key -> new ArrayList<>(1)).add(record);
    }
  }

  /** Whether the device has any role now. */
  public boolean isMember(PublicKey device) {
    return rights.role(device) != null;
  }

  /**
   * The records, each after its needs, with which a former member can check that it was removed.
   * Empty for a member, and for a device that never was one.
   */
  public List<Hash> removalEvidence(PublicKey device) {
    boolean removed = !rights.allGrants(device).isEmpty() && !isMember(device);
    return removed ? graph.withPast(rights.evidence(device)) : List.of();
  }

  /**
   * Whether a removal of that very device takes effect, and no grant follows it. One that is out
   * for another reason, such as a suspension, can become a member again by a record that does not
   * name it.
   */
  public boolean isRemoved(PublicKey device) {
    List<AccessRecord> grants = rights.allGrants(device);
    return rights.removalsOf(device).stream()
        .map(AccessRecord::id)
        .filter(rights::takesEffect)
        .anyMatch(removal -> grants.stream().noneMatch(grant -> follows(grant.id(), removal)));
  }

  /** The newest record that ended a role of the device, though it may have another now; or null. */
  public @Nullable Hash lastEnding(PublicKey device) {
    List<Hash> endings = new ArrayList<>(removalEvidence(device));
    if (endings.isEmpty()) {
      rights.removalsOf(device).stream()
          .map(AccessRecord::id)
          .filter(rights::takesEffect)
          .forEach(endings::add);
    }
    return endings.isEmpty() ? null : endings.get(endings.size() - 1);
  }

  /** These records and all that they need, each after its needs. */
  public List<Hash> withPast(List<Hash> records) {
    return graph.withPast(records);
  }

  /** Every removal and all that it needs, each after its needs. */
  public List<Hash> removalsWithPast() {
    return graph.withPast(rights.removals().stream().map(AccessRecord::id).collect(toList()));
  }

  /** The devices to which a record gives a role. */
  public static List<PublicKey> grantees(Statement record) {
    if (!record.isAccessRecord()) {
      return List.of();
    }
    return new AccessRecord(record).grants().stream().map(g -> g.device().id()).collect(toList());
  }

  /** Which of an access record's parts lead to the device's wrapped keys: one at most. */
  public static List<Hash> partsFor(PublicKey device, Statement record) {
    return record.parts().isEmpty() ? List.of() : new AccessRecord(record).partsFor(device);
  }

  /** Which children of such a part lead on to them: one at most. */
  public static List<Hash> childrenFor(PublicKey device, Part part) {
    return Wraps.route(device, part.children(), part.payload());
  }

  public Hash space() {
    return space;
  }

  /**
   * Equal to an earlier stamp only if that came from this object, and no record was added since.
   */
  public Object stamp() {
    return stamp;
  }

  public boolean has(Hash record) {
    return graph.find(record) != null;
  }

  public Rights rights() {
    return rights;
  }

  public ErasureIndex erasures() {
    return erasures;
  }

  /**
   * What the rights would be, had a removal overruled these records. Nobody's role depends on this.
   * Use it only until the next record is added.
   */
  public Rights rightsWithout(Set<Hash> overruled) {
    Set<Hash> discounted = new HashSet<>(overruled);
    discounted.removeIf(
        id -> !has(id) || id.equals(space) || record(id).action().requires() != Role.ADMIN);
    if (discounted.isEmpty()) {
      return rights;
    }
    Rights without = new Rights(graph, organization, discounted);
    graph.records().forEach(without::add);
    return without;
  }

  /** All records, each after its needs. The list only grows. */
  public List<AccessRecord> records() {
    return graph.records();
  }

  /** The records that start epochs, each after those that it names. */
  public List<AccessRecord> epochs() {
    return Collections.unmodifiableList(epochs);
  }

  /** The records that say when a device's items came. */
  public List<AccessRecord> testimonyOn(PublicKey device) {
    return Collections.unmodifiableList(testimony.getOrDefault(device, List.of()));
  }

  /** The notes that start with these two ids, in order of arrival. */
  public List<AccessRecord> notesStarting(byte[] ids) {
    return Collections.unmodifiableList(notes.getOrDefault(ByteBuffer.wrap(ids), List.of()));
  }

  /** A record that must be here. An erasure lacks its items, which {@link #erasures} has. */
  public AccessRecord record(Hash id) {
    return graph.get(id);
  }

  /** A grant, then the one that gave its author the role, and so on back to the founding record. */
  public List<AccessRecord> lineOf(Hash grant) {
    List<AccessRecord> line = new ArrayList<>(List.of(record(grant)));
    for (AccessRecord last = line.get(0); !last.founds(); line.add(last)) {
      last = record(last.authority());
    }
    return line;
  }

  /** What a new record names in order to follow every administrator's record. */
  public List<Hash> heads() {
    return graph.heads();
  }

  /**
   * What a new record of this kind names. Only a request for erasure follows another, since
   * releases before 0.4.0 cannot store one, and must still hear of removals.
   */
  public List<Hash> parentsFor(Action action) {
    return action instanceof Action.RequestErasure ? graph.heads() : graph.headsButRequests();
  }

  /** The highest that an {@link Action.Level} here gives. The organization's may be higher. */
  public FormatLevel level() {
    return level;
  }

  /** Whether releases with earlier rules than these can have written to it. */
  public boolean isFoundedBefore(FormatVersion rules) {
    return ((Action.Found) record(space()).action()).version().compareTo(rules) < 0;
  }

  /** Whether {@code earlier}, an administrator's record, is {@code later} or in its past. */
  public boolean follows(Hash later, Hash earlier) {
    return graph.follows(later, earlier);
  }

  /**
   * Whether the past of these records has a grant that lets a device write, and no removal that
   * would end it. Whether either takes effect does not matter, so no later record changes this.
   */
  public boolean mayWriteAfter(List<Hash> records, PublicKey device) {
    Predicate<AccessRecord> isPast =
        each -> records.stream().anyMatch(id -> follows(id, each.id()));
    List<AccessRecord> grants = new ArrayList<>(rights.allGrants(device));
    for (AccessRecord removal : rights.removalsOf(device)) {
      grants.removeIf(grant -> isPast.test(removal) && graph.wouldEnd(removal.id(), grant.id()));
    }
    return grants.stream()
        .anyMatch(grant -> grant.gives(device, Role.WRITER) && isPast.test(grant));
  }

  /** Those of these records, given in order of arrival, that need an admin and no other follows. */
  public List<Hash> newestOf(List<Hash> records) {
    List<Hash> newest = new ArrayList<>();
    for (Hash id : records) {
      if (record(id).action().requires() == Role.ADMIN) {
        newest.removeIf(earlier -> follows(id, earlier));
        newest.add(id);
      }
    }
    return newest;
  }

  private boolean gives(Hash id, PublicKey device, Role role) {
    AccessRecord record = graph.find(id);
    return record != null && record.gives(device, role);
  }

  private void requireGrant(Hash id, PublicKey device, Role role) {
    if (!gives(id, device, role)) {
      throw new FormatException("device " + device.brief() + " was not made " + role + " here");
    }
  }

  private void requireEpoch(Hash id) {
    AccessRecord record = graph.find(id);
    require(
        record != null && record.action() instanceof Action.StartsEpoch,
        "an item names a key epoch that is none");
  }

  private static void require(boolean condition, String problem) {
    FormatException.check(condition, problem);
  }
}
