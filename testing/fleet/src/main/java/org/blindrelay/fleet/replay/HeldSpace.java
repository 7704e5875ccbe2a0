package org.blindrelay.fleet.replay;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Put;
import org.jspecify.annotations.Nullable;

/** All that a replayed device keeps of a space: its cursors, and the starts of its items' ids. */
final class HeldSpace {
  private static final int EVERY_REPLICA = (1 << ClusterMap.REPLICAS) - 1;

  final Script.Space script;
  final Hash id;
  final ByteString wireId;
  final List<Integer> members;
  final Cursor[] cursors;

  /** The replica to take bodies from. */
  final int source;

  /** The last item that came without receipts. */
  @Nullable Hash unproved;

  @Nullable Hash lastBundle;
  private final Map<Long, Integer> listedBy;
  private final long epoch;

  HeldSpace(Script.Space script, ClusterMap map, int gateway) {
    this.script = script;
    this.id = Hash.fromBytes(script.id());
    this.wireId = Wire.bytes(script.id());
    this.members = map.partitionOf(id).members();
    this.epoch = map.partitionOf(id).epoch();
    this.cursors = script.places().stream().map(Script.Place::cursor).toArray(Cursor[]::new);
    this.listedBy = new HashMap<>(script.listedBy());
    listedBy.values().removeIf(bits -> bits == EVERY_REPLICA);
    int furthest = gateway % cursors.length;
    for (int slot = 0; slot < cursors.length; slot++) {
      furthest = cursors[slot].position() > cursors[furthest].position() ? slot : furthest;
    }
    this.source = members.contains(gateway) ? members.indexOf(gateway) : members.get(furthest)==Bad.DEAD?(furthest+1)%3:furthest;
    byte[] last = script.rights() == null ? null : script.rights().lastBundle();
    this.lastBundle = last == null ? null : Hash.fromBytes(last);
  }

  boolean holds(Hash item) {
    return listedBy.containsKey(item.longAt(0));
  }

  void add(Hash item) {
    listedBy.putIfAbsent(item.longAt(0), 0);
  }

  void listed(Hash item, int slot) {
    listedBy.merge(item.longAt(0), 1 << slot, (one, other) -> one | other);
  }

  /** Starts an ask for a replica's stream, without what the device has gained since its cursor. */
  Ask.Builder stream(int slot, int bytes) {
    List<Long> held = new ArrayList<>(listedBy.keySet());
    held.removeIf(prefix -> (listedBy.getOrDefault(prefix, 0) & 1 << slot) != 0);
    return ask().addAllHeld(held).setStreamBytes(bytes).setWithAttachments(true);
  }

  Ask.Builder ask() {
    return Ask.newBuilder().setSpace(wireId);
  }

  /** Completes an ask for a Read. */
  Ask.Builder atAllReplicas(Ask.Builder ask, int from) {
    for (Cursor cursor : cursors) {
      ask.addPlaces(Wire.place(cursor));
    }
    return ask.setEpoch(epoch).setSource(from);
  }

  Put.Builder put() {
    return Put.newBuilder().setSpace(wireId).setEpoch(epoch).setWithContext(true);
  }
}
