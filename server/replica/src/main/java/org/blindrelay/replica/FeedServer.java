package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Feed;
import org.blindrelay.wire.Follow;
import org.blindrelay.wire.Frame;

/**
 * Tells peers which of the partition's spaces have grown, so that catching up costs what was
 * missed.
 *
 * <p>A position in the feed means something only with the process that numbered it. Each process
 * records where its predecessor's numbering ended on this disk. A position beyond that, or from an
 * unknown process, comes from a history that this disk has lost, and reads the feed from its start.
 */
final class FeedServer {
  /** A quiet partition answers this often, which is how followers know that it is still there. */
  static final int MAX_HOLD_MILLIS = 5000;

  /** Gathers writes into one reply. By then the gateway's own copies have mostly landed. */
  private static final int GATHER_MILLIS = 1000;

  private static final int MAX_ENTRIES = 512;
  private static final int TAIL_IDS = 24;
  private static final int MAX_REMEMBERED_PROCESSES = 16;
  private static final String PROCESSES = "processes";

  private record Held(Follow follow, Consumer<Frame.Builder> reply, Loop.Timer timer) {}

  private final Store store;
  private final Loop loop;
  private final long process;
  private final Map<Long, Long> ends = new LinkedHashMap<>();
  private final Map<Integer, Held> held = new TreeMap<>();
  private boolean gathering;

  FeedServer(Store store, Loop loop, long process) {
    this.store = store;
    this.loop = loop;
    this.process = process;
    byte[] saved = store.meta(PROCESSES);
    if (saved != null) {
      Decoder in = new Decoder(saved);
      long predecessor = in.varint();
      ends.put(predecessor, store.feedEnd());
      while (in.remaining() > 0 && ends.size() < MAX_REMEMBERED_PROCESSES) {
        ends.put(in.varint(), in.varint());
      }
    }
    Encoder out = new Encoder().varint(process);
    ends.forEach((earlier, end) -> out.varint(earlier).varint(end));
    store.engine().write(store.putMeta(new Batch(), PROCESSES, out.toBytes()));
  }

  void follow(int slot, Follow follow, Consumer<Frame.Builder> reply) {
    if (follow.getNoEntries()) {
      reply.accept(Frame.newBuilder().setFeed(Feed.getDefaultInstance()));
    } else if (follow.getWait()) {
      answerHeld(slot);
      held.put(slot, new Held(follow, reply, onNextBeat(MAX_HOLD_MILLIS, () -> answerHeld(slot))));
      if (position(follow) < store.feedEnd()) {
        grew();
      }
    } else {
      answer(follow, reply);
    }
  }

  void stop() {
    held.values().forEach(one -> one.timer.cancel());
    held.clear();
  }

  void grew() {
    if (!gathering && !held.isEmpty()) {
      gathering = true;
      onNextBeat(
          GATHER_MILLIS,
          () -> {
            gathering = false;
            new ArrayList<>(held.keySet()).forEach(this::answerHeld);
          });
    }
  }

  /** All partitions keep the same beat, so that their frames share wake-ups and system calls. */
  private Loop.Timer onNextBeat(int periodMillis, Runnable task) {
    return loop.after(periodMillis - Math.floorMod(loop.nowMillis(), periodMillis), task);
  }

  private void answerHeld(int slot) {
    Held one = held.remove(slot);
    if (one != null) {
      one.timer.cancel();
      answer(one.follow, one.reply);
    }
  }

  void answer(Follow follow, Consumer<Frame.Builder> reply) {
    List<Store.FeedEntry> entries = store.feed(position(follow), MAX_ENTRIES);
    Feed.Builder feed = Feed.newBuilder().setMore(entries.size() == MAX_ENTRIES);
    feed.setPosition(feed.getMore() ? entries.get(MAX_ENTRIES - 1).position() : store.feedEnd());
    for (Store.FeedEntry entry : entries) {
      feed.addEntries(describe(store.space(entry.space())));
    }
    reply.accept(Frame.newBuilder().setFeed(feed));
  }

  private static Feed.Entry.Builder describe(SpaceStore space) {
    List<Hash> tail = new ArrayList<>();
    long from = Math.max(0, space.end().position() - TAIL_IDS);
    space.log(from, TAIL_IDS).forEach(entry -> tail.add(entry.id()));
    return Feed.Entry.newBuilder()
        .setSpace(Wire.bytes(space.id()))
        .setEnd(Wire.place(space.end()))
        .setTail(Wire.bytes(tail));
  }

  private long position(Follow follow) {
    long end =
        follow.getProcess() == process
            ? store.feedEnd()
            : ends.getOrDefault(follow.getProcess(), 0L);
    return follow.getPosition() >= 0 && follow.getPosition() <= end ? follow.getPosition() : 0;
  }
}
