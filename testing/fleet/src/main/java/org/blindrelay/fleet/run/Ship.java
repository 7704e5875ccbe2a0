package org.blindrelay.fleet.run;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Phaser;
import org.blindrelay.client.Device;
import org.blindrelay.fleet.net.Lan;
import org.blindrelay.fleet.record.DistinctBytes;
import org.blindrelay.fleet.workload.Workload;
import org.jspecify.annotations.Nullable;

/** What the devices of one ship share in port. */
final class Ship {
  final DistinctBytes distinct;
  final @Nullable Lan lan;
  private final Phaser unfinished = new Phaser();

  Ship(Workload workload) {
    Workload.Link link = workload.link();
    Double lanMbit = workload.shipLanMbit();
    distinct = new DistinctBytes(link != null && link.perShip());
    lan = lanMbit == null ? null : new Lan(lanMbit);
  }

  /** Counts a device that will arrive, and then call {@link #finish}. */
  void expect() {
    if (lan != null) {
      unfinished.register();
    }
  }

  /** One at a time, so that each finds all who came before it. It leaves when it is closed. */
  synchronized void join(Device device) {
    if (lan != null) {
      InetAddress loopback = InetAddress.getLoopbackAddress();
      int port = device.joinCrew(new InetSocketAddress(loopback, 0), lan::addresses).port();
      lan.add(new InetSocketAddress(loopback, port));
    }
  }

  /** On a local network, waits for all others to finish too. */
  void finish() {
    try {
      if (lan != null) {
        unfinished.awaitAdvanceInterruptibly(unfinished.arrive());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }
}
