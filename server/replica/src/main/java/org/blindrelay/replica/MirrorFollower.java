package org.blindrelay.replica;

import static org.blindrelay.format.FormatException.check;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.blindrelay.access.RevocationEntry.Relocate;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Feed;
import org.blindrelay.wire.Follow;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.ReplicaHeader;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a mirror in step with one replica, in rounds. Each reads the feed, pulls the spaces that
 * grew, asks for what is damaged here, and has a revoked device's items dated.
 *
 * <p>Only the spaces' cursors are on the disk. The feed is read from its start after each start and
 * every hour, so a false place in it does no lasting harm. So it is too, before the mirror counts
 * as level, whenever more spaces were owed than it keeps in memory.
 */
final class MirrorFollower {
  private static final int REST_MILLIS = 10_000;
  private static final int RETRY_MILLIS = 2000;
  private static final int REREAD_MILLIS = 3_600_000;
  private static final int MAX_OWED = 1024;

  final MirrorLink link;

  private final MirrorPartition partition;
  private final BlindMirror mirror;
  private final Store store;
  private final PublicKey source;

  /** The spaces whose pulls have failed, and how often. They hold no other space up. */
  private final Map<Hash, Integer> owed = new LinkedHashMap<>();

  /** Whether it owes a space that is not among those, and that the feed has passed. */
  private boolean owesMore;

  private Follow next = Follow.getDefaultInstance();
  private Store.@Nullable Damage lastRepaired;
  private @Nullable Round round;
  private long dueAt = Long.MIN_VALUE;
  private long rereadAt = Long.MIN_VALUE;
  private long levelAt;
  private @Nullable Relocate closedBy;

  MirrorFollower(MirrorPartition partition, MirrorLink link) {
    this.partition = partition;
    this.link = link;
    this.mirror = partition.mirror;
    this.store = partition.store;
    this.source = link.entry.key();
  }

  /** The last Unix second at which the replica voted, and had no item that is not here. */
  long levelAt() {
    return levelAt;
  }

  /** The clock has gone back, so the times that it gave mean nothing. */
  void forgetTimes() {
    levelAt = 0;
    if (round != null) {
      round.unixSeconds = 0;
    }
  }

  /** Whether the replica voted, was closed, and had no more, since this notice came. */
  boolean isLevelAtClose(Relocate notice) {
    return notice.equals(closedBy);
  }

  /** Begins the next round without a rest. */
  void hurry() {
    dueAt = Long.MIN_VALUE;
  }

  /** The spaces that it has more than once failed to supply. */
  Stream<Hash> longOwed() {
    return owed.entrySet().stream().filter(space -> space.getValue() > 1).map(Map.Entry::getKey);
  }

  /** How long the replica's log of a space was, when the mirror last read it to its end. */
  long lengthOf(Hash space) {
    Cursor read = store.space(space).cursor(source);
    return read == null ? 0 : read.position();
  }

  void addProblem(List<String> problems) {
    longOwed()
        .findFirst()
        .ifPresent(space -> problems.add(link.name() + ": it cannot supply all of space " + space));
  }

  void tick() {
    long now = mirror.loop.nowMillis();
    if (round != null && (round.isAbandoned() || round.isUnanswered(now))) {
      round.end(RETRY_MILLIS);
    }
    if (round == null && now >= dueAt && link.isReady() && mirror.engine.hasRoom()) {
      if (now >= rereadAt) {
        rereadAt = now + REREAD_MILLIS;
        next = Follow.getDefaultInstance();
        owesMore = false;
      }
      round = new Round();
      round.start();
    }
  }

  private final class Round {
    private final long connection = link.connection();
    private long unixSeconds = mirror.environment.unixSeconds().getAsLong();
    private final @Nullable Relocate notice = mirror.revocations().relocations().latest();
    private final Calls.Group calls = link.newCalls();
    private long askedAt;
    private int pullsLeft;

    /** Those that the replica has answered for. */
    private final Set<Store.Damage> sheetsAsked = new HashSet<>();

    boolean isAbandoned() {
      return !equals(round) || connection != link.connection();
    }

    /** Pulls time out by themselves. */
    boolean isUnanswered(long now) {
      return pullsLeft == 0 && now - askedAt > BlindMirror.PATIENCE_MILLIS;
    }

    void start() {
      ReplicaHeader.Builder header = ReplicaHeader.newBuilder().setPartition(partition.number);
      ask(Frame.newBuilder().setReplica(header).setFollow(next), this::fed);
    }

    private void ask(Frame.Builder request, Consumer<Frame> answered) {
      askedAt = mirror.loop.nowMillis();
      calls.ask(
          request,
          reply -> {
            calls.forget();
            if (reply.hasRefusal() || !link.hasListOf(reply)) {
              end(RETRY_MILLIS);
            } else {
              answered.accept(reply);
            }
          });
    }

