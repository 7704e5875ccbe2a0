package org.blindrelay.fleet.net;

import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** The bytes that this machine's devices have exchanged with each server. */
public final class Traffic {
  private final Map<InetSocketAddress, Integer> numbers = new HashMap<>();
  private final List<LongAdder> bytes = new ArrayList<>();

  /** Takes each server's host and port, in the servers' order. */
  public Traffic(List<String> addresses) {
    for (String address : addresses) {
      URI uri = URI.create("//" + address);
      numbers.put(new InetSocketAddress(uri.getHost(), uri.getPort()), bytes.size());
      bytes.add(new LongAdder());
    }
  }

  public void clear() {
    bytes.forEach(LongAdder::reset);
  }

  public List<Long> bytesByServer() {
    return bytes.stream().map(LongAdder::sum).toList();
  }

  int serverAt(InetSocketAddress address) throws ConnectException {
    Integer server = numbers.get(address);
    if (server == null) {
      throw new ConnectException(address + " is not one of the run's servers");
    }
    return server;
  }

  void add(int server, int count) {
    bytes.get(server).add(count);
  }
}
