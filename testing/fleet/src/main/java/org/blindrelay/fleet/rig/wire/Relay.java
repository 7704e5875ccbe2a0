package org.blindrelay.fleet.rig.wire;

import com.google.gson.Gson;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Predicate;
import org.blindrelay.fleet.host.Programs;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.ChildJvm;
import org.blindrelay.transport.Daemons;

/** A running {@link RelayMain}, and all the counts that it has reported. */
public final class Relay implements AutoCloseable {
  /**
   * Opens the two TUN devices, which Java cannot, and becomes the command that follows. It takes a
   * higher priority if it may, so that busy cores do not delay packets.
   */
  private static final String ATTACH =
      """
      import contextlib, fcntl, os, struct, sys
      TUNSETIFF, BARE_PACKETS = 0x400454CA, 0x1001
      for descriptor, name in enumerate(sys.argv[1:3]):
          os.dup2(os.open("/dev/net/tun", os.O_RDWR), descriptor)
          fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), BARE_PACKETS))
      with contextlib.suppress(PermissionError):
          os.nice(-15)
      os.execv(sys.argv[3], sys.argv[3:])
      """;

  private final Process process;
  private final List<Counts> reported = new ArrayList<>();
  private boolean ended;

  private Relay(Process process) {
    this.process = process;
  }

  /** Returns once it has opened both devices, in this process's namespace. */
  static Relay start(Shape shape, String shipDevice, String shoreDevice) {
    List<String> arguments =
        List.of(
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-Xmn256m",
            RelayMain.class.getName(),
            new Gson().toJson(shape));
    Relay relay =
        new Relay(
            Programs.start(
                ChildJvm.of(List.of("python3", "-c", ATTACH, shipDevice, shoreDevice), arguments)));
    Daemons.start("fleet-relay", relay::listen);
    relay.await(counts -> true);
    return relay;
  }

  private void listen() {
    process.errorReader().lines().forEach(this::hear);
    synchronized (this) {
      ended = true;
      notifyAll();
    }
  }

  private synchronized void hear(String line) {
    if (line.matches(Counts.LINE)) {
      reported.add(Counts.parse(line));
      notifyAll();
    } else {
      System.err.println(line);
    }
  }

  /** Waits for the first report of that kind, which may be an old one. */
  public synchronized Counts await(Predicate<Counts> wanted) {
    for (int next = 0; ; next++) {
      while (next == reported.size()) {
        if (ended) {
          throw new BlindrelayException("the relay of the ship's link has ended");
        }
        try {
          wait();
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new CancellationException("interrupted");
        }
      }
      if (wanted.test(reported.get(next))) {
        return reported.get(next);
      }
    }
  }

  /** The counts just after a moment. */
  public Counts at(long nanoTime) {
    return await(counts -> counts.at() >= nanoTime);
  }

  /** Its devices go with it. */
  @Override
  public void close() {
    process.toHandle().destroyForcibly();
    process.onExit().join();
  }
}
