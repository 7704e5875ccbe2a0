package org.blindrelay.client.auth.quarantine;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.blindrelay.client.auth.keys.Trust;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * What this device knows of each {@link OpenCase}: which of the items the replicas have called
 * late, and from where on those that have come since it heard are yet to be dated. That decides
 * what it asks, warns of and records, but never what it shows.
 *
 * <p>A position is stored with the running hash of the log before it, and stands for nothing once
 * the log has been renumbered, as by freeing, salvage or mending its order.
 */
public final class LateBundles {
  public static final long NONE = Long.MAX_VALUE;

  /**
   * What is known of one case.
   *
   * @param firstUndated the position from which its items have not been dated, or {@link #NONE}
   */
  public record Dating(long firstUndated, Set<Hash> late) {}

  private final VerifiedStore verifiedStore;
  private final Engine engine;
  private final Trust trust;
  private final Outbox outbox;

  LateBundles(VerifiedStore verifiedStore, Outbox outbox, Trust trust) {
    this.verifiedStore = verifiedStore;
    this.engine = verifiedStore.store().engine();
    this.outbox = outbox;
    this.trust = trust;
  }

  /** What is known of one case at one moment. */
  public final class Belief implements Verdict {
    private final SpaceStore store;
    private final OpenCase open;
    private final Dating dating;
    private final boolean wasEverDated;
    private @Nullable BitSet unsaved;

    private Belief(Hash space, OpenCase open) {
      this.store = verifiedStore.store().space(space);
      this.open = open;
      this.dating = of(space, open);
      this.wasEverDated = wasEverDated(space, open);
    }

    @Override
    public boolean isLate(Hash item) {
      return dating.late.contains(item);
    }

    /**
     * All of a revoked device's undated items may be, and those of a suspended one that a shipmate
     * has brought. One that was only fetched has no position.
     */
    @Override
    public boolean mayBeLate(Hash item) {
      long position = store.position(item);
      return isLate(item)
          || position == 0
          || (position >= dating.firstUndated
              && (open.kind() == OpenCase.Kind.REVOKED
                  || (open.kind() == OpenCase.Kind.SUSPENDED && isCarried(item))));
    }

    boolean isDated(Hash item) {
      return wasEverDated && store.position(item) < dating.firstUndated;
    }

    /** Whether the cluster had it, and as far as this device knows in time. */
    public boolean isSure(Hash item) {
      return !mayBeLate(item) && (!isCarried(item) || (isDated(item) && isSaved(item)));
    }

    private boolean isSaved(Hash item) {
      if (unsaved == null) {
        unsaved = outbox.saved().unsavedPositions(store.id());
      }
      return !unsaved.get(Math.toIntExact(store.position(item)));
    }

    /** Whether any item of the device may be late. */
    public boolean hasDoubts() {
      return !dating.late.isEmpty()
          || (dating.firstUndated != NONE
              && (open.kind() == OpenCase.Kind.REVOKED
                  || outbox.carriedBundles(store.id()).stream().anyMatch(this::isDoubted)));
    }

    private boolean isDoubted(Hash item) {
      return mayBeLate(item)
          && open.device().equals(authorOf(verifiedStore.item(store.id(), store.position(item))));
    }

    private boolean isCarried(Hash item) {
      return outbox.isCarried(store.id(), item);
    }
  }

  public Belief belief(Hash space, OpenCase open) {
    return new Belief(space, open);
  }

  /** Notes an item of the case's device that has just been stored. */
  void arrived(OpenCase open, Item item) {
    Dating known = of(item.space(), open);
    long position = verifiedStore.store().space(item.space()).position(item.id());
    if (position < known.firstUndated) {
      save(item.space(), open, new Dating(position, known.late));
    }
  }

  public Dating of(Hash space, OpenCase open) {
    byte[] row = engine.get(PRIVATE, key(space, open));
    Hash record = open.record();
    if (row != null) {
      return decode(space, row);
    }
    return new Dating(
        record == null ? NONE : verifiedStore.store().space(space).position(record) + 1, Set.of());
  }

  private byte[] encode(Hash space, Dating dating) {
    Encoder out = new Encoder().fixed(dating.firstUndated, Long.BYTES).ids(dating.late);
    if (dating.firstUndated != NONE && dating.firstUndated > 1) {
      verifiedStore.store().space(space).entry(dating.firstUndated - 1).after().encode(out);
    }
    return out.toBytes();
  }

