package org.blindrelay.server;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.transport.Addresses;

/** Finds free ports on loopback, below the range from which the system numbers outgoing ones. */
final class Ports {
  static final String LOOPBACK = "127.0.0.1";
  private static final int FIRST = 8_000;

  /** Linux usually starts that range at 32,768, but some systems start it here. */
  private static final int END = 16_384;

  /** So that the ports of nodes that a cluster adds later stay below that range too. */
  private static final int ROOM_TO_GROW = 256;

  private static final int LAST = 65_535;
  private static final int MAX_TRIES = 200;
  private static final Queue<DatagramSocket> RESERVED = new ConcurrentLinkedQueue<>();

  private static final int PROBE_MILLIS = 500;

  private Ports() {}

  /**
   * The first of so many consecutive ports that are free now. No other caller, in any process, is
   * given one of them while this process lives, even when the node that uses it is down.
   */
  static int freeRange(int count) {
    for (int i = 0; i < MAX_TRIES; i++) {
      int first = ThreadLocalRandom.current().nextInt(FIRST, END - ROOM_TO_GROW - count);
      if (IntStream.range(first, first + count).allMatch(Ports::isFree) && reserve(first, count)) {
        return first;
      }
    }
    throw new BlindrelayException("found no " + count + " free ports in a row; stop some clusters");
  }

  /** The first so many free ports above one, reserved as by {@link #freeRange}. */
  static List<Integer> freeAfter(int port, int count) {
    List<Integer> free = new ArrayList<>();
    for (int next = port + 1; next <= LAST && free.size() < count; next++) {
      if (isFree(next) && reserve(next, 1)) {
        free.add(next);
      }
    }
    if (free.size() < count) {
      throw new BlindrelayException("found no " + count + " free ports above " + port);
    }
    return free;
  }

  /** Checked before a cluster is laid out, since its map fixes its ports. */
  static void requireFree(int first, int count) {
    if (first < 1 || first + count - 1 > LAST) {
      throw new BlindrelayException(
          "a base port for " + count + " nodes must be from 1 to " + (LAST + 1 - count));
    }
    for (int port = first; port < first + count; port++) {
      if (!isFree(port)) {
        throw new BlindrelayException(
            "port " + port + " is in use or not allowed; free it, or choose another base port");
      }
    }
  }

  /** Holds the UDP ports of the same numbers, which only other callers will try. */
  private static boolean reserve(int first, int count) {
    List<DatagramSocket> held = new ArrayList<>();
    try {
      for (int port = first; port < first + count; port++) {
        held.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      }
    } catch (SocketException taken) {
      held.forEach(DatagramSocket::close);
      return false;
    }
    RESERVED.addAll(held);
    return true;
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Whether a host and port name one of this machine's interfaces. */
  static boolean isOnThisMachine(String address) {
    try {
      InetAddress host = Addresses.resolve(address).getAddress();
      return host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null;
    } catch (IOException | BlindrelayException e) {
      return false;
    }
  }

  /**
   * Whether a process has that port, even a frozen one. A proxy with nobody behind it accepts too,
   * but then hangs up.
   */
  static boolean holdsConnections(String address) {
    try (Socket socket = new Socket()) {
      socket.connect(Addresses.resolve(address), PROBE_MILLIS);
      socket.setSoTimeout(PROBE_MILLIS);
      try {
        return socket.getInputStream().read() >= 0;
      } catch (SocketTimeoutException e) {
        return true;
      }
    } catch (IOException | BlindrelayException e) {
      return false;
    }
  }
}
