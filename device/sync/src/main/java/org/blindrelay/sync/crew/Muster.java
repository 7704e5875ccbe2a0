package org.blindrelay.sync.crew;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.LoopListener;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.cluster.Findings;
import org.blindrelay.wire.CrewNote;
import org.blindrelay.wire.CrewNote.Standing;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a link to every shipmate on the ship's network, so that each knows at once who else is
 * syncing. It outlives the device's syncs, and stores no item: it serves what shipmates may read,
 * and passes all else to the {@link CrewSync} that is running.
 *
 * <p>It has a loop of its own. Every call and every task must run inside {@code SyncHost.transact},
 * unless a method says otherwise.
 */
public final class Muster {
  private static final int LOOK_MILLIS = 1000;
  private static final int REDIAL_MILLIS = 15_000;
  private static final int MAX_DIALLED = 64;

  private static final int DIALS_AT_ONCE = 4;

  /** A dial that has taken this long makes room for another. */
  private static final int DIAL_TURN_MILLIS = 250;

  private static final int MAX_ANSWER_MILLIS = 5000;

  /** For so long after a shipmate's sync, it is worth asking before the cluster. */
  private static final int FRESH_MILLIS = 600_000;

  private static final int NEEDED_MILLIS = 1000;

  private record Dial(boolean isFirst, long at) {}

  final String ownAddress;
  private final SyncHost host;
  private final Loop loop;
  private final Dialer dialer;
  private final Supplier<List<String>> addresses;
  private final List<Shipmate> shipmates = new CopyOnWriteArrayList<>();
  private final Map<String, Dial> dials = new HashMap<>();
  private final TreeSet<String> undialled = new TreeSet<>();
  private Loop.Timer dialTimer = () -> {};
  private @Nullable CrewSync running;
  private int nearby;
  private long ticket;
  private long version;
  private Set<Hash> offered = Set.of();
  private long offeredAt;
  private long servedAt;
  private volatile int size;
  private volatile boolean stopped;

  public Muster(
      SyncHost host,
      Loop loop,
      Dialer dialer,
      String ownAddress,
      Supplier<List<String>> addresses) {
    this.host = host;
    this.loop = loop;
    this.dialer = dialer;
    this.ownAddress = ownAddress;
    this.addresses = addresses;
    this.servedAt = loop.nowMillis() - NEEDED_MILLIS;
    loop.execute(this::keepLooking);
  }

  /** The listener for one incoming link. Any thread may call. */
  public Link.Listener accept() {
    return new LoopListener(loop, new Shipmate(host, this, ""));
  }

  /** How many shipmates it has links to. Any thread may call. */
  public int size() {
    return size;
  }

  public boolean includes(String address) {
    return standings().keySet().stream().anyMatch(shipmate -> shipmate.address.equals(address));
  }

  /** Drops every link, for good. It needs no transaction. */
  public void stop() {
    stopped = true;
    size = 0;
    dropLinks();
  }

  /** They are dialled again. It needs no transaction. */
  public void dropLinks() {
    shipmates.forEach(Shipmate::abort);
  }

  /** Lets a sync take part, unless another does or nobody is near. */
  public @Nullable CrewSync enrol(Loop itsLoop, Findings findings) {
    if (stopped || (running != null && !running.hasLeft())) {
      return null;
    }
    look();
    running =
        shipmates.isEmpty() && undialled.isEmpty()
            ? null
            : new CrewSync(host, itsLoop, this, findings);
    return running;
  }

  private void keepLooking() {
    if (!stopped) {
      loop.after(LOOK_MILLIS, this::keepLooking);
      look();
      dialSome(1);
    }
  }

  /** All dial in the same order, so that a crew which starts at once meets at the same few. */
  private void look() {
    Set<String> found = addresses.get().stream().sorted().limit(MAX_DIALLED).collect(toSet());
    nearby = found.size() - (found.contains(ownAddress) ? 1 : 0);
    dials.keySet().retainAll(found);
    undialled.clear();
    for (String address : found) {
      Dial last = dials.get(address);
      if (!address.equals(ownAddress)
          && !isLinkedTo(address)
          && (last == null || loop.nowMillis() - last.at >= REDIAL_MILLIS)) {
        undialled.add(address);
      }
    }
    loop.execute(this::keepDialling);
  }

  int nearby() {
    return Math.max(nearby, size);
  }

  private boolean isLinkedTo(String address) {
    return shipmates.stream().anyMatch(shipmate -> shipmate.address.equals(address));
  }

  /** A sync that has its carriers has better things to do than handshakes. */
  private void keepDialling() {
    dialTimer.cancel();
    if (!stopped && !undialled.isEmpty() && (running == null || !running.hasAllCarriers())) {
      dialSome(DIALS_AT_ONCE - unanswered(DIAL_TURN_MILLIS).count());
      dialTimer = loop.after(DIAL_TURN_MILLIS, this::keepDialling);
    }
  }

