package org.blindrelay.sync.crew;

import java.util.function.Supplier;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Gives an incoming link to the crew or to a single sync between two devices, as its hello asks.
 */
public final class Gangway implements Link.Listener {
  private final Supplier<Link.Listener> crew;
  private final Supplier<Link.Listener> single;
  private Hash tlsPin = Hash.ZERO;
  private Link.@Nullable Listener chosen;

  public Gangway(Supplier<Link.Listener> crew, Supplier<Link.Listener> single) {
    this.crew = crew;
    this.single = single;
  }

  @Override
  public void opened(Link link, Hash pin) {
    tlsPin = pin;
  }

  @Override
  public void received(Link link, Frame frame) {
    if (chosen == null) {
      chosen = (frame.getHello().hasCrewAddress() ? crew : single).get();
      chosen.opened(link, tlsPin);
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
