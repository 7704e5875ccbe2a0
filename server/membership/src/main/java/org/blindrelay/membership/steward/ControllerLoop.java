package org.blindrelay.membership.steward;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.blindrelay.format.FormatException;
import org.blindrelay.membership.AdminCommands;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.Controller;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.consensus.ConsensusGroup;
import org.blindrelay.membership.consensus.Voter;
import org.blindrelay.membership.link.Calls;
import org.blindrelay.membership.link.ConfigStore;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.wire.control.Condition;
import org.blindrelay.wire.control.Note;
import org.blindrelay.wire.control.Order;
import org.jspecify.annotations.Nullable;

/**
 * A voter's work. It surveys the nodes, seldom while all is settled. It calls for a sitting when
 * the controller or the operator has something to decide, and proposes that if it leads.
 */
final class ControllerLoop {
  private static final long BUSY_TICK_MILLIS = 200;
  private static final long IDLE_TICK_MILLIS = 1000;

  /** Keeps a voter to 200 questions a second, however large the cluster. */
  private static final long SURVEY_MILLIS_PER_NODE = 5;

  /** While all is settled. A fence, and a start or a return beside one, each wait for a survey. */
  private static final long IDLE_SURVEY_MILLIS = 2000;

  private static final long IDLE_SURVEY_MILLIS_PER_NODE = 40;

  /** How long an order keeps a voter at work. The operator repeats it until it is decided. */
  private static final long ORDER_MILLIS = 10_000;

  /** How long a dead node may still seem to answer: one survey of a large cluster, and its wait. */
  private static final long STALE_MILLIS = 10_000;

  private record Excuse(long since, long until) {}

  private final Loop loop;
  private final ConfigStore configStore;
  private final Voter voter;
  private final Watch watch;
  private final Controller controller = new Controller();

  /** The nodes that count as lost already, since that may not be decided without doing so. */
  private final Map<Integer, Excuse> excuses = new HashMap<>();

  private Loop.@Nullable Timer timer;
  private long surveyedAt;
  private long orderedUntil;
  private long consideredVersion;
  private boolean news;
  private boolean work;
  private boolean business;

  ControllerLoop(Voter voter, Voter.Surroundings world) {
    this.loop = world.loop();
    this.configStore = world.configStore();
    this.voter = voter;
    this.watch = new Watch(loop, world.calls(), configStore, () -> news = true);
    this.surveyedAt = loop.nowMillis();
    this.orderedUntil = loop.nowMillis();
    this.timer = loop.after(0, this::tick);
  }

  Voter voter() {
    return voter;
  }

  Condition.Seat seat() {
    ConsensusGroup sitting = voter.sitting();
    if (sitting == null) {
      return voter.isSure() && !voter.isUnmet() ? Condition.Seat.READY : Condition.Seat.RETURNING;
    }
    return sitting.lead() == null ? Condition.Seat.SITTING : Condition.Seat.LEADING;
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
    voter.close();
  }

  /** Replies "done" only once the order's effect is in a decided charter. */
  void order(Order order, Consumer<Note.Builder> reply) {
    ConsensusGroup sitting = voter.sitting();
    ClusterConfig lead = sitting == null ? null : sitting.lead();
    if (loop.nowMillis() >= orderedUntil) {
      watch.survey();
    }
    orderedUntil = loop.nowMillis() + ORDER_MILLIS;
    boolean justDied = false;
    boolean unseats =
        order.hasStopped()
            && AdminCommands.standIn(
                    order.getStopped(), configStore.clusterConfig(), watch.failureDetector())
                .isPresent();
    for (int node : unseats ? List.of(order.getStopped()) : order.getLoseList()) {
      Excuse earlier = excuses.get(node);
      long since = earlier == null ? loop.nowMillis() : earlier.since;
      excuses.put(node, new Excuse(since, orderedUntil));
      justDied |= watch.failureDetector().answers(node) && loop.nowMillis() - since < STALE_MILLIS;
    }
    if (sitting == null || lead == null) {
      voter.tick(true, excused());
      reply.accept(Calls.failure(voter.isSure() ? "it does not lead" : "it has not yet returned"));
      return;
    }
    if (justDied) {
      reply.accept(Calls.failure("it is checking that the lost node is silent"));
      return;
    }
    try {
      ClusterConfig next = AdminCommands.apply(lead, order, watch.failureDetector());
      if (next.version() == lead.version()) {
        reply.accept(Calls.done());
      } else {
        voter.propose(next, watch.processes());
        reply.accept(Calls.failure("it has proposed the order"));
      }
    } catch (FormatException e) {
      reply.accept(Note.newBuilder().setRefusal(String.valueOf(e.getMessage())));
    }
  }

  private void tick() {
    ClusterConfig clusterConfig = configStore.clusterConfig();
    if (!voter.decidesAfter(clusterConfig)) {
      return;
    }
    long now = loop.nowMillis();
    excuses.values().removeIf(excuse -> excuse.until <= now);
    boolean changed = clusterConfig.version() != consideredVersion;
    if (changed) {
      consideredVersion = clusterConfig.version();
      work = clusterConfig.version() > 1 && controller.hasWork(clusterConfig);
    }
    ConsensusGroup sitting = voter.sitting();
    ClusterConfig lead = sitting == null ? null : sitting.lead();
    if (now - surveyedAt >= surveyPeriod(clusterConfig, lead != null, changed)) {
      surveyedAt = now;
      distrustOwnIsolation(clusterConfig);
      watch.survey();
    }
    if (sitting != null && lead != null) {
      ClusterConfig next = controller.next(lead, watch.failureDetector(), now);
      if (next != null) {
        voter.propose(next, watch.processes());
      }
    } else if (news || changed) {
      business = controller.next(clusterConfig, watch.failureDetector(), now) != null;
    }
    news = false;
    boolean ordered = now < orderedUntil;
    voter.tick(
        ordered || (sitting == null && business) || voter.hasUnfinishedBusiness(), excused());
    business &= sitting == null;
    boolean busy = ordered || sitting != null || !voter.isSure();
    timer = loop.after(busy ? BUSY_TICK_MILLIS : IDLE_TICK_MILLIS, this::tick);
  }

  private long surveyPeriod(ClusterConfig clusterConfig, boolean leads, boolean changed) {
    long least = SURVEY_MILLIS_PER_NODE * clusterConfig.map().nodes().size();
    if (leads || (changed && clusterConfig.version() > 1)) {
      return least;
    }
    if (work || business || voter.sitting() != null) {
      return Math.max(least, IDLE_TICK_MILLIS);
    }
    return Math.max(
        IDLE_SURVEY_MILLIS, IDLE_SURVEY_MILLIS_PER_NODE * clusterConfig.map().nodes().size());
  }

  /** A voter that hears from few of the others is more likely cut off than they are dead. */
  private void distrustOwnIsolation(ClusterConfig clusterConfig) {
    FailureDetector failureDetector = watch.failureDetector();
    if (2 * clusterConfig.voters().stream().filter(failureDetector::answers).count()
        <= clusterConfig.voters().size()) {
      failureDetector.forgetSilences();
    }
  }

  private Set<Integer> excused() {
    ClusterConfig clusterConfig = configStore.clusterConfig();
    return Stream.concat(
            clusterConfig.voters().stream().filter(clusterConfig.map()::isGone),
            excuses.keySet().stream())
        .collect(Collectors.toSet());
  }
}
