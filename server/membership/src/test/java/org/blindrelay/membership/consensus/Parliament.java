package org.blindrelay.membership.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.TestLoop;
import org.blindrelay.membership.consensus.ModelChamber.Image;
import org.blindrelay.membership.link.Calls;
import org.blindrelay.membership.link.ConfigStore;
import org.blindrelay.wire.control.Condition;
import org.blindrelay.wire.control.Note;
import org.blindrelay.wire.control.Pledge;

/** Voters on a seeded, lossy network. It fails as soon as one version is decided in two ways. */
final class Parliament {
  final TestLoop loop = new TestLoop();
  final Random random;
  final TreeMap<Long, ClusterConfig> decided = new TreeMap<>();
  final Map<Integer, Member> members = new TreeMap<>();
  final Set<Integer> excused = new HashSet<>();

  /** The pairs, from and to, whose messages are lost. */
  final Set<List<Integer>> cuts = new HashSet<>();

  /** The nodes whose calls and pledges are those of a release that is too old. */
  final Set<Integer> notUpgraded = new HashSet<>();

  double loss;
  double voterChanges;
  boolean business = true;

  /** How many voters a change names, unless it names five. */
  int seats = 3;

  private long processes;
  private final ClusterConfig founding;
  private final List<ClusterConfig> entries = new ArrayList<>();
  private final Map<Integer, Image> disks = new HashMap<>();

  Parliament(long seed, ClusterConfig founding) {
    this.random = new Random(seed);
    this.founding = founding;
    decided.put(1L, founding);
    for (int node = 0; node < founding.map().nodes().size(); node++) {
      start(node, emptyDisk());
    }
  }

  Image emptyDisk() {
    return new Image(Pledge.getDefaultInstance(), 0, List.of(), founding);
  }

  Image disk(int node) {
    Member member = members.get(node);
    return member == null
        ? disks.get(node)
        : member.consensusStorage.image(member.configStore.clusterConfig());
  }

  void kill(int node) {
    disks.put(node, disk(node));
    Member member = members.remove(node);
    if (member != null) {
      member.alive = false;
    }
  }

  /** A process that was running goes on as a zombie, which can call but not be called. */
  void start(int node, Image disk) {
    members.put(node, new Member(node, disk));
  }

  /** Kills a process, and returns what starts the next on the same disk, with its memory. */
  Runnable interrupt(int node) {
    ConsensusStorage.Tenure tenure = members.get(node).consensusStorage.tenure();
    kill(node);
    return () -> {
      start(node, disk(node));
      if (tenure != null) {
        members.get(node).consensusStorage.note(tenure);
      }
    };
  }

  long version() {
    return decided.lastKey();
  }

  final class Member implements Calls {
    final ConfigStore configStore;
    final ModelChamber consensusStorage;
    private final int self;
    private final long process = ++processes;

    /** By node, the process last heard from, which may be dead or a zombie. */
    private final Map<Integer, Long> heard = new HashMap<>();

    private Voter voter;
    boolean alive = true;

    Member(int self, Image disk) {
      this.self = self;
      this.configStore = new ConfigStore(disk.known(), this::check);
      this.consensusStorage = new ModelChamber(self, disk, entries, this);
      loop.after(random.nextInt(200), this::tick);
    }

    private void check(ClusterConfig clusterConfig) {
      assertThat(decided.computeIfAbsent(clusterConfig.version(), version -> clusterConfig))
          .isEqualTo(clusterConfig);
    }

    /** Whether it has made up for anything that its disk lacked of that charter's time. */
    boolean hasRecovered(ClusterConfig then) {
      ClusterConfig known = configStore.clusterConfig();
      return known.voters().contains(self)
          ? known.votersSince() >= then.votersSince() && voter() != null && voter.isSure()
          : known.version() >= then.version();
    }

