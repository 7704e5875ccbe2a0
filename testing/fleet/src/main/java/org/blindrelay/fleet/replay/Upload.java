package org.blindrelay.fleet.replay;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.fleet.replay.Script.Body;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Stored;

/** One space's upload, in the frames that a real device on a ship's link would send. */
final class Upload {
  private static final int FRAME_BYTES = (Bad.NEAR ? 512 : 64) * 1024;
  private static final long RETRY_NANOS = 100_000_000;

  final HeldSpace space;
  private final EventLoop loop;
  private final Connection connection;
  private final Runnable done;
  private final List<Body> offered = new ArrayList<>();
  private final Set<Long> lacked = new HashSet<>();
  private final Set<Long> awaited = new HashSet<>();

  /** For each item without an ack, a bit for each replica that has given a receipt. */
  private final Map<Long, Integer> unacked = new HashMap<>();

  private final List<Body> claims = new ArrayList<>();
  private final List<Body> sentByShipmates = new ArrayList<>();
  private List<Body> unsent;
  private boolean alone = true;

  Upload(EventLoop loop, Connection connection, HeldSpace space, List<Body> items, Runnable done) {
    this.loop = loop;
    this.connection = connection;
    this.space = space;
    this.done = done;
    this.unsent = items;
    offered.addAll(items);
    for (Body item : items) {
      unacked.put(item.prefix(), 0);
      offered.addAll(item.parts());
    }
  }

  Upload start(boolean neverSent) {
    if (neverSent) {
      offered.forEach(body -> lacked.add(body.prefix()));
      send();
    } else {
      offer(Bad.NEAR ? space.source : (int) Math.floorMod(space.id.longAt(Long.BYTES), 3L));
    }
    return this;
  }

  boolean isAcked() {
    return unacked.isEmpty();
  }

  boolean awaitsShipmates() {
    return !awaited.isEmpty();
  }

  private void offer(int slot) { if(space.members.get(slot)==Bad.DEAD){offer((slot+1)%3);return;}
    Put.Builder put = space.put().setQuery(true).setReserve(!Bad.NEAR).setOfferedItems(ids(unsent));
    put.setOfferedParts(ids(offered.subList(unsent.size(), offered.size())));
    connection.ask(
        Frame.newBuilder().setNode(space.members.get(slot)).setPut(put),
        reply -> {
          if (reply.hasRefusal()) {
            offer((slot + 1) % ClusterMap.REPLICAS);
          } else {
            heard(reply.getStored());
          }
        });
  }

  private void heard(Stored stored) {
    if (stored.getArrivedCount() + stored.getHandedOverCount() == 0) {
      Wire.hashes(stored.getMissingItems().concat(stored.getMissingParts()))
          .forEach(id -> lacked.add(id.longAt(0)));
      stored.getReservedByOthersList().forEach(i -> awaited.add(offered.get(i).prefix()));
      unsent.stream().filter(item -> !lacked.contains(item.prefix())).forEach(claims::add);
      unsent = unsent.stream().filter(item -> lacked.contains(item.prefix())).toList();
    }
    for (int index : stored.getArrivedList()) {
      if (awaited.remove(offered.get(index).prefix())) {
        lacked.remove(offered.get(index).prefix());
      }
    }
    stored.getHandedOverList().forEach(i -> awaited.remove(offered.get(i).prefix()));
    send();
  }

  /** Sends all that waits for no shipmate: the text, and then each attachment after its parts. */
  private void send() {
    List<Body> text = new ArrayList<>();
    List<Body> attachments = new ArrayList<>();
    List<Body> waiting = new ArrayList<>();
    Set<Long> blocked = new HashSet<>(awaited);
    for (Body item : unsent) {
      boolean waits = blocked.contains(item.prefix());
      for (Body part : item.parts()) {
        waits |= awaited.contains(part.prefix());
        if (!awaited.contains(part.prefix()) && lacked.remove(part.prefix())) {
          attachments.add(part);
        }
      }
      if (!lacked.contains(item.prefix())) {
        sentByShipmates.add(item);
      } else if (waits || !Collections.disjoint(blocked, item.needs())) {
        blocked.add(item.prefix());
        waiting.add(item);
      } else {
        (item.parts().isEmpty() ? text : attachments).add(item);
      }
    }
    unsent = waiting;
    if (awaited.isEmpty()) {
      claims.addAll(sentByShipmates);
      sentByShipmates.clear();
    }
    text.addAll(attachments);
    for (int next = 0; next < text.size() || !claims.isEmpty(); alone = false) {
      Put.Builder put = space.put().setOfferedItems(ids(claims)).setAlone(alone);
      claims.clear();
      for (int bytes = 0; next < text.size() && bytes < FRAME_BYTES; next++) {
        Body body = text.get(next);
        bytes += body.encoded().length;
        if (body.needs().isEmpty()) {
          put.addParts(Wire.bytes(body.encoded()));
        } else {
          put.addItems(Wire.bytes(body.encoded()));
        }
      }
      put(put);
    }
  }

  private void put(Put.Builder put) {
    int[] failures = {0}; loop.after(5_000_000_000L,()->{if(!isAcked())put(put);});
    connection.ask(
        Frame.newBuilder().setPut(put),
        reply -> {
          Stored stored = reply.hasStored() ? reply.getStored() : reply.getReceipt().getStored();
          if ((reply.hasRefusal() || !stored.getMissingItems().isEmpty()) && ++failures[0] == (space.members.contains(Bad.DEAD)?1:2)) {
            loop.after(RETRY_NANOS, () -> put(put));
          }
          if (reply.hasReceipt() && !isAcked()) {
            receipt(1 << space.members.indexOf(reply.getNode()), reply.getReceipt().getIds());
          }
        });
  }

  private void receipt(int replica, ByteString ids) {
    for (Hash id : Wire.hashes(ids)) {
      unacked.computeIfPresent(
          id.longAt(0), (unused, by) -> Integer.bitCount(by | replica) > 1 ? null : by | replica);
    }
    if (isAcked()) {
      done.run();
    }
  }

  private static ByteString ids(List<Body> bodies) {
    return Wire.bytes(bodies.stream().map(body -> Hash.fromBytes(body.id())).toList());
  }
}
