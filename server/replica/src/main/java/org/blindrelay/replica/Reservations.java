package org.blindrelay.replica;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Stored;
import org.jspecify.annotations.Nullable;

/**
 * Who is uploading what, so that shipmates who hold the same items send them once. The first to
 * offer a missing object reserves it. The others hear when it has arrived, or when its holder has
 * fallen quiet and it is theirs. A holder that is only slow renews what it has reserved. It is all
 * advice: anyone may send anything, and no ack rests on it.
 */
final class Reservations {
  /** Counts reservations and waits. Past it, devices are told nothing, and send all they have. */
  private static final int MAX_ENTRIES = 1 << 17;

  /** Each arrival visits every wait. A device needs one for each frame of its offer. */
  private static final int MAX_WAITS_PER_DEVICE = 32;

  /** Less than this, such as the text ahead of some photos, shows no rate. */
  private static final int MIN_TIMED_BYTES = 16 << 10;

  private static final int CHECK_MILLIS = 500;
  private static final int FIRST_PATIENCE_MILLIS = 12_000;
  private static final int MIN_PATIENCE_MILLIS = 4000;
  private static final int MAX_PATIENCE_MILLIS = 40_000;

  private static final int TAKE_OVER_GAP_MILLIS = 30_000;

  /** Renewals count for so long after the last delivery, since a holder may never deliver. */
  private static final int MAX_RENEWED_MILLIS = 300_000;

  /** Only holders that wait for each other last so long. */
  private static final int FORGET_MILLIS = 60_000;

  private final Loop loop;
  private final Map<Hash, Crew> bySpace = new HashMap<>();

  /** One query, until it has been told of all that others had reserved. */
  private static final class Wait {
    final Consumer<Frame.Builder> reply;
    final Map<Hash, Integer> indexes = new HashMap<>();
    final Stored.Builder news = Stored.newBuilder();

    Wait(Consumer<Frame.Builder> reply) {
      this.reply = reply;
    }
  }

  private static final class Holder {
    final List<Wait> waits = new ArrayList<>();

    /** Its own items may need the ones that it waits for, so its clock starts after those. */
    long freeSince;

    long deliveredAt;
    long deliveredBytes;
    long renewedAt;
    boolean wasRefused;

    void startClock(long now) {
      renewedAt = now;
      freeSince = now;
      deliveredAt = now;
      deliveredBytes = 0;
    }

    /**
     * Allows for the largest item at the rate that it has shown, or else for a link that is shared.
     */
    boolean hasLapsed(long now, int senders) {
      long patience =
          deliveredBytes < MIN_TIMED_BYTES
              ? (long) FIRST_PATIENCE_MILLIS * senders
              : MIN_PATIENCE_MILLIS + Item.MAX_BYTES * (deliveredAt - freeSince) / deliveredBytes;
      long quiet = now - Math.max(deliveredAt, renewedAt);
      return waits.isEmpty() && quiet > Math.min(patience, MAX_PATIENCE_MILLIS);
    }
  }

  /** The devices that are uploading to one space, in order of arrival. */
  private static final class Crew {
    final Map<PublicKey, Holder> devices = new LinkedHashMap<>();
    final Map<Hash, Holder> holders = new LinkedHashMap<>();
    final Set<Hash> parts = new HashSet<>();
    long activeAt;
    long nextTakeOverAt = Long.MIN_VALUE;

    /** A part needs nothing, so whoever has reserved one is sending. */
    int senders() {
      parts.retainAll(holders.keySet());
      return Math.max(1, (int) parts.stream().map(holders::get).distinct().count());
    }
  }

  private int entries;

  Reservations(Loop loop) {
    this.loop = loop;
  }

  /** Reserves what is missing of an offer, and returns the indexes that others have reserved. */
  List<Integer> reserve(
      Hash space,
      PublicKey device,
      Put offer,
      Predicate<Hash> isMissing,
      Consumer<Frame.Builder> reply) {
    List<Hash> parts = Wire.hashes(offer.getOfferedParts());
    List<Hash> offered = new ArrayList<>(Wire.hashes(offer.getOfferedItems()));
    offered.addAll(parts);
    if (entries + offered.size() > MAX_ENTRIES || offered.stream().noneMatch(isMissing)) {
      return List.of();
    }
    Crew crew = bySpace.computeIfAbsent(space, this::newCrew);
    crew.activeAt = loop.nowMillis();
    Holder asker = crew.devices.computeIfAbsent(device, unused -> new Holder());
    if (asker.waits.size() == MAX_WAITS_PER_DEVICE) {
      return List.of();
    }
    asker.startClock(crew.activeAt);
    asker.wasRefused = false;
    parts.stream().filter(isMissing).forEach(crew.parts::add);
    Wait wait = new Wait(reply);
    for (int index = 0; index < offered.size(); index++) {
      Hash id = offered.get(index);
      if (isMissing.test(id)) {
        Holder holder = crew.holders.putIfAbsent(id, asker);
        if (holder == null || (!holder.equals(asker) && wait.indexes.put(id, index) == null)) {
          entries++;
        }
      }
    }
    if (!wait.indexes.isEmpty()) {
      asker.waits.add(wait);
    }
    return wait.indexes.values().stream().sorted().toList();
  }

