package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.blindrelay.access.Action;
import org.blindrelay.access.Credential;
import org.blindrelay.access.IdSummary;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.Roster;
import org.blindrelay.client.auth.keys.Founding;
import org.blindrelay.client.auth.keys.Sealed;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.sync.state.Following;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * The spaces on this device, by name. A name stays with the first space that had it here, so a
 * later space cannot take another's edits; the later one is called {@code name~id}. A space gives
 * up its name only to its heir among its {@link Namesakes}, or if a revocation has put it in doubt.
 */
public final class Spaces {
  private static final byte[] FEED_POSITION = PrivateRow.FEED_POSITION.key();
  static final byte[] REVOCATIONS_SEEN = PrivateRow.REVOCATIONS_SEEN.key();

  /** Goes up when the same records may give other rights, or call for an upgrade. */
  private static final int RULES_VERSION = 6;

  private static final int FEED_PAGE_ENTRIES = 256;

  private final AuthContext auth;
  private final Engine engine;
  private final Map<Hash, String> watchedLabels = new ConcurrentHashMap<>();

  public Spaces(AuthContext auth) {
    this.auth = auth;
    this.engine = auth.engine;
  }

  /** Founds a space, with its default members. */
  public SpaceState create(String proposed) {
    Hash space = found(List.of(proposed)).get(0);
    auth.staffing.addDefaultMembers(space);
    return requireNonNull(current(space));
  }

  /** Founds spaces that all of the organization's administrators administer. */
  List<Hash> found(Collection<String> names) {
    auth.directory.requireAdministrator();
    Set<String> elsewhere = new HashSet<>(new SpaceList(auth).lacked().values());
    return names.stream().map(name -> found(name, elsewhere).id()).collect(toList());
  }

  private SpaceState found(String proposed, Set<String> elsewhere) {
    String name = Names.checked("space", proposed);
    if (name.equals(Roster.EVERY_SPACE)) {
      throw new BlindrelayException("The name * stands for every space. Choose another.");
    }
    Credential credential = auth.directory.requireAdministrator();
    catchUp();
    Hash namesake = named(name);
    if (elsewhere.contains(name) || (namesake != null && !auth.trust.doubts(namesake))) {
      throw new BlindrelayException("There already is a space called " + name + ".");
    }
    Founding founding =
        Founding.of(
            name,
            auth.identity,
            credential,
            auth.organization.recovery(),
            auth.directory.administrators(),
            auth.trust::withholdsKeysFrom,
            auth.random);
    Hash space = auth.recorder.publish(founding.record(), founding.wraps(), new Batch());
    return requireNonNull(current(space));
  }

  public @Nullable SpaceState lookUp(String name) {
    Hash space = named(name);
    if (space == null) {
      catchUp();
      space = named(name);
    }
    Hash plain = space == null ? named(Names.base(name)) : null;
    if (plain != null && Names.qualified(Names.base(name), plain).equals(Names.normalized(name))) {
      space = plain;
    }
    return space == null ? null : stored(space);
  }

  /** The space with that name. Throws if there is none. */
  public SpaceState find(String name) {
    SpaceState state = lookUp(name);
    if (state == null) {
      throw new BlindrelayException(
          "This device has no space called "
              + name
              + ". Check the name; or have an administrator add this device and sync, then sync.");
    }
    return state;
  }

  /**
   * The spaces that a user is shown and told the number of, in order of name: those of which this
   * device holds a grant or the first key.
   */
  public List<SpaceState> list() {
    List<SpaceState> states = all();
    states.removeIf(state -> !isListed(state));
    return states;
  }

  /** Tells a space's label as that changes. The result needs no lock, and outlives the store. */
  public Supplier<String> watchLabel(SpaceState state) {
    watchedLabels.put(state.id(), state.label());
    return () -> requireNonNull(watchedLabels.get(state.id()));
  }

  /** Whether {@link #list} has it. */
  public boolean isListed(Hash space) {
    SpaceState state = space.equals(auth.organization.directory()) ? null : current(space);
    return state != null && isListed(state);
  }

  /** Whether its download has come far enough to say what the space is to this device. */
  static boolean isListed(SpaceState state) {
    return state.role() != null || !state.name().isEmpty();
  }

