package org.blindrelay.transport;

import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.URLDecoder;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;

/**
 * Says which HTTP proxy leads to an address. The JVM's settings come first, which on Android are
 * the network's. Without any, {@code https_proxy} and {@code no_proxy} decide.
 */
record ProxySettings(Function<String, @Nullable String> environment) {
  private static final Pattern URL =
      Pattern.compile("(?i)(?:http://)?(?:(.*)@)?([\\w.-]+|\\[[\\w:.%]+\\])(:[0-9]+)?/?");
  private static final Pattern NETWORK = Pattern.compile("(.+)/([0-9]{1,3})");
  private static final String DEFAULT_PORT = ":80";
  private static final String NEVER_PROXIED = "localhost,127.0.0.0/8,::1,";

  /** Whether a proxy is named for the target, even a malformed one. */
  boolean covers(InetSocketAddress target) {
    if (ofJvm(target) != null) {
      return true;
    }
    return System.getProperty("https.proxyHost", "").isEmpty()
        && !variable("https_proxy").isEmpty()
        && Arrays.stream((NEVER_PROXIED + variable("no_proxy")).split("[,\\s]+"))
            .noneMatch(entry -> exempts(entry.toLowerCase(Locale.ROOT), target));
  }

  /** For a target that is covered. */
  HttpProxy proxyFor(InetSocketAddress target) throws IOException {
    InetSocketAddress address = ofJvm(target);
    if (address != null) {
      String user = System.getProperty("https.proxyUser");
      String password = System.getProperty("https.proxyPassword", "");
      return new HttpProxy(address, user == null ? null : user + ":" + password);
    }
    Matcher url = URL.matcher(variable("https_proxy"));
    if (!url.matches() || (url.group(1) != null && url.group(1).contains("://"))) {
      throw new IOException("https_proxy must have the form http://[USER:PASSWORD@]HOST:PORT");
    }
    String port = url.group(3) == null ? DEFAULT_PORT : url.group(3);
    return new HttpProxy(
        Addresses.parse(url.group(2) + port), url.group(1) == null ? null : unescape(url.group(1)));
  }

  private static String unescape(String login) throws IOException {
    try {
      return URLDecoder.decode(login.replace("+", "%2B"), "UTF-8");
    } catch (IllegalArgumentException e) { // Its message would show part of the password.
      throw new IOException("in the login in https_proxy, write % as %25");
    }
  }

  private static @Nullable InetSocketAddress ofJvm(InetSocketAddress target) {
    ProxySelector selector = ProxySelector.getDefault();
    URI uri = URI.create("https://" + Addresses.print(target));
    if (selector != null) {
      for (Proxy proxy : selector.select(uri)) {
        if (proxy.type() == Proxy.Type.HTTP) {
          return (InetSocketAddress) proxy.address();
        }
      }
    }
    return null;
  }

  private String variable(String name) {
    String value = environment.apply(name);
    value = value != null ? value : environment.apply(name.toUpperCase(Locale.ROOT));
    return value == null ? "" : value.trim();
  }

  /** An entry is a star, a host with its subdomains and perhaps a port, or a network. */
  private static boolean exempts(String entry, InetSocketAddress target) {
    String host = bare(target.getHostString().toLowerCase(Locale.ROOT));
    Matcher network = NETWORK.matcher(entry);
    if (network.matches()) {
      return shareBits(host, bare(network.group(1)), Integer.parseInt(network.group(2)));
    }
    String name =
        IPAddress.isValidIPv6(entry) ? entry : entry.replaceFirst(":" + target.getPort() + "$", "");
    name = bare(name).replaceFirst("^\\*?\\.", "");
    return name.equals("*")
        || (IPAddress.isValid(host)
            ? shareBits(host, name, 128)
            : ("." + host).endsWith("." + name));
  }

  private static String bare(String host) {
    return host.replaceAll("[\\[\\]]", "");
  }

  /** Whether both are numeric addresses of one family, which start with the same bits. */
  private static boolean shareBits(String one, String other, int bits) {
    if (!IPAddress.isValid(one) || !IPAddress.isValid(other)) {
      return false;
    }
    try {
      byte[] a = InetAddress.getByName(one).getAddress();
      byte[] b = InetAddress.getByName(other).getAddress();
      return a.length == b.length
          && new BigInteger(1, a).xor(new BigInteger(1, b)).bitLength()
              <= Math.max(0, Byte.SIZE * a.length - bits);
    } catch (UnknownHostException e) {
      return false;
    }
  }
}
