package org.blindrelay.discovery;

import java.net.InetAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.client.Crew;
import org.blindrelay.client.Device;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.transport.Daemons;

/** Shares the ship's link with the shipmates on one network, and meets each after every search. */
public final class NearbySync implements AutoCloseable {
  /** Long enough for every device on a network to answer. */
  public static final Duration SEARCH_TIME = Duration.ofSeconds(3);

  private final Device device;
  private final Shipmates network;
  private final Crew crew;
  private final Consumer<String> problems;

  /** The shipmates whose last sync failed, so that each failure is reported once. */
  private final Set<String> failing = new HashSet<>();

  private volatile boolean closed;

  private NearbySync(Device device, Shipmates network, Crew crew, Consumer<String> problems) {
    this.problems = problems;
    this.device = device;
    this.network = network;
    this.crew = crew;
  }

  /** Starts on the network where this machine has that address. Each failure is told once. */
  public static NearbySync start(Device device, InetAddress own, Consumer<String> problems) {
    Shipmates network = Shipmates.on(own, device);
    NearbySync sync = new NearbySync(device, network, network.joinCrew(device), problems);
    Daemons.start("blindrelay-nearby", sync::run);
    return sync;
  }

  private void run() {
    while (!closed) {
      List<String> found = network.find(SEARCH_TIME);
      failing.retainAll(found);
      found.stream().filter(unused -> !crew.isSyncing()).forEach(this::syncWith);
    }
  }

  private void syncWith(String address) {
    try {
      device.syncWithPeer(address, SyncOptions.defaults());
      failing.remove(address);
    } catch (BlindrelayException e) {
      if (failing.add(address) && !closed) {
        problems.accept(e.getMessage() + "\nIt is tried again while it is announced.");
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    crew.close();
    network.close();
  }
}
