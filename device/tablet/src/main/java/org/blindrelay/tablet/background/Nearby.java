package org.blindrelay.tablet.background;

import android.content.Context;
import android.net.wifi.WifiManager;
import android.util.Log;
import java.net.InetAddress;
import org.blindrelay.client.Device;
import org.blindrelay.discovery.NearbySync;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.tablet.Tablet;
import org.blindrelay.transport.Daemons;
import org.jspecify.annotations.Nullable;

/** Keeps the device among its shipmates, on whichever local network the tablet is. */
final class Nearby {
  private final WifiManager.MulticastLock multicast;
  private @Nullable Joined joined;
  private volatile String state = "";

  private record Joined(Device device, InetAddress own, NearbySync sync) {}

  Nearby(Context context) {
    multicast = context.getSystemService(WifiManager.class).createMulticastLock("blindrelay");
    multicast.setReferenceCounted(false);
  }

  /** With no address, it leaves the network. */
  void keep(Device device, @Nullable InetAddress own) {
    if (joined != null && joined.device.equals(device) && joined.own.equals(own)) {
      return;
    }
    leave();
    if (own == null) {
      return;
    }
    try {
      multicast.acquire();
      joined =
          new Joined(
              device, own, NearbySync.start(device, own, problem -> Log.i(Tablet.LOG, problem)));
      state = "Syncing with shipmates on the network of " + own.getHostAddress() + ".";
    } catch (BlindrelayException e) {
      multicast.release();
      state = "Shipmates cannot be reached: " + e.getMessage();
    }
  }

  void leave() {
    if (joined != null) {
      Daemons.start("leaving", joined.sync::close); // That can take seconds.
      joined = null;
      multicast.release();
    }
    state = "";
  }

  String describe() {
    return state.isEmpty() ? "Waiting for Wi-Fi." : state;
  }
}
