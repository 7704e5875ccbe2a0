package org.blindrelay.simulation.model;

import static org.blindrelay.simulation.model.FenceState.NAMES;
import static org.blindrelay.simulation.model.FenceState.NOBODY;
import static org.blindrelay.simulation.model.FenceState.SLOTS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.blindrelay.simulation.model.FenceState.Run;
import org.blindrelay.simulation.model.FenceState.Version;

/**
 * Searches every order of events in one partition with one item, for a read that begins after the
 * item's ack and misses it. The map may fence any replica and lift the fence at any time, and each
 * process learns of it late or never. One disk at a time may be old, and a twin counts as that disk
 * for as long as it runs. Receipts outlive their signers. There are no leases and no moves.
 */
final class FenceModel {
  /** A part of the rule, or of its assumptions, to leave out. */
  enum Flaw {
    NONE,
    FENCED_VOTES_COUNT,
    IN_SYNC_WITHOUT_COPYING,
    IN_SYNC_WITH_AN_UNFENCED_PEER,
    IN_SYNC_WITH_A_REPLACED_PEER,
    STARTER_IGNORES_THE_FENCE,
    NO_REGISTRATION,
    REGISTERED_AFTER_THE_LIFT,
    REGISTRATIONS_NOT_MERGED,
    OLD_DISK_BESIDE_A_TWIN
  }

  /** {@code soloStarts} counts the steps in which a process began to vote with one peer's help. */
  record Result(boolean wrongAnswer, int states, long soloStarts) {}

  private enum Disk {
    INTACT,
    WITHOUT_THE_ITEM,
    AS_AT_FIRST
  }

  private final Flaw flaw;
  private final int maxRestarts;
  private final int maxFences;
  private final boolean twins;
  private final LongSet seen = new LongSet();
  private final Deque<FenceState> open = new ArrayDeque<>();
  private boolean wrongAnswer;
  private long soloStarts;

  FenceModel(Flaw flaw, int maxRestarts, int maxFences, boolean twins) {
    this.flaw = flaw;
    this.maxRestarts = maxRestarts;
    this.maxFences = maxFences;
    this.twins = twins;
  }

  /** For searches too long for a test. Takes the constructor's arguments. */
  public static void main(String[] args) {
    int restarts = Integer.parseInt(args[1]);
    int fences = Integer.parseInt(args[2]);
    boolean twins = Boolean.parseBoolean(args[3]);
    System.out.println(new FenceModel(Flaw.valueOf(args[0]), restarts, fences, twins).search());
  }

  Result search() {
    open.push(FenceState.first());
    while (!open.isEmpty() && !wrongAnswer) {
      FenceState state = open.pop();
      changeMap(state);
      for (int index = 0; index < state.processes.size(); index++) {
        act(state, index);
        fail(state, index);
      }
    }
    return new Result(wrongAnswer, seen.size(), soloStarts);
  }

  private void changeMap(FenceState state) {
    List<Integer> registered = state.newest().registered();
    if (state.newest().fenced() != NOBODY) {
      step(state, next -> next.decide(new Version(NOBODY, 0, registered)));
    } else if (state.fences < maxFences) {
      // The slots are alike, so the first fence need only be tried on one of them.
      for (int slot = 0; slot < (state.fences == 0 ? 1 : SLOTS); slot++) {
        Version fenced = new Version(slot, state.maps.size(), registered);
        step(
            state,
            next -> {
              next.fences++;
              next.decide(fenced);
            });
      }
    }
  }

  private void act(FenceState state, int index) {
    Run process = state.processes.get(index);
    for (int version = process.version + 1; version < state.maps.size(); version++) {
      int learnt = version;
      step(state, index, (next, own) -> learn(next, own, learnt));
    }
    for (int partner = 0; partner < SLOTS; partner++) {
      sign(state, index, partner);
    }
    for (Run peer : state.processes) {
      if (peer.slot != process.slot && peer.slot != process.without) {
        step(state, index, (next, own) -> hear(next, own, peer));
        if (process.voting ? canLevel(state, process, peer) : process.echoed == peersOf(process)) {
          step(state, index, (next, own) -> copy(next, own, peer));
        }
        if (!process.voting && process.without == NOBODY && peer.inSync != 0) {
          step(state, index, (next, own) -> doWithout(own, SLOTS - own.slot - peer.slot));
        }
      }
    }
    if (process.without != NOBODY) {
      step(state, index, (next, own) -> doWithout(own, NOBODY));
    }
    if (!process.voting && process.copied == peersOf(process)) {
      finishStart(state, index);
    }
  }

  private static void doWithout(Run own, int slot) {
    own.without = slot;
    own.forgetProgress();
  }