    Voter voter() {
      ClusterConfig clusterConfig = configStore.clusterConfig();
      if (voter != null && !voter.decidesAfter(clusterConfig)) {
        voter.close();
        voter = clusterConfig.voters().contains(self) ? voter.successor(clusterConfig) : null;
      }
      if (voter == null && clusterConfig.voters().contains(self)) {
        voter =
            new Voter(
                self,
                clusterConfig,
                new Voter.Surroundings(loop, this, consensusStorage, configStore, random, process));
      }
      return voter;
    }

    private void tick() {
      if (!alive) {
        return;
      }
      if (voter() != null) {
        voter.tick(business, excused);
        ClusterConfig lead = voter.sitting() == null ? null : voter.sitting().lead();
        if (lead != null && business && random.nextInt(4) == 0) {
          voter.propose(successor(lead), heard);
        }
      }
      if (random.nextInt(100) == 0) {
        int other = random.nextInt(founding.map().nodes().size());
        call(other, Note.newBuilder().setSurvey(true), 2000, reply -> {});
      }
      loop.after(200, this::tick);
    }

    private ClusterConfig successor(ClusterConfig clusterConfig) {
      ClusterMap map = clusterConfig.map().edit().build();
      long mark = random.nextInt(1 << 24);
      if (random.nextDouble() >= voterChanges) {
        return new ClusterConfig(
            map, clusterConfig.voters(), clusterConfig.votersSince(), mark, List.of());
      }
      List<Integer> nodes = new ArrayList<>(disks.keySet());
      nodes.removeAll(members.keySet());
      nodes.addAll(members.keySet());
      Collections.shuffle(nodes, random);
      int size = nodes.size() >= 5 && random.nextBoolean() ? 5 : seats;
      return new ClusterConfig(map, nodes.subList(0, size), map.version(), mark, List.of());
    }

    @Override
    public void call(int node, Note.Builder request, long timeoutMillis, Consumer<Note> reply) {
      AtomicBoolean replied = new AtomicBoolean();
      Consumer<Note> once =
          note -> {
            if (alive && !replied.getAndSet(true)) {
              reply.accept(note);
            }
          };
      loop.after(timeoutMillis, () -> once.accept(Calls.failure("late").build()));
      if (request.hasRollCall() && notUpgraded.contains(self)) {
        request.setRollCall(request.getRollCall().toBuilder().clearCaller());
      }
      Note note = request.build();
      Member callee = members.get(node);
      if (callee != null) {
        send(
            callee,
            note,
            () ->
                callee.serve(
                    note, answer -> callee.send(this, note, () -> once.accept(answer.build()))));
      }
    }

    /** Ratis's messages carry no charter here, so that decisions stay unknown for longer. */
    private void send(Member to, Note about, Runnable arrive) {
      ClusterConfig news = about.hasRaft() ? founding : configStore.clusterConfig();
      int delay = 1 + random.nextInt(random.nextDouble() < 2 * loss ? 2500 : 20);
      if (random.nextDouble() >= loss && !cuts.contains(List.of(self, to.self))) {
        loop.after(
            delay,
            () -> {
              if (to.alive) {
                to.heard.put(self, process);
                to.configStore.learn(news);
                arrive.run();
              }
            });
      }
    }

    private Note.Builder asSent(Note.Builder answer) {
      if (answer.hasPledge() && notUpgraded.contains(self)) {
        answer.setPledge(answer.getPledge().toBuilder().clearUnmet());
      }
      return answer;
    }

    private void serve(Note request, Consumer<Note.Builder> reply) {
      if (request.hasSurvey()) {
        boolean sure = voter() != null && voter.isSure();
        Condition.Seat seat = sure ? Condition.Seat.READY : Condition.Seat.RETURNING;
        reply.accept(Note.newBuilder().setCondition(Condition.newBuilder().setSeat(seat)));
      } else if (voter() == null) {
        reply.accept(Calls.failure("no voter"));
      } else {
        voter.serve(request, answer -> reply.accept(asSent(answer)));
      }
    }
  }
}
