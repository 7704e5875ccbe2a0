package org.blindrelay.fleet.replay;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.blindrelay.fleet.net.Line;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Link;
import org.blindrelay.transport.TlsDialer;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Release;

/** A link to a gateway. Frames wait for the ship's line, and replies for the whole round trip. */
final class Connection implements Link.Listener {
  private static final int OPEN_CALLS = 256;
  private static final int RESTING_PULSE_MILLIS = 30_000;

  private final Map<Long, Consumer<Frame>> calls = new LruMap<>(OPEN_CALLS);
  private final Queue<Frame> sending = new ArrayDeque<>();
  private final Queue<Frame> arriving = new ConcurrentLinkedQueue<>();
  private final Player player;
  private final EventLoop loop;
  private final Line line;
  private final Link link;
  private long lastRequest;
  private boolean opened;
  private boolean closed;

  org.blindrelay.sync.Trace tr; Runnable sentOn; long rtt, dialled = System.nanoTime(), began; boolean insist; int gw;
  boolean isClosed() { return closed; }
  Connection(Player player, int gateway) { gw = gateway; tr = player.tr;
    this.player = player;
    this.loop = player.loop;
    this.line = player.line;
    ClusterMap.Node node = player.map.nodes().get(gateway);
    this.link = new TlsDialer(null).dial(node.address(), node.tlsPin(), this);
    Frame hello = Hellos.ofDevice(player.script.credential(), player.signer, node.tlsPin());
    tell(hello.toBuilder().setMapVersion(player.map.version()));
  }

  void tell(Frame.Builder builder) {
    Frame frame = builder.build();
    sending.add(frame);
    if (opened) {
      schedule(frame);
    }
  }

  private void schedule(Frame frame) {
    loop.at(line.sent(frame.getSerializedSize()), () -> { Frame f = sending.remove(); if (f.hasHello()) f = f.toBuilder().setHello(f.getHello().toBuilder().setInsist(insist || sentOn == null).setWaitedMs(sentOn == null ? 0 : 1 + (int) ((System.nanoTime() - began) / 1000000))).build(); else tr.fr(">", f); link.send(f); });
  }

  void ask(Frame.Builder request, Consumer<Frame> replies) {
    calls.put(++lastRequest, replies);
    tell(request.setRequest(lastRequest));
  }

  boolean isSending() {
    return !sending.isEmpty();
  }

  void rest() {
    Release.Builder idle = Release.newBuilder().setIdle(true);
    tell(Frame.newBuilder().setPulseMs(RESTING_PULSE_MILLIS).setRelease(idle));
  }

  void close() {
    closed = true;
    loop.at(line.sent(0), this::finishOnceSent);
  }

  private void finishOnceSent() {
    if (isSending()) {
      close();
    } else {
      link.finish();
    }
  }

  /** A node judges how far its devices are by the wait for their hellos. */
  @Override
  public void opened(Link ready, Hash tlsPin) {
    loop.at(
        line.received(0),
        () -> {
          opened = true; rtt = (System.nanoTime() - dialled) / 2000000; tr.ev("OPEN@" + gw);
          sending.forEach(this::schedule);
        });
  }

  @Override
  public void received(Link from, Frame frame) {
    if (!frame.hasPulse()) {
      arriving.add(frame);
      loop.at(line.received(frame.getSerializedSize()), () -> deliver(arriving.remove()));
    }
  }

  private void deliver(Frame frame) { if (!closed) tr.fr("<", frame);
    if (!closed && frame.getRefusal().getReason() == org.blindrelay.wire.Refusal.Reason.GO_ELSEWHERE) { closed = true; link.abort(); sentOn.run(); return; }
    if (frame.hasPush() && !closed) {
      player.pushed(frame.getPush());
    } else if (!closed) {
      calls.getOrDefault(frame.getRequest(), unused -> {}).accept(frame);
    }
  }

  @Override
  public void closed(Link ended, String reason) {
    loop.after(
        0,
        () -> {
          if (!closed && arriving.isEmpty()) {
            throw new BlindrelayException("a replayed device lost its link: " + reason);
          }
        });
  }
}
