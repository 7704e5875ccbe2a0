package org.blindrelay.membership.consensus;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.blindrelay.format.Build;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.consensus.ConsensusStorage.Tenure;
import org.blindrelay.membership.link.Calls;
import org.blindrelay.membership.link.ConfigStore;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.wire.control.Accepted;
import org.blindrelay.wire.control.Note;
import org.blindrelay.wire.control.Pledge;
import org.blindrelay.wire.control.RollCall;
import org.blindrelay.wire.control.Seating;
import org.blindrelay.wire.control.Turn;
import org.jspecify.annotations.Nullable;

/**
 * One process as one of the voters that a charter names. Raft trusts its members' disks, and a
 * process cannot tell a good disk from an old one, so no Raft identity outlives a process:
 *
 * <ol>
 *   <li>A voter starts by <em>returning</em>. It claims a turn above any known for its node. At
 *       least half the voters' number of <em>others</em> record it, leave any sitting with its
 *       predecessor, and hand over what they accepted. That covers every decision that the
 *       predecessor took part in, whatever is on this disk. Only then is it <em>sure</em>.
 *   <li>When there is something to decide, a sure voter <em>convenes</em>: a majority of sure
 *       voters promise a new ballot and leave any older sitting. They start a new Raft group from
 *       the most recent of their logs, and it takes a majority of all the voters to decide.
 * </ol>
 *
 * <p>Either step can do without the nodes that the operator has declared lost, if all others reply.
 *
 * <p>A voter need not return if its disk is proved to have lost nothing since it was sure. It keeps
 * its turn, as if it had been paused. That holds among new voters too if the turn is one of their
 * electors, since it was then current before they could decide anything. Nor need a process return
 * that the charter itself has seated, whatever its disk: it too ran before they could.
 *
 * <p>One of two voters may also decide alone while the other's process does not run. So a process
 * speaks for what the other has decided only once it has <em>met</em> it. Until then the other
 * returns by a vouch, or by asking all other nodes for their charters.
 */
public final class Voter {
  private static final long CALL_MILLIS = 2000;
  private static final int FIRST_RETRY_MILLIS = 300;
  private static final int MAX_RETRY_MILLIS = 3000;
  private static final long LEADERLESS_MILLIS = 6000;
  private static final long IDLE_MILLIS = 20_000;

  /** Each entry is a whole charter, so a log is kept short by starting another. */
  private static final int MAX_DECISIONS = 200;

  private static final int NODE_BITS = 16;

  /**
   * What a voter runs on.
   *
   * @param process a name that no other process has, and that outlasts changes of the voters
   */
  public record Surroundings(
      Loop loop,
      Calls calls,
      ConsensusStorage consensusStorage,
      ConfigStore configStore,
      Random random,
      long process) {
    public Surroundings(
        Loop loop,
        Calls calls,
        ConsensusStorage consensusStorage,
        ConfigStore configStore,
        Random random) {
      this(loop, calls, consensusStorage, configStore, random, random.nextLong());
    }
  }

  private final int self;
  private final List<Integer> voters;
  private final long since;
  private final long process;
  private final Surroundings world;
  private final Acceptance acceptance;
  private Turn own = Turn.getDefaultInstance();
  private Set<Integer> answered = Set.of();
  private boolean sure;
  private boolean met;

  /**
   * The oldest version that a sitting of this process began from. No later one was decided before
   * this process ran.
   */
  private long earliestStart = Long.MAX_VALUE;

  private final Set<Integer> outsidersHeard = new HashSet<>();
  private boolean diskIsCurrent;
  private boolean pledgeIsCurrent;
  private boolean asking;
  private boolean mayDecideAlone;
  private boolean closed;
  private int retryMillis = FIRST_RETRY_MILLIS;
  private long quietUntil;
  private long highestBallot;
  private long ledAt;
  private long decidedAt;
  private int decisions;
  private Accepted examined = Accepted.getDefaultInstance();
  private long examinedVersion;

  public Voter(int self, ClusterConfig clusterConfig, Surroundings world) {
    this.self = self;
    this.voters = clusterConfig.voters();
    this.since = clusterConfig.votersSince();
    this.process = world.random.nextLong();
    this.world = world;
    this.acceptance = new Acceptance(world.consensusStorage);
    this.quietUntil = now();
    acceptance.merge(clusterConfig.electors());
    Tenure last = world.consensusStorage.tenure();
    if (last != null
        && last.turn().equals(acceptance.turn(self))
        && (last.since() == since
            || (last.since() < since && last.turn().equals(clusterConfig.electors().get(self))))) {
      own = last.turn();
      beSure();
    } else if (acceptance.turn(self).equals(clusterConfig.electors().get(self))
        && acceptance.turn(self).getProcess() == world.process) {
      own = acceptance.turn(self);
      beSure();
    }
  }

