package org.blindrelay.sync.download;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.ReadMark;
import org.blindrelay.store.Store;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.wire.Ask;
import org.jspecify.annotations.Nullable;

/** How far the device has read each replica of one space, by slot, as of one moment. */
public final class ReplicaCursors {
  /** A near replica that has been read less far than another by more has probably been down. */
  private static final int NEAR_HEAD_START = 64;

  private final List<Pull.Target> targets = new ArrayList<>();
  private final List<@Nullable ReadMark> marks = new ArrayList<>();
  private final int source;
  private final UsualReplicas usual;

  public ReplicaCursors(Round round, Hash space, @Nullable Topic topic) {
    this(round.host, round.quorums(space), round.gateway, space, topic);
  }

  public ReplicaCursors(
      SyncHost host, Quorums quorums, int gatewayNode, Hash space, @Nullable Topic topic) {
    for (int slot = 0; slot < quorums.members().size(); slot++) {
      Pull.Target target = new Pull.Target(space, quorums.node(slot).key(), topic);
      targets.add(target);
      marks.add(markOf(target, host.verifiedStore().store()));
    }
    int gateway = quorums.members().indexOf(gatewayNode);
    usual = new UsualReplicas(host, quorums, gatewayNode);
    boolean mayStream =
        gateway >= 0 && (gateway != usual.reserve || !host.following().hasManySpaces());
    source = mayStream && marks.get(gateway) != null ? gateway : furthestRead();
  }

  /**
   * A topic is read on from where the whole log last was. The mark then still has the bundles that
   * the replica listed, and shows that it has not lost them for as long as its cursor holds.
   */
  private static @Nullable ReadMark markOf(Pull.Target target, Store store) {
    ReadMark own = target.mark(store);
    ReadMark whole =
        target.topic() == null ? null : store.space(target.space()).mark(target.source());
    return own != null
            && whole != null
            && whole.cursor().position() >= own.cursor().position()
            && whole.listed().size() >= whole.cursor().position()
        ? whole
        : own;
  }

  /** How far any of the replicas has been read. */
  long furthest() {
    long furthest = 0;
    for (int slot = 0; slot < marks.size(); slot++) {
      furthest = Math.max(furthest, position(slot));
    }
    return furthest;
  }

  /** Of the usual two if possible, so that one which has been down for a while is passed over. */
  private int furthestRead() {
    int best = usual.source;
    if (usual.sourceIsNearer
        && position(best) >= 0
        && position(best) + NEAR_HEAD_START >= furthest()) {
      return best;
    }
    for (int slot = 0; slot < marks.size(); slot++) {
      best = slot != usual.reserve && position(slot) > position(best) ? slot : best;
    }
    return position(best) < 0 && position(usual.reserve) >= 0 ? usual.reserve : best;
  }

  /** Of the replicas on neither of two nodes, the one that has been read furthest. */
  public int furthestBesides(List<Integer> members, int one, int other) {
    int best = -1;
    for (int slot = 0; slot < marks.size(); slot++) {
      boolean allowed = members.get(slot) != one && members.get(slot) != other;
      best = allowed && (best < 0 || position(slot) > position(best)) ? slot : best;
    }
    return best;
  }

  private long position(int slot) {
    ReadMark mark = marks.get(slot);
    return mark == null ? -1 : mark.cursor().position();
  }

  /** Starts an ask, with a place for each replica. */
  public Ask.Builder ask(long epoch) {
    Ask.Builder ask = targets.get(source).ask().setEpoch(epoch).setSource(source);
    marks.forEach(mark -> ask.addPlaces(Pull.place(mark)));
    return ask.setReserve(usual.reserve);
  }

  /** The device's items that any of the replicas has listed, and so will not list again. */
  PositionSet listed() {
    PositionSet listed = new PositionSet();
    for (ReadMark mark : marks) {
      if (mark != null) {
        listed.addAll(mark.listed());
      }
    }
    return listed;
  }

  Pull.Target target(int slot) {
    return targets.get(slot);
  }

  /** Null if trees must be compared. */
  @Nullable ReadMark mark(int slot) {
    return marks.get(slot);
  }

  /** The replica to take bodies from: the gateway if it can be, since they then cross one link. */
  public int source() {
    return source;
  }
}
