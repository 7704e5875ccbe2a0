package org.blindrelay.tablet.background;

import android.content.Context;
import android.net.ConnectivityManager;
import android.net.LinkAddress;
import android.net.LinkProperties;
import android.net.Network;
import android.net.NetworkCapabilities;
import android.net.NetworkRequest;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Follows the link to the cluster, and the local network on which shipmates may be. */
final class Networks {
  private final Map<Network, InetAddress> local = new ConcurrentHashMap<>();
  private volatile @Nullable Link link;

  /** All that matters of the default network. Android also reports each change of its signal. */
  private record Link(Network network, boolean isFree, boolean reachesInternet) {}

  Networks(Context context, Runnable onLink, Runnable onLocal) {
    ConnectivityManager manager = context.getSystemService(ConnectivityManager.class);
    manager.registerDefaultNetworkCallback(
        new ConnectivityManager.NetworkCallback() {
          @Override
          public void onCapabilitiesChanged(Network network, NetworkCapabilities can) {
            Link now =
                new Link(
                    network,
                    can.hasCapability(NetworkCapabilities.NET_CAPABILITY_NOT_METERED),
                    can.hasCapability(NetworkCapabilities.NET_CAPABILITY_VALIDATED));
            if (!now.equals(link)) {
              link = now;
              onLink.run();
            }
          }

          @Override
          public void onLost(Network network) {
            link = null;
            onLink.run();
          }
        });
    manager.registerNetworkCallback(
        new NetworkRequest.Builder()
            .addTransportType(NetworkCapabilities.TRANSPORT_WIFI)
            .addTransportType(NetworkCapabilities.TRANSPORT_ETHERNET)
            .build(),
        new ConnectivityManager.NetworkCallback() {
          @Override
          public void onLinkPropertiesChanged(Network network, LinkProperties properties) {
            local.compute(network, (same, former) -> addressIn(properties));
            onLocal.run();
          }

          @Override
          public void onLost(Network network) {
            local.remove(network);
            onLocal.run();
          }
        });
  }

  private static @Nullable InetAddress addressIn(LinkProperties properties) {
    return properties.getLinkAddresses().stream()
        .map(LinkAddress::getAddress)
        .filter(address -> address instanceof Inet4Address)
        .findFirst()
        .orElse(null);
  }

  boolean reachInternet() {
    Link now = link;
    return now != null && now.reachesInternet;
  }

  /** This tablet's IPv4 address on Wi-Fi or a cable. */
  @Nullable InetAddress localAddress() {
    return local.values().stream().findFirst().orElse(null);
  }
}
