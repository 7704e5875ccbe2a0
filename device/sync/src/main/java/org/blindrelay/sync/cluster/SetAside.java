package org.blindrelay.sync.cluster;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.link.BackOff;
import org.blindrelay.sync.link.Connector;
import org.blindrelay.sync.state.Outbox.Entry;
import org.jspecify.annotations.Nullable;

/**
 * The spaces that syncs leave alone for now, so that they hold up no others: those of a stopped
 * partition, and those whose uploads are refused. It says when they are worth another try. It lasts
 * as long as a connection, and changes only between rounds. While it holds any space, no sync is up
 * to date or current.
 */
public final class SetAside {
  private static final int MIN_PROBE_MILLIS = 250;

  /** Every idle device asks, just as the nodes that are left take over the others' links. */
  private static final int MIN_IDLE_PROBE_MILLIS = 20_000;

  private static final int MAX_IDLE_PROBE_MILLIS = 30_000;

  /** While work or a caller waits, probes add at most a quarter to the outage, and this much. */
  private static final int MAX_URGENT_PROBE_MILLIS = 10_000;

  private static final int URGENT_FRACTION = 4;

  /** When nothing at all serves, a sync rests for this fraction of the outage between rounds. */
  private static final int REST_FRACTION = 16;

  private static final int MIN_REST_MILLIS = 500;

  private static final Duration FIRST_RETRY = Duration.ofSeconds(8);
  private static final Duration FIRST_NEW_GATEWAY = Duration.ofMinutes(1);
  private static final Duration LONGEST = Duration.ofMinutes(5);

  /** Whose connection it uses. */
  public interface Owner {
    Connector connector();

    /** It has sent a request outside any sync. */
    default void probed() {}

    /** Some of the spaces are worth another try, which the next whole sync makes. */
    void due();
  }

  private final SyncHost host;
  private final Loop loop;
  private final Owner owner;
  private final Outages outages;
  private final Map<Hash, Round.Stall> stalled = new LinkedHashMap<>();
  private final Map<Hash, SyncProblem> refused = new LinkedHashMap<>();
  private final Set<Integer> unreachable = new HashSet<>();
  private final BackOff retries;
  private final BackOff newGateways;
  private Loop.Timer probeTimer = () -> {};
  private Loop.Timer retryTimer = () -> {};
  private @Nullable Probe probe;
  private long refusedAtVersion;
  private long gatewaySince;
  private long gatewayMillis;
  private boolean isAwaited;
  private boolean probesIdly;
  private boolean stalledAreDue;
  private boolean refusedAreDue;

  public SetAside(SyncHost host, Loop loop, Owner owner) {
    this.host = host;
    this.loop = loop;
    this.owner = owner;
    this.outages = new Outages(host);
    this.retries = new BackOff(FIRST_RETRY, LONGEST, host.random());
    this.newGateways = new BackOff(FIRST_NEW_GATEWAY, LONGEST, host.random());
  }

  /** Has the next whole sync try every space again, as when the user asks for one. */
  public void retryAll() {
    stalledAreDue = !stalled.isEmpty();
    refusedAreDue = !refused.isEmpty();
  }

  void retryStalled() {
    stalledAreDue = true;
  }

  public boolean isDue() {
    return stalledAreDue || refusedAreDue;
  }

  /** Whether a space is neither read nor written. */
  public boolean isStopped(Hash space) {
    Round.Stall stall = stalled.get(space);
    return stall != null && !stall.isReadable();
  }

  /** Whether the node was already out of reach when it set spaces aside, and has been since. */
  public boolean knowsUnreachable(int node) {
    return unreachable.contains(node);
  }

  /** Says whether a caller waits for the spaces. */
  void setAwaited(boolean now) {
    isAwaited = now;
  }

  /** Gives up those that are due. A new access record may have ended a refusal. */
  void release(Findings findings) {
    if (stalledAreDue) {
      forgetStalled();
    }
    Set<Hash> before = new HashSet<>(refused.keySet());
    if (refusedAreDue || refusedAtVersion != host.verifiedStore().accessVersion()) {
      refused.clear();
      refusedAreDue = false;
      retryTimer.cancel();
    }
    refused.keySet().removeIf(space -> host.outbox().entries(space).isEmpty());
    findings.acks.refused.keySet().removeAll(before);
    tell(findings);
  }

  private void forgetStalled() {
    stalled.clear();
    unreachable.clear();
    stalledAreDue = false;
    stopProbing();
  }

  /** Tells a sync what to leave alone. It may have sealed work that waits for those spaces. */
  void tell(Findings findings) {
    if (probesIdly && isUrgent()) {
      probeLater();
    }
    findings.acks.refused.putAll(refused);
    findings.acks.setAside.clear();
    findings.stopped.clear();
    stalled.forEach(
        (space, stall) -> {
          findings.acks.setAside.put(space, explained(space, stall.problem()));
          if (!stall.isReadable()) {
            findings.stopped.add(space);
          }
        });
  }

  private SyncProblem explained(Hash space, SyncProblem problem) {
    if (!space.equals(inbox())) {
      return problem;
    }
    String message = problem.message() + "; so it may lack spaces that it has been added to";
    return new SyncProblem(problem.kind(), space, problem.space(), message);
  }

