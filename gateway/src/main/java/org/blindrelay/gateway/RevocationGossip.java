package org.blindrelay.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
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
 * entry, with its fellow replicas when it starts, and with any whose frames show a different list.
 * While the lists agree, nothing is sent. It runs on the gateway's loop.
 */
final class RevocationGossip {
  private static final int MAX_NODES_AT_ONCE = 64;
  private static final int MAX_SILENT_MILLIS = 5000;
  private static final int RETRY_MILLIS = 100;
  private static final int MIN_GAP_MILLIS = 250;

  /** Keeps its requests' numbers apart from others on the same links. */
  private static final long SESSION = -1;

  /** How a round of comparisons went: how many nodes replied, and how many took the list. */
  private record Count(int replied, int informed) {}

  private final int self;
  private final Loop loop;
  private final Maps maps;
  private final RevocationSync.Holder holder;
  private final BiPredicate<Integer, Frame.Builder> send;
  private final Calls calls = new Calls();
  private final List<Tour> tours = new ArrayList<>();
  private volatile boolean caughtUp;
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

  /** Whether this process has learnt what its disk may lack. May be called from any thread. */
  boolean isCaughtUp() {
    return caughtUp;
  }

  /** Asks the nodes that it shares partitions with, until one has replied. */
  void catchUp() {
    Set<Integer> fellows = new TreeSet<>();
    for (ClusterMap.Partition partition : maps.current().partitions()) {
      if (partition.members().contains(self)) {
        fellows.addAll(partition.members());
      }
    }
    List<Integer> asked = others();
    if (fellows.isEmpty()) {
      asked = asked.subList(0, Math.min(asked.size(), ClusterMap.REPLICAS));
    } else {
      asked.retainAll(fellows);
    }
    visit(
        asked,
        List.of(),
        count -> {
          caughtUp = count.replied > 0;
          if (!caughtUp) {
            loop.after(RETRY_MILLIS, this::catchUp);
          }
        });
  }

  /** Takes entries to every node that it can reach, and says whether most nodes then have them. */
  void spread(List<RevocationEntry> entries, Consumer<Boolean> done) {
    List<Integer> others = others();
    visit(others, entries, count -> done.accept(2 * (count.informed + 1) > others.size() + 1));
  }

  /** A node's frame shows that its list is another. May be called from any thread. */
  void differsAt(int node) {
    if (node != self && loop.nowMillis() >= mayCompareAt) {
      mayCompareAt = loop.nowMillis() + MIN_GAP_MILLIS;
      loop.execute(() -> visit(List.of(node), List.of(), count -> {}));
    }
  }

  /** Takes a reply, and returns whether it was for this. */
  boolean received(Frame frame) {
    if (frame.getSession() == SESSION) {
      calls.deliver(frame);
    }
    return frame.getSession() == SESSION;
  }

  void lost(int node) {
    new ArrayList<>(tours).forEach(tour -> tour.ended(node, null));
  }

  private List<Integer> others() {
    ClusterMap map = maps.current();
    IntStream all = IntStream.range(0, map.nodes().size());
    return new ArrayList<>(all.filter(node -> node != self && !map.isGone(node)).boxed().toList());
  }

  private void visit(Collection<Integer> nodes, List<RevocationEntry> news, Consumer<Count> done) {
    Tour tour = new Tour(new ArrayDeque<>(nodes), news, done);
    tours.add(tour);
    tour.advance();
  }

  /** One comparison with each of some nodes. */
  private final class Tour {
    private final Deque<Integer> waiting;
    private final List<RevocationEntry> news;
    private final Consumer<Count> done;
    private final Map<Integer, Calls.Group> running = new LinkedHashMap<>();
    private Loop.@Nullable Timer silence;
    private int replied;
    private int informed;

    Tour(Deque<Integer> waiting, List<RevocationEntry> news, Consumer<Count> done) {
      this.waiting = waiting;
      this.news = news;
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
        done.accept(new Count(replied, informed));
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
        replied += last != null ? 1 : 0;
        informed += last != null && last.hasRevocations() ? 1 : 0;
        advance();
      }
    }
  }
}
