package org.blindrelay.client.documents.changes;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.Keyring;
import org.blindrelay.client.storage.FolderCopy;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.PieceMark;
import org.blindrelay.merge.crdt.StrandedPieces;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DocumentKey;
import org.blindrelay.store.LogOrder;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.state.Ahead;
import org.blindrelay.sync.state.Following;
import org.blindrelay.sync.state.Outbox;
import org.jspecify.annotations.Nullable;

/**
 * All that a device has stored of one document: its bundles, unsealed changes and keys.
 *
 * <p>A bundle's <em>place</em> is its position in the log. If the document came {@link Ahead} of
 * the log, those that a quorum listed go first instead, at the places from minus their number to
 * -1.
 */
public final class DocumentSource {
  private static final int POSITIONS_AT_ONCE = 4096;

  /**
   * What all of a device's documents are read from.
   *
   * @param unmarked tells, for a document, which runs an edit from before marks may have missed
   * @param waiting gives a document's changes that wait for earlier ones
   * @param sealsFollowed see {@link Seals#settled}
   */
  public record Shared(
      VerifiedStore verifiedStore,
      Outbox outbox,
      Following following,
      Keyring keyring,
      ChangeCipher cipher,
      BundleReader bundles,
      UnsignedChanges backlog,
      FolderCopy folder,
      Function<DocumentSource, Function<ChangeContext, List<String>>> unmarked,
      Function<Address, Set<Hash>> waiting,
      Map<Hash, List<Hash>> sealsFollowed) {}

  public final Shared shared;
  public final Address address;
  public final DocumentKeys keys;
  private @Nullable String knownName;

  public DocumentSource(Shared shared, Address address) {
    this.shared = shared;
    this.address = address;
    this.keys =
        new DocumentKeys(
            shared.cipher(),
            epoch -> {
              ContentKey key = shared.keyring().key(address.space(), epoch);
              return key == null ? null : DocumentKey.of(key, address.topic());
            },
            shared.unmarked().apply(this),
            () -> accessVersion().length > 0 && shared.keyring().disputesMixes(address.space()));
  }

  public SpaceStore store() {
    return shared.verifiedStore().store().space(address.space());
  }

  /** Null unless the document came ahead of the log. */
  public Ahead.@Nullable Listed listed() {
    return shared.following().ahead().find(address.space(), address.topic());
  }

  public boolean hasListedBundles() {
    Ahead.Listed listed = listed();
    return listed != null && !listed.ids().isEmpty();
  }

  /** The places of all its items, in order. */
  public List<Long> places() {
    List<Long> places = new ArrayList<>();
    forEachPlace(0, (place, id) -> places.add(place));
    return places;
  }

  public Hash idAt(long place) {
    List<Hash> ids = place < 0 ? requireNonNull(listed()).inOrder() : List.of();
    return place < 0 ? ids.get((int) (ids.size() + place)) : store().entry(place).id();
  }

  /** The bytes of one of its bundles, or null if they are damaged. */
  private byte @Nullable [] body(Hash bundle) {
    byte[] body = store().body(bundle);
    if (body == null && isListed(bundle)) {
      Ahead ahead = shared.following().ahead();
      body = ahead.body(address.space(), bundle);
      if (body == null) {
        ahead.foundDamaged(address.space(), address.topic());
      }
    }
    return body;
  }

  /** One of its bundles, or any item of the log. Null if it is damaged. */
  public @Nullable Item item(Hash id) {
    long position = store().heldPosition(id);
    if (position != 0) {
      return shared.verifiedStore().item(address.space(), position);
    }
    byte[] body = body(id);
    return body == null ? null : Item.parseStored(address.space(), body);
  }

  /** Whether an item of the document is here, and not known to be damaged. */
  public boolean holds(Hash item) {
    return store().holds(item) || (isListed(item) && body(item) != null);
  }

  boolean isListed(Hash bundle) {
    Ahead.Listed listed = listed();
    return listed != null && listed.ids().contains(bundle);
  }

  /**
   * Visits the document's items after a place, or with 0 all, with null for unreadable ones, until
   * the visitor returns false. Returns the place that it got to.
   */
  public long visit(long after, BiPredicate<Hash, @Nullable Slice> visitor) {
    return forEachPlace(after, (place, id) -> visitor.test(id, slice(place, id)));
  }

  /** The same for all its items, without reading those that pass a test. */
  void visitAllBut(Predicate<Hash> isSkipped, BiPredicate<Hash, @Nullable Slice> visitor) {
    forEachPlace(0, (place, id) -> isSkipped.test(id) || visitor.test(id, slice(place, id)));
  }

