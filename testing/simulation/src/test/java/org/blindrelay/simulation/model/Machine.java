package org.blindrelay.simulation.model;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.simulation.model.RestartModel.Flaw;

/**
 * One machine of {@link RestartModel}: its disk, its mark, and the process that runs on them.
 *
 * @param progress one bit for each peer that has recorded its claim, then one for each that it
 *     copied
 * @param holdsBack whether a lease, its own or an earlier process's, keeps it from signing receipts
 */
record Machine(int node, Phase phase, Disk disk, Mark mark, int progress, boolean holdsBack) {
  enum Phase {
    STARTING,
    VOTING,
    ENDED
  }

  /** {@code voted} says that a process of the present lineage did. */
  record Disk(boolean hasBundle, List<Integer> known, int run, int count, boolean voted) {}

  record Mark(int run, int count, boolean leased) {
    static final Mark DELETED = new Mark(-1, 0, false);
  }

  /** It has run for a while, so its count is above that of a new run. */
  static Machine first(int node) {
    Disk disk = new Disk(false, List.of(1, 1, 1), 0, 2, true);
    return new Machine(node, Phase.VOTING, disk, new Mark(0, 2, false), 0, false);
  }

  Machine withoutPast() {
    if (phase == Phase.ENDED) {
      return new Machine(node, phase, first(node).disk, Mark.DELETED, 0, false);
    }
    Disk present = new Disk(disk.hasBundle, disk.known, 0, 0, true);
    return new Machine(node, phase, present, new Mark(0, 0, false), progress, holdsBack);
  }

  int incarnation() {
    return disk.known.get(node);
  }

  boolean isMarked() {
    return mark.run == disk.run && mark.count == disk.count;
  }

  boolean isRecordedAt(int peer) {
    return (progress >> peer & 1) == 1;
  }

  boolean isEstablished() {
    return phase == Phase.VOTING || Integer.bitCount(progress & 0b111) == 2;
  }

  boolean hasCopiedBoth() {
    return Integer.bitCount(progress >> 3) == 2;
  }

  Machine recordedAt(int peer) {
    return new Machine(node, phase, disk, mark, progress | 1 << peer, holdsBack);
  }

  Machine copiedFrom(Machine peer) {
    Machine copied = peer.disk.hasBundle ? store().setMark() : this;
    return new Machine(node, phase, copied.disk, copied.mark, progress | 8 << peer.node, holdsBack);
  }

  Machine store() {
    return fsync(true, disk.known, disk.voted);
  }

  Machine setMark() {
    Mark set = new Mark(disk.run, disk.count, mark.leased);
    return new Machine(node, phase, disk, set, progress, holdsBack);
  }

  Machine vote() {
    Machine noted = fsync(disk.hasBundle, disk.known, true).setMark();
    return new Machine(node, Phase.VOTING, noted.disk, noted.mark, 0, holdsBack);
  }

  Machine holdBack() {
    return new Machine(node, phase, disk, mark, progress, true);
  }

  Machine lease() {
    return new Machine(node, phase, disk, new Mark(mark.run, mark.count, true), progress, true);
  }

  Machine claimAbove(int number) {
    Machine claimed = know(node, number + 1);
    return new Machine(node, Phase.STARTING, claimed.disk, claimed.mark, 0, holdsBack);
  }

  /** Takes in the incarnations in a peer's frame. */
  Machine hear(Machine peer) {
    int mine = peer.disk.known.get(node);
    if (mine > incarnation()) {
      return isEstablished()
          ? new Machine(node, Phase.ENDED, disk, mark, 0, false)
          : claimAbove(mine);
    }
    Machine merged = this;
    for (int other = 0; other < 3; other++) {
      merged = merged.know(other, peer.disk.known.get(other));
    }
    return merged;
  }

  private Machine know(int whose, int number) {
    List<Integer> known = new ArrayList<>(disk.known);
    known.set(whose, Math.max(number, known.get(whose)));
    return fsync(disk.hasBundle, List.copyOf(known), disk.voted).setMark();
  }

  /** Only node 0's disk is ever replaced, so only its fsyncs need counting. */
  private Machine fsync(boolean hasBundle, List<Integer> known, boolean voted) {
    if (disk.equals(new Disk(hasBundle, known, disk.run, disk.count, voted))) {
      return this;
    }
    Disk next = new Disk(hasBundle, known, disk.run, disk.count + (node == 0 ? 1 : 0), voted);
    return new Machine(node, phase, next, mark, progress, holdsBack);
  }

  /** The next process, after its first fsync. */
  static Machine start(int node, int run, Disk disk, Mark mark, Flaw flaw) {
    boolean intact =
        mark.equals(Mark.DELETED)
            ? flaw == Flaw.MISSING_MARK_BELIEVED
            : (disk.run == mark.run || flaw == Flaw.RUN_IGNORED)
                && (disk.count >= mark.count || flaw == Flaw.COUNT_IGNORED);
    boolean voted = disk.voted && (intact || flaw == Flaw.LINEAGE_IGNORED);
    boolean waits = mark.leased && flaw != Flaw.LEASES_FORGOTTEN;
    Machine resumed =
        new Machine(
            node,
            Phase.VOTING,
            new Disk(disk.hasBundle, disk.known, run, 1, voted),
            new Mark(run, 1, mark.leased),
            0,
            waits);
    return voted && intact ? resumed : resumed.claimAbove(resumed.incarnation());
  }
}
