package org.blindrelay.cli;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.client.Device;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.discovery.Shipmates;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.transport.Daemons;

/** Answers the shipmates on one network, and syncs with each of them after every search. */
final class NearbySync implements AutoCloseable {
  private final Device device;
  private final Shipmates network;
  private final PeerServer server;

  /** The shipmates whose last sync failed, so that each failure is reported once. */
  private final Set<String> failing = new HashSet<>();

  private volatile boolean closed;

  private NearbySync(Device device, Shipmates network, PeerServer server) {
    this.device = device;
    this.network = network;
    this.server = server;
  }

  static NearbySync start(Device device, InetAddress own) {
    Shipmates network = Shipmates.on(own, device);
    NearbySync sync =
        new NearbySync(device, network, device.servePeers(new InetSocketAddress(own, 0)));
    network.announce(sync.server.port());
    Daemons.start("blindrelay-nearby", sync::run);
    return sync;
  }

  private void run() {
    while (!closed) {
      List<String> found = network.find(PeerCommand.SEARCH_TIME);
      failing.retainAll(found);
      found.forEach(this::syncWith);
    }
  }

  private void syncWith(String address) {
    try {
      device.syncWithPeer(address, SyncOptions.defaults());
      failing.remove(address);
    } catch (BlindrelayException e) {
      if (failing.add(address) && !closed) {
        Output.warn(e.getMessage() + "\nIt is tried again while it is announced.");
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    server.close();
    network.close();
  }
}
