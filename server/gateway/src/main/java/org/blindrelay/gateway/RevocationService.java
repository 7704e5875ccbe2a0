package org.blindrelay.gateway;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Verifier;
import org.blindrelay.host.KnownRevocations;
import org.blindrelay.host.Maps;
import org.blindrelay.host.NodeEnvironment;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.RevocationSync;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.ReplicaHeader;
import org.blindrelay.wire.Revocations;
import org.jspecify.annotations.Nullable;

/** Takes and hands out entries of the revocation list, on the gateway's loop. */
public final class RevocationService implements RevocationSync.Holder {
  private static final String AWAITS_ADMINISTRATOR =
      "the cluster was restored or lost two replicas, and serves nobody until the administrator whom its operator names has synced";
  static final String CLOSED = "the organization has left this cluster";
  private static final int MAX_FSYNC_MILLIS = 5000;
  private static final int MAX_AWAITING_MILLIS = 2000;

  final RevocationGossip gossip;
  final RevocationLease lease;
  final StoreCensus census;
  private final Loop loop;
  private final KnownRevocations known;
  private final PublicKey cluster;
  private final Verifier verifier;
  private final Runnable changed;
  private final NodeEvents events;
  private final Queue<Runnable> awaitingLease = new ArrayDeque<>();
  private long awaitingSince;
  private boolean wasCurrent;
  private boolean wasAwaitingAdministrator;

  RevocationService(
      int self,
      NodeEnvironment environment,
      Maps maps,
      KnownRevocations known,
      Verifier verifier,
      BiPredicate<Integer, Frame.Builder> send,
      BooleanSupplier isCaughtUp,
      Runnable changed) {
    this.loop = environment.gateway();
    this.events = environment.events();
    this.known = known;
    this.cluster = maps.current().cluster();
    this.verifier = verifier;
    this.changed = changed;
    this.gossip = new RevocationGossip(self, loop, maps, this, send);
    this.lease = new RevocationLease(self, loop, maps, known, gossip, this::leaseJudged);
    this.census = new StoreCensus(self, loop, maps, events, gossip, isCaughtUp);
  }

  private void leaseJudged() {
    if (wasCurrent != known.isCurrent()) {
      wasCurrent = !wasCurrent;
      changed.run();
    }
    if (lease.awaitsAdministrator() && !wasAwaitingAdministrator) {
      wasAwaitingAdministrator = true;
      events.log(AWAITS_ADMINISTRATOR);
    }
    while (!awaitingLease.isEmpty() && mayCopy()) {
      awaitingLease.remove().run();
    }
    if (loop.nowMillis() > awaitingSince + MAX_AWAITING_MILLIS) {
      awaitingLease.clear();
    }
  }

  /** Whether this node can tell a late item as well as a peer that is in sync. */
  public boolean hasListOf(ReplicaHeader peer) {
    return peer.getInSync() && peer.getRevocations() == known.shortHash();
  }

  private boolean mayCopy() {
    return known.isCurrent()
        || lease.awaitsAdministrator()
        || (known.doubt() == Revocations.Doubt.SURE && lease.knowsAllThatIsLeft());
  }

  /**
   * Runs a task that stores another replica's items, once this node could tell a late one. If that
   * takes long the task is dropped, like a frame that was lost.
   */
  public void whenAbleToDate(Runnable task) {
    if (awaitingLease.isEmpty() && mayCopy()) {
      task.run();
    } else {
      awaitingSince = awaitingLease.isEmpty() ? loop.nowMillis() : awaitingSince;
      awaitingLease.add(task);
    }
  }

  /**
   * After a restore, an administrator's list stands in for what the nodes have lost. Returns the
   * reply to its request, or null once the lists are the same. Its doubt shows that it is no ack.
   */
  Frame.@Nullable Builder hearAdministrator(Revocations request) {
    try {
      add(RevocationWire.fromDevice(request, list(), verifier), () -> {});
    } catch (FormatException e) {
      return Wire.refusal(Refusal.Reason.INVALID_ITEM, String.valueOf(e.getMessage()));
    }
    if (!RevocationWire.isSame(list(), request)) {
      return withDoubt(RevocationWire.reply(request, list()));
    }
    known.beSure();
    return null;
  }

  /** Whether it serves no device until an administrator has synced. Any thread may call. */
  public boolean awaitsAdministrator() {
    return lease.awaitsAdministrator();
  }

  /**
   * Whether it waits for this very device. One that was revoked since the backups looks as good as
   * any.
   */
  boolean awaits(PublicKey device) {
    return lease.awaitsAdministrator() && !isClosed() && events.isNamedAdministrator(device);
  }

  /** Whether the organization has left this cluster. See {@link ClosedSession}. Any thread. */
  public boolean isClosed() {
    return list().relocations().hasLeft(cluster);
  }

  /** Why this node serves no device now, or null if it does. */
  @Nullable String hindrance() {
    if (isClosed()) {
      return CLOSED;
    } else if (known.isCurrent()) {
      return null;
    }
    return lease.awaitsAdministrator()
        ? AWAITS_ADMINISTRATOR
        : "it reaches too few other nodes to know who is revoked";
  }