  /**
   * Every space with a record here but the directory, for duties that hold in unlisted ones too.
   */
  public List<SpaceState> all() {
    catchUp();
    List<SpaceState> states = new ArrayList<>();
    PrivateRow.SPACE_STATE.values(engine).forEach(row -> states.add(SpaceState.decode(row)));
    states.removeIf(state -> state.id().equals(auth.organization.directory()));
    states.sort(Comparator.comparing(SpaceState::label));
    return states;
  }

  /** Examines every space again, after some of their rows were lost. Known names stay. */
  public void startOver() {
    Batch batch = new Batch().delete(PRIVATE, FEED_POSITION);
    PrivateRow.SPACE_NAME.deleteAll(engine, batch);
    for (byte[] row : PrivateRow.SPACE_STATE.values(engine)) {
      SpaceState state = SpaceState.decode(row).unexamined();
      batch.put(PRIVATE, PrivateRow.SPACE_STATE.key(state.id()), state.encode());
      if (!state.name().isEmpty()) {
        batch.put(PRIVATE, nameKey(state.name()), state.id().toBytes());
      }
    }
    engine.write(batch);
    catchUp();
  }

  /**
   * Examines the spaces whose access records have changed since the last call, or all if the
   * revocation list has, or an earlier release examined them last.
   */
  public void catchUp() {
    byte[] seen = engine.get(PRIVATE, REVOCATIONS_SEEN);
    byte[] now = new Encoder().id(auth.revocations.list().hash()).u8(RULES_VERSION).toBytes();
    if (!Arrays.equals(seen, now)) {
      Batch batch = new Batch().put(PRIVATE, REVOCATIONS_SEEN, now);
      for (byte[] row : PrivateRow.SPACE_STATE.values(engine)) {
        SpaceState state = SpaceState.decode(row).unexamined();
        batch.put(PRIVATE, PrivateRow.SPACE_STATE.key(state.id()), state.encode());
      }
      engine.write(batch.delete(PRIVATE, FEED_POSITION));
    }
    byte[] row = engine.get(PRIVATE, FEED_POSITION);
    long position = row == null ? 0 : new Decoder(row).varint();
    Store store = auth.verifiedStore.store();
    while (position < store.feedEnd()) {
      long end = store.feedEnd();
      List<Store.FeedEntry> grown = store.feed(position, FEED_PAGE_ENTRIES);
      grown.forEach(entry -> current(entry.space()));
      position = grown.size() < FEED_PAGE_ENTRIES ? end : grown.get(grown.size() - 1).position();
      byte[] value = new Encoder().varint(position).toBytes();
      engine.write(Batch.recomputable().put(PRIVATE, FEED_POSITION, value));
    }
  }

  /** A space's state as of its latest record here, or null if it is an inbox or unknown. */
  public @Nullable SpaceState current(Hash space) {
    SpaceState state = stored(space);
    boolean stale =
        state == null
            ? auth.verifiedStore.store().space(space).holds(space)
                && !Following.isErased(auth.verifiedStore, auth.identity.id(), space)
            : hasNewRecords(state);
    return stale && !auth.verifiedStore.isAccessDamaged(space)
        ? examine(space, state == null ? "" : state.name())
        : state;
  }

  /** Whether this device was found to be a member, and no access record has come since. */
  public boolean isKnownMember(Hash space) {
    SpaceState state = stored(space);
    return state != null && state.role() != null && !hasNewRecords(state);
  }

  private boolean hasNewRecords(SpaceState state) {
    SpaceStore store = auth.verifiedStore.store().space(state.id());
    return !store.positions(Topic.ACCESS, state.examined(), 1).isEmpty();
  }

  public @Nullable SpaceState stored(Hash space) {
    byte[] row = engine.get(PRIVATE, PrivateRow.SPACE_STATE.key(space));
    return row == null ? null : SpaceState.decode(row);
  }

  /** Adds to the batch the deletion of the space's state and name. */
  public void forget(SpaceState state, Batch batch) {
    batch
        .delete(PRIVATE, PrivateRow.SPACE_STATE.key(state.id()))
        .delete(PRIVATE, nameKey(state.name()));
  }

