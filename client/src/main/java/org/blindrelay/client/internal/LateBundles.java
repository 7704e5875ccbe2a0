package org.blindrelay.client.internal;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.reconcile.Holdings;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas have said of each {@link OpenCase}: which of the device's items are late, and
 * from where on those that have come since this device heard are yet to be dated.
 */
final class LateBundles {
  static final long NONE = Long.MAX_VALUE;

  /**
   * What is known of one case.
   *
   * @param firstUndated the position from which its items have not been dated, or {@link #NONE}
   */
  record Dating(long firstUndated, Set<Hash> late) {}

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
  }

  /** Notes an item of the case's device that has just been stored. */
  void arrived(OpenCase open, Item item) {
    Dating known = of(item.space(), open);
    long position = holdings.store().space(item.space()).position(item.id());
    if (position < known.firstUndated) {
      save(item.space(), open, new Dating(position, known.late));
    } else if (open.kind() == OpenCase.Kind.SUSPENDED) {
      changed.accept(item.space());
    }
  }

  Dating of(Hash space, OpenCase open) {
    byte[] row = engine.get(PRIVATE, key(space, open));
    Hash record = open.record();
    if (row != null) {
      return decode(row);
    }
    return new Dating(
        record == null ? NONE : holdings.store().space(space).position(record) + 1, Set.of());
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

  boolean awaitsDating(Hash space, OpenCase open) {
    return !wasEverDated(space, open) || of(space, open).firstUndated != NONE;
  }

  /** Whether the replicas can date more than they have, since they lack only what is unsaved. */
  boolean isRipe(Hash space, OpenCase open, BitSet unsaved) {
    long first = of(space, open).firstUndated;
    return !wasEverDated(space, open) || (first != NONE && !unsaved.get(Math.toIntExact(first)));
  }

  boolean isDated(Hash space, OpenCase open, long position) {
    return wasEverDated(space, open) && position < of(space, open).firstUndated;
  }

  private boolean wasEverDated(Hash space, OpenCase open) {
    return engine.get(PRIVATE, key(space, open)) != null;
  }

  /** Takes the replicas' word. It says nothing of the items at these positions. */
  void dated(Hash space, OpenCase open, Collection<Hash> late, BitSet unsaved) {
    Dating known = of(space, open);
    Set<Hash> all = new TreeSet<>(known.late);
    all.addAll(late);
    SpaceStore store = holdings.store().space(space);
    long firstUndated =
        unsaved.stream()
            .asLongStream()
            .filter(at -> at >= known.firstUndated)
            .filter(at -> open.device().equals(authorOf(holdings.item(space, at))))
            .filter(at -> !all.contains(store.entry(at).id()))
            .findFirst()
            .orElse(NONE);
    save(space, open, new Dating(firstUndated, all));
  }

  /**
   * Notes what is saved as this device revokes another. Should the host lose it, it is not late.
   */
  void revoking(Hash space, PublicKey device, BitSet unsaved) {
    SpaceStore store = holdings.store().space(space);
    Set<Hash> ids = new TreeSet<>();
    unsaved.stream().forEach(at -> ids.add(store.entry(at).id()));
    byte[] key = savedKey(space, device);
    if (engine.get(PRIVATE, key) == null) {
      engine.write(
          new Batch().put(PRIVATE, key, encode(new Dating(store.end().position() + 1, ids))));
    }
  }

  /** Those of some items that were not saved by then, as far as this device knew. */
  List<Hash> unlessSavedBefore(Hash space, PublicKey device, Collection<Hash> items) {
    byte[] row = engine.get(PRIVATE, savedKey(space, device));
    List<Hash> rest = new ArrayList<>(items);
    if (row != null) {
      Dating then = decode(row);
      SpaceStore store = holdings.store().space(space);
      rest.removeIf(
          id ->
              store.knows(id) && store.position(id) < then.firstUndated && !then.late.contains(id));
    }
    return rest;
  }

  private byte[] savedKey(Hash space, PublicKey device) {
    return Rows.LATE.key(space, new Encoder().id(trust.list().term(device)).string("saved").hash());
  }

  /** Of a bundle or an access record. */
  static @Nullable PublicKey authorOf(@Nullable Item item) {
    if (item instanceof Bundle bundle) {
      return bundle.context().author();
    }
    return item instanceof Statement record && record.isAccessRecord() ? record.author() : null;
  }

  private void save(Hash space, OpenCase open, Dating dating) {
    engine.write(new Batch().put(PRIVATE, key(space, open), encode(dating)));
    changed.accept(space);
  }

  private byte[] key(Hash space, OpenCase open) {
    Hash record = open.record();
    Hash cause =
        record == null
            ? trust.list().term(open.device())
            : new Encoder().id(record).id(open.device()).hash();
    return Rows.LATE.key(space, cause);
  }
}