  /**
   * This process among the voters of a later charter. If it ran before they were named, it has as
   * good as met them.
   */
  public Voter successor(ClusterConfig clusterConfig) {
    Voter next = new Voter(self, clusterConfig, world);
    next.earliestStart = earliestStart;
    next.met = next.sure && earliestStart < next.since;
    return next;
  }

  private void beSure() {
    sure = true;
    world.consensusStorage.note(new Tenure(since, own));
  }

  /**
   * Call it only while its sitting has a lead. New voters that had to return could not, if one that
   * stays died just then. So their processes are seated, unless two are all and must meet anyway.
   *
   * @param running by node, the process that last answered
   */
  public void propose(ClusterConfig next, Map<Integer, Long> running) {
    Map<Integer, Turn> electors = new HashMap<>(acceptance.seating().getMembersMap());
    for (int node : next.voters()) {
      Long name = running.get(node);
      if (name != null && next.voters().size() > 2) {
        long number = acceptance.turn(node).getNumber() + 1;
        electors.putIfAbsent(node, Turn.newBuilder().setNumber(number).setProcess(name).build());
      }
    }
    requireNonNull(sitting()).propose(next.proposedBy(electors));
  }

  /** Whether a charter is still for these voters to follow up. */
  public boolean decidesAfter(ClusterConfig clusterConfig) {
    return clusterConfig.votersSince() == since;
  }

  /** The operator has vouched that this disk holds all that its predecessors pledged. */
  public void trustDisk() {
    diskIsCurrent = true;
    quietUntil = sure ? quietUntil : now();
  }

  /**
   * The operator has vouched, but the node's store is another. That is taken only as word that this
   * voter has decided nothing alone beyond what it kept. It must still hear from the other.
   */
  public void trustPledge() {
    pledgeIsCurrent |= awaitsVouch();
  }

  /** Only a sure voter promises a ballot, so a folder that was emptied has none. */
  public boolean awaitsVouch() {
    return !sure && voters.size() == 2 && !pledgeIsCurrent && acceptance.promised() > 0;
  }

  public boolean isSure() {
    return sure;
  }

  public @Nullable ConsensusGroup sitting() {
    return acceptance.sitting();
  }

  /** Whether it holds a charter that may have been decided without anyone's hearing of it. */
  public boolean hasUnfinishedBusiness() {
    Accepted accepted = acceptance.accepted();
    if (!accepted.equals(examined)) {
      examined = accepted;
      examinedVersion = ClusterConfig.of(accepted.getCharter()).version();
    }
    return accepted.getVotersSince() == since
        && examinedVersion > world.configStore.clusterConfig().version();
  }

  /**
   * Call this every so often.
   *
   * @param business whether there is something to decide
   * @param excused the nodes that the operator has given up on
   */
  public void tick(boolean business, Set<Integer> excused) {
    ConsensusGroup sitting = sitting();
    if (sitting != null) {
      ledAt = sitting.hasLeader() ? now() : ledAt;
      if (now() - ledAt > LEADERLESS_MILLIS
          || now() - decidedAt > IDLE_MILLIS
          || decisions > MAX_DECISIONS) {
        acceptance.leave();
      }
    } else if (!asking && now() >= quietUntil) {
      if (!sure) {
        announce(excused);
      } else if (business) {
        convene(excused);
      } else if (isUnmet()) {
        ask(0, pledges -> {});
      }
    }
  }

  /** Whether it is one of two voters, and the other could not yet return from it alone. */
  public boolean isUnmet() {
    return voters.size() == 2 && !met;
  }

  /** Ends this voter. Whatever it leaves on disk is for its successor to read. */
  public void close() {
    closed = true;
    acceptance.close();
  }

  public void serve(Note request, Consumer<Note.Builder> reply) {
    ConsensusGroup sitting = sitting();
    if (request.hasRollCall() && !request.getRollCall().hasCaller()) {
      reply.accept(Calls.failure("a voter needs blindrelay " + Build.OLDEST_PEER + " or later"));
    } else if (request.hasRollCall() && request.getRollCall().getVotersSince() == since) {
      reply.accept(Note.newBuilder().setPledge(answer(request.getRollCall())));
    } else if (request.hasSeating() && sit(request.getSeating())) {
      reply.accept(Calls.done());
    } else if (sitting != null
        && request.getRaft().getBallot() == acceptance.seating().getBallot()) {
      sitting.receive(request.getRaft(), reply);
    } else {
      reply.accept(Calls.failure("node " + self + " is not in that sitting"));
    }
  }

