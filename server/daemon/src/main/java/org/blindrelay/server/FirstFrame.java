package org.blindrelay.server;

import java.util.Objects;
import java.util.function.Function;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/** Hands an incoming link to the listener that its first frame calls for. */
final class FirstFrame implements Link.Listener {
  private final Function<Frame, Link.Listener> choose;
  private @Nullable Hash tlsPin;
  private Link.@Nullable Listener chosen;

  FirstFrame(Function<Frame, Link.Listener> choose) {
    this.choose = choose;
  }

  @Override
  public void opened(Link link, Hash pin) {
    tlsPin = pin;
  }

  @Override
  public void received(Link link, Frame frame) {
    if (chosen == null) {
      chosen = choose.apply(frame);
      chosen.opened(link, Objects.requireNonNull(tlsPin));
    }
    chosen.received(link, frame);
  }

  @Override
  public void closed(Link link, String reason) {
    if (chosen != null) {
      chosen.closed(link, reason);
    }
  }
}
