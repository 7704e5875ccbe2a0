package org.blindrelay.sync.crew;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.format.FormatException.check;

import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.LoopListener;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.shipmates.PeerLink;
import org.blindrelay.wire.CrewNote;
import org.blindrelay.wire.CrewNote.Standing;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Pulse;
import org.jspecify.annotations.Nullable;

/** A standing link to another device of the crew. It hears the link on the crew's loop. */
final class Shipmate implements Link.Listener {
  final Calls calls = new Calls();

  /** Where it listens: as it was dialled, or as it says. */
  String address;

  /** Breaks a tie between tickets. */
  String rank = "";

  /** Null until it has said. */
  @Nullable Standing standing;

  long standsSince;
  long lastSerial;
  private final SyncHost host;
  private final Muster muster;
  private volatile @Nullable Link link;
  private @Nullable PeerLink greeting;
  private boolean isGreeted;
  private volatile boolean isClosed;

  Shipmate(SyncHost host, Muster muster, String address) {
    this.host = host;
    this.muster = muster;
    this.address = address;
  }

  /** By address, so that a tie goes to the one whom all have dialled first. */
  static String rankOf(String address, PublicKey id) {
    return address + " " + id;
  }

  void dial(Dialer dialer, Loop loop) {
    link = dialer.dial(address, null, new LoopListener(loop, this));
  }

  boolean isGreeted() {
    return isGreeted;
  }

  PublicKey id() {
    return requireNonNull(greeting).peer();
  }

  /** Whether the two may exchange a space's documents, as far as this device knows. */
  boolean shares(Hash space) {
    return host.following().wantsDocuments(space)
        && host.verifiedStore().isSurelyMember(space, id())
        && !host.following().isSuspended(id(), space);
  }

  long bytesReceived() {
    return link == null ? 0 : link.bytesReceived();
  }

  void tell(CrewNote.Builder note) {
    send(Frame.newBuilder().setCrew(note));
  }

  void send(Frame.Builder frame) {
    if (!isClosed) {
      try {
        requireNonNull(greeting).turnAwayIfShutOut();
        requireNonNull(link).send(frame.build());
      } catch (FormatException e) {
        close();
      }
    }
  }

  /** The crew hears of it later, on its own loop. */
  void close() {
    isClosed = true;
    if (link != null) {
      link.finish();
    }
  }

  /** The same for a link that may never drain. */
  void abort() {
    isClosed = true;
    Link open = link;
    if (open != null) {
      open.abort();
    }
  }

  @Override
  public void opened(Link opened, Hash tlsPin) {
    link = opened;
    if (muster.admits(this)) {
      greeting = new PeerLink(host, opened, tlsPin, muster.ownAddress);
    } else {
      abort();
    }
  }

  @Override
  public void received(Link from, Frame frame) {
    try {
      if (isClosed) {
        return;
      } else if (!requireNonNull(greeting).passesOn(frame)) {
        muster.served();
      } else if (!isGreeted) {
        check(frame.getHello().hasCrewAddress(), "it is of an earlier release");
        address = address.isEmpty() ? frame.getHello().getCrewAddress() : address;
        rank = rankOf(frame.getHello().getCrewAddress(), id());
        isGreeted = true;
        muster.announceTo(this);
      } else if (frame.hasPing()) {
        send(
            Frame.newBuilder().setRequest(frame.getRequest()).setPulse(Pulse.getDefaultInstance()));
      } else {
        muster.heard(this, frame);
      }
    } catch (FormatException e) {
      close();
    }
  }

  @Override
  public void closed(Link closed, String reason) {
    isClosed = true;
    muster.lost(this);
  }
}
