package org.blindrelay.client;

import java.util.function.Supplier;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/** Serves peers from a device that is open only while one of them is connected. */
final class OnDemandPeers {
  private final Supplier<Device> opener;
  private @Nullable Device device;
  private int links;

  OnDemandPeers(Supplier<Device> opener) {
    this.opener = opener;
  }

  /** The listener for one incoming link. */
  Link.Listener accept() {
    return new Link.Listener() {
      private Link.@Nullable Listener sync;

      @Override
      public void opened(Link link, Hash tlsPin) {
        try {
          sync = acquire().syncer().acceptPeer();
        } catch (BlindrelayException e) {
          link.abort(); // A command has the device. The peer reports the broken link.
          return;
        }
        sync.opened(link, tlsPin);
      }

      @Override
      public void received(Link link, Frame frame) {
        if (sync != null) {
          sync.received(link, frame);
        }
      }

      @Override
      public void closed(Link link, String reason) {
        if (sync != null) {
          sync.closed(link, reason);
          release();
        }
      }
    };
  }

  private synchronized Device acquire() {
    if (device == null) {
      device = opener.get();
    }
    links++;
    return device;
  }

  private synchronized void release() {
    if (--links == 0 && device != null) {
      Device idle = device;
      device = null;
      idle.close();
    }
  }
}