  private SpaceState examine(Hash space, String knownName) {
    SpaceAccess access = auth.verifiedStore.access(space);
    Role role = access.rights().role(auth.identity.id());
    if (role != null) {
      new KeyRepairs(auth, access).run();
    } else {
      // A former member catches up with nothing, and may alone have the receipts for its grant.
      LostWork.mend(auth, space);
    }
    if (role == Role.ADMIN) {
      Recalls.publish(access, auth.outbox);
    }
    Batch batch = new Batch();
    String name = knownName;
    if (space.equals(auth.organization.directory())) {
      auth.directory.absorb(access);
    } else if (name.isEmpty()) {
      name = claimName(access, batch);
    }
    name = settleName(space, name, batch);
    if (role == Role.ADMIN && !space.equals(auth.organization.directory())) {
      Approvals.review(auth, access, batch);
    }
    auth.revokedMembers.review(access, batch);
    SpaceState state =
        new SpaceState(
            space,
            auth.verifiedStore.store().space(space).end().position(),
            name,
            role,
            role != null && !new KeyGaps(auth, access).epochs().isEmpty(),
            !access.rights().removals().isEmpty(),
            role == Role.ADMIN && Demotions.mayBeDue(auth, access),
            role != null && Upgrades.isDue(auth, access),
            IdSummary.of(access.erasures().records()));
    engine.write(batch.put(PRIVATE, PrivateRow.SPACE_STATE.key(space), state.encode()));
    watchedLabels.replace(space, state.label());
    return state;
  }

  private String claimName(SpaceAccess access, Batch batch) {
    Hash space = access.space();
    ContentKey key = auth.keys.key(space, space);
    if (key == null) {
      return "";
    }
    byte[] sealed = ((Action.Found) access.record(space).action()).sealedName();
    List<String> opened = Sealed.SPACE_NAME.openList(key, sealed, Decoder::string);
    String name = Names.orBrief(opened.isEmpty() ? null : opened.get(0), space);
    if (named(name) != null) {
      name = Names.qualified(name, space);
    }
    batch.put(PRIVATE, nameKey(name), space.toBytes());
    return name;
  }

  /** Passes the plain name to the namesake that is to have it, and returns this space's name. */
  private String settleName(Hash space, String name, Batch batch) {
    String plain = Names.base(name);
    byte[] contested = PrivateRow.SPACE_NAME.key(blind("namesakes " + plain));
    if (!plain.equals(name)) {
      batch.put(PRIVATE, contested, space.toBytes());
    } else if (engine.get(PRIVATE, contested) == null) {
      return name;
    }
    Hash holder = named(plain);
    if (holder == null) {
      return name;
    }
    Hash heir =
        new Namesakes(auth)
            .heirOf(
                auth.trust.doubts(holder) && !auth.trust.doubts(space) ? space : holder,
                other -> other.equals(space) || isCalled(other, plain));
    if (heir.equals(holder)) {
      return name;
    }
    batch.delete(PRIVATE, nameKey(Names.qualified(plain, heir)));
    rename(holder, Names.qualified(plain, holder), batch);
    rename(heir, plain, batch);
    return heir.equals(space) ? plain : Names.qualified(plain, space);
  }

  private boolean isCalled(Hash space, String plain) {
    SpaceState state = stored(space);
    return state != null && Names.base(state.name()).equals(plain);
  }

  private void rename(Hash space, String name, Batch batch) {
    SpaceState state = stored(space);
    if (state != null) {
      batch.put(PRIVATE, PrivateRow.SPACE_STATE.key(space), state.named(name).encode());
    }
    batch.put(PRIVATE, nameKey(name), space.toBytes());
    watchedLabels.replace(space, name);
  }

  private @Nullable Hash named(String name) {
    byte[] row = engine.get(PRIVATE, nameKey(Names.normalized(name)));
    return row == null ? null : Hash.fromBytes(row);
  }

  private byte[] nameKey(String name) {
    return PrivateRow.SPACE_NAME.key(blind("space " + name));
  }

  private Topic blind(String text) {
    return auth.identity.secrets().seed().blind(text);
  }
}
