package org.blindrelay.simulation.model;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One state of the {@link FenceModel}: a partition's processes, its maps, and what was signed. */
final class FenceState {
  static final int SLOTS = 3;
  static final int NOBODY = -1;

  /** An incarnation is its number times this, plus the name of its process. */
  static final int NAMES = 8;

  /** One version of the map. {@code since} names its fence, and is zero without one. */
  record Version(int fenced, int since, List<Integer> registered) {}

  /** One process, with its disk. */
  static final class Run {
    int slot;
    int[] known = {NAMES, NAMES, NAMES};
    int version;
    boolean hasItem;
    boolean voting = true;

    /** The fence under which it holds all that is acked. */
    int inSync;

    // The rest matters only until it votes. The two sets have a bit for each slot.
    int without = NOBODY;
    int echoed;
    int copied;
    int copiedUnder;
    int fenceHeardOf;

    Run copy() {
      Run copy = new Run();
      copy.slot = slot;
      copy.known = known.clone();
      copy.version = version;
      copy.hasItem = hasItem;
      copy.voting = voting;
      copy.inSync = inSync;
      copy.without = without;
      copy.echoed = echoed;
      copy.copied = copied;
      copy.copiedUnder = copiedUnder;
      copy.fenceHeardOf = fenceHeardOf;
      return copy;
    }

    int number(int ofSlot) {
      return known[ofSlot] / NAMES;
    }

    void forgetProgress() {
      echoed = 0;
      copied = 0;
      copiedUnder = 0;
    }

    long packed() {
      long bits = (hasItem ? 2L : 0L) + (voting ? 1 : 0);
      for (int incarnation : known) {
        bits = bits << 6 | incarnation;
      }
      for (int field :
          new int[] {
            slot, version, inSync, without + 1, echoed, copied, copiedUnder, fenceHeardOf
          }) {
        bits = bits << 4 | field;
      }
      return bits;
    }
  }

  /** One for each slot, and then any twin: a process that was replaced and still runs. */
  final List<Run> processes = new ArrayList<>();

  List<Version> maps = List.of(new Version(NOBODY, 0, List.of(0, 0, 0)));

  /** The first vote of a quorum: a receipt until the item is acked, and then an answer. */
  int vote;

  boolean acked;
  int oldDisk = NOBODY;
  int restarts;
  int fences;

  static FenceState first() {
    FenceState state = new FenceState();
    for (int slot = 0; slot < SLOTS; slot++) {
      state.processes.add(new Run());
      state.processes.get(slot).slot = slot;
    }
    return state;
  }

  /** The processes are shared, so copy one before changing it. */
  FenceState copy() {
    FenceState copy = new FenceState();
    copy.processes.addAll(processes);
    copy.maps = maps;
    copy.vote = vote;
    copy.acked = acked;
    copy.oldDisk = oldDisk;
    copy.restarts = restarts;
    copy.fences = fences;
    return copy;
  }

  Version newest() {
    return maps.get(maps.size() - 1);
  }

  void decide(Version next) {
    maps = new ArrayList<>(maps);
    maps.add(next);
  }

  /** A 64-bit hash of the whole state, which the search keeps in its place. */
  long fingerprint() {
    long hash = mix(1, ((restarts * 16L + fences) * 4 + oldDisk + 1) * 2 + (acked ? 1 : 0));
    for (Run process : processes) {
      hash = mix(hash, process.packed());
    }
    for (Version map : maps) {
      long bits = (map.fenced + 1) * 16L + map.since;
      for (int incarnation : map.registered) {
        bits = bits << 6 | incarnation;
      }
      hash = mix(hash, bits);
    }
    return mix(hash, vote);
  }

  private static long mix(long hash, long value) {
    return new SplittableRandom(hash ^ value).nextLong();
  }
}
