package org.blindrelay.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.host.Maps;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.RevocationSync;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Compares this node's revocation list with other nodes': with all of them when a device brings an
 * entry, with a few for its {@link RevocationLease}, and with any whose frames show a different
 * list. It runs on the gateway's loop.
 */
final class RevocationGossip {
  private static final int MAX_NODES_AT_ONCE = 64;
  private static final int MAX_SILENT_MILLIS = 5000;
  private static final int RETRY_MILLIS = 100;
  private static final int MIN_GAP_MILLIS = 250;

  /** Keeps its requests' numbers apart from others on the same links. */
  private static final long SESSION = -1;

  /** How a round of comparisons went: each node's last reply, and when the last of all came. */
  private record Replies(Map<Integer, Frame> last, long at) {}

  private final int self;
  private final Loop loop;
  private final Maps maps;
  private final RevocationSync.Holder holder;
  private final BiPredicate<Integer, Frame.Builder> send;
  private final Calls calls = new Calls();
  private final List<Tour> tours = new ArrayList<>();

  private volatile long mayCompareAt = Long.MIN_VALUE;

  /** {@code send} says whether the node seems to be there. */
  RevocationGossip(
      int self,
      Loop loop,
      Maps maps,
      RevocationSync.Holder holder,
      BiPredicate<Integer, Frame.Builder> send) {
    this.self = self;
    this.loop = loop;
    this.maps = maps;
    this.holder = holder;
    this.send = send;
  }

  /** {@code done} gets the node's last reply, or null if it is out of reach. */
  void compare(int node, Consumer<@Nullable Frame> done) {
    visit(List.of(node), List.of(), replies -> done.accept(replies.last.get(node)));
  }

  /**
   * Takes entries to every node that it can reach, and says whether enough have them. If so, it
   * first waits until any others have stopped serving without them.
   */
  void spread(List<RevocationEntry> entries, Consumer<Boolean> done) {
    visit(others(), entries, replies -> awaitTheRest(replies, done));
  }

  /** Passes on the last reply of each node that is in reach, as it comes. */
  void askAll(BiConsumer<Integer, Frame> each, Runnable done) {
    visit(others(), List.of(), each, replies -> done.run());
  }

  private void awaitTheRest(Replies replies, Consumer<Boolean> done) {
    ClusterMap map = maps.current();
    Set<Integer> informed = new HashSet<>(replies.last.keySet());
    informed.retainAll(others());
    replies.last.forEach(
        (node, last) -> {
          if (!last.hasRevocations() || last.getMapVersion() > map.version()) {
            informed.remove(node);
          }
        });
    informed.add(self);
    int nodes = others().size() + 1;
    if (informed.size() == nodes) {
      done.accept(true);
    } else if (2 * informed.size() > nodes && RevocationLease.meetEveryLease(map, informed)) {
      long left = replies.at + RevocationLease.OUTLASTED_MILLIS - loop.nowMillis();
      loop.after(Math.max(0, left), () -> done.accept(true));
    } else {
      done.accept(false);
    }
  }

  /** A node's frame shows that its list is another. May be called from any thread. */
  void differsAt(int node) {
    if (node != self && loop.nowMillis() >= mayCompareAt) {
      mayCompareAt = loop.nowMillis() + MIN_GAP_MILLIS;
      loop.execute(() -> visit(List.of(node), List.of(), replies -> {}));
    }
  }

  void received(Frame frame) {
    if (frame.getSession() == SESSION) {
      calls.deliver(frame);
    }
  }

  void lost(int node) {
    new ArrayList<>(tours).forEach(tour -> tour.ended(node, null));
  }

  private List<Integer> others() {
    ClusterMap map = maps.current();
    IntStream all = IntStream.range(0, map.nodes().size());
    return new ArrayList<>(all.filter(node -> node != self && !map.isGone(node)).boxed().toList());
  }

  private void visit(
      Collection<Integer> nodes, List<RevocationEntry> news, Consumer<Replies> done) {
    visit(nodes, news, (node, last) -> {}, done);
  }

  private void visit(
      Collection<Integer> nodes,
      List<RevocationEntry> news,
      BiConsumer<Integer, Frame> each,
      Consumer<Replies> done) {
    Tour tour = new Tour(new ArrayDeque<>(nodes), news, each, done);
    tours.add(tour);
    tour.advance();
  }

  /** One comparison with each of some nodes. */
  private final class Tour {
    private final Deque<Integer> waiting;
    private final List<RevocationEntry> news;
    private final BiConsumer<Integer, Frame> each;
    private final Consumer<Replies> done;
    private final Map<Integer, Calls.Group> running = new LinkedHashMap<>();
    private Loop.@Nullable Timer silence;
    private final Map<Integer, Frame> replied = new LinkedHashMap<>();
    private long repliedAt = loop.nowMillis();

    Tour(
        Deque<Integer> waiting,
        List<RevocationEntry> news,
        BiConsumer<Integer, Frame> each,
        Consumer<Replies> done) {
      this.waiting = waiting;
      this.news = news;
      this.each = each;
      this.done = done;
    }

    void advance() {
      while (running.size() < MAX_NODES_AT_ONCE && !waiting.isEmpty()) {
        int node = waiting.remove();
        Calls.Group group = calls.group(frame -> ask(node, frame));
        running.put(node, group);
        new RevocationSync(
                holder,
                (request, replies) -> group.ask(request, reply -> heard(node, reply, replies)),
                last -> ended(node, last))
            .start(news);
      }
      expectReply();
      if (running.isEmpty()) {
        tours.remove(this);
        done.accept(new Replies(replied, repliedAt));
      }
    }

    private void ask(int node, Frame.Builder request) {
      if (!send.test(node, request.setSession(SESSION))) {
        loop.after(RETRY_MILLIS, () -> ended(node, null)); // It may be back.
      }
    }

    private void heard(int node, Frame reply, Consumer<Frame> replies) {
      expectReply();
      try {
        replies.accept(reply);
      } catch (FormatException e) {
        ended(node, null);
      }
    }

    private void expectReply() {
      if (silence != null) {
        silence.cancel();
      }
      if (!running.isEmpty()) {
        silence =
            loop.after(
                MAX_SILENT_MILLIS,
                () -> new ArrayList<>(running.keySet()).forEach(node -> ended(node, null)));
      }
    }

    void ended(int node, @Nullable Frame last) {
      Calls.Group group = running.remove(node);
      if (group != null) {
        group.forget();
        if (last != null) {
          replied.put(node, last);
          repliedAt = loop.nowMillis();
          each.accept(node, last);
        }
        advance();
      }
    }
  }
}
