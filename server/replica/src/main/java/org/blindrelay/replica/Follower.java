package org.blindrelay.replica;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.reconcile.ReceiptDigests.Vote;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Feed;
import org.blindrelay.wire.Follow;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Growth;
import org.blindrelay.wire.ReplicaHeader;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one replica in step with one of its peers: reads its feed, and pulls each space that grew.
 * The same loop announces the incarnation, catches up after a start, makes the third copy and
 * repairs damage.
 *
 * <p>Once its replica votes and it is level, it <em>rests</em> for as long as the peer's {@link
 * Announcer} names only items that are here. It then reads the feed just often enough to keep the
 * cursors fresh, from which the next process will catch up.
 */
final class Follower {
  static final int RETRY_MILLIS = 250;
  private static final int FULL_RETRY_MILLIS = 10_000;
  private static final int TIMEOUT_MILLIS = 2000;
  private static final int REPAIR_EVERY_MILLIS = 3500;
  static final int MAX_REPAIRS = 1024;

  /** How stale a resting follower lets its cursors get: from this to twice this, by partition. */
  private static final int REFRESH_MILLIS = 20_000;

  /** No serial follows this, since a first announcement omits what came before the peer's vote. */
  private static final long NONE = -1;

  /** A reply to any of this many polls counts, so a peer slower than the timeout is still heard. */
  private static final int MAX_OPEN_POLLS = 16;

  private final Replica replica;
  private final Loop loop;
  private final Store store;
  private final int slot;
  private final int node;
  private final PublicKey peer;
  private final String cursorName;

  /**
   * Versions up to 0.2.0 could keep cursors past items that they had lost. While the feed's cursor
   * of such a version is here, no space's cursor counts, so each space is compared once.
   */
  private final String doubtedCursorName;

  private final Calls.Group calls;
  private final int refreshMillis;
  private Loop.@Nullable Timer timer;

  /** Counts polls, so that work left over from an earlier one can be told apart. */
  private long turn;

  private int unanswered;
  private int pullsLeft;
  private long peerProcess;
  private long levelAt;
  private long repairAt = Long.MIN_VALUE;
  private @Nullable Vote copiedVote;

  /** Repair goes round in pages, so that what nobody can mend keeps nothing else waiting. */
  private Store.@Nullable Damage lastRepaired;

  private boolean doubtsCursors;
  private boolean stopped;
  private boolean confirmed;
  private boolean wasSound;
  private boolean caughtUp;
  private boolean caughtUpWithSound;
  private boolean behind = true;
  private boolean resting;

  /** Whether the peer has announced anything since this follower last rested in vain. */
  private boolean announces;

  /** Whether the peer may have something that is not here, and that no poll so far will show. */
  private boolean missed;

  private long serial = NONE;
  private long feedPosition;
  private long refreshAt;

  Follower(Replica replica, int slot) {
    this(replica, slot, replica.quorums().members().get(slot), replica.quorums().node(slot).key());
  }

  /** Reads the copy of a node that has no slot. Start it once the incarnation is established. */
  static Follower ofOutsider(Replica replica, int node, PublicKey key) {
    return new Follower(replica, -1, node, key);
  }

  private Follower(Replica replica, int slot, int node, PublicKey peer) {
    this.replica = replica;
    this.loop = replica.shard.loop;
    this.store = replica.verifiedStore.store();
    this.slot = slot;
    this.node = node;
    this.peer = peer;
    this.cursorName = "feed-2/" + peer;
    this.doubtedCursorName = "feed/" + peer;
    this.doubtsCursors = store.meta(doubtedCursorName) != null;
    this.calls = newCalls(false);
    this.levelAt = loop.nowMillis();
    this.refreshMillis = REFRESH_MILLIS + 1000 * (replica.partition % (REFRESH_MILLIS / 1000));
  }

  int slot() {
    return slot;
  }

  int node() {
    return node;
  }

  /** The peer's vote at the last moment up to which all that it held is here, if it voted then. */
  @Nullable Vote copiedVote() {
    return copiedVote;
  }

