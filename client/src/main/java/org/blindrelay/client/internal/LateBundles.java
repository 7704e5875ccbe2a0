package org.blindrelay.client.internal;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.BitSet;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Holdings;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * Which of a revoked device's bundles a member holds until an admin has recorded the removal: those
 * that the replicas call late, and those that came after this device had heard, until the replicas
 * have dated them. So no saved edit that was ever shown here is held.
 */
final class LateBundles {
  static final long NONE = Long.MAX_VALUE;

  /**
   * What is known of one device in one space.
   *
   * @param firstUndated the position from which its bundles have not been dated, or {@link #NONE}
   */
  record Dating(long firstUndated, Set<Hash> late) {
    boolean holdsAny() {
      return firstUndated != NONE || !late.isEmpty();
    }

    /** A bundle that was only fetched has no position, and has not been dated either. */
    boolean holds(Hash bundle, long position) {
      return late.contains(bundle) || position == 0 || position >= firstUndated;
    }
  }

  private final Holdings holdings;
  private final Engine engine;
  private final Trust trust;
  private final Consumer<Hash> changed;

  /** {@code changed} is told of each space in which other bundles may now be held. */
  LateBundles(Holdings holdings, Trust trust, Consumer<Hash> changed) {
    this.holdings = holdings;
    this.engine = holdings.store().engine();
    this.trust = trust;
    this.changed = changed;
    holdings.observe(this::arrived);
  }

  private void arrived(Item item) {
    if (item instanceof Bundle bundle && trust.isRevokedOther(bundle.context().author())) {
      PublicKey author = bundle.context().author();
      Dating known = of(item.space(), author);
      long position = holdings.store().space(item.space()).position(item.id());
      if (position < known.firstUndated) {
        save(item.space(), author, new Dating(position, known.late));
      }
    }
  }

  Dating of(Hash space, PublicKey device) {
    byte[] row = engine.get(PRIVATE, key(space, device));
    return row == null ? new Dating(NONE, Set.of()) : decode(row);
  }

  /** For a log whose items are to move: a device with any undated bundle now has no dated one. */
  void forgetPositions(Hash space) {
    Batch batch = new Batch();
    engine.scan(
        PRIVATE,
        Rows.LATE.key(space),
        (key, row) -> {
          Dating known = decode(row);
          if (known.firstUndated != NONE) {
            batch.put(PRIVATE, key, encode(new Dating(1, known.late)));
          }
          return true;
        });
    engine.write(batch);
    changed.accept(space);
  }

  private static byte[] encode(Dating dating) {
    return new Encoder().fixed(dating.firstUndated, Long.BYTES).ids(dating.late).toBytes();
  }

  private static Dating decode(byte[] row) {
    Decoder in = new Decoder(row);
    return new Dating(in.fixed(Long.BYTES), new TreeSet<>(in.hashes()));
  }

  boolean awaitsDating(Hash space, PublicKey device) {
    return of(space, device).firstUndated != NONE;
  }

  boolean wasEverDated(Hash space, PublicKey device) {
    return engine.get(PRIVATE, key(space, device)) != null;
  }

  /** Takes the replicas' word. It says nothing of the bundles at these positions. */
  void dated(Hash space, PublicKey device, Collection<Hash> late, BitSet unsaved) {
    Dating known = of(space, device);
    Set<Hash> all = new TreeSet<>(known.late);
    all.addAll(late);
    SpaceStore store = holdings.store().space(space);
    long firstUndated =
        unsaved.stream()
            .asLongStream()
            .filter(at -> at >= known.firstUndated && isBy(device, holdings.item(space, at)))
            .filter(at -> !all.contains(store.entry(at).id()))
            .findFirst()
            .orElse(NONE);
    save(space, device, new Dating(firstUndated, all));
  }

  private static boolean isBy(PublicKey device, @Nullable Item item) {
    return item instanceof Bundle bundle && bundle.context().author().equals(device);
  }

  private void save(Hash space, PublicKey device, Dating dating) {
    engine.write(new Batch().put(PRIVATE, key(space, device), encode(dating)));
    changed.accept(space);
  }

  private byte[] key(Hash space, PublicKey device) {
    return Rows.LATE.key(space, trust.list().term(device));
  }
}
