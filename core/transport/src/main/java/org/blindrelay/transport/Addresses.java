package org.blindrelay.transport;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.blindrelay.format.BlindrelayException;

/** Addresses written as {@code host:port} or {@code [ipv6]:port}. */
public final class Addresses {
  private static final Pattern FORM =
      Pattern.compile("([\\w.-]{1,253}|\\[[\\w:.%]{2,64}\\]):([0-9]{1,5})");
  private static final int MAX_PORT = 65_535;

  private Addresses() {}

  /** Checks an address, without looking up its host. */
  public static InetSocketAddress parse(String address) {
    Matcher parts = FORM.matcher(address);
    int port = parts.matches() ? Integer.parseInt(parts.group(2)) : 0;
    if (port < 1 || port > MAX_PORT) {
      throw new BlindrelayException(
          "'" + address + "' is not an address; write HOST:PORT, with a port from 1 to 65535");
    }
    return InetSocketAddress.createUnresolved(parts.group(1), port);
  }

  /** Looks up an address, which may block. */
  public static InetSocketAddress resolve(String address) {
    InetSocketAddress named = parse(address);
    InetSocketAddress found = new InetSocketAddress(named.getHostString(), named.getPort());
    if (found.isUnresolved()) {
      throw notFound(named.getHostString());
    }
    return found;
  }

  /** Every address of a name, in the order in which to try them. It may block. */
  public static List<InetSocketAddress> resolveAll(String address) {
    InetSocketAddress named = parse(address);
    List<InetSocketAddress> all = new ArrayList<>();
    for (InetAddress one : alternatingFamilies(InetAddress::getAllByName, named.getHostString())) {
      all.add(new InetSocketAddress(one, named.getPort()));
    }
    return all;
  }

  /** So a ship that has only one of IPv4 and IPv6 finds an address of that kind second at worst. */
  static List<InetAddress> alternatingFamilies(Routes.Resolver resolver, String host) {
    List<InetAddress> left;
    try {
      left = new ArrayList<>(Arrays.asList(resolver.addressesOf(host)));
    } catch (UnknownHostException e) {
      throw notFound(host);
    }
    List<InetAddress> order = new ArrayList<>();
    for (boolean six = left.get(0) instanceof Inet6Address; !left.isEmpty(); six = !six) {
      boolean wanted = six;
      InetAddress next =
          left.stream()
              .filter(address -> (address instanceof Inet6Address) == wanted)
              .findFirst()
              .orElse(left.get(0));
      left.remove(next);
      order.add(next);
    }
    return order;
  }

  private static BlindrelayException notFound(String host) {
    return new BlindrelayException(
        "cannot find the host " + host + "; check its name and the network");
  }

  static String print(InetSocketAddress address) {
    String host = address.getHostString();
    boolean bareIpv6 = host.contains(":") && !host.startsWith("[");
    return (bareIpv6 ? "[" + host + "]" : host) + ":" + address.getPort();
  }
}