  private Pledge.Builder answer(RollCall call) {
    merge(call.getTurnsMap());
    ConsensusGroup sitting = sitting();
    boolean occupied = sitting != null && (sitting.hasLeader() || now() - ledAt < CALL_MILLIS);
    boolean willSit = sure && !occupied && call.getBallot() > acceptance.promised();
    if (willSit) {
      acceptance.promise(call.getBallot());
      quietUntil = now() + 2 * CALL_MILLIS;
    } else if (!sure) {
      quietUntil = Math.min(quietUntil, now() + world.random.nextInt(FIRST_RETRY_MILLIS));
    }
    if (acceptance.seating().getMembersCount() == 1) {
      acceptance.leave(); // It sat alone because the caller was silent.
    }
    return acceptance
        .show()
        .setWillSit(willSit)
        .setUnsettled(!sure || mayDecideAlone || hasUnfinishedBusiness())
        .setUnmet(isUnmet());
  }

  private void merge(Map<Integer, Turn> turns) {
    acceptance.merge(turns);
    Turn theirs = turns.getOrDefault(self, own);
    if (theirs.getNumber() == own.getNumber() && !theirs.equals(own)) {
      // A predecessor got this number from a voter that was not asked, which would never sit with
      // us.
      sure = false;
      claimAbove(theirs);
    }
    sure &= acceptance.turn(self).equals(own);
  }

  private void announce(Set<Integer> excused) {
    if (own.getNumber() == 0 || !acceptance.turn(self).equals(own)) {
      claimAbove(acceptance.turn(self));
    }
    ask(
        0,
        pledges -> {
          Turn rival =
              pledges.values().stream()
                  .map(pledge -> pledge.getTurnsOrDefault(self, own))
                  .filter(turn -> !turn.equals(own))
                  .findFirst()
                  .orElse(null);
          if (rival != null) {
            claimAbove(rival);
            quietUntil = now();
          } else if (acceptance.turn(self).equals(own)
              && (diskIsCurrent
                  || pledgeIsCurrent
                  || pledges.values().stream().noneMatch(Pledge::getUnmet)
                  || hasHeardOutsiders(excused))
              && (pledges.size() >= othersToReturn()
                  || allElseExcused(pledges.keySet(), excused))) {
            pledges.values().forEach(acceptance::inherit);
            beSure();
            retryMillis = FIRST_RETRY_MILLIS;
          }
        });
  }

  /** If not, it asks them. A reply brings any newer charter. */
  private boolean hasHeardOutsiders(Set<Integer> excused) {
    ClusterMap map = world.configStore.clusterConfig().map();
    List<Integer> left =
        IntStream.range(0, map.nodes().size())
            .filter(node -> !map.isGone(node) && !voters.contains(node))
            .filter(node -> !excused.contains(node) && !outsidersHeard.contains(node))
            .boxed()
            .toList();
    for (int node : left) {
      world.calls.call(
          node,
          Note.newBuilder().setSurvey(true),
          CALL_MILLIS,
          reply -> {
            if (reply.hasCondition()) {
              outsidersHeard.add(node);
            }
          });
    }
    return left.isEmpty();
  }

  private void claimAbove(Turn other) {
    long number = Math.max(other.getNumber(), acceptance.turn(self).getNumber()) + 1;
    own = Turn.newBuilder().setNumber(number).setProcess(process).build();
    acceptance.merge(Map.of(self, own));
  }

  private void convene(Set<Integer> excused) {
    long round = (Math.max(highestBallot, acceptance.promised()) >>> NODE_BITS) + 1;
    long ballot = round << NODE_BITS | self;
    acceptance.promise(ballot);
    mayDecideAlone = !excused.isEmpty();
    ask(
        ballot,
        pledges -> {
          mayDecideAlone = false;
          pledges.values().removeIf(pledge -> !pledge.getWillSit());
          boolean enough =
              pledges.size() + 1 >= majority() || allElseExcused(pledges.keySet(), excused);
          if (enough && acceptance.promised() == ballot) {
            pledges.put(self, acceptance.show().build());
            seat(ballot, pledges);
          }
        });
  }

