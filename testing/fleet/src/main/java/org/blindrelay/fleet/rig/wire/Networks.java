package org.blindrelay.fleet.rig.wire;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.fleet.host.Programs;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.Disk;

/** The shore, which is this process's network namespace, and a ship in another. */
public final class Networks {
  public static final String SHORE = "192.0.2.1";
  private static final String SHIP = "192.0.2.2";

  /** Cubic is what most tablets and servers use. */
  public static final String USUAL_ROUTE = "congctl cubic";

  /** Starts a process as the only one of new namespaces. Those that it starts end with it. */
  private static final List<String> UNSHARE =
      List.of("unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child");

  /** Tablets listen below the ports that the kernel gives to those who dial. */
  private static final int FIRST_PORT = 10_000;

  private static final int PORTS = 20_000;

  private final String shipProcess;

  private Networks(String shipProcess) {
    this.shipProcess = shipProcess;
  }

  /** Wraps a command, so that it runs in namespaces of its own. Throws if this machine cannot. */
  public static List<String> isolation() {
    for (String need :
        List.of(
            "unshare util-linux",
            "nsenter util-linux",
            "taskset util-linux",
            "mount mount",
            "ip iproute2",
            "tc iproute2",
            "sysctl procps",
            "python3 python3")) {
      String[] words = need.split(" ", 2);
      if (!Programs.isInstalled(words[0])) {
        throw new BlindrelayException(
            "a ship's link needs Linux, with '" + words[0] + "' on the PATH; install " + words[1]);
      }
    }
    List<String> wrapper = new ArrayList<>(UNSHARE);
    if (!System.getProperty("user.name").equals("root")) {
      wrapper.add("--map-root-user");
    }
    try {
      Programs.run(with(wrapper, "ip tuntap add mode tun"));
    } catch (BlindrelayException e) {
      throw new BlindrelayException(
          "a ship's link needs the right to make namespaces and to open /dev/net/tun. Run it as"
              + (" root, outside any container. " + e.getMessage()),
          e);
    }
    return wrapper;
  }

  /** Call it only in a process that {@link #isolation} started. */
  public static Networks create() {
    Process ship =
        Programs.start(new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; exec cat"));
    try {
      if (ship.getInputStream().read() < 0) {
        throw new IOException("unshare has ended");
      }
    } catch (IOException e) {
      throw new BlindrelayException("cannot make the ship's network: " + e.getMessage(), e);
    }
    Networks networks = new Networks(String.valueOf(ship.pid()));
    prepare(List.of(), SHORE);
    prepare(networks.aboard(), SHIP);
    return networks;
  }

  /** No connection starts from what the kernel learnt of an earlier one. */
  private static void prepare(List<String> side, String address) {
    Programs.run(with(side, "ip link set lo up"));
    Programs.run(with(side, "ip address add " + address + "/32 dev lo"));
    Programs.run(with(side, "sysctl -q net.ipv4.tcp_no_metrics_save=1"));
  }

  /** Makes all traffic within the ship take turns at one speed, as on one wireless channel. */
  public void limitLan(double megabits) {
    Programs.run(with(aboard(), "ip link set lo mtu 1500"));
    Programs.run(
        with(aboard(), "ip route replace local " + SHIP + " dev lo table local " + USUAL_ROUTE));
    String rate = Math.round(megabits * 1e6) + "bit";
    Programs.run(
        with(aboard(), "tc qdisc add dev lo root tbf burst 128kb latency 200ms rate " + rate));
  }

  /** What the local network has carried so far. */
  public long lanBytes() {
    String devices = Disk.read(Path.of("/proc", shipProcess, "net/dev"));
    return Long.parseLong(devices.replaceFirst("(?s).*\\slo: *(\\d+).*", "$1"));
  }

  /** Gives each of these tablets an address on the local network. */
  public static Map<Integer, String> lanAddresses(List<Integer> tablets) {
    Map<Integer, String> addresses = new TreeMap<>();
    tablets.forEach(tablet -> addresses.put(tablet, SHIP + ":" + (FIRST_PORT + tablet % PORTS)));
    return addresses;
  }

  /** Wraps a command, so that it runs on the ship. */
  public List<String> aboard() {
    return List.of("nsenter", "--net", "--target", shipProcess);
  }

  /**
   * Joins the two, until the result is closed.
   *
   * @param route options of the shore's default route, which leads to the ship, as 'ip route' takes
   *     them
   */
  public Relay connect(Shape shape, String route) {
    Relay relay = Relay.start(shape, "aboard", "ashore");
    Programs.run("ip", "link", "set", "aboard", "netns", shipProcess);
    route(List.of(), "ashore", "default src " + SHORE + " " + route);
    route(aboard(), "aboard", SHORE + " src " + SHIP + " " + USUAL_ROUTE);
    return relay;
  }

  private static void route(List<String> side, String device, String route) {
    Programs.run(with(side, "ip link set " + device + " addrgenmode none txqueuelen 10000"));
    Programs.run(with(side, "ip link set " + device + " up"));
    Programs.run(with(side, "ip route add dev " + device + " " + route));
  }

  private static List<String> with(List<String> wrapper, String words) {
    List<String> command = new ArrayList<>(wrapper);
    command.addAll(List.of(words.strip().split(" +")));
    return command;
  }
}
