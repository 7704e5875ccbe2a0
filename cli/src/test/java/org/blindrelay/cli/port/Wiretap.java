package org.blindrelay.cli.port;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.transport.TlsDialer;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/** Dials real links, and records their frames, but for pulses. */
final class Wiretap implements Dialer {
  final List<Frame> sent = new CopyOnWriteArrayList<>();
  final List<Frame> received = new CopyOnWriteArrayList<>();

  /** Sends a frame on its link, when it sees fit. */
  BiConsumer<Link, Frame> carrier = Link::send;

  @Override
  public Link dial(String address, @Nullable Hash tlsPin, Link.Listener listener) {
    return new Tapped(address, tlsPin, listener);
  }

  private final class Tapped implements Link, Link.Listener {
    private final Link.Listener listener;
    private final Link link;

    Tapped(String address, @Nullable Hash tlsPin, Link.Listener listener) {
      this.listener = listener;
      this.link = new TlsDialer(null).dial(address, tlsPin, this);
    }

    @Override
    public void opened(Link opened, Hash tlsPin) {
      listener.opened(this, tlsPin);
    }

    @Override
    public void received(Link from, Frame frame) {
      if (!frame.hasPulse()) {
        received.add(frame);
      }
      listener.received(this, frame);
    }

    @Override
    public void closed(Link closed, String reason) {
      listener.closed(this, reason);
    }

    @Override
    public void send(Frame frame) {
      sent.add(frame);
      carrier.accept(link, frame);
    }

    @Override
    public void finish() {
      link.finish();
    }

    @Override
    public void abort() {
      link.abort();
    }

    @Override
    public long bytesSent() {
      return link.bytesSent();
    }

    @Override
    public long bytesReceived() {
      return link.bytesReceived();
    }
  }
}
