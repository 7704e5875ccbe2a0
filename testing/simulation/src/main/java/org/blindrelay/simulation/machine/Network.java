package org.blindrelay.simulation.machine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/** Who listens where, how far apart they are, and what befalls frames between them. */
public final class Network {
  /** A program that accepts links. */
  public record Service(Program program, Hash tlsPin, Supplier<Link.Listener> accept) {}

  /** Sees every frame as it is sent. */
  public interface Tap {
    /** Returns the frames that travel in its place. */
    List<Frame> pass(Socket from, Frame frame);
  }

  final Scheduler scheduler;
  final List<Weather> weather = new ArrayList<>();
  final List<Tap> taps = new ArrayList<>();
  final List<Socket> sockets = new ArrayList<>();
  private final Map<String, List<Service>> services = new HashMap<>();
  private final Set<String> aboard = new HashSet<>();
  private final Map<String, Long> distances = new HashMap<>();

  private final Map<String, Integer> sites = new HashMap<>();
  private final Map<Set<Integer>, Long> gaps = new HashMap<>();
  private final Map<String, Line> uplinks = new HashMap<>();
  private final Map<String, Line> downlinks = new HashMap<>();
  private final Map<String, Supplier<String>> aliases = new HashMap<>();

  /** From the host that dials and the one that it means, the one that it reaches. */
  public BinaryOperator<String> routes = (from, to) -> to;

  /** How many links each host has tried to open. */
  public final Map<String, Integer> dials = new HashMap<>();

  private @Nullable Line localNetwork;

  public Network(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Says how long a frame takes between a host and the middle of the network. */
  public void place(String host, long micros) {
    distances.put(host, micros);
  }

  /** Hosts are at site 0 until they are put elsewhere. */
  public void putAtSite(String host, int site) {
    sites.put(host, site);
  }

  /** Says how much longer a frame takes between two sites. */
  public void separate(int one, int other, long micros) {
    gaps.put(Set.of(one, other), micros);
  }

  private long gap(Program from, Program to) {
    int one = sites.getOrDefault(from.host(), 0);
    int other = sites.getOrDefault(to.host(), 0);
    return one == other ? 0 : gaps.getOrDefault(Set.of(one, other), 0L);
  }

  /** Puts a host on the ship's own network. Links within it cross no line, and are quick. */
  public void bringAboard(String host) {
    aboard.add(host);
  }

  private boolean areShipmates(Program one, Program other) {
    return aboard.contains(one.host()) && aboard.contains(other.host());
  }

  /** Puts a host's new links behind two lines, which other hosts may share. */
  public void throttle(String host, Line up, Line down) {
    uplinks.put(host, up);
    downlinks.put(host, down);
  }

  /** Has shipmates' new links share one line, both ways, as on a wireless channel. */
  public void limitLocalNetwork(Line line) {
    localNetwork = line;
  }

  @Nullable Line line(Program from, Program to) {
    return areShipmates(from, to)
        ? localNetwork
        : uplinks.getOrDefault(from.host(), downlinks.get(to.host()));
  }

  /** While two programs serve one host's address, each new link reaches either. */
  public void listen(Service service) {
    services.computeIfAbsent(service.program.host(), unused -> new ArrayList<>()).add(service);
  }

  /** Adds a name that may resolve to another host each time. */
  public void alias(String name, Supplier<String> host) {
    aliases.put(name, host);
  }

  /** A host's address is its name, with any port. */
  public Dialer dialer(Program program) {
    return (address, tlsPin, listener) -> {
      dials.merge(program.host(), 1, Integer::sum);
      Socket socket = new Socket(this, program, listener);
      String host = address.replaceFirst(":.*", "");
      Service service =
          find(routes.apply(program.host(), aliases.getOrDefault(host, () -> host).get()));
      boolean trusted = service != null && (tlsPin == null || tlsPin.equals(service.tlsPin));
      socket.connect(trusted ? service : null);
      return socket;
    };
  }

  public void add(Weather more) {
    weather.add(more);
    scheduler.at(more.until(), () -> weather.remove(more));
  }

  public void tap(Tap tap) {
    taps.add(tap);
  }

  /** Closes a dead program's links, as its kernel does if the machine still has power. */
  public void hangUp(Program program) {
    socketsOf(program).forEach(Socket::abort);
  }

  /** Those that it has not closed. */
  public List<Socket> socketsOf(Program program) {
    return sockets.stream().filter(s -> s.program().equals(program)).toList();
  }

  long usualLatency(Program from, Program to) {
    return areShipmates(from, to) && !from.equals(to)
        ? Scheduler.MILLI
        : distances.getOrDefault(from.host(), 0L)
            + distances.getOrDefault(to.host(), 0L)
            + gap(from, to);
  }

  long latency(Program from, Program to) {
    long usual = usualLatency(from, to);
    return usual + scheduler.random.nextInt((int) usual / 4 + 1);
  }

  private @Nullable Service find(String host) {
    List<Service> listening = services.getOrDefault(host, new ArrayList<>());
    listening.removeIf(service -> !service.program.isAlive());
    return listening.isEmpty() ? null : scheduler.pick(listening);
  }
}