  private static int peersOf(Run process) {
    int all = (1 << SLOTS) - 1 - (1 << process.slot);
    return process.without == NOBODY ? all : all - (1 << process.without);
  }

  private void learn(FenceState state, Run own, int version) {
    Version map = state.maps.get(version);
    own.version = version;
    own.inSync = own.inSync == map.since() ? own.inSync : 0;
    own.fenceHeardOf = own.fenceHeardOf > version ? own.fenceHeardOf : 0;
    for (int slot = 0; slot < SLOTS && flaw != Flaw.REGISTRATIONS_NOT_MERGED; slot++) {
      merge(state, own, slot, map.registered().get(slot));
    }
  }

  private void hear(FenceState state, Run own, Run peer) {
    for (int slot = 0; slot < SLOTS; slot++) {
      merge(state, own, slot, peer.known[slot]);
    }
    if (!own.voting && peer.known[own.slot] == own.known[own.slot]) {
      own.echoed |= 1 << peer.slot;
      int fence = state.maps.get(peer.version).since();
      if (fence > own.version && flaw != Flaw.STARTER_IGNORES_THE_FENCE) {
        own.fenceHeardOf = Math.max(own.fenceHeardOf, fence);
      }
    }
  }

  private static void merge(FenceState state, Run own, int slot, int theirs) {
    boolean higher = theirs / NAMES > own.number(slot);
    if (slot != own.slot) {
      own.known[slot] = higher ? theirs : own.known[slot];
    } else if (own.voting || own.echoed == peersOf(own)) {
      if (higher) {
        state.processes.remove(own);
      }
    } else if (theirs / NAMES >= own.number(slot) && theirs != own.known[slot]) {
      own.known[slot] = (theirs / NAMES + 1) * NAMES + own.known[slot] % NAMES;
      own.forgetProgress();
    }
  }

  /** Reads the peer's feed to its end. */
  private void copy(FenceState state, Run own, Run peer) {
    hear(state, own, peer);
    own.hasItem |= peer.hasItem && !(own.voting && flaw == Flaw.IN_SYNC_WITHOUT_COPYING);
    if (!own.voting && (own.without == NOBODY || peer.inSync != 0)) {
      own.copied |= 1 << peer.slot;
      own.copiedUnder = own.without == NOBODY ? 0 : peer.inSync;
    }
    own.inSync = own.voting ? state.maps.get(own.version).since() : 0;
  }

  private boolean canLevel(FenceState state, Run own, Run peer) {
    Version map = state.maps.get(own.version);
    return peer.voting
        && own.inSync != map.since()
        && map.fenced() != own.slot
        && map.fenced() != peer.slot
        && (state.maps.get(peer.version).since() == map.since()
            || flaw == Flaw.IN_SYNC_WITH_AN_UNFENCED_PEER)
        && (own.number(peer.slot) <= peer.number(peer.slot)
            || flaw == Flaw.IN_SYNC_WITH_A_REPLACED_PEER);
  }

  private void finishStart(FenceState state, int index) {
    Run process = state.processes.get(index);
    int slot = process.slot;
    Version newest = state.newest();
    if (process.without == NOBODY
        || flaw == Flaw.NO_REGISTRATION
        || state.maps.get(process.version).registered().get(slot) == process.known[slot]) {
      if (process.fenceHeardOf == 0) {
        soloStarts += process.without == NOBODY ? 0 : 1;
        step(state, index, (next, own) -> beginVoting(own));
      }
    } else if ((newest.since() == process.copiedUnder || flaw == Flaw.REGISTERED_AFTER_THE_LIFT)
        && process.number(slot) > newest.registered().get(slot) / NAMES) {
      List<Integer> registered = new ArrayList<>(newest.registered());
      registered.set(slot, process.known[slot]);
      step(state, next -> next.decide(new Version(newest.fenced(), newest.since(), registered)));
    }
  }

  private static void beginVoting(Run own) {
    own.voting = true;
    own.without = NOBODY;
    own.forgetProgress();
  }

  private void fail(FenceState state, int index) {
    int slot = state.processes.get(index).slot;
    if (isTwin(state, index)) {
      step(state, next -> next.processes.remove(index));
      return;
    }
    boolean mayLoseDisk = state.oldDisk == NOBODY || state.oldDisk == slot;
    for (Disk disk : Disk.values()) {
      if (state.restarts < maxRestarts && (disk == Disk.INTACT || mayLoseDisk)) {
        if (disk != Disk.WITHOUT_THE_ITEM || state.processes.get(index).hasItem) {
          step(state, next -> next.processes.set(index, successor(next, index, disk)));
        }
        if (twins && disk != Disk.INTACT && state.processes.size() == SLOTS) {
          step(state, next -> startBeside(next, index, successor(next, index, disk)));
        }
      }
    }
  }