  private void dialSome(long count) {
    for (long left = count; left > 0 && !undialled.isEmpty(); ) {
      String address = requireNonNull(undialled.pollFirst());
      if (!isLinkedTo(address)) {
        left--;
        dials.put(address, new Dial(!dials.containsKey(address), loop.nowMillis()));
        Shipmate shipmate = new Shipmate(host, this, address);
        shipmates.add(shipmate);
        shipmate.dial(dialer, loop);
      }
    }
  }

  private Stream<Dial> unanswered(long withinMillis) {
    return shipmates.stream()
        .filter(shipmate -> shipmate.standing == null)
        .map(shipmate -> dials.get(shipmate.address))
        .filter(dial -> dial != null && loop.nowMillis() - dial.at < withinMillis);
  }

  /** Whether a shipmate that was just found may yet say that it is syncing. */
  boolean awaitsAnswers() {
    return !dials.keySet().containsAll(undialled)
        || unanswered(MAX_ANSWER_MILLIS).anyMatch(Dial::isFirst);
  }

  /** What each has last said, but for syncs that are long over. */
  Map<Shipmate, Standing> standings() {
    Map<Shipmate, Standing> all = new LinkedHashMap<>();
    for (Shipmate shipmate : shipmates) {
      Standing said = shipmate.standing;
      if (said != null) {
        boolean isStale =
            said.getTicket() == 0 && loop.nowMillis() - shipmate.standsSince > FRESH_MILLIS;
        all.put(shipmate, isStale ? Standing.getDefaultInstance() : said);
      }
    }
    return all;
  }

  boolean admits(Shipmate shipmate) {
    if (!shipmates.contains(shipmate)) {
      shipmates.add(shipmate);
    }
    return !stopped;
  }

  void lost(Shipmate shipmate) {
    shipmates.remove(shipmate);
    count();
    keepDialling();
    if (running != null) {
      running.lost(shipmate);
    }
  }

  private void count() {
    size = (int) standings().keySet().stream().map(Shipmate::id).distinct().count();
  }

  void announce(long newTicket, Set<Hash> spaces) {
    ticket = newTicket;
    version++;
    offered = new LinkedHashSet<>(spaces);
    offeredAt = loop.nowMillis();
    shipmates.stream().filter(Shipmate::isGreeted).forEach(this::announceTo);
  }

  void announceTo(Shipmate shipmate) {
    List<Hash> spaces = new ArrayList<>(offered);
    boolean isStale = ticket == 0 && loop.nowMillis() - offeredAt > FRESH_MILLIS;
    spaces.removeIf(space -> isStale || !shipmate.shares(space));
    Standing.Builder standing = Standing.newBuilder().setTicket(ticket).setVersion(version);
    shipmate.tell(CrewNote.newBuilder().setStanding(standing.setSpaces(Wire.bytes(spaces))));
  }

  /** A sync has left, with these spaces fresh from the cluster. It needs no transaction. */
  void left(CrewSync sync, Set<Hash> synced, Runnable cleanUp) {
    loop.execute(
        () -> {
          cleanUp.run();
          if (running == null || running.equals(sync)) {
            running = null;
            servedAt = synced.isEmpty() ? servedAt : loop.nowMillis();
            announce(0, synced);
          }
        });
  }

  /** A sync has completed, with or without shipmates. Those who come later can have its news. */
  public void synced() {
    loop.execute(
        () -> {
          if (running == null && !stopped) {
            Set<Hash> spaces = CrewSync.spacesToShare(host);
            spaces.removeIf(host.following().coverage()::isBehind);
            announce(0, spaces);
          }
        });
  }

  /** Whether a shipmate's sync may still be fetching from this device. */
  public boolean isNeeded() {
    return loop.nowMillis() - servedAt < NEEDED_MILLIS
        && standings().values().stream().anyMatch(standing -> standing.getTicket() != 0);
  }

  /** Whether a sync is moving its bulk together with shipmates. */
  public boolean isSyncing() {
    return running != null && running.isMovingBulk();
  }

  void served() {
    servedAt = loop.nowMillis();
  }

  void heard(Shipmate shipmate, Frame frame) {
    CrewNote note = frame.getCrew();
    if (note.hasStanding()) {
      Standing said = note.getStanding();
      check(said.getTicket() >= 0, "its ticket is out of range");
      check(Wire.hashes(said.getSpaces()).size() <= CrewSync.MAX_SPACES, "it offers too much");
      boolean isFirst = shipmate.standing == null;
      shipmate.standing = said;
      shipmate.standsSince = loop.nowMillis();
      if (isFirst) {
        count();
        keepDialling();
      }
    }
    if (note.hasBoarding() && note.getBoarding().getTicket() == 0) {
      Rider.handOver(host, shipmate, note.getBoarding());
    } else if (running != null && (frame.hasCrew() || shipmate.calls.awaits(frame))) {
      running.post(shipmate, frame);
    } else if (note.hasBoarding()) {
      announceTo(shipmate);
    }
  }
}
