package org.blindrelay.membership.steward;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.format.Build;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.link.Callee;
import org.blindrelay.membership.link.Calls;
import org.blindrelay.membership.link.ConfigStore;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.replica.PartitionReport.Phase;
import org.blindrelay.wire.control.Condition;
import org.blindrelay.wire.control.Note;

/** Surveys the nodes for a voter or an operator. Each question also spreads the newer charter. */
public final class Watch {
  private static final long ANSWER_MILLIS = 3000;

  /** A thousand handshakes at once would not end in time, and sound nodes would seem silent. */
  private static final int MAX_OPEN_QUESTIONS = 64;

  private static final List<Phase> PHASES = List.of(Phase.values());

  private final Loop loop;
  private final Calls calls;
  private final ConfigStore configStore;
  private final Runnable onReply;
  private final FailureDetector failureDetector = new FailureDetector();
  private final Map<Integer, Note> replies = new HashMap<>();
  private final Set<Integer> asking = new HashSet<>();
  private final Queue<Integer> queued = new ArrayDeque<>();

  public Watch(Loop loop, Calls calls, ConfigStore configStore, Runnable onReply) {
    this.loop = loop;
    this.calls = calls;
    this.configStore = configStore;
    this.onReply = onReply;
  }

  /** Puts a report in the form in which it travels. */
  public static Condition.Builder describe(List<PartitionReport> reports) {
    Condition.Builder condition =
        Condition.newBuilder().setStoreOpen(true).setCurrentFormat(true).setRelease(Build.VERSION);
    for (PartitionReport report : reports) {
      Condition.Share.Builder share =
          Condition.Share.newBuilder()
              .setPartition(report.partition())
              .setEpoch(report.epoch())
              .setPhase(PHASES.indexOf(report.phase()))
              .addAllWaitsFor(report.waitsFor())
              .setLacking(report.lacking())
              .setInSync(report.inSync());
      PartitionReport.Claim claim = report.claim();
      if (claim != null) {
        share.setClaim(
            Condition.Claim.newBuilder()
                .setFence(claim.fence())
                .setIncarnation(claim.incarnation())
                .setProcess(claim.process()));
      }
      condition.addShares(share);
    }
    return condition;
  }

  public FailureDetector failureDetector() {
    return failureDetector;
  }

  /** Each node's last reply, or why there was none. */
  public Map<Integer, Note> replies() {
    return Map.copyOf(replies);
  }

  /** By node, the process that answered the last question. */
  Map<Integer, Long> processes() {
    Map<Integer, Long> names = new HashMap<>();
    replies.forEach(
        (node, reply) -> {
          if (reply.getCondition().hasProcess()) {
            names.put(node, reply.getCondition().getProcess());
          }
        });
    return names;
  }

  public boolean isIdle() {
    return asking.isEmpty();
  }

  /** Asks each present node that has no question open. */
  public void survey() {
    ClusterMap map = configStore.clusterConfig().map();
    for (int node = 0; node < map.nodes().size(); node++) {
      if (map.isGone(node)) {
        failureDetector.missed(node, loop.nowMillis());
      } else if (asking.add(node)) {
        queued.add(node);
      }
    }
    askNext();
  }

  private void askNext() {
    while (!queued.isEmpty() && asking.size() - queued.size() < MAX_OPEN_QUESTIONS) {
      int node = queued.remove();
      long now = loop.nowMillis();
      Note.Builder question = Note.newBuilder().setSurvey(true);
      calls.call(node, question, ANSWER_MILLIS, reply -> heard(node, now, reply));
    }
  }

  private void heard(int node, long askedMillis, Note reply) {
    asking.remove(node);
    replies.put(node, reply);
    boolean isTooOld = reply.hasCondition() && Build.isTooOld(reply.getCondition().getRelease());
    failureDetector.setIncompatible(
        node, isTooOld || reply.getFailure().contains(Link.OTHER_PROTOCOL));
    failureDetector.setOtherKeys(node, reply.getFailure().contains(Link.OTHER_CERTIFICATE));
    failureDetector.setFault(
        node,
        Stream.of(Callee.FOLDER_FAILS, Callee.HIT_A_BUG)
            .filter(reply.getFailure()::equals)
            .findAny()
            .orElse(null));
    failureDetector.setLacksStore(node, reply.getCondition().getLacksStore());
    failureDetector.setRestored(node, reply.getCondition().getRestored());
    if (reply.getCondition().getStoreOpen() && !isTooOld) {
      failureDetector.heard(
          node, reply.getCondition().getSharesList().stream().map(Watch::read).toList());
      failureDetector.setBlank(node, reply.getCondition().getOrigin().getBlank());
      failureDetector.setUnready(node, reply.getCondition().getUnready());
      failureDetector.setSeatAwaitsVouch(node, reply.getCondition().getSeatAwaitsVouch());
      failureDetector.setReturning(
          node, reply.getCondition().getSeat() == Condition.Seat.RETURNING);
      failureDetector.setUsage(node, reply.getCondition().getUsage());
      failureDetector.setHindrance(node, reply.getCondition().getHindrance());
      failureDetector.setNotaries(node, reply.getCondition().getNotariesList());
      failureDetector.setUnreachable(node, reply.getCondition().getUnreachableList());
    } else {
      failureDetector.missed(node, askedMillis);
    }
    askNext();
    onReply.run();
  }

  private static PartitionReport read(Condition.Share share) {
    Phase phase = PHASES.get(Integer.remainderUnsigned(share.getPhase(), PHASES.size()));
    Condition.Claim claim = share.getClaim();
    return new PartitionReport(
        share.getPartition(),
        share.getEpoch(),
        phase,
        share.getWaitsForList(),
        share.getLacking(),
        share.getInSync(),
        share.hasClaim()
            ? new PartitionReport.Claim(
                claim.getFence(), claim.getIncarnation(), claim.getProcess())
            : null);
  }
}