    private void fed(Frame page) {
      check(page.hasFeed(), "the reply is not the feed asked for");
      Map<Hash, Grown> grown = new LinkedHashMap<>();
      for (Feed.Entry entry : page.getFeed().getEntriesList()) {
        Grown space = Grown.of(entry);
        check(
            mirror.map().partitionNumber(space.id()) == partition.number,
            "its feed names a space of another partition");
        if (isDoubted(space)) {
          store.space(space.id()).forgetMark(source);
        }
        if (space.advance(store, source)) {
          owed.remove(space.id());
        } else {
          grown.put(space.id(), space);
        }
      }
      pullsLeft = 1;
      for (Grown space : grown.values()) {
        pull(space.id(), space.isSmall(), pull -> space.startUnlessHere(store, source, pull), page);
      }
      for (Hash space : owed.keySet()) {
        if (!grown.containsKey(space)) {
          pull(space, false, Pull::start, page);
        }
      }
      repair(page);
      if (!page.getFeed().getMore()) {
        partition.sheets.missing().forEach((space, sheets) -> askForSheets(space, sheets, page));
      }
      pulled(page);
    }

    /** A false listing can leave a true cursor past items that never came. Trees then show them. */
    private boolean isDoubted(Grown space) {
      SpaceStore here = store.space(space.id());
      return space.end().position() > here.end().position()
          && space.end().equals(here.cursor(source));
    }

    private void pull(Hash space, boolean isSmall, Consumer<Pull> start, Frame page) {
      queue(
          space,
          isSmall,
          start,
          page,
          complete -> {
            if (complete) {
              owed.remove(space);
            } else if (owed.size() == MAX_OWED && !owed.containsKey(space)) {
              owesMore = true;
            } else if (owed.merge(space, 1, Integer::sum) > 1) {
              store.space(space).forgetMark(source);
            }
          });
    }

    private void repair(Frame page) {
      List<Store.Damage> damage = store.damageAfter(lastRepaired, Follower.MAX_REPAIRS);
      lastRepaired = damage.size() < Follower.MAX_REPAIRS ? null : damage.get(damage.size() - 1);
      Follower.stillDamaged(partition.verifiedStore, damage)
          .forEach(
              (space, left) -> queue(space, false, pull -> pull.repair(left), page, any -> {}));
    }

    private void askForSheets(Hash space, List<Store.Damage> sheets, Frame page) {
      queue(
          space,
          false,
          pull -> pull.repair(sheets),
          page,
          complete -> sheetsAsked.addAll(complete ? sheets : List.of()));
    }

    private void queue(
        Hash space, boolean isSmall, Consumer<Pull> start, Frame page, Consumer<Boolean> done) {
      pullsLeft++;
      mirror.pulls.add(
          new PullQueue.Job(
              partition.intake,
              new Pull.Target(space, source, null),
              link.newCalls(),
              start,
              reply ->
                  link.hasListOf(reply)
                      && reply.getReplica().getProcess() == page.getReplica().getProcess(),
              () -> true,
              this::isAbandoned,
              () -> false,
              complete -> {
                mirror.pullsFromFormerClusters += link.cluster.isLeft() ? 1 : 0;
                if (!isAbandoned()) {
                  done.accept(complete);
                  pulled(page);
                }
              }),
          isSmall);
    }

    private void pulled(Frame page) {
      if (--pullsLeft == 0) {
        askedAt = mirror.loop.nowMillis();
        partition.dates.ask(source, this::ask, mirror.loop, this::isAbandoned, () -> dated(page));
      }
    }

    private void dated(Frame page) {
      ReplicaHeader replica = page.getReplica();
      for (Feed.Entry entry : page.getFeed().getEntriesList()) {
        Grown space = Grown.of(entry);
        if (space.end().position() < store.space(space.id()).end().position()) {
          mirror.remains.isShortAt(link, partition, space.id());
        }
      }
      boolean more = page.getFeed().getMore();
      next =
          Follow.newBuilder()
              .setProcess(replica.getProcess())
              .setPosition(page.getFeed().getPosition())
              .build();
      long epoch = link.cluster.map().partitions().get(partition.number).epoch();
      boolean counts = replica.getVoting() && replica.getEpoch() == epoch;
      boolean hasAllSheets =
          !more && partition.sheets.missing().values().stream().allMatch(sheetsAsked::containsAll);
      boolean isLevel = !more && counts && owed.isEmpty() && !owesMore && hasAllSheets;
      if (!more && owesMore) {
        rereadAt = Long.MIN_VALUE;
      }
      if (isLevel && !link.cluster.isLeft()) {
        levelAt = unixSeconds;
      } else if (isLevel && page.getFeed().getClosed()) {
        closedBy = notice;
      }
      boolean missedNotice = !Objects.equals(notice, mirror.revocations().relocations().latest());
      boolean rests = counts && !owed.containsValue(1) && !missedNotice && hasAllSheets;
      end(more ? 0 : rests ? REST_MILLIS : RETRY_MILLIS);
    }

    void end(int restMillis) {
      calls.forget();
      if (equals(round)) {
        round = null;
        dueAt = mirror.loop.nowMillis() + restMillis;
      }
    }
  }
}