  /** Releases up to 0.3.0 stored no hash, so their positions cannot be trusted either. */
  private Dating decode(Hash space, byte[] row) {
    Decoder in = new Decoder(row);
    long firstUndated = in.fixed(Long.BYTES);
    Set<Hash> late = new TreeSet<>(in.hashes());
    boolean stands =
        firstUndated == NONE
            || (in.remaining() > 0 && verifiedStore.store().space(space).passes(Cursor.decode(in)));
    return new Dating(stands ? firstUndated : 1, late);
  }

  public boolean awaitsDating(Hash space, OpenCase open) {
    return !wasEverDated(space, open) || of(space, open).firstUndated != NONE;
  }

  /** Whether the replicas can date more than they have, since they lack only what is unsaved. */
  public boolean isRipe(Hash space, OpenCase open, BitSet unsaved) {
    long first = of(space, open).firstUndated;
    return !wasEverDated(space, open) || (first != NONE && !unsaved.get(Math.toIntExact(first)));
  }

  private boolean wasEverDated(Hash space, OpenCase open) {
    return engine.get(PRIVATE, key(space, open)) != null;
  }

  /** Takes the replicas' word. It says nothing of the items at these positions. */
  public void dated(Hash space, OpenCase open, Collection<Hash> late, BitSet unsaved) {
    Dating known = of(space, open);
    Set<Hash> all = new TreeSet<>(known.late);
    all.addAll(late);
    SpaceStore store = verifiedStore.store().space(space);
    long firstUndated =
        unsaved.stream()
            .asLongStream()
            .filter(at -> at >= known.firstUndated)
            .filter(at -> open.device().equals(authorOf(verifiedStore.item(space, at))))
            .filter(at -> !all.contains(store.entry(at).id()))
            .findFirst()
            .orElse(NONE);
    save(space, open, new Dating(firstUndated, all));
  }

  /** For a revocation that has proved void, so that a real one finds nothing noted. */
  public void forget(Hash space, OpenCase open, Batch batch) {
    Stream.of(key(space, open), unprovedKey(space, open), earlyKey(space, open))
        .filter(key -> engine.get(PRIVATE, key) != null)
        .forEach(key -> batch.delete(PRIVATE, key));
  }

  /** Notes that there is work which only the replicas' answer shows to have come in time. */
  public void noteUnproved(Hash space, OpenCase open) {
    engine.write(new Batch().put(PRIVATE, unprovedKey(space, open), new byte[0]));
  }

  public boolean hasUnproved(Hash space, OpenCase open) {
    return engine.get(PRIVATE, unprovedKey(space, open)) != null;
  }

  private byte[] unprovedKey(Hash space, OpenCase open) {
    return PrivateRow.LATE.key(space, new Encoder().id(cause(open)).string("unproved").hash());
  }

  /** The heads of the bundles that are known here to have come in time. They are found once. */
  public List<Hash> earlyHeads(Hash space, OpenCase open, Supplier<List<Hash>> find) {
    byte[] row = engine.get(PRIVATE, earlyKey(space, open));
    if (row == null) {
      row = new Encoder().ids(find.get()).toBytes();
      engine.write(new Batch().put(PRIVATE, earlyKey(space, open), row));
    }
    return new Decoder(row).hashes();
  }

  private byte[] earlyKey(Hash space, OpenCase open) {
    return PrivateRow.LATE.key(space, new Encoder().id(cause(open)).string("early").hash());
  }

  /** Of a bundle or an access record. */
  public static @Nullable PublicKey authorOf(@Nullable Item item) {
    if (item instanceof Bundle bundle) {
      return bundle.context().author();
    }
    return item instanceof Statement record && record.isAccessRecord() ? record.author() : null;
  }

  private void save(Hash space, OpenCase open, Dating dating) {
    engine.write(new Batch().put(PRIVATE, key(space, open), encode(space, dating)));
  }

  private byte[] key(Hash space, OpenCase open) {
    return PrivateRow.LATE.key(space, cause(open));
  }

  private Hash cause(OpenCase open) {
    Hash decision = open.decision(trust.list());
    return open.record() == null ? decision : new Encoder().id(decision).id(open.device()).hash();
  }
}