  private Hash inbox() {
    return Notice.inboxOf(host.signer().publicKey());
  }

  /** A round has asked about every space that is not set aside. Call it before {@link #learn}. */
  void askedAll(Round round) {
    Set<Hash> troubled = new HashSet<>(stalled.keySet());
    troubled.addAll(round.stalls.keySet());
    outages.keepOnly(troubled);
    if (troubled.isEmpty()) {
      newGateways.reset();
      gatewayMillis = 0;
    }
  }

  /**
   * Returns whether it has set more spaces aside. It holds none if nothing would be left to sync,
   * since the fault is then more likely on the way to the cluster. A quorum that has turned the
   * device away shows that it is not.
   */
  boolean learn(Round round, Findings findings) {
    if (round.stalls.isEmpty()) {
      return false;
    }
    outages.count(round);
    boolean more = false;
    if (outages.includes(inbox())
        && host.following().spaces().stream()
            .allMatch(space -> outages.includes(space) && !findings.closedSpaces.contains(space))) {
      forgetStalled();
    } else {
      for (Map.Entry<Hash, Round.Stall> each : round.stalls.entrySet()) {
        if (outages.isCertain(each.getKey())) {
          boolean wasStopped = isStopped(each.getKey());
          more |= stalled.put(each.getKey(), each.getValue()) == null;
          more |= wasStopped != isStopped(each.getKey());
        }
      }
    }
    if (more) {
      unreachable.addAll(round.unreachableNodes());
      probeLater();
    }
    tell(findings);
    return more;
  }

  /** Whether another gateway would not have helped with what a round has met. */
  boolean isCertainOf(Round round) {
    return !round.stalls.isEmpty() && round.stalls.keySet().stream().allMatch(outages::isCertain);
  }

  /** How long a sync that could set nothing aside should rest before it tries again. */
  long restMillis() {
    long rest = Math.min(outages.millis(loop.nowMillis()) / REST_FRACTION, MAX_URGENT_PROBE_MILLIS);
    return rest < MIN_REST_MILLIS ? 0 : Round.retryDelay(rest, host.random());
  }

  /** A whole sync has ended with these refused. */
  void keepRefused(Map<Hash, SyncProblem> now) {
    if (now.isEmpty()) {
      retries.reset();
    } else if (refused.isEmpty()) {
      retryTimer.cancel();
      retryTimer = loop.after(retries.nextMillis(), this::retryRefused);
    }
    refused.putAll(now);
    refusedAtVersion = host.verifiedStore().accessVersion();
  }

  private void retryRefused() {
    refusedAreDue = true;
    owner.due();
  }

  /** A try at a full disk sends the work again, so work alone does not hurry that. */
  private boolean isUrgent() {
    return isAwaited
        || stalled.keySet().stream()
            .filter(this::isStopped)
            .anyMatch(space -> host.outbox().entries(space).stream().anyMatch(Entry::isToBeSent));
  }

  private void probeLater() {
    if (gatewayMillis == 0) {
      gatewaySince = loop.nowMillis();
      gatewayMillis = newGateways.nextMillis();
    }
    long lasted = outages.millis(loop.nowMillis());
    probesIdly = !isUrgent();
    long most =
        probesIdly
            ? Math.max(MIN_IDLE_PROBE_MILLIS, Math.min(2 * lasted, MAX_IDLE_PROBE_MILLIS))
            : Math.min(lasted / URGENT_FRACTION, MAX_URGENT_PROBE_MILLIS);
    int half = (int) Math.max(MIN_PROBE_MILLIS, most) / 2;
    probeTimer.cancel();
    probeTimer = loop.after((long) half + host.random().nextInt(half), this::probe);
  }

  /** No read shows whether a full disk has room again. */
  private void probe() {
    stopProbing();
    Set<Hash> stopped = new LinkedHashSet<>(stalled.keySet());
    stopped.removeIf(space -> !isStopped(space));
    Connector connector = owner.connector();
    if (triesAnotherGateway()) {
      gatewayMillis = 0;
      stalledAreDue = true;
      connector.drop("another gateway may reach more replicas");
      owner.due();
    } else if (stopped.size() < stalled.size()) {
      back();
    } else {
      probeLater();
      if (connector.isConnected()) {
        probe = new Probe(host, connector, stopped, unreachable::remove, this::back);
        owner.probed();
      }
    }
  }

  /** Even two gateways may be on the wrong side of a cut. A whole fleet must not ask often. */
  private boolean triesAnotherGateway() {
    long wait = isUrgent() ? gatewayMillis : gatewayMillis + LONGEST.toMillis();
    return loop.nowMillis() - gatewaySince >= wait
        && stalled.values().stream().anyMatch(Round.Stall::missedReplica);
  }

  private void back() {
    stopProbing();
    stalledAreDue = true;
    owner.due();
  }

  private void stopProbing() {
    probesIdly = false;
    probeTimer.cancel();
    if (probe != null) {
      probe.forget();
      probe = null;
    }
  }

  /** Ends its timers. */
  public void stop() {
    stopProbing();
    retryTimer.cancel();
  }
}
