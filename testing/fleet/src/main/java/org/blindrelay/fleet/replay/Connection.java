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

  Connection(Player player, int gateway) {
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
    loop.at(line.sent(frame.getSerializedSize()), () -> link.send(sending.remove()));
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
          opened = true;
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

  private void deliver(Frame frame) {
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
          if (!closed) {
            throw new BlindrelayException("a replayed device lost its link: " + reason);
          }
        });
  }
}
