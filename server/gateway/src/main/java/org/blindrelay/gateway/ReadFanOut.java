package org.blindrelay.gateway;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Read;

/**
 * Which nodes get which of a Read's asks. A read that wants just a quorum goes to two replicas of
 * each space, on few nodes, and the third is kept in reserve. This only saves work: the device
 * counts the quorum itself.
 */
final class ReadFanOut {
  private static final int QUORUM = 2;

  /** A replica whose cursor is this much older than two others' would have a long answer. */
  private static final int STALE_ENTRIES = 64;

  /** Half of what one answer can list. */
  private static final int NEGLECTED_ENTRIES = 1024;

  private static final class Question {
    final Ask ask;
    final List<Integer> members;
    final int needed;
    final BitSet asked = new BitSet();
    final BitSet answered = new BitSet();

    Question(Ask ask, List<Integer> members, int needed) {
      this.needed = needed;
      this.ask = ask;
      this.members = members;
    }

    boolean isOpen() {
      return answered.cardinality() < needed && asked.cardinality() < members.size();
    }

    boolean awaits(int node) {
      int slot = members.indexOf(node);
      return slot >= 0 && asked.get(slot) && !answered.get(slot);
    }

    long position(int slot) {
      return slot >= 0 && slot < ask.getPlacesCount() ? ask.getPlaces(slot).getPosition() : 0;
    }

    /**
     * Whether to ask a replica just so that the device gets a newer cursor there. With none it
     * would have to compare trees when it needs that replica, which is in a failure or a storm.
     */
    boolean isNeglected(int slot) {
      return needed == QUORUM
          && slot < ask.getPlacesCount()
          && !ask.getPlaces(slot).getHash().isEmpty()
          && (position(slot) == 0
              || position(ask.getSource()) - NEGLECTED_ENTRIES > position(slot));
    }

    /**
     * Whether a replica whose short log the device has never read takes the second's place. Asked
     * as well, a slower one would answer too late in every sync.
     */
    boolean standsIn(int third, int second) {
      return isNeglected(third) && position(third) == 0 && position(second) > 0;
    }

    boolean isStale(int slot) {
      int fresher = 0;
      for (int other = 0; other < members.size(); other++) {
        fresher += position(other) - STALE_ENTRIES > position(slot) ? 1 : 0;
      }
      return fresher >= QUORUM;
    }
  }

  private final Frame request;
  private final List<Question> questions = new ArrayList<>();

  /** Throws {@code Refused} if the read was made by a map that places a space differently. */
  ReadFanOut(ClusterMap map, Frame request) {
    this.request = request;
    List<Ask> asks = request.getRead().getAsksList();
    check(asks.size() <= Wire.MAX_ASKS, "a read names more than 256 spaces");
    int needed = request.getRead().getNonce().isEmpty() ? 1 : QUORUM;
    for (Ask ask : asks) {
      Ask numbered = ask.toBuilder().setIndex(questions.size()).build();
      questions.add(
          new Question(numbered, Routes.members(map, ask.getSpace(), ask.getEpoch()), needed));
    }
  }

  Read read() {
    return request.getRead();
  }

  /** The first frame for each node. During a move, all four members are asked. */
  Map<Integer, Frame> start(int self, IntPredicate spared) {
    Set<Integer> used = new HashSet<>(List.of(self));
    Map<Integer, Read.Builder> reads = new TreeMap<>();
    for (Question question : questions) {
      if (question.ask.getSource() < question.members.size()) {
        used.add(question.members.get(Math.max(0, question.ask.getSource())));
      }
    }
    for (Question question : questions) {
      List<Integer> slots = new ArrayList<>();
      for (int slot = 0; slot < question.members.size(); slot++) {
        slots.add(slot);
      }
      boolean few = read().getQuorumOnly() && slots.size() == ClusterMap.REPLICAS;
      if (few) {
        slots.sort(preference(question, used, spared));
        if (question.standsIn(slots.get(2), slots.get(1))
            && !spared.test(question.members.get(slots.get(2)))) {
          Collections.swap(slots, 1, 2);
        }
        slots
            .subList(question.needed, slots.size())
            .removeIf(
                slot -> !question.isNeglected(slot) || spared.test(question.members.get(slot)));
      }
      for (int slot : slots) {
        used.add(question.members.get(slot));
        add(reads, question, slot, !few || slot == slots.get(0));
      }
    }
    return frames(reads);
  }

  /** Ties go by the device, so that it keeps to the same replicas and the fleet to none. */
  private Comparator<Integer> preference(
      Question question, Set<Integer> used, IntPredicate spared) {
    int turn = request.getDevice().byteAt(0) & 0xff;
    int[] ranks = new int[ClusterMap.REPLICAS];
    for (int slot = 0; slot < ranks.length; slot++) {
      int node = question.members.get(slot);
      int drawbacks =
          (spared.test(node) ? 16 : 0)
              + (slot != question.ask.getSource() ? 8 : 0)
              + (question.ask.hasReserve() && slot == question.ask.getReserve() ? 4 : 0)
              + (question.isStale(slot) ? 2 : 0)
              + (used.contains(node) ? 0 : 1);
      ranks[slot] = drawbacks * ranks.length + (slot + turn) % ranks.length;
    }
    return (one, other) -> Integer.compare(ranks[one], ranks[other]);
  }

  /** What to send because a node has refused these asks or, given none, all. */
  Map<Integer, Frame> refused(int node, List<Integer> refused) {
    return widen(
        one -> one.awaits(node) && (refused.isEmpty() || refused.contains(one.ask.getIndex())));
  }

  void answered(int node, List<Integer> indexes) {
    for (int index : indexes) {
      if (index >= 0 && index < questions.size() && questions.get(index).awaits(node)) {
        questions.get(index).answered.set(questions.get(index).members.indexOf(node));
      }
    }
  }

  /** What to send because a node is unreachable. */
  Map<Integer, Frame> lost(int node) {
    return widen(one -> one.awaits(node));
  }

  /** What to send because answers are late. */
  Map<Integer, Frame> late() {
    return widen(one -> true);
  }

  /** Whether some replica in reserve may yet be needed. */
  boolean isOpen() {
    for (Question question : questions) {
      if (question.isOpen()) {
        return true;
      }
    }
    return false;
  }

  private Map<Integer, Frame> widen(Predicate<Question> which) {
    Map<Integer, Read.Builder> reads = new TreeMap<>();
    for (Question question : questions) {
      if (question.isOpen() && which.test(question)) {
        add(reads, question, question.asked.nextClearBit(0), true);
      }
    }
    return frames(reads);
  }

  private void add(Map<Integer, Read.Builder> reads, Question question, int slot, boolean pushes) {
    question.asked.set(slot);
    Ask.Builder ask = question.ask.toBuilder();
    if (!pushes && read().getWatch()) {
      ask.setUnwatched(true);
    }
    if (slot != ask.getSource()) {
      ask.clearStreamBytes(); // It would not stream, so no room is to be kept for that.
    }
    reads
        .computeIfAbsent(question.members.get(slot), unused -> read().toBuilder().clearAsks())
        .addAsks(ask);
  }

  private Map<Integer, Frame> frames(Map<Integer, Read.Builder> reads) {
    Map<Integer, Frame> frames = new TreeMap<>();
    reads.forEach((node, read) -> frames.put(node, request.toBuilder().setRead(read).build()));
    return frames;
  }
}