  private static boolean isTwin(FenceState state, int index) {
    return state.processes.get(index).slot != index;
  }

  private static void startBeside(FenceState state, int index, Run successor) {
    state.processes.add(state.processes.set(index, successor));
  }

  private static Run successor(FenceState state, int slot, Disk disk) {
    Run old = state.processes.get(slot);
    Run next = new Run();
    next.slot = slot;
    next.voting = false;

    next.hasItem = old.hasItem && disk == Disk.INTACT;
    if (disk != Disk.AS_AT_FIRST) {
      next.known = old.known.clone();
      next.version = old.version;
    }
    next.known[slot] = (next.number(slot) + 1) * NAMES + ++state.restarts;
    state.oldDisk = disk == Disk.INTACT ? state.oldDisk : slot;
    return next;
  }

  private void step(FenceState state, int index, BiConsumer<FenceState, Run> change) {
    Run before = state.processes.get(index);
    Run own = before.copy();
    FenceState next = state.copy();
    next.processes.set(index, own);
    change.accept(next, own);
    if (own.packed() != before.packed()
        || next.vote != state.vote
        || !next.processes.contains(own)) {
      visit(next);
    }
  }

  private void step(FenceState state, Consumer<FenceState> change) {
    FenceState next = state.copy();
    change.accept(next);
    visit(next);
  }

  /** Once no restart is left, numbers only rise and no process loses the item. */
  private boolean canGoWrong(FenceState state) {
    int lacking = 0;
    boolean pairs = state.vote == 0;
    for (Run one : state.processes) {
      lacking |= one.hasItem ? 0 : 1 << one.slot;
      int numbers = state.vote / SLOTS / SLOTS;
      pairs |=
          one.slot == state.vote % SLOTS
              && !(state.acked && one.hasItem)
              && one.number(one.slot) <= numbers % NAMES
              && one.number(state.vote / SLOTS % SLOTS) <= numbers / NAMES;
    }
    boolean readable = !state.acked || state.vote != 0 || Integer.bitCount(lacking) >= 2;
    return state.restarts < maxRestarts || (pairs && readable);
  }

  private void visit(FenceState next) {
    if (canGoWrong(next) && settle(next) && seen.add(next.fingerprint())) {
      open.push(next);
    }
  }

  /** A twin that has outbid its successor takes its place. Returns whether to search on. */
  private boolean settle(FenceState state) {
    if (state.processes.size() == SLOTS) {
      state.processes.sort((one, other) -> one.slot - other.slot);
    }
    for (int slot = 0; slot < SLOTS; slot++) {
      if (state.processes.size() < SLOTS || isTwin(state, slot)) {
        return false;
      }
    }
    boolean alone =
        state.processes.size() == SLOTS
            || (flaw == Flaw.OLD_DISK_BESIDE_A_TWIN && state.processes.get(SLOTS).voting);
    if (state.oldDisk != NOBODY && alone && isCurrent(state, state.processes.get(state.oldDisk))) {
      state.oldDisk = NOBODY;
    }
    // Two processes that start together could outbid each other for ever.
    for (Run one : state.processes) {
      if (one.number(one.slot) > maxRestarts + 1) {
        return false;
      }
    }
    return true;
  }

  private static boolean isCurrent(FenceState state, Run process) {
    int slot = process.slot;
    return process.voting
        && state.processes.stream().allMatch(one -> one.number(slot) <= process.number(slot));
  }

  /** A process is sent the item only when it signs, since an earlier copy could only help. */
  private void sign(FenceState state, int index, int partner) {
    Run signer = state.processes.get(index);
    int slot = signer.slot;
    int fenced = flaw == Flaw.FENCED_VOTES_COUNT ? NOBODY : state.maps.get(signer.version).fenced();
    if (!signer.voting
        || partner == slot
        || fenced == slot
        || fenced == partner
        || (state.acked && signer.hasItem)) {
      return;
    }
    boolean second = state.vote == vote(signer, partner, slot);
    if (state.vote == 0 || second) {
      wrongAnswer |= second && state.acked;
      step(
          state,
          index,
          (next, own) -> {
            own.hasItem = !state.acked;
            next.acked |= second;
            next.vote = second ? 0 : vote(signer, slot, partner);
          });
    }
  }

  /** The first slot's vote for a quorum with the second, by the numbers that this process knows. */
  private static int vote(Run view, int slot, int partner) {
    return ((view.number(slot) * NAMES + view.number(partner)) * SLOTS + slot) * SLOTS + partner;
  }
}