  /** Its epoch is over. */
  void stop() {
    stopped = true;
    turn++;
    forgetPolls();
    cancelTimer();
  }

  /** Whether the peer has answered a request made after the incarnation was established. */
  boolean isConfirmed() {
    return confirmed;
  }

  /** The same, while it lacked nothing that it had vouched for. */
  boolean wasSound() {
    return wasSound;
  }

  /** Whether all that the peer held at some moment after that is here. */
  boolean isCaughtUp() {
    return caughtUp;
  }

  /** The same, at a moment when the peer itself lacked nothing that it had vouched for. */
  boolean isCaughtUpWithSoundPeer() {
    return caughtUpWithSound;
  }

  /** How long ago it was last seen to have nothing that is not here. */
  long lagMillis() {
    return loop.nowMillis() - levelAt;
  }

  /** A peer that has restarted has forgotten the request that it held. */
  void sawProcess(long process) {
    if (process != peerProcess) {
      peerProcess = process;
      announces = false;
      serial = NONE;
      poll();
    }
  }

  /** Takes the peer's announcement. */
  void heard(long process, Growth growth) {
    if (!replica.isVoting()) {
      return;
    }
    announces = true;
    missed |= process != peerProcess || growth.getSerial() != serial + 1 || !holdsAll(growth);
    serial = growth.getSerial();
    if (!resting) {
      return;
    }
    if (missed || (growth.getFeedEnd() != feedPosition && loop.nowMillis() >= refreshAt)) {
      poll();
    } else {
      levelAt = loop.nowMillis();
      maintain();
      rest();
    }
  }

  private boolean holdsAll(Growth growth) {
    try {
      for (Growth.Space grown : growth.getSpacesList()) {
        SpaceStore space = store.space(Wire.hash(grown.getSpace()));
        if (!Wire.hashes(grown.getIds()).stream().allMatch(space::holds)) {
          return false;
        }
      }
      return !growth.getMore();
    } catch (FormatException e) {
      return false; // The feed will tell.
    }
  }

  private void rest() {
    resting = true;
    cancelTimer();
    timer =
        loop.after(
            TIMEOUT_MILLIS + FeedServer.MAX_HOLD_MILLIS,
            () -> {
              announces = false;
              poll();
            });
  }

  /** Counts as caught up only once a poll from now on has been answered in full. */
  void catchUpAgain() {
    caughtUp = false;
    caughtUpWithSound = false;
    forgetPolls();
    pollNow();
  }

  /** As {@link #poll}, and the peer replies even if it has nothing new. */
  void pollNow() {
    missed = true;
    poll();
  }

  /** Abandons whatever is under way, and asks afresh. */
  void poll() {
    turn++;
    behind |= resting || missed;
    resting = false;
    missed = false;
    if (++unanswered > MAX_OPEN_POLLS) {
      forgetPolls();
    }
    if (replica.isResumed() && !confirmed) {
      greet();
    } else if (replica.incarnations.isEstablished()) {
      follow();
    } else if (replica.incarnations.awaits(slot)) {
      pollAfter(RETRY_MILLIS);
      // Unnumbered, since any reply will do, even from a peer that is slower than the retries.
      replica.sendToPeer(
          node, Frame.newBuilder().setFollow(Follow.newBuilder().setNoEntries(true)));
    }
  }

  /** The vote waits only for this, so it does not queue behind any partition's feed. */
  private void greet() {
    pollAfter(RETRY_MILLIS);
    calls.ask(
        Frame.newBuilder().setFollow(Follow.newBuilder().setNoEntries(true)),
        reply -> {
          if (reply.hasFeed()) {
            forgetPolls();
            peerProcess = reply.getReplica().getProcess();
            confirm(reply);
            poll();
          }
        });
  }

  private void confirm(Frame reply) {
    confirmed = true;
    wasSound |= Replica.isSound(reply.getReplica());
    replica.progressed();
  }

