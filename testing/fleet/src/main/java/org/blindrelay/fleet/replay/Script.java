package org.blindrelay.fleet.replay;

import static java.util.Objects.requireNonNull;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.ReadMark;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;
import org.jspecify.annotations.Nullable;

/**
 * What one real device would bring to port.
 *
 * @param spaces its home space, its shared spaces, and its inbox
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Script(int number, byte[] seed, byte[] credential, int gateway, List<Script.Space> spaces)
    implements Serializable {
  /** An item or a part. Needs are given by the first eight bytes of their ids. */
  record Body(byte[] id, byte[] encoded, List<Long> needs, List<Body> parts)
      implements Serializable {
    long prefix() {
      return Hash.fromBytes(id).longAt(0);
    }
  }

  /**
   * One space, as the device holds it.
   *
   * @param listedBy for each item that it holds, a bit for each replica that has listed it
   * @param neverSent whether nobody else can have any of the outbox
   */
  record Space(
      byte[] id,
      List<Place> places,
      Map<Long, Integer> listedBy,
      List<Body> outbox,
      boolean neverSent,
      @Nullable Rights rights)
      implements Serializable {}

  /** A cursor at one replica. */
  record Place(long position, byte[] hash) implements Serializable {
    static Place of(ReadMark mark) {
      return new Place(mark.cursor().position(), mark.cursor().hash().toBytes());
    }

    Cursor cursor() {
      return new Cursor(position, Hash.fromBytes(hash));
    }
  }

  /** What a new change names. */
  record Rights(byte[] grant, byte[] epoch, byte @Nullable [] lastBundle) implements Serializable {}

  /**
   * Seals the device's changes, and reads its store.
   *
   * @param bodies shared between devices, since shipmates bring the same ones
   */
  static Script of(int number, SyncHost host, List<Hash> follows, Map<Hash, Body> bodies) {
    List<Hash> ids = new ArrayList<>(follows);
    ids.add(Notice.inboxOf(host.signer().publicKey()));
    List<Space> spaces = ids.stream().map(id -> space(host, id, bodies)).toList();
    List<Integer> replicas = host.map().partitionOf(ids.get(0)).members();
    List<Integer> shuffled = new ArrayList<>(replicas);
    Collections.rotate(shuffled, number);
    Comparator<Integer> byCursor =
        Comparator.comparing(node -> spaces.get(0).places.get(replicas.indexOf(node)).position > 0);
    int gateway = Collections.max(shuffled, byCursor.thenComparing(n -> held(host.map(), ids, n)));
    return new Script(number, host.signer().exportSeed(), host.credential(), gateway, spaces);
  }

  private static long held(ClusterMap map, List<Hash> spaces, int node) {
    return spaces.stream().filter(id -> map.partitionOf(id).members().contains(node)).count();
  }

  private static Space space(SyncHost host, Hash id, Map<Hash, Body> bodies) {
    VerifiedStore verified = host.verifiedStore();
    SpaceStore store = verified.store().space(id);
    long sealedBefore = store.end().position();
    host.seal(id::equals);
    List<ReadMark> marks = new ArrayList<>();
    for (int node : host.map().partitionOf(id).members()) {
      Pull.Target target = new Pull.Target(id, host.map().nodes().get(node).key(), null);
      ReadMark mark = target.mark(verified.store());
      marks.add(mark == null ? ReadMark.start() : mark);
    }
    Map<Long, Integer> listedBy = new HashMap<>();
    List<Body> outbox = new ArrayList<>();
    boolean neverSent = true;
    for (LogEntry entry : store.log(0, Integer.MAX_VALUE)) {
      int bits = 0;
      for (int slot = 0; slot < marks.size(); slot++) {
        bits |= marks.get(slot).listed().contains(entry.position()) ? 1 << slot : 0;
      }
      listedBy.put(entry.id().longAt(0), bits);
      if (bits == 0 && host.outbox().contains(id, entry.id())) {
        Item item = requireNonNull(verified.item(id, entry.position()));
        outbox.add(bodies.computeIfAbsent(item.id(), unused -> body(verified, item)));
        neverSent &= entry.position() > sealedBefore;
      }
    }
    List<Place> places = marks.stream().map(Place::of).toList();
    return new Space(id.toBytes(), places, listedBy, outbox, neverSent, rights(host, store));
  }

  private static Body body(VerifiedStore verified, Item item) {
    List<Body> parts = new ArrayList<>();
    for (Hash part : verified.reachableParts(item)) {
      byte[] encoded = requireNonNull(verified.store().space(item.space()).part(part));
      parts.add(new Body(part.toBytes(), encoded, List.of(), List.of()));
    }
    List<Long> needs = item.needs().stream().map(need -> need.longAt(0)).toList();
    return new Body(item.id().toBytes(), item.encoded(), needs, parts);
  }

  private static @Nullable Rights rights(SyncHost host, SpaceStore store) {
    VerifiedStore verified = host.verifiedStore();
    for (long position = store.end().position(); position > 0; position--) {
      if (verified.item(store.id(), position) instanceof Bundle bundle) {
        Hash grant =
            verified.access(store.id()).rights().allGrants(host.signer().publicKey()).get(0).id();
        Hash last = host.lastOwnBundle(store.id());
        return new Rights(
            grant.toBytes(),
            bundle.context().epoch().toBytes(),
            last == null ? null : last.toBytes());
      }
    }
    return null;
  }
}
