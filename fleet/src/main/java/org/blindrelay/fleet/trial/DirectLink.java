package org.blindrelay.fleet.trial;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Read;
import org.jspecify.annotations.Nullable;

/**
 * One sync's link to "a gateway", which is really a connection to each replica, all opened at once.
 *
 * <p>Servers take unforwarded requests only from nodes, so this prototype says hello with the trial
 * cluster's node keys. That spares servers the credential check, admission and pulses. It detects
 * no failure.
 */
final class DirectLink implements Dialer, Link, Link.Listener {
  private final ClusterMap map;
  private final List<Signer> nodeKeys;
  private final PublicKey device;
  private final Dialer dialer;
  private final Set<Hash> spaces;
  private final int copies;
  private final Map<Integer, Link> links = new HashMap<>();
  private final Map<Link, Integer> nodes = new HashMap<>();
  private final Set<Integer> leasing = new TreeSet<>();
  private Link.@Nullable Listener listener;
  private int favourite;
  private boolean open;
  private long polls;

  /** {@code copies} is how many replicas get each upload. */
  DirectLink(
      ClusterMap map,
      List<Signer> nodeKeys,
      PublicKey device,
      Dialer dialer,
      Set<Hash> spaces,
      int copies) {
    this.map = map;
    this.nodeKeys = nodeKeys;
    this.device = device;
    this.dialer = dialer;
    this.spaces = spaces;
    this.copies = copies;
  }

  @Override
  public synchronized Link dial(String address, @Nullable Hash tlsPin, Link.Listener caller) {
    if (listener == null) {
      listener = caller;
      favourite = map.nodes().stream().map(ClusterMap.Node::address).toList().indexOf(address);
      to(favourite);
      spaces.forEach(space -> map.partitionOf(space).replicas().forEach(this::to));
    }
    return this;
  }

  private Link to(int node) {
    return links.computeIfAbsent(
        node,
        unused -> {
          ClusterMap.Node target = map.nodes().get(node);
          Link link = dialer.dial(target.address(), target.tlsPin(), this);
          link.send(Hellos.ofNode(node, nodeKeys.get(node), target.tlsPin()));
          nodes.put(link, node);
          return link;
        });
  }

  @Override
  public synchronized void send(Frame frame) {
    Frame request =
        frame.toBuilder().setNode(favourite).setSession(1).setDevice(Wire.bytes(device)).build();
    if (frame.hasRead()) {
      read(request);
    } else if (frame.hasPut()) {
      map.partitionOf(Wire.hash(frame.getPut().getSpace())).replicas().stream()
          .sorted(Comparator.comparing(node -> node != favourite))
          .limit(copies)
          .forEach(node -> to(node).send(request));
    } else if (frame.hasRelease()) {
      leasing.forEach(node -> to(node).send(request));
      leasing.clear();
    } else if (!frame.hasHello()) {
      to(frame.getNode()).send(request);
    }
  }

  private void read(Frame request) {
    Read read = request.getRead();
    Map<Integer, Read.Builder> shares = new TreeMap<>();
    for (int index = 0; index < read.getAsksCount(); index++) {
      Ask ask = read.getAsks(index).toBuilder().setIndex(index).build();
      for (int node : map.partitionOf(Wire.hash(ask.getSpace())).replicas()) {
        shares.computeIfAbsent(node, unused -> read.toBuilder().clearAsks()).addAsks(ask);
      }
    }
    if (read.getLeaseMs() > 0) {
      leasing.addAll(shares.keySet());
    }
    shares.forEach((node, share) -> to(node).send(request.toBuilder().setRead(share).build()));
  }

  @Override
  public synchronized void opened(Link link, Hash tlsPin) {
    if (!open) {
      open = true;
      requireNonNull(listener).opened(this, tlsPin);
    }
  }

  @Override
  public synchronized void received(Link link, Frame frame) {
    requireNonNull(listener)
        .received(this, frame.toBuilder().setNode(requireNonNull(nodes.get(link))).build());
  }

  @Override
  public void closed(Link link, String reason) {}

  @Override
  public void finish() {
    all().forEach(Link::finish);
  }

  @Override
  public void abort() {
    all().forEach(Link::abort);
  }

  private synchronized List<Link> all() {
    return List.copyOf(links.values());
  }

  @Override
  public long bytesSent() {
    return all().stream().mapToLong(Link::bytesSent).sum();
  }

  /** Always rises, since nobody sends pulses. The trial counts bytes at the sockets instead. */
  @Override
  public synchronized long bytesReceived() {
    return ++polls + all().stream().mapToLong(Link::bytesReceived).sum();
  }
}