  /** The device is slow, but still means to send what it has reserved. */
  void renew(Hash space, PublicKey device) {
    Holder holder = holder(space, device);
    long now = loop.nowMillis();
    if (holder != null && !holder.wasRefused && now - holder.deliveredAt < MAX_RENEWED_MILLIS) {
      holder.renewedAt = now;
      Crew crew = requireNonNull(bySpace.get(space));
      if (holder.waits.isEmpty() && crew.holders.containsValue(holder)) {
        crew.activeAt = now;
      }
    }
  }

  /** What the device sends is not taken, so its renewals count no longer. */
  void refused(Hash space, PublicKey device) {
    Holder holder = holder(space, device);
    if (holder != null) {
      holder.wasRefused = true;
    }
  }

  /**
   * Gives a device all that it waits for, without telling it. Those on one link may all ask at
   * once, so only the first gets it.
   */
  void takeOver(Hash space, PublicKey device) {
    Holder asker = holder(space, device);
    Crew crew = bySpace.get(space);
    long now = loop.nowMillis();
    if (asker != null && crew != null && !asker.waits.isEmpty() && now >= crew.nextTakeOverAt) {
      crew.nextTakeOverAt = now + TAKE_OVER_GAP_MILLIS;
      crew.activeAt = now;
      for (Wait wait : asker.waits) {
        wait.indexes.keySet().forEach(id -> crew.holders.replace(id, asker));
        entries -= wait.indexes.size();
      }
      asker.waits.clear();
      asker.startClock(now);
    }
  }

  /** Whether the device has yet to be told of something that others have reserved. */
  boolean isWaiting(Hash space, PublicKey device) {
    Holder holder = holder(space, device);
    return holder != null && !holder.waits.isEmpty();
  }

  private @Nullable Holder holder(Hash space, PublicKey device) {
    Crew crew = bySpace.get(space);
    return crew == null ? null : crew.devices.get(device);
  }

  private Crew newCrew(Hash space) {
    loop.after(CHECK_MILLIS, () -> check(space));
    return new Crew();
  }

  /** An object has been stored. {@link #tell} passes that on. */
  void arrived(Hash space, Hash id, int bytes) {
    Crew crew = bySpace.get(space);
    Holder holder = crew == null ? null : crew.holders.remove(id);
    if (crew != null && holder != null) {
      entries--;
      crew.activeAt = loop.nowMillis();
      holder.deliveredAt = crew.activeAt;
      holder.deliveredBytes += bytes;
      crew.devices.values().forEach(each -> endWaits(each, id, Stored.Builder::addArrived));
    }
  }

  private boolean endWaits(Holder device, Hash id, ObjIntConsumer<Stored.Builder> how) {
    boolean any = false;
    for (Wait wait : device.waits) {
      Integer index = wait.indexes.remove(id);
      if (index != null) {
        entries--;
        how.accept(wait.news, index);
        any = true;
      }
    }
    return any;
  }

  /** Sends each waiting device its news of a space. */
  void tell(Hash space) {
    Crew crew = bySpace.get(space);
    for (Holder device : crew == null ? List.<Holder>of() : crew.devices.values()) {
      for (Wait wait : device.waits) {
        if (wait.news.getArrivedCount() + wait.news.getHandedOverCount() > 0) {
          wait.reply.accept(Frame.newBuilder().setStored(wait.news.build()));
          wait.news.clear();
        }
      }
      if (device.waits.removeIf(wait -> wait.indexes.isEmpty())) {
        device.startClock(loop.nowMillis());
      }
    }
  }

  private void check(Hash space) {
    Crew crew = requireNonNull(bySpace.get(space));
    long now = loop.nowMillis();
    int senders = crew.senders();
    Predicate<Holder> lapsed = device -> device.hasLapsed(now, senders);
    if (crew.devices.values().removeIf(lapsed)) {
      crew.holders
          .entrySet()
          .removeIf(held -> lapsed.test(held.getValue()) && !handOver(crew, held));
      tell(space);
    }
    if (crew.holders.isEmpty() || now - crew.activeAt > FORGET_MILLIS) {
      bySpace.remove(space);
      entries -= crew.holders.size();
      crew.devices
          .values()
          .forEach(each -> each.waits.forEach(wait -> entries -= wait.indexes.size()));
    } else {
      loop.after(CHECK_MILLIS, () -> check(space));
    }
  }

  /** Gives a reservation to the first device that waits for it, or returns false to end it. */
  private boolean handOver(Crew crew, Map.Entry<Hash, Holder> held) {
    for (Holder device : crew.devices.values()) {
      if (endWaits(device, held.getKey(), Stored.Builder::addHandedOver)) {
        held.setValue(device);
        crew.activeAt = loop.nowMillis();
        return true;
      }
    }
    entries--;
    return false;
  }
}