  private void follow() {
    Follow.Builder follow = Follow.newBuilder().setWait(!behind);
    byte[] saved = store.meta(cursorName);
    if (saved != null) {
      Decoder in = new Decoder(saved);
      follow.setProcess(in.varint()).setPosition(in.varint());
    }
    pollAfter(TIMEOUT_MILLIS + (behind ? 0 : FeedServer.MAX_HOLD_MILLIS));
    behind = true;
    Follow asked = follow.build();
    calls.ask(Frame.newBuilder().setFollow(asked), reply -> fed(asked, reply));
  }

  private void forgetPolls() {
    calls.forget();
    unanswered = 0;
  }

  private void fed(Follow asked, Frame reply) {
    if (!reply.hasFeed()) {
      return;
    }
    List<Grown> spaces;
    try {
      spaces = grownSpaces(reply.getFeed());
    } catch (FormatException e) {
      replica.shard.host.events().log("node " + node + " sent a bad feed: " + e.getMessage());
      return; // As if it were lost: the timer asks again.
    }
    forgetPolls();
    cancelTimer();
    peerProcess = reply.getReplica().getProcess();
    confirm(reply);
    long thisTurn = turn;
    BooleanSupplier current = () -> turn == thisTurn;
    Consumer<Boolean> pulled =
        complete -> {
          if (!current.getAsBoolean()) {
            return;
          }
          if (!complete) {
            turn++;
            pollOnceThereIsRoom(loop.nowMillis() + FULL_RETRY_MILLIS);
          } else if (--pullsLeft == 0) {
            pageDone(asked, reply);
          }
        };
    // The page is credited to the process that sent it. A successor may have an emptier disk.
    Predicate<Frame> counts =
        answer -> answer.getReplica().getProcess() == reply.getReplica().getProcess();
    pullsLeft = spaces.size() + 1;
    for (Grown space : spaces) {
      Consumer<Pull> start = pull -> space.startUnlessHere(store, peer, pull);
      PullQueue.Job job = job(space.id(), replica.isBehind(), start, counts, current, pulled);
      replica.shard.pulls.add(job, space.isSmall());
    }
    pulled.accept(true);
  }

  private List<Grown> grownSpaces(Feed feed) {
    List<Grown> spaces = new ArrayList<>();
    for (Feed.Entry entry : feed.getEntriesList()) {
      Grown space = Grown.of(entry);
      if (doubtsCursors) {
        store.space(space.id()).forgetMark(peer);
      }
      if (!space.advance(store, peer)) {
        spaces.add(space);
      }
    }
    return spaces;
  }

  private void pageDone(Follow asked, Frame reply) {
    Feed feed = reply.getFeed();
    long process = reply.getReplica().getProcess();
    if (process != asked.getProcess() || feed.getPosition() != asked.getPosition()) {
      byte[] cursor = new Encoder().varint(process).varint(feed.getPosition()).toBytes();
      store.engine().write(store.putMeta(Batch.recomputable(), cursorName, cursor));
    }
    behind = feed.getMore();
    if (doubtsCursors && !behind) {
      doubtsCursors = false;
      store.engine().write(store.deleteMeta(Batch.recomputable(), doubtedCursorName));
    }
    caughtUp |= !behind;
    caughtUpWithSound |= !behind && Replica.isSound(reply.getReplica());
    levelAt = behind ? levelAt : loop.nowMillis();
    if (!behind && reply.getReplica().getVoting()) {
      copiedVote = new Vote(slot, Incarnations.numbers(reply.getReplica().getIncarnationsList()));
    }
    if (!behind && !reply.getReplica().hasOutsider()) {
      replica.copied(reply.getReplica());
    }
    feedPosition = feed.getPosition();
    refreshAt = loop.nowMillis() + refreshMillis;
    replica.progressed();
    maintain();
    boolean levels = slot >= 0 && replica.fencing.lacksCopyFrom(slot);
    if (!behind
        && (replica.startup().lacksCopyFrom(this) || (levels && reply.getReplica().getVoting()))) {
      behind = true;
      pollAfter(RETRY_MILLIS);
    } else if (!behind && announces && !missed && !levels) {
      rest();
    } else {
      poll();
    }
  }

