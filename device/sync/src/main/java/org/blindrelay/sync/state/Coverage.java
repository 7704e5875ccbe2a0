package org.blindrelay.sync.state;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Keys;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * What this device's syncs leave out. A space is <em>behind</em> from when it first arrives, or is
 * unfollowed, until it has been read in full. One that arrives with a long history is meanwhile
 * <em>joining</em>: its newest documents come {@link Ahead}. A bundle that is stored without its
 * attachments is noted in the same write. Call all but {@link #version} inside a transaction.
 */
public final class Coverage {

  private static final byte UNFOLLOWED = 1;
  private static final byte FOLLOWED_AGAIN = 2;
  private static final byte UNREAD = 3;
  private static final byte JOINING = 4;

  /** A stored bundle whose attachments may not all be here. */
  public record Bare(Hash space, Hash bundle) {
    /** Empty while the bundle is damaged. */
    public Optional<List<Hash>> roots(Store store) {
      return Optional.ofNullable(store.space(space).body(bundle))
          .map(body -> Item.parseStored(space, body).parts());
    }
  }

  /** Each is run when the {@link #version} changes. The list is thread-safe. */
  public final List<Runnable> versionListeners = new CopyOnWriteArrayList<>();

  /** Each is told of a space that has been read in full from a shipmate or a file. */
  public final List<Consumer<Hash>> wholeListeners = new ArrayList<>();

  private final Engine engine;

  /** Those that a shipmate has ended the joining of, and no sync has read in full since. */
  private final Set<Hash> joinedAtSea = new HashSet<>();

  private volatile int version;
  private boolean metered;
  private int meterings;

  public Coverage(Engine engine) {
    this.engine = engine;
  }

  /** Changes when a running sync must start again, as what it knows of a space no longer holds. */
  public int version() {
    return version;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Written only under the device's lock.
  public void outdateRunningSyncs() {
    version++;
    versionListeners.forEach(Runnable::run);
  }

  public boolean isMetered() {
    return metered;
  }

  public void setMetered(boolean now) {
    meterings += now == metered ? 0 : 1;
    metered = now;
  }

  /** Rises whenever the link becomes metered, or ceases to be. */
  public int meterings() {
    return meterings;
  }

  public boolean wasMeteredSince(int earlierMeterings) {
    return metered || meterings != earlierMeterings;
  }

  public boolean isFollowed(Hash space) {
    return state(space) != UNFOLLOWED;
  }

  public boolean isBehind(Hash space) {
    return state(space) != 0;
  }

  public boolean isJoining(Hash space) {
    return isJoining(engine, space);
  }

  public static boolean isJoining(Engine engine, Hash space) {
    return state(engine, space) == JOINING;
  }

  /** Whether every sync reads a space's whole log, so that cursors cover what the device holds. */
  public boolean isAlwaysRead(Hash space) {
    byte state = state(space);
    return state != UNFOLLOWED && state != JOINING;
  }

  /** Whether no sync has yet read a space in full, or found it long. */
  boolean isNew(SpaceStore space) {
    byte state = state(space.id());
    return state == UNREAD || (state == 0 && space.end().position() == 0);
  }

  /** Why a space is behind, and what to do, as the rest of a sentence about it. Otherwise null. */
  public @Nullable String whyBehind(Hash space) {
    return switch (state(space)) {
      case 0 -> null;
      case UNREAD -> "has not been downloaded in full; sync to get what is missing";
      case JOINING ->
          "has not been downloaded in full: only its newest documents, and those that were opened, are here; sync on a link that is not metered, or with a shipmate";
      default -> "was unfollowed; follow it and sync to get what is missing";
    };
  }

  private byte state(Hash space) {
    return state(engine, space);
  }

  private static byte state(Engine engine, Hash space) {
    byte[] row = engine.get(PRIVATE, PrivateRow.BEHIND.key(space));
    return row == null ? 0 : row[0];
  }

  public void setFollowed(Hash space, boolean followed) {
    if (followed != isFollowed(space)) {
      byte[] state = {followed ? followedAgain(engine, space) : UNFOLLOWED};
      engine.write(new Batch().put(PRIVATE, PrivateRow.BEHIND.key(space), state));
      outdateRunningSyncs();
    }
  }

  private static byte followedAgain(Engine engine, Hash space) {
    return wasJoining(engine, space) ? JOINING : FOLLOWED_AGAIN;
  }

  /** Until it is whole or freed, the device knows which of its documents are still to come. */
  private static boolean wasJoining(Engine engine, Hash space) {
    return engine.getUnlessDamaged(PRIVATE, PrivateRow.JOINING.key(space)) != null;
  }

  public List<Hash> spacesBehind() {
    List<Hash> spaces = new ArrayList<>();
    engine.scan(
        PRIVATE,
        PrivateRow.BEHIND.key(),
        (key, value) -> spaces.add(PrivateRow.BEHIND.parse(key).hash()));
    return spaces;
  }

  /** Call it before storing an item from elsewhere. The directory has nothing but its records. */
  public void arriving(Item item, VerifiedStore verifiedStore) {
    Hash space = item.space();
    if (item.id().equals(space)
        && !space.equals(verifiedStore.organization().directory())
        && !verifiedStore.store().space(space).knows(space)
        && !isBehind(space)) {
      engine.write(new Batch().put(PRIVATE, PrivateRow.BEHIND.key(space), new byte[] {UNREAD}));
    }
  }

  /** A quorum has said that a space's history is long. */
  public void foundLong(SpaceStore space) {
    if (isNew(space)) {
      engine.write(
          new Batch().put(PRIVATE, PrivateRow.BEHIND.key(space.id()), new byte[] {JOINING}));
    }
  }

  /** All that a quorum has of a followed space is here. */
  public void readFromCluster(Hash space) {
    joinedAtSea.remove(space);
    if (isBehind(space)) {
      markWhole(space);
    }
  }

  /** The spaces that are whole, though the last sync brought only their newest documents. */
  public Set<Hash> joinedAtSea() {
    return new HashSet<>(joinedAtSea);
  }

  /**
   * All that a shipmate has of the space is here, and it is not behind there. That makes a new
   * member as good as the shipmate, unless the cluster has told it of more. One that unfollowed may
   * have known more too.
   */
  public void readFromShipmate(Hash space, VerifiedStore verifiedStore, Ahead ahead) {
    if (state(space) == UNREAD) {
      markWhole(space);
    } else if (state(space) == JOINING
        && new Joining(engine, space).isMetBy(verifiedStore, ahead)) {
      markWhole(space);
      joinedAtSea.add(space);
    }
    wholeListeners.forEach(listener -> listener.accept(space));
  }

  private void markWhole(Hash space) {
    if (wasJoining(engine, space)) {
      Joining.forget(engine, space);
    }
    Batch batch = new Batch();
    batch.delete(PRIVATE, PrivateRow.HEADS_OFFERED.key(space));
    batch.delete(PRIVATE, PrivateRow.FREED_HEADS.key(space));
    batch.delete(PRIVATE, PrivateRow.FREED_OWN_BUNDLE.key(space));
    engine.write(batch.delete(PRIVATE, PrivateRow.BEHIND.key(space)));
  }

  /** Remembers, for as long as a freed space is behind, the last bundle that this device made. */
  public void putFreedOwnBundle(Hash space, Hash bundle) {
    byte[] key = PrivateRow.FREED_OWN_BUNDLE.key(space);
    engine.write(new Batch().put(PRIVATE, key, bundle.toBytes()));
  }

  /** That bundle, unless it is back. It needs all of the device's earlier ones. */
  public @Nullable Hash freedOwnBundle(SpaceStore space) {
    byte[] row = engine.get(PRIVATE, PrivateRow.FREED_OWN_BUNDLE.key(space.id()));
    Hash bundle = row == null || row.length == 0 ? null : Hash.fromBytes(row);
    return bundle == null || space.holds(bundle) ? null : bundle;
  }

  /** Remembers, for as long as a freed space is behind, its {@link Heads}. */
  public void putFreedHeads(Hash space, List<Hash> oldestFirst) {
    putFreedHeads(space, oldestFirst, !lacksFreedAttachments(space));
  }

  public void putFreedHeads(Hash space, List<Hash> oldestFirst, boolean withAttachments) {
    byte[] row = new Encoder().ids(oldestFirst).u8(withAttachments ? 1 : 0).toBytes();
    engine.write(new Batch().put(PRIVATE, PrivateRow.FREED_HEADS.key(space), row));
  }

  /** Whether those leave out its attachments, as when 0.4.0 freed it. */
  public boolean lacksFreedAttachments(Hash space) {
    byte[] row = engine.get(PRIVATE, PrivateRow.FREED_HEADS.key(space));
    if (row == null || row.length == 0) {
      return row != null;
    }
    Decoder in = new Decoder(row);
    in.hashes();
    return in.remaining() == 0 || in.u8() == 0;
  }

  public List<Hash> freedHeads(Hash space) {
    byte[] row = engine.get(PRIVATE, PrivateRow.FREED_HEADS.key(space));
    return row == null || row.length == 0 ? List.of() : new Decoder(row).hashes();
  }

  /** Whether the outbox has the {@link Heads} of a space's log, as that was when it ended here. */
  boolean areHeadsOffered(Hash space, Cursor end) {
    byte[] row = engine.get(PRIVATE, PrivateRow.HEADS_OFFERED.key(space));
    return Arrays.equals(row, end.hash().toBytes());
  }

  /** Whether offers, and no cursor, show that the host still has a space's items. */
  static boolean offersHeads(Engine engine, Hash space) {
    return engine.get(PRIVATE, PrivateRow.HEADS_OFFERED.key(space)) != null;
  }

  void putHeadsOffered(Hash space, Cursor end) {
    engine.write(
        new Batch().put(PRIVATE, PrivateRow.HEADS_OFFERED.key(space), end.hash().toBytes()));
  }

  public Batch putBare(Batch batch, Bare bare) {
    return batch.put(PRIVATE, key(bare), new byte[0]);
  }

  public void dropBare(Bare bare) {
    engine.write(new Batch().delete(PRIVATE, key(bare)));
  }

  /** Call it when parts have come. A bundle that has them all is bare no more. */
  public void settle(VerifiedStore verifiedStore, Bare bare) {
    bare.roots(verifiedStore.store())
        .filter(roots -> verifiedStore.missingParts(bare.space, roots).isEmpty())
        .ifPresent(roots -> dropBare(bare));
  }

  public void settle(VerifiedStore verifiedStore, Hash space) {
    bareIn(engine, space, Integer.MAX_VALUE)
        .forEach(bundle -> settle(verifiedStore, new Bare(space, bundle)));
  }

  /** The bare bundles that change a document. */
  public static List<Bare> bareIn(Store store, Hash space, Topic document) {
    List<Bare> found = new ArrayList<>();
    if (!bareIn(store.engine(), space, 1).isEmpty()) {
      SpaceStore stored = store.space(space);
      stored
          .positions(document, 0, Integer.MAX_VALUE)
          .forEach(position -> found.add(new Bare(space, stored.entry(position).id())));
      found.removeIf(bare -> store.engine().get(PRIVATE, key(bare)) == null);
    }
    return found;
  }

  /** The first so many bare bundles of a space, by id. */
  public static List<Hash> bareIn(Engine engine, Hash space, int limit) {
    List<Hash> found = new ArrayList<>();
    engine.scan(
        PRIVATE,
        PrivateRow.BARE_BUNDLE.key(space),
        (key, value) -> found.add(bareOf(key).bundle) && found.size() < limit);
    return found;
  }

  private static Bare bareOf(byte[] key) {
    Decoder in = PrivateRow.BARE_BUNDLE.parse(key);
    return new Bare(in.hash(), in.hash());
  }

  /** Writes again the unreadable row that says why a space is behind. */
  public static void followAgain(byte[] key, Engine engine, Batch batch) {
    Hash space = PrivateRow.BEHIND.parse(key).hash();
    batch.put(PRIVATE, key, new byte[] {followedAgain(engine, space)});
  }

  /** The next bare bundles of the spaces that are followed. */
  public List<Bare> bareAfter(@Nullable Bare last, int limit) {
    List<Bare> found = new ArrayList<>();
    byte[] prefix = PrivateRow.BARE_BUNDLE.key();
    engine.scan(
        PRIVATE,
        last == null ? prefix : Keys.after(key(last)),
        Keys.after(prefix),
        (key, value) -> {
          Bare bare = bareOf(key);
          if (isFollowed(bare.space)) {
            found.add(bare);
          }
          return found.size() < limit;
        });
    return found;
  }

  private static byte[] key(Bare bare) {
    return PrivateRow.BARE_BUNDLE.key(bare.space, bare.bundle);
  }
}
