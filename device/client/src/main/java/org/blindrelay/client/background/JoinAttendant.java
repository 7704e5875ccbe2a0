package org.blindrelay.client.background;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toList;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.blindrelay.client.JoinProgress;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.auth.JoinRound;
import org.blindrelay.client.auth.JoinRound.Outcome;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.sync.Errand;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.JoinWire;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Hello;
import org.blindrelay.wire.JoinDuty;
import org.blindrelay.wire.JoinRequest;
import org.jspecify.annotations.Nullable;

/**
 * Fetches requests to join from every node, runs a {@link JoinRound} on them, and takes the answers
 * back. It stores nothing: a node offers an unanswered request again. One thread uses it.
 */
public final class JoinAttendant {
  private static final int PATIENCE_MILLIS = 20_000;
  private static final int FIRST_WAIT_MILLIS = 1000;
  private static final int LONGEST_WAIT_MILLIS = 60_000;
  private static final int LOOK_MILLIS = 1000;

  private static final class Desk {
    final List<Frame> answers = new ArrayList<>();
    @Nullable Errand errand;

    /** When its errand is given up or, if it has none, when the next may start. */
    long dueMillis = nowMillis();

    long waitMillis = FIRST_WAIT_MILLIS;
    String failure = "";
  }

  private final Core core;
  private final Syncer syncer;
  private final Runnable completeSync;
  private final Consumer<Outcome> listener;
  private final Map<Integer, Desk> desks = new TreeMap<>();
  private final Semaphore news = new Semaphore(0);

  /** {@code completeSync} throws unless its sync has saved and downloaded everything. */
  public JoinAttendant(
      Core core, Syncer syncer, Runnable completeSync, Consumer<Outcome> listener) {
    this.core = core;
    this.syncer = syncer;
    this.completeSync = completeSync;
    this.listener = listener;
  }

  /** Why a device was left waiting. */
  public static String whyLeft(Outcome outcome) {
    return outcome.device()
        + " waits for an administrator who administers all of its spaces, or for what 'status' names";
  }

  public static void requireComplete(SyncResult result) {
    if (result.currentAsOf() == null) {
      throw new BlindrelayException(
          "this device could not sync, which an answer needs: "
              + String.join(" ", result.problems()));
    }
  }

  /**
   * Answers until no node has a new request or the time is up. Returns why each node that could not
   * be asked could not.
   */
  public List<String> answerWaiting(BooleanSupplier hasTime) {
    try {
      Set<Hash> seen = new HashSet<>();
      boolean isDone = false;
      while (!isDone) {
        boolean mayGoOn = hasTime.getAsBoolean();
        dial(0);
        Map<Desk, List<JoinRequest>> requests = collect(PATIENCE_MILLIS);
        int before = seen.size();
        requests.values().forEach(some -> some.forEach(each -> seen.add(JoinWire.id(each))));
        isDone = seen.size() == before || !mayGoOn;
        if (!isDone) {
          answer(requests);
        }
      }
      return desks.values().stream()
          .map(desk -> desk.failure)
          .filter(failure -> !failure.isEmpty())
          .collect(toList());
    } finally {
      hangUp();
    }
  }

  /** Waits a moment for requests, and answers any that have come. */
  public void attend() throws InterruptedException {
    dial(JoinWire.MAX_CALL_MILLIS);
    if (news.tryAcquire(LOOK_MILLIS, MILLISECONDS)) {
      news.drainPermits();
    }
    answer(collect(0));
  }

  public void hangUp() {
    desks.values().stream()
        .map(desk -> desk.errand)
        .filter(Objects::nonNull)
        .forEach(Errand::giveUp);
    desks.clear();
  }

  /** What an administrator's device sends over one link. */
  public static List<Frame> frames(Core core, Hash tlsPin, List<Frame> answers, int callMillis) {
    Hello hello = Hellos.ofDevice(core.credential(), core.signer(), tlsPin).getHello();
    List<Frame> frames = new ArrayList<>(List.of(frame(JoinDuty.newBuilder().setHello(hello))));
    frames.addAll(answers);
    frames.add(
        frame(JoinDuty.newBuilder().setCall(JoinDuty.Call.newBuilder().setWaitMs(callMillis))));
    return frames;
  }

  public static Frame frame(Outcome outcome) {
    return frame(
        JoinDuty.newBuilder()
            .setAnswer(
                JoinDuty.Answer.newBuilder()
                    .setRequest(Wire.bytes(outcome.request()))
                    .setSealed(outcome.sealed())));
  }

  private static Frame frame(JoinDuty.Builder step) {
    return Frame.newBuilder().setJoinDuty(step).build();
  }

  private void dial(int callMillis) {
    ClusterMap map = core.map();
    for (int number = 0; number < map.nodes().size(); number++) {
      ClusterMap.Node node = map.nodes().get(number);
      Desk desk = desks.computeIfAbsent(number, key -> new Desk());
      if (!map.isGone(number) && desk.errand == null && desk.dueMillis <= nowMillis()) {
        List<Frame> frames = frames(core, node.tlsPin(), desk.answers, callMillis);
        desk.errand = syncer.errand(node.address(), node.tlsPin(), frames, news::release);
        desk.dueMillis = nowMillis() + callMillis + PATIENCE_MILLIS;
        desk.answers.clear();
      }
    }
  }

  /** Takes the replies that have come, or that come within this time. */
  private Map<Desk, List<JoinRequest>> collect(long patienceMillis) {
    Map<Desk, List<JoinRequest>> requests = new LinkedHashMap<>();
    long until = nowMillis() + patienceMillis;
    desks.forEach(
        (number, desk) -> {
          Errand errand = desk.errand;
          if (errand == null || !(errand.isOver() || desk.dueMillis <= until)) {
            return;
          }
          Frame reply = errand.await(desk.dueMillis - nowMillis());
          desk.errand = null;
          if (reply.hasJoinRequests()) {
            desk.failure = "";
            desk.dueMillis = nowMillis();
            desk.waitMillis = FIRST_WAIT_MILLIS;
            requests.put(desk, reply.getJoinRequests().getRequestsList());
          } else {
            desk.failure =
                "node " + number + " takes no requests to join: " + Wire.detail(reply.getRefusal());
            desk.dueMillis = nowMillis() + desk.waitMillis;
            desk.waitMillis = Math.min(2 * desk.waitMillis, LONGEST_WAIT_MILLIS);
          }
        });
    requests.values().removeIf(List::isEmpty);
    return requests;
  }

  private void answer(Map<Desk, List<JoinRequest>> requests) {
    Map<Hash, JoinRequest> distinct = new LinkedHashMap<>();
    requests.values().forEach(some -> some.forEach(each -> distinct.put(JoinWire.id(each), each)));
    JoinRound round = new JoinRound(distinct.values());
    List<Outcome> outcomes = distinct.isEmpty() ? List.of() : null;
    while (outcomes == null) {
      completeSync.run();
      outcomes =
          core.with(parts -> Optional.ofNullable(round.advance(parts, Instant.now()))).orElse(null);
    }
    Map<Hash, Frame> answers = new HashMap<>();
    outcomes.stream()
        .filter(outcome -> outcome.state() != JoinProgress.State.WAITING)
        .forEach(outcome -> answers.put(outcome.request(), frame(outcome)));
    requests.forEach(
        (desk, some) ->
            some.stream()
                .map(each -> answers.get(JoinWire.id(each)))
                .filter(Objects::nonNull)
                .forEach(desk.answers::add));
    outcomes.forEach(listener);
  }

  private static long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
