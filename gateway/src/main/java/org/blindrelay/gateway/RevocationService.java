package org.blindrelay.gateway;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Verifier;
import org.blindrelay.host.KnownRevocations;
import org.blindrelay.host.Maps;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.RevocationSync;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Revocations;

/** Takes and hands out entries of the revocation list, on the gateway's loop. */
public final class RevocationService implements RevocationSync.Holder {
  private static final int MAX_FSYNC_MILLIS = 5000;

  final RevocationGossip gossip;
  private final Loop loop;
  private final KnownRevocations known;
  private final Verifier verifier;
  private final Runnable changed;

  RevocationService(
      int self,
      Loop loop,
      Maps maps,
      KnownRevocations known,
      Verifier verifier,
      BiPredicate<Integer, Frame.Builder> send,
      Runnable changed) {
    this.loop = loop;
    this.known = known;
    this.verifier = verifier;
    this.changed = changed;
    this.gossip = new RevocationGossip(self, loop, maps, this, send);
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

  /** Another node has judged the entries, so they are taken as they are. */
  public void serveNode(Revocations request, Consumer<Frame.Builder> reply) {
    try {
      takeFromNode(
          RevocationWire.entries(request, list()),
          () -> reply.accept(RevocationWire.reply(request, list())));
    } catch (FormatException e) {
      reply.accept(Wire.refusal(Refusal.Reason.MALFORMED, String.valueOf(e.getMessage())));
    }
  }

  /** Whether a device's request needs no reply. */
  boolean isAnswered(Revocations request) {
    return request.getQuiet() && RevocationWire.isSame(list(), request);
  }

  /**
   * Replies at once, unless the request brings entries that are new here or the device's own. The
   * reply is then their ack: most nodes have fsynced them, and so has every node within reach.
   */
  void serveDevice(PublicKey device, Revocations request, Consumer<Frame.Builder> reply) {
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
}
