package org.blindrelay.discovery;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.ArrayList;
import java.util.List;
import javax.jmdns.JmDNS;
import javax.jmdns.ServiceInfo;
import javax.jmdns.impl.JmDNSImpl;
import org.blindrelay.transport.Daemons;

/**
 * Keeps a device on a network's multicast DNS, and its announcements standing. After any trouble,
 * the library's instance is replaced.
 */
final class Membership {
  static final String SERVICE = "_blindrelay._tcp.local.";

  private static final long WATCH_MILLIS = 1000;

  private final InetAddress own;
  private final Callsigns callsigns;
  private final List<Integer> ports = new ArrayList<>();
  private Instance dns;
  private boolean left;

  private Membership(InetAddress own, Callsigns callsigns) throws IOException {
    this.own = own;
    this.callsigns = callsigns;
    this.dns = new Instance(own, callsigns);
  }

  static Membership join(InetAddress own, Callsigns callsigns) throws IOException {
    Membership membership = new Membership(own, callsigns);
    Daemons.start("blindrelay-discovery", membership::watch);
    return membership;
  }

  private static final class Instance extends JmDNSImpl {
    volatile boolean troubled;

    /** Given no name, the library would announce the machine's own. */
    Instance(InetAddress own, Callsigns callsigns) throws IOException {
      super(own, callsigns.anonymous());
    }

    /** The library's own recovery needs the network, and without it cannot even be closed. */
    @Override
    public void recover() {
      troubled = true;
    }
  }

  synchronized JmDNS dns() {
    return dns;
  }

  synchronized void announce(int port) throws IOException {
    register(port);
    ports.add(port);
  }

  private void register(int port) throws IOException {
    dns.registerService(ServiceInfo.create(SERVICE, callsigns.own(), port, ""));
  }

  private synchronized void watch() {
    while (!left) {
      try {
        NetworkInterface network = NetworkInterface.getByInetAddress(own);
        if (network == null || !network.isUp()) {
          dns.troubled = true;
        } else if (dns.troubled) {
          replace();
        }
      } catch (IOException e) {
        dns.troubled = true;
      }
      try {
        wait(WATCH_MILLIS);
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  private void replace() throws IOException {
    Instance old = dns;
    dns = new Instance(own, callsigns);
    Daemons.start("blindrelay-discovery-end", old::close); // That may wait for many seconds.
    for (int port : ports) {
      register(port);
    }
  }

  synchronized void leave() {
    left = true;
    notifyAll();
    dns.close();
  }
}
