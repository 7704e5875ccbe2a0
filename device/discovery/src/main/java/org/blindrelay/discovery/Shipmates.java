package org.blindrelay.discovery;

import static org.blindrelay.discovery.Membership.SERVICE;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import javax.jmdns.JmDNS;
import javax.jmdns.ServiceEvent;
import javax.jmdns.ServiceInfo;
import javax.jmdns.ServiceListener;
import org.blindrelay.access.Organization;
import org.blindrelay.client.Crew;
import org.blindrelay.client.Device;
import org.blindrelay.format.BlindrelayException;

/**
 * Announces a device on one local network, and finds the others of its organization, by multicast
 * DNS. Nothing is sent until one is made. What it finds is only a hint: a sync authenticates. If
 * the network goes away, it rejoins once the same address is back.
 *
 * <pre>{@code
 * try (PeerServer server = device.servePeers(new InetSocketAddress(wifi, 0));
 *     Shipmates nearby = Shipmates.on(wifi, device)) {
 *   nearby.announce(server.port());
 *   for (String address : nearby.find(Duration.ofSeconds(3))) {
 *     device.syncWithPeer(address, SyncOptions.defaults());
 *   }
 * }
 * }</pre>
 *
 * <p>On Android, hold a {@code WifiManager.MulticastLock} meanwhile.
 */
public final class Shipmates implements AutoCloseable {
  /** The most that one search returns. */
  public static final int MAX_FOUND = 64;

  private static final long LOOK_MILLIS = 250;

  private final Membership membership;
  private final Subnet subnet;
  private final Callsigns callsigns;
  private volatile List<String> latest = List.of();

  private Shipmates(Membership membership, Subnet subnet, Callsigns callsigns) {
    this.membership = membership;
    this.subnet = subnet;
    this.callsigns = callsigns;
  }

  /** Joins the network on which this machine has that IPv4 address. The device may then close. */
  public static Shipmates on(InetAddress own, Device device) {
    Callsigns callsigns =
        new Callsigns(
            Organization.fromJson(device.organizationJson()).directory(),
            device.id(),
            new SecureRandom());
    try {
      Subnet subnet = subnetOf(own);
      return new Shipmates(Membership.join(own, callsigns), subnet, callsigns);
    } catch (IOException e) {
      throw unusable(own, e);
    }
  }

  private static Subnet subnetOf(InetAddress own) throws IOException {
    NetworkInterface network = NetworkInterface.getByInetAddress(own);
    if (network != null && network.isUp() && own.getAddress().length == 4) {
      for (InterfaceAddress address : network.getInterfaceAddresses()) {
        if (address.getAddress().equals(own)) {
          return new Subnet(own, address.getNetworkPrefixLength());
        }
      }
    }
    throw new BlindrelayException(
        own.getHostAddress()
            + " is not this machine's IPv4 address on a network. Give the one that it has on the"
            + " network that its shipmates use.");
  }

  /** Announces, until this is closed, that the device serves peers on that port. */
  public void announce(int port) {
    try {
      membership.announce(port);
    } catch (IOException e) {
      throw unusable(subnet.own(), e);
    }
  }

  /**
   * Announces the device, and makes it {@linkplain Device#joinCrew one of a crew} with those that
   * searches find.
   */
  public Crew joinCrew(Device device) {
    Crew crew = device.joinCrew(new InetSocketAddress(subnet.own(), 0), () -> latest);
    try {
      announce(crew.port());
    } catch (BlindrelayException e) {
      crew.close();
      throw e;
    }
    return crew;
  }

  /** Listens for that long, and returns the others' addresses, for {@link Device#syncWithPeer}. */
  public List<String> find(Duration wait) {
    JmDNS dns = membership.dns();
    dns.list(SERVICE, 1); // Starts collecting. It returns at the first answer, not the last.
    ServiceListener asker = new Asker();
    dns.addServiceListener(SERVICE, asker);
    try {
      long start = System.nanoTime();
      for (long left = wait.toMillis();
          left > 0;
          left = wait.minusNanos(System.nanoTime() - start).toMillis()) {
        Thread.sleep(Math.min(left, LOOK_MILLIS));
        latest = listed(dns);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new BlindrelayException("the search for shipmates was interrupted", e);
    } finally {
      dns.removeServiceListener(SERVICE, asker);
    }
    return listed(dns);
  }

  private List<String> listed(JmDNS dns) {
    Set<String> found = new TreeSet<>();
    for (ServiceInfo service : dns.list(SERVICE, 1)) {
      for (InetAddress address : service.getInet4Addresses()) {
        if (callsigns.isShipmate(service.getName())
            && subnet.contains(address)
            && found.size() < MAX_FOUND) {
          found.add(address.getHostAddress() + ":" + service.getPort());
        }
      }
    }
    return new ArrayList<>(found);
  }

  /** The library asks the network only when a listener is added. */
  private static final class Asker implements ServiceListener {
    @Override
    public void serviceAdded(ServiceEvent event) {}

    @Override
    public void serviceRemoved(ServiceEvent event) {}

    @Override
    public void serviceResolved(ServiceEvent event) {}
  }

  /** Withdraws the announcement, and leaves the network. */
  @Override
  public void close() {
    membership.leave();
  }

  private static BlindrelayException unusable(InetAddress own, IOException cause) {
    return new BlindrelayException(
        ("cannot use multicast DNS on " + own.getHostAddress() + " (" + cause.getMessage() + ");")
            + " give shipmates' addresses by hand",
        cause);
  }
}