  private void maintain() {
    if (loop.nowMillis() >= repairAt) {
      repairAt = loop.nowMillis() + REPAIR_EVERY_MILLIS;
      replica.tidy();
      List<Store.Damage> page = store.damageAfter(lastRepaired, MAX_REPAIRS);
      lastRepaired = page.size() < MAX_REPAIRS ? null : page.get(MAX_REPAIRS - 1);
      repair(page, unused -> {});
    }
  }

  /**
   * Reads these again, and asks the peer for those that are still damaged. {@code done} is told
   * whether it answered in full.
   */
  void repair(List<Store.Damage> page, Consumer<Boolean> done) {
    if (stopped) {
      return;
    }
    Map<Hash, List<Store.Damage>> bySpace = stillDamaged(replica.verifiedStore, page);
    List<Boolean> answers = new ArrayList<>();
    Consumer<Boolean> answered =
        complete -> {
          answers.add(complete);
          if (answers.size() > bySpace.size()) {
            done.accept(!answers.contains(false));
          }
        };
    bySpace.forEach(
        (space, damage) -> {
          String what = damage.size() + " damaged objects in space " + space;
          replica.shard.host.events().log(what + ", such as " + damage.get(0).id());
          replica.shard.pulls.add(
              job(space, false, pull -> pull.repair(damage), any -> true, () -> true, answered),
              false);
        });
    answered.accept(true);
  }

  /** Reads these again, and returns by space those that still fail. */
  static Map<Hash, List<Store.Damage>> stillDamaged(VerifiedStore store, List<Store.Damage> page) {
    Map<Hash, List<Store.Damage>> bySpace = new LinkedHashMap<>();
    for (Store.Damage damage : page) {
      if (!store.mendFromOwnCopy(damage)) {
        bySpace.computeIfAbsent(damage.space(), unused -> new ArrayList<>()).add(damage);
      }
    }
    return bySpace;
  }

  void pullNow(Hash space) {
    replica.shard.pulls.addUrgent(
        job(space, false, Pull::start, any -> true, () -> true, unused -> {}));
  }

  void pullVouchedFor(Hash space, Runnable ifComplete) {
    Predicate<Frame> counts = answer -> Replica.isSound(answer.getReplica());
    Consumer<Boolean> done =
        complete -> {
          if (complete) {
            ifComplete.run();
          }
        };
    if (!stopped) {
      replica.shard.pulls.addUrgent(job(space, false, Pull::start, counts, () -> true, done));
    }
  }

  private PullQueue.Job job(
      Hash space,
      boolean background,
      Consumer<Pull> start,
      Predicate<Frame> counts,
      BooleanSupplier wanted,
      Consumer<Boolean> done) {
    Pull.Target target = new Pull.Target(space, peer, null);
    return new PullQueue.Job(
        new ReplicaIntake(replica.verifiedStore, replica.shard.cold),
        target,
        newCalls(background),
        start,
        counts,
        wanted,
        () -> stopped,
        () -> !replica.isVoting(),
        done);
  }

  private Calls.Group newCalls(boolean background) {
    ReplicaHeader header = ReplicaHeader.newBuilder().setBackground(background).build();
    return replica.shard.calls.group(
        request -> replica.sendToPeer(node, request.setReplica(header)));
  }

  /** What a full disk is sent is thrown away, so it seldom asks. */
  private void pollOnceThereIsRoom(long latest) {
    cancelTimer();
    Runnable check =
        () -> {
          if (store.engine().hasRoom() || loop.nowMillis() >= latest) {
            poll();
          } else {
            pollOnceThereIsRoom(latest);
          }
        };
    timer = loop.after(RETRY_MILLIS, check);
  }

  private void pollAfter(long millis) {
    cancelTimer();
    timer = loop.after(millis, this::poll);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }
}
