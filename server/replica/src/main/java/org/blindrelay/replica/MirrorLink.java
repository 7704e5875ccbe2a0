package org.blindrelay.replica;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MapCodec;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.LoopListener;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Revocations;
import org.jspecify.annotations.Nullable;

/**
 * A mirror's link to one node, which it dials again whenever that breaks. It is <em>ready</em> once
 * the mirror has that node's revocation list.
 */
final class MirrorLink implements Link.Listener {
  private static final int REDIAL_MILLIS = 3000;

  /** For a cluster that it does not follow, which may be gone for good. */
  private static final int MAX_REDIAL_MILLIS = 60_000;

  private static final int COMPARE_EVERY_MILLIS = 5000;
  private static final int MAX_LIST_BYTES = 64 << 20;

  final MirroredCluster cluster;
  final int node;
  final ClusterMap.Node entry;

  private final BlindMirror mirror;
  private final Calls calls = new Calls();
  private final Calls.Group own = newCalls();
  private @Nullable Link link;
  private long connection;
  private @Nullable Long listTaken;
  private String problem = "";
  private long dueAt = Long.MIN_VALUE;
  private long heardAt;
  private long bytesHeard;
  private boolean comparing;
  private long comparedAt;
  private long comparedAtUnixSeconds;
  private long listAsOf;
  private long readyAt;
  private Consumer<Frame> onRequest = request -> {};

  MirrorLink(BlindMirror mirror, MirroredCluster cluster, int node, ClusterMap.Node entry) {
    this.mirror = mirror;
    this.cluster = cluster;
    this.node = node;
    this.entry = entry;
    this.readyAt = mirror.loop.nowMillis();
  }

  /** Its requests are lost if the link is not open. */
  Calls.Group newCalls() {
    return calls.group(
        request -> {
          if (link != null) {
            link.send(request.build());
          }
        });
  }

  /** Sets who serves the node's own pulls. It may throw {@link FormatException}. */
  void onRequest(Consumer<Frame> server) {
    onRequest = server;
  }

  void answer(Frame request, Frame.Builder reply) {
    if (link != null) {
      link.send(reply.setRequest(request.getRequest()).setReplica(request.getReplica()).build());
    }
  }

  String name() {
    return cluster.label + "node " + node;
  }

  boolean isReady() {
    return listTaken != null;
  }

  /** The Unix second in which it asked for the last list that it got, or zero. */
  long listAsOf() {
    return listAsOf;
  }

  /** Rises whenever requests may have been lost. */
  long connection() {
    return connection;
  }

  /** Whether the mirror knows of every revocation that the sender of this reply did. */
  boolean hasListOf(Frame reply) {
    return listTaken != null && listTaken == reply.getRevocationsHash();
  }

  void addProblem(List<String> problems) {
    if (!problem.isEmpty()) {
      problems.add(name() + ": " + problem);
    }
  }

  void tick() {
    long now = mirror.loop.nowMillis();
    if (link == null) {
      if (now >= dueAt) {
        dial();
      }
      return;
    } else if (link.bytesReceived() != bytesHeard) {
      bytesHeard = link.bytesReceived();
      heardAt = now;
    }
    if (now - heardAt > BlindMirror.PATIENCE_MILLIS
        || (comparing && now - comparedAt > 3 * BlindMirror.PATIENCE_MILLIS)) {
      hangUp("it does not answer");
    } else if (now - comparedAt >= COMPARE_EVERY_MILLIS) {
      compare();
    }
  }

  private void dial() {
    Link dialled =
        mirror
            .environment
            .dialer()
            .dial(entry.address(), entry.tlsPin(), new LoopListener(mirror.loop, this));
    link = dialled;
    heardAt = mirror.loop.nowMillis();
    bytesHeard = 0;
    dialled.send(Hellos.ofMirror(mirror.admission.credential(), mirror.signer, entry.tlsPin()));
    compare();
  }

  private void compare() {
    if (!comparing) {
      comparing = true;
      comparedAt = mirror.loop.nowMillis();
      comparedAtUnixSeconds = mirror.environment.unixSeconds().getAsLong();
      askForList(RevocationWire.marks(mirror.revocations()).build(), new ArrayList<>());
    }
  }

  private void askForList(Revocations request, List<ByteString> entries) {
    own.forget();
    own.ask(
        Frame.newBuilder().setRevocations(request),
        reply -> {
          own.forget();
          Revocations page = reply.getRevocations();
          entries.addAll(page.getEntriesList());
          check(
              entries.stream().mapToLong(ByteString::size).sum() <= MAX_LIST_BYTES,
              "its revocation list has no end");
          if (page.getResume() != 0) {
            askForList(request.toBuilder().setResume(page.getResume()).build(), entries);
            return;
          }
          comparing = false;
          if (reply.hasRevocations()) {
            mirror.take(Revocations.newBuilder().addAllEntries(entries).build(), cluster);
            listTaken = reply.getRevocationsHash();
            listAsOf = comparedAtUnixSeconds;
            readyAt = mirror.loop.nowMillis();
          }
          note(reply.hasRevocations() ? "" : Wire.detail(reply.getRefusal()));
          if (link != null && reply.getMapVersion() > cluster.map().version()) {
            link.send(Wire.mapRequest(cluster.map(), 0).build());
          }
        });
  }

  @Override
  public void opened(Link opened, Hash tlsPin) {}

  @Override
  public void received(Link from, Frame frame) {
    if (!from.equals(link)) {
      return;
    }
    try {
      if (frame.hasMapUpdate()) {
        cluster.learn(MapCodec.decode(frame.getMapUpdate().toByteArray()));
      } else if (Responder.serves(frame)) {
        onRequest.accept(frame);
      } else if (frame.getRefusal().getReason() == Refusal.Reason.UNAUTHENTICATED) {
        hangUp(Wire.detail(frame.getRefusal()));
      } else if (calls.deliver(frame) && isReady() && !frame.hasRefusal() && !hasListOf(frame)) {
        compare();
      }
    } catch (FormatException e) {
      hangUp(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void closed(Link ended, String reason) {
    if (ended.equals(link)) {
      hangUp(reason);
    }
  }

  void hangUp(String reason) {
    if (link != null) {
      link.abort();
    }
    link = null;
    listTaken = null;
    comparing = false;
    connection++;
    own.forget();
    long now = mirror.loop.nowMillis();
    long absent = cluster.equals(mirror.followed) ? 0 : now - readyAt;
    dueAt = now + Math.min(REDIAL_MILLIS + absent / 10, MAX_REDIAL_MILLIS);
    note(reason);
    mirror.pulls.dropAbandoned();
  }

  private void note(String now) {
    if (!now.equals(problem)) {
      problem = now;
      mirror.environment.events().log(name() + ": " + (now.isEmpty() ? "it answers" : now));
    }
  }
}
