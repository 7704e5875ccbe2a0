package org.blindrelay.replica.cold;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.host.Measure;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.store.ColdParts.PackKey;
import org.jspecify.annotations.Nullable;

/**
 * The packs that readers have lately asked for, within a budget that counts those on their way. A
 * reader that finds no room is told to ask again. It runs on the tier's loop.
 */
final class PackCache {
  /** Time for whoever asked to come back for it. */
  private static final int MIN_KEEP_MILLIS = 1000;

  private static final int MAX_KEEP_MILLIS = 30_000;

  /** So that readers who ask again and again do not each go to the buckets. */
  private static final int KEEP_FAILURE_MILLIS = 2000;

  private static final class Entry {
    final List<Runnable> waiting = new ArrayList<>();
    @Nullable Copy copy;
    long arrivedAt;
    int bytes = Pack.MAX_BYTES;
    Loop.Timer expiry = () -> {};
  }

  private final BucketPair buckets;
  private final Loop loop;
  private final NodeEvents events;
  private final Map<PackKey, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long room;

  PackCache(BucketPair buckets, Loop loop, NodeEvents events, long budget) {
    this.buckets = buckets;
    this.loop = loop;
    this.events = events;
    this.room = Math.max(budget, 2L * Pack.MAX_BYTES);
  }

  /** Gives what has come of these once all has, or the wait is over. The rest goes on loading. */
  void get(Set<PackKey> keys, long waitMillis, Consumer<Map<PackKey, Copy>> done) {
    Request request = new Request(keys.size(), done);
    request.deadline = loop.after(waitMillis, request::end);
    for (PackKey key : keys) {
      Entry entry = entries.get(key);
      if (entry == null && makeRoom()) {
        entry = load(key);
      }
      if (entry != null) {
        request.take(key, entry);
      }
    }
  }

  private static final class Request {
    private final Map<PackKey, Copy> copies = new HashMap<>();
    private final Consumer<Map<PackKey, Copy>> done;
    private final int wanted;
    Loop.Timer deadline = () -> {};
    private boolean ended;

    Request(int wanted, Consumer<Map<PackKey, Copy>> done) {
      this.wanted = wanted;
      this.done = done;
    }

    void take(PackKey key, Entry entry) {
      if (entry.copy == null) {
        entry.waiting.add(() -> take(key, entry));
      } else if (!ended) {
        copies.put(key, entry.copy);
        if (copies.size() == wanted) {
          deadline.cancel();
          end();
        }
      }
    }

    void end() {
      ended = true;
      done.accept(copies);
    }
  }

  private boolean makeRoom() {
    Iterator<Entry> leastUsed = entries.values().iterator();
    while (room < Pack.MAX_BYTES && leastUsed.hasNext()) {
      Entry entry = leastUsed.next();
      if (entry.copy != null && loop.nowMillis() - entry.arrivedAt >= MIN_KEEP_MILLIS) {
        leastUsed.remove();
        entry.expiry.cancel();
        room += entry.bytes;
      }
    }
    return room >= Pack.MAX_BYTES;
  }

  private Entry load(PackKey key) {
    Entry entry = new Entry();
    entries.put(key, entry);
    room -= entry.bytes;
    buckets.read(
        key,
        copy -> {
          Pack pack = copy.pack();
          entry.copy = copy;
          entry.arrivedAt = loop.nowMillis();
          entry.bytes = pack == null ? 0 : pack.bytes();
          room += Pack.MAX_BYTES - entry.bytes;
          events.measured(Measure.COLD_READ_BYTES, entry.bytes);
          entry.expiry =
              loop.after(
                  pack == null ? KEEP_FAILURE_MILLIS : MAX_KEEP_MILLIS,
                  () -> room += entries.remove(key, entry) ? entry.bytes : 0);
          entry.waiting.forEach(Runnable::run);
          entry.waiting.clear();
        });
    return entry;
  }
}
