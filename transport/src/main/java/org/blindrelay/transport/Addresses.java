package org.blindrelay.transport;

import java.net.InetSocketAddress;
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

  static BlindrelayException notFound(String host) {
    return new BlindrelayException(
        "cannot find the host " + host + "; check its name and the network");
  }

  static String print(InetSocketAddress address) {
    String host = address.getHostString();
    boolean bareIpv6 = host.contains(":") && !host.startsWith("[");
    return (bareIpv6 ? "[" + host + "]" : host) + ":" + address.getPort();
  }
}