  private long forEachPlace(long after, BiPredicate<Long, Hash> visitor) {
    Ahead.Listed listed = isUndecided() ? null : listed();
    Set<Hash> early = listed == null ? Set.of() : listed.ids();
    for (long place = after == 0 ? -early.size() : after + 1; place < 0; place++) {
      if (!visitor.test(place, idAt(place))) {
        return place;
      }
    }
    SpaceStore store = store();
    long last = Math.max(0, after);
    List<Long> positions;
    do {
      positions = store.positions(address.topic(), last, POSITIONS_AT_ONCE);
      for (long position : positions) {
        Hash id = store.entry(position).id();
        if (!early.contains(id) && !visitor.test(position, id)) {
          return position;
        }
        last = position;
      }
    } while (positions.size() == POSITIONS_AT_ONCE);
    return store.end().position();
  }

  /** Returns null unless a readable bundle with that id is here. */
  public @Nullable Slice slice(Hash bundle) {
    long place = isListed(bundle) ? -1 : store().position(bundle);
    return place == 0 ? null : slice(place, bundle);
  }

  public @Nullable Slice slice(long place, Hash bundle) {
    return isErased() ? null : storedSlice(place, bundle);
  }

  /** The same, even if the document is erased. */
  @Nullable Slice storedSlice(long place, Hash bundle) {
    return shared
        .bundles()
        .read(address, bundle, () -> place < 0 ? body(bundle) : store().body(place));
  }

  /** An erased document reads as one that has no changes. */
  public boolean isErased() {
    return shared.verifiedStore().access(address.space()).erasures().isErased(address.topic());
  }

  public void requireNotErased() {
    if (isErased()) {
      throw new BlindrelayException("that document was erased for good; use another name");
    }
  }

  /** Whether a bundle is stored, and has changes to the document. */
  public boolean isOfThisDocument(Hash bundle) {
    long position = store().position(bundle);
    return position > 0 && store().positions(address.topic(), position - 1, 1).contains(position);
  }

  public List<Change> unsealed() {
    return isErased() ? List.of() : shared.backlog().changes(address);
  }

  /** Those of some unsealed changes whose keys have arrived, as they will read once sealed. */
  public List<org.blindrelay.merge.Change> decryptUnsealed(List<Change> unsealed) {
    List<org.blindrelay.merge.Change> opened = keys.decryptKnown(unsealed, false);
    if (!opened.isEmpty() && shared.backlog().version(address.space()) == FormatVersion.V0_1) {
      opened.replaceAll(keys.marksOfEarlier(unsealed.get(0).context()));
    }
    return opened;
  }

  /** For those of its bundles that have receipts, when the replicas say that they had them. */
  public Map<Hash, Instant> storedBy() {
    List<Long> positions = store().positions(address.topic(), 0, Integer.MAX_VALUE);
    return shared.outbox().receipts().times(address.space(), positions);
  }

  /** Whether the grant under which a change was made gives its author at least this role. */
  public boolean gives(ChangeContext context, Role role) {
    SpaceAccess access = shared.verifiedStore().access(address.space());
    return access.has(context.grant())
        && access.record(context.grant()).gives(context.author(), role);
  }

  /** Whether this device made it. */
  public boolean isOwn(Slice slice) {
    return slice.header().context().author().equals(shared.backlog().author());
  }

  public boolean isHeld(Slice slice) {
    return shared.keyring().isHeld(slice.bundle(), slice.header());
  }

  /**
   * Whether it came ahead of the log, and only the log can tell which of its bundles are held. That
   * is so for a few former members, such as one whose revocation no removal has settled. Either
   * guess could show what no whole device does, so only the log is read meanwhile.
   */
  public boolean isUndecided() {
    Ahead.Listed listed = listed();
    return listed != null
        && !shared.bundles().contextsOf(listed, this).stream()
            .allMatch(shared.keyring()::isDecidedWithoutLog);
  }

  /** Held bundles, among which are all of the document's. */
  List<Hash> heldBundles() {
    if (listed() == null) {
      return shared.keyring().heldBundles(address.space());
    }
    List<Hash> held = new ArrayList<>();
    if (accessVersion().length > 0) {
      forEachSlice(
          slice -> {
            if (isHeld(slice)) {
              held.add(slice.bundle());
            }
          });
    }
    return held;
  }

  /** The changes in bundles that have effect, which are held with the end of their edit. */
  public Set<Hash> strandedPieces() {
    StrandedPieces search = new StrandedPieces();
    forEachByHeldAuthors((bundle, change) -> search.add(change));
    return search.ids();
  }