  private void seat(long ballot, Map<Integer, Pledge> pledges) {
    ClusterConfig start = world.configStore.clusterConfig();
    Accepted latest =
        pledges.values().stream()
            .map(Pledge::getAccepted)
            .max(ConfigStateMachine.RECENCY)
            .orElseThrow();
    if (latest.getVotersSince() == since) {
      ClusterConfig accepted = ClusterConfig.of(latest.getCharter());
      start = accepted.version() > start.version() ? accepted : start;
    }
    Seating.Builder seating =
        Seating.newBuilder()
            .setBallot(ballot)
            .setVotersSince(since)
            .setQuorum(Math.min(majority(), pledges.size()))
            .setStart(start.whole());
    pledges.forEach((node, pledge) -> seating.putMembers(node, pledge.getTurnsOrThrow(node)));
    if (sit(seating.build())) {
      retryMillis = FIRST_RETRY_MILLIS;
      Note.Builder note = Note.newBuilder().setSeating(seating);
      pledges.keySet().stream()
          .filter(node -> node != self)
          .forEach(node -> world.calls.call(node, note, CALL_MILLIS, reply -> {}));
    }
  }

  private boolean sit(Seating seating) {
    merge(seating.getMembersMap());
    boolean fits =
        sure
            && seating.getVotersSince() == since
            && seating.getBallot() == acceptance.promised()
            && seating.getBallot() != acceptance.accepted().getBallot()
            && own.equals(seating.getMembersMap().get(self))
            && acceptance.areCurrent(seating.getMembersMap());
    if (fits) {
      met |= seating.getMembersCount() > 1;
      earliestStart = Math.min(earliestStart, ClusterConfig.of(seating.getStart()).version());
      ledAt = now();
      decidedAt = now();
      decisions = 0;
      acceptance.sit(seating, this::decided);
    }
    return fits;
  }

  private void decided(ClusterConfig clusterConfig) {
    decidedAt = now();
    decisions++;
    world.configStore.learn(clusterConfig);
  }

  /** Calls the roll of the other voters, and goes on once each has replied or is late. */
  private void ask(long ballot, Consumer<Map<Integer, Pledge>> then) {
    asking = true;
    RollCall.Builder call =
        RollCall.newBuilder()
            .setVotersSince(since)
            .setBallot(ballot)
            .setCaller(self)
            .putAllTurns(acceptance.turns());
    Note.Builder request = Note.newBuilder().setRollCall(call);
    Map<Integer, Note> replies = new TreeMap<>();
    for (int node : voters) {
      if (node != self) {
        world.calls.call(
            node,
            request,
            CALL_MILLIS,
            reply -> {
              replies.put(node, reply);
              if (replies.size() == voters.size() - 1) {
                conclude(replies, then);
              }
            });
      }
    }
  }

  private void conclude(Map<Integer, Note> replies, Consumer<Map<Integer, Pledge>> then) {
    if (closed || !decidesAfter(world.configStore.clusterConfig())) {
      return;
    }
    asking = false;
    quietUntil = Math.max(quietUntil, now() + retryMillis / 2 + world.random.nextInt(retryMillis));
    retryMillis = Math.min(MAX_RETRY_MILLIS, 2 * retryMillis);
    Map<Integer, Pledge> pledges = new HashMap<>();
    replies.forEach(
        (node, reply) -> {
          if (reply.hasPledge()) {
            pledges.put(node, reply.getPledge());
            merge(reply.getPledge().getTurnsMap());
            highestBallot = Math.max(highestBallot, reply.getPledge().getPromised());
          }
        });
    answered = Set.copyOf(pledges.keySet());
    pledges.values().removeIf(pledge -> !pledge.hasUnmet()); // Its release is too old to count.
    met |= pledges.values().stream().anyMatch(pledge -> !pledge.getUnsettled());
    then.accept(pledges);
  }

  /** Whether every voter but these and this one is both silent and given up on. */
  private boolean allElseExcused(Set<Integer> present, Set<Integer> excused) {
    return voters.stream()
        .filter(node -> node != self && !present.contains(node))
        .allMatch(node -> excused.contains(node) && !answered.contains(node));
  }

  /** Enough to meet every majority in another voter, or else in this one's own disk. */
  private int othersToReturn() {
    return voters.size() - majority() + (diskIsCurrent ? 0 : 1);
  }

  private int majority() {
    return voters.size() / 2 + 1;
  }

  private long now() {
    return world.loop.nowMillis();
  }
}