  @Override
  public RevocationList list() {
    return known.list();
  }

  @Override
  public void take(List<RevocationEntry> entries) {
    takeFromNode(entries, () -> {});
  }

  private void takeFromNode(List<RevocationEntry> entries, Runnable whenDurable) {
    add(RevocationWire.verified(entries, list()::lacks, list(), verifier), whenDurable);
  }

  private void add(List<RevocationEntry> entries, Runnable whenDurable) {
    known.add(entries, whenDurable);
    if (!entries.isEmpty()) {
      changed.run();
    }
  }

  /** Notes the hash on a frame from a node. May be called from any thread. */
  public void heard(int node, long shortHash) {
    if (shortHash != known.shortHash()) {
      gossip.differsAt(node);
    }
  }

  /** Adds this node's word for its list to its reply to another's news. Any thread may call. */
  public Frame vouch(Frame reply) {
    return reply.toBuilder()
        .setKnownRevocations(known.word())
        .setRevocationsHash(known.shortHash())
        .build();
  }

  /** Takes such a reply. Its request's number is the time at which the news was sent. */
  public void tookNews(int node, Frame reply) {
    if (reply.getRevocationsHash() == known.shortHash()) {
      lease.answered(node, reply.getRequest(), reply.getKnownRevocations(), reply.getMapVersion());
    }
  }

  /** Another node has judged the entries, so they are taken as they are. */
  public void serveNode(Revocations request, Consumer<Frame.Builder> reply) {
    try {
      takeFromNode(
          RevocationWire.entries(request, list()),
          () -> reply.accept(withDoubt(RevocationWire.reply(request, list()))));
    } catch (FormatException e) {
      reply.accept(Wire.refusal(Refusal.Reason.MALFORMED, String.valueOf(e.getMessage())));
    }
  }

  private Frame.Builder withDoubt(Frame.Builder reply) {
    lease.heedLosses();
    Revocations.Builder word = reply.getRevocations().toBuilder().mergeFrom(known.word());
    return reply.setRevocations(word.setStoreWhole(census.isOwnStoreWhole()));
  }

  /** Whether a device's request needs no reply. */
  boolean isAnswered(Revocations request) {
    return request.getQuiet() && RevocationWire.isSame(list(), request);
  }

  /**
   * Replies at once, unless the request brings entries that are new here or the device's own. The
   * reply is then their ack: most nodes have fsynced them, and no node serves without them.
   */
  public void serveDevice(PublicKey device, Revocations request, Consumer<Frame.Builder> reply) {
    List<RevocationEntry> news;
    try {
      news = RevocationWire.fromDevice(request, list(), verifier);
    } catch (FormatException e) {
      reply.accept(Wire.refusal(Refusal.Reason.INVALID_ITEM, String.valueOf(e.getMessage())));
      return;
    }
    if (news.isEmpty()
        && RevocationWire.entries(request, list()).stream()
            .noneMatch(entry -> entry.issuer().equals(device))) {
      reply.accept(RevocationWire.reply(request, list()));
      return;
    }
    spread(news, request, reply);
  }

  /** The same at a closed cluster, which takes only what the recovery key has signed. */
  void serveClosed(Revocations request, Consumer<Frame.Builder> reply) {
    List<RevocationEntry> brought;
    List<RevocationEntry> news;
    try {
      brought = RevocationWire.entries(request, list());
      news = RevocationWire.reinstatements(brought, list(), verifier);
    } catch (FormatException e) {
      reply.accept(Wire.refusal(Refusal.Reason.INVALID_ITEM, String.valueOf(e.getMessage())));
      return;
    }
    if (brought.stream().anyMatch(RevocationEntry::takesRecoveryKey)) {
      spread(news, request, reply);
    } else {
      reply.accept(RevocationWire.reply(request, list()));
    }
  }

  private void spread(
      List<RevocationEntry> news, Revocations request, Consumer<Frame.Builder> reply) {
    add(news, () -> {});
    gossip.spread(news, most -> ackOnceDurable(most, request, reply));
  }

  /** If this node's disk hangs, the device is refused, and so takes another gateway. */
  private void ackOnceDurable(
      boolean mostHaveIt, Revocations request, Consumer<Frame.Builder> reply) {
    AtomicBoolean replied = new AtomicBoolean();
    Loop.Timer late =
        loop.after(
            MAX_FSYNC_MILLIS,
            () -> {
              replied.set(true);
              reply.accept(Wire.refusal(Refusal.Reason.NOT_READY, "its disk does not answer"));
            });
    known.add(
        List.of(),
        () -> {
          late.cancel();
          if (!replied.get()) {
            reply.accept(
                mostHaveIt
                    ? RevocationWire.reply(request, list())
                    : Wire.refusal(Refusal.Reason.NOT_READY, "it reached too few nodes"));
          }
        });
  }

  /** Takes another node's reply to a comparison of lists. */
  public void received(Frame frame) {
    gossip.received(frame);
  }
}