  /** The held bundles that have an earlier piece of an edit which goes on in one of these. */
  public Set<Hash> heldPiecesBefore(Set<Hash> bundles) {
    Map<Hash, Hash> held = new HashMap<>();
    Set<Hash> inEffect = new HashSet<>();
    Set<Hash> needed = new HashSet<>();
    forEachByHeldAuthors(
        (bundle, change) -> {
          if (bundles.contains(bundle)) {
            change.dependencies().stream().filter(held::containsKey).forEach(needed::add);
          }
          if (PieceMark.isIn(change)) {
            if (change.held()) {
              held.put(change.id(), bundle);
            } else {
              inEffect.add(change.id());
            }
          }
        });
    needed.removeAll(inEffect);
    held.keySet().retainAll(needed);
    return new TreeSet<>(held.values());
  }

  /** Gives each change, with its bundle, of the authors who have a held one. */
  void forEachByHeldAuthors(BiConsumer<Hash, org.blindrelay.merge.Change> action) {
    Set<PublicKey> authors = new HashSet<>();
    if (accessVersion().length > 0) {
      forEachSlice(
          slice -> {
            if (isHeld(slice)) {
              authors.add(slice.header().context().author());
            }
          });
    }
    if (!authors.isEmpty()) {
      forEachSlice(
          slice -> {
            if (authors.contains(slice.header().context().author())) {
              keys.decryptKnown(slice.changes(), isHeld(slice))
                  .forEach(change -> action.accept(slice.bundle(), change));
            }
          });
    }
  }

  /** Those of some changes that were made under earlier rules than these. */
  public Set<Hash> madeBefore(FormatVersion rules, List<Hash> changes) {
    Set<Hash> found = new HashSet<>();
    BiConsumer<FormatVersion, List<Change>> take =
        (version, some) -> {
          if (version.compareTo(rules) < 0) {
            some.stream().map(Change::id).filter(changes::contains).forEach(found::add);
          }
        };
    forEachSlice(slice -> take.accept(slice.header().version(), slice.changes()));
    take.accept(shared.backlog().version(address.space()), unsealed());
    return found;
  }

  public void forEachSlice(Consumer<Slice> action) {
    visit(
        0,
        (bundle, slice) -> {
          if (slice != null) {
            action.accept(slice);
          }
          return true;
        });
  }

  /** Whatever is merged while a record is damaged gets a version of its own, and is redone. */
  public byte[] accessVersion() {
    return isAccessDamaged() ? new byte[1] : shared.keyring().accessVersion(address.space());
  }

  /**
   * Whether the access records leave all its bundles as they were written. A state that was merged
   * with nothing held is then still right, under whatever records that was.
   */
  public boolean isUntouchedByAccess() {
    boolean[] untouched = {true};
    visit(
        0,
        (bundle, slice) ->
            untouched[0] =
                slice == null
                    ? holds(bundle)
                    : !isHeld(slice) && slice.header().version() != FormatVersion.V0_1);
    return untouched[0] && !isErased();
  }

  public boolean isAccessDamaged() {
    return shared.verifiedStore().isAccessDamaged(address.space());
  }

  /** Whether a published snapshot's author may still write, and knew of the removals that we do. */
  public boolean isCurrent(PublicKey author, SnapshotHeader header) {
    Role role = shared.verifiedStore().access(address.space()).rights().role(author);
    return role != null && role.includes(Role.WRITER) && header.access().equals(settledAccess());
  }

  /** Names the removals that this device knows of, whatever bundles it holds. */
  public Hash settledAccess() {
    return SnapshotHeader.accessOf(shared.keyring().settledAccessVersion(address.space()));
  }

  /** Whether this device holds the bundles that it takes to tell which others are held. */
  public boolean isAccessSettled() {
    return settledAccess().equals(SnapshotHeader.accessOf(accessVersion()));
  }

  /** Whether every stored bundle has its whole past before it. */
  public boolean isLogWhole() {
    return new LogOrder(shared.verifiedStore().store()).isWhole(address.space());
  }

  public String nameOf(PublicKey device) {
    return shared.keyring().deviceName(address.space(), device);
  }

  /** The name that the first change to give one does, for a document that cannot be merged. */
  public Optional<String> firstName() {
    List<String> names = new ArrayList<>();
    BiPredicate<Hash, @Nullable Slice> search =
        (bundle, slice) -> {
          keys.decryptKnown(slice == null ? List.of() : slice.changes(), false)
              .forEach(
                  change ->
                      ChangeSummary.name(change.plaintext())
                          .filter(this::isName)
                          .ifPresent(names::add));
          return names.isEmpty();
        };
    Ahead.Listed listed = listed();
    if (listed == null || listed.inOrder().stream().allMatch(id -> search.test(id, slice(id)))) {
      visit(0, search);
    }
    return names.stream().findFirst();
  }

  public boolean isName(String name) {
    if (!name.equals(knownName)
        && DocumentNames.isOf(address.topic(), name, shared.keyring().topics(address.space()))) {
      knownName = name;
    }
    return name.equals(knownName);
  }
}
