package org.blindrelay.fleet.run;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import javax.net.SocketFactory;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.SyncState;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.kit.Kit;
import org.blindrelay.fleet.net.DeviceNetwork;
import org.blindrelay.fleet.record.DeviceRecord;
import org.blindrelay.fleet.record.DeviceRecord.Meeting;
import org.blindrelay.fleet.record.DeviceRecord.Purpose;
import org.blindrelay.fleet.record.DeviceRecord.Read;
import org.blindrelay.fleet.record.DeviceRecord.Sync;
import org.blindrelay.fleet.record.DeviceRecord.Times;
import org.blindrelay.fleet.record.DistinctBytes;
import org.blindrelay.fleet.record.Fingerprints;
import org.blindrelay.fleet.record.SpaceLog;
import org.blindrelay.fleet.record.SpaceRecord;
import org.blindrelay.fleet.record.Violation;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Names;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * One simulated device: the shipped client in a home of its own, and the simulator's notes on it.
 * One thread at a time uses it.
 */
final class Tablet implements AutoCloseable {
  private final Kit kit;
  private final int number;
  private final Path home;
  private final DeviceNetwork network;
  private final Ship ship;
  private final Map<Hash, SpaceLog> logs = new LinkedHashMap<>();
  private final Map<Integer, Space> spaces = new HashMap<>();
  private final Map<Integer, Set<String>> acked = new ConcurrentHashMap<>();
  private final List<Sync> syncs = new ArrayList<>();
  private final List<Meeting> meetings = new ArrayList<>();
  private final List<Read> reads = new ArrayList<>();
  private final Set<String> losses = ConcurrentHashMap.newKeySet();
  private @Nullable Device device;
  private @Nullable BackgroundSync background;
  private boolean subscribed;
  private int mark = -1;
  private long readsDone;
  private long cpuNanos;
  private long coreWaitNanos;
  private long firstCpuNanos;
  private DeviceNetwork.Usage usage = new DeviceNetwork.Usage(0, 0, 0);
  private DeviceNetwork.Usage firstUsage = usage;

  Tablet(Kit kit, int number, Path home, DeviceNetwork network, Ship ship) {
    this.kit = kit;
    this.number = number;
    this.home = home;
    this.network = network;
    this.ship = ship;
    for (int space : kit.fleet().follows(number)) {
      logs.put(kit.roster().spaceId(space), new SpaceLog(space));
    }
  }

  int number() {
    return number;
  }

  Fleet.Role role() {
    return kit.fleet().role(number);
  }

  Path home() {
    return home;
  }

  DeviceNetwork network() {
    return network;
  }

  /** Opens the device with the default settings, on its simulated link. */
  void openOnLink() {
    open(DeviceOptions.defaults().withSocketFactory(network));
  }

  /** Has the open device share its syncs with its shipmates, if they have a local network. */
  void joinCrew() {
    ship.join(device());
  }

  /** Returns once no shipmate can need this device any more. */
  void stayForCrew() {
    ship.finish();
  }

  /** Keeps the open device connected until it is closed, so that changes are pushed to it. */
  void subscribe() {
    subscribed = true;
    device().subscribe(new Notes());
  }

  /** The same, and the client itself sends each edit. */
  void syncInBackground() {
    subscribed = true;
    device().syncInBackground(BackgroundOptions.defaults().withListener(new Notes()));
  }

  /**
   * Starts a background sync while the servers are down. Returns what waits for it to be up to
   * date, or for the deadline, given when they were started, and says which it was.
   */
  LongPredicate backOff() {
    int before = mark();
    Watcher watcher = new Watcher(role() == Fleet.Role.RETURNING);
    Comeback comeback = new Comeback();
    subscribed = true;
    background =
        device()
            .syncInBackground(
                BackgroundOptions.defaults().withListener(watcher).withStateListener(comeback));
    return due -> {
      SyncState state = comeback.await(deadline(due));
      Instant asOf = state.upToDateAsOf();
      long completed = asOf == null ? 0 : Clock.at(asOf);
      // What is pushed from then on is no step of that sync.
      Times times = watcher.end(due, due, completed, asOf == null ? Long.MAX_VALUE : completed);
      String failure =
          failureOf(asOf != null, List.of(state.summary() + state.problems()), state.leftOut());
      note(
          new Sync(
              Purpose.FIRST, times, failure, before, state.changesSent(), state.changesReceived()));
      return asOf != null;
    };
  }

  /** Ends what {@link #backOff} started. */
  void goOffline() {
    requireNonNull(background).close();
  }

  /** Opens the device for work that is not timed, on the plain network, past any proxy. */
  void openUntimed() {
    open(DeviceOptions.defaults().withoutFsync().withSocketFactory(SocketFactory.getDefault()));
  }

  private void open(DeviceOptions options) {
    device = Device.open(home, kit.roster().unlock(), options);
  }

  Device device() {
    return requireNonNull(device, "the device is closed");
  }

  Space space(int space) {
    return spaces.computeIfAbsent(space, unused -> device().space(Names.space(space)));
  }

  SpaceLog log(int space) {
    return requireNonNull(logs.get(kit.roster().spaceId(space)));
  }

  /** Notes how much the store holds, in spaces that it may not know yet. Returns the mark. */
  int mark() {
    Map<Hash, Long> counts = new HashMap<>();
    device().spaces().forEach(space -> counts.put(space.id(), space.itemCount()));
    logs.forEach((id, log) -> log.mark(counts.getOrDefault(id, 0L)));
    return ++mark;
  }

  void met(Tablet partner) {
    meetings.add(new Meeting(partner.number, mark(), partner.mark()));
  }

  /** Syncs until up to date, or until the deadline. Returns which it was. */
  boolean sync(Purpose purpose, long due) {
    int before = mark();
    Watcher watcher = new Watcher(purpose == Purpose.FIRST && role() == Fleet.Role.RETURNING);
    long started = Clock.now();
    long left = deadline(due) - started;
    Duration timeout = Duration.ofNanos(Math.max(1_000_000, left));
    SyncResult result = syncNotingLosses(SyncOptions.defaults().withTimeout(timeout), watcher);
    long completed = result.upToDate() ? Clock.fromNanoTime(result.completedNanos()) : 0;
    note(
        new Sync(
            purpose,
            watcher.end(due, started, completed, Long.MAX_VALUE),
            failureOf(result.upToDate(), result.problems(), result.leftOut()),
            before,
            result.changesSent(),
            result.changesReceived()));
    return result.upToDate();
  }

  private long deadline(long due) {
    return due + Workload.nanos(kit.fleet().workload().deadlineSeconds());
  }

  private void note(Sync ended) {
    firstUsage = ended.purpose() == Purpose.FIRST ? network.usage() : firstUsage;
    mark();
    syncs.add(ended);
  }

  /** To leave anything out is to fail. */
  private static @Nullable String failureOf(
      boolean upToDate, List<String> problems, List<String> leftOut) {
    if (!upToDate) {
      return String.join("; ", problems);
    }
    return leftOut.isEmpty() ? null : "it left out " + String.join(" and ", leftOut);
  }

  /** Syncs during the set-up. */
  SyncResult syncUntimed(SyncOptions options) {
    return syncNotingLosses(options, new LossNotes());
  }

  private SyncResult syncNotingLosses(SyncOptions options, LossNotes listener) {
    SyncResult result = device().sync(options.withListener(listener));
    result.losses().forEach(loss -> losses.add("the host lost the acked item " + loss.item()));
    return result;
  }

  /** Reads document 0 of the home space and of the first shared space. */
  void readAfterArrival() {
    List<Reading> readings =
        kit.fleet().follows(number).subList(0, 2).stream()
            .map(space -> Reading.read(space(space), space, 0))
            .toList();
    readsDone = Clock.now();
    readings.forEach(reading -> reads.add(reading.digest(mark)));
  }

  void readEverything() {
    for (int space : kit.fleet().follows(number)) {
      for (String name : space(space).documents()) {
        reads.add(Reading.read(space(space), space, Names.documentNumber(name)).digest(mark));
      }
    }
  }

  /** Notes how long its thread ran until it was first up to date, and waited for a core. */
  void usedCores(long ran, long waited) {
    firstCpuNanos = ran;
    coreWaitNanos = waited;
  }

  /** Ends the timed phase. */
  void account(long cpu) {
    cpuNanos = cpu;
    usage = network.usage();
  }

  /** The ids of the bundles and attachments that this device was told are saved, by space. */
  Map<Integer, Set<String>> acked() {
    return acked;
  }

  /** Reads the whole of the open store, to see what it held at each mark. */
  DeviceRecord audit(Map<PublicKey, Integer> authors, Consumer<Violation> violations) {
    Map<Hash, Space> known = new HashMap<>();
    device().spaces().forEach(space -> known.put(space.id(), space));
    List<SpaceRecord> records = new ArrayList<>();
    logs.forEach(
        (id, log) -> {
          SpaceLog.Audit audit = log.audit(number, violations);
          Space space = known.get(id);
          if (space != null) {
            space.inventory(item -> audit(item, authors, audit));
          }
          records.add(audit.finish());
        });
    return new DeviceRecord(
        number,
        records,
        syncs,
        meetings,
        reads,
        List.copyOf(losses),
        readsDone,
        usage,
        firstUsage,
        ship.distinct.of(number),
        cpuNanos,
        coreWaitNanos,
        firstCpuNanos);
  }

  private static void audit(Item item, Map<PublicKey, Integer> authors, SpaceLog.Audit audit) {
    if (item instanceof Bundle bundle) {
      audit.bundle(
          requireNonNull(authors.get(bundle.context().author()), "a stranger wrote a bundle"),
          Fingerprints.of(bundle.id()),
          bundle.changes().stream().map(change -> Fingerprints.of(change.id())).toList());
    } else if (item instanceof AttachmentHeader header) {
      audit.attachment(
          requireNonNull(authors.get(header.author()), "a stranger attached a photo"),
          Fingerprints.of(header.id()));
    } else {
      audit.otherItem();
    }
  }

  @Override
  public void close() {
    if (device != null) {
      device.close();
    }
    device = null;
    spaces.clear();
  }

  /** A loss without receipts, or one that a subscription finds, shows only as a warning. */
  private class LossNotes implements SyncListener {
    @Override
    public void warning(String message) {
      losses.add(message);
    }
  }

  /** Notes each bundle that the client reports, perhaps from a subscription's thread. */
  private final class Notes extends LossNotes {
    @Override
    public void acked(Item item) {
      SpaceLog log = logs.get(item.space());
      if (log != null && item.isContent()) {
        log.acked(Fingerprints.of(item.id()), Clock.now());
        acked
            .computeIfAbsent(log.space(), unused -> ConcurrentHashMap.newKeySet())
            .add(item.id().toString());
      }
    }

    @Override
    public void stored(Item item) {
      if (item instanceof Bundle) {
        arrived(item);
      }
    }

    @Override
    public void downloaded(AttachmentHeader attachment) {
      arrived(attachment);
    }

    private void arrived(Item item) {
      SpaceLog log = logs.get(item.space());
      if (log != null && subscribed) {
        log.stored(Fingerprints.of(item.id()), Clock.now());
      }
    }
  }

  /** Notes the last steps of one sync. */
  private final class Watcher extends LossNotes {
    /** Also for a subscriber, since a sync opens a link of its own while that has none. */
    private final SyncListener notes = new Notes();

    private volatile boolean returning;
    private volatile long lastAck;
    private volatile long lastStore;
    private volatile long textAcked;
    private volatile long textStored;

    Watcher(boolean returning) {
      this.returning = returning;
    }

    /** The sync has returned. No step counts as later than {@code latest}. */
    Times end(long due, long started, long completed, long latest) {
      returning = false;
      return new Times(
          due,
          started,
          Math.min(lastAck, latest),
          Math.min(lastStore, latest),
          completed,
          Clock.now(),
          Math.min(textAcked, latest),
          Math.min(textStored, latest));
    }

    @Override
    public void acked(Item item) {
      notes.acked(item);
      if (item.isContent()) {
        if (returning) {
          ship.distinct.acked(number, Fingerprints.of(item.id()), DistinctBytes.size(item));
        }
        lastAck = Clock.now();
        textAcked = item instanceof Bundle ? lastAck : textAcked;
      }
    }

    @Override
    public void stored(Item item) {
      notes.stored(item);
      if (returning && item.isContent()) {
        ship.distinct.stored(number, Fingerprints.of(item.id()), DistinctBytes.size(item));
      }
      lastStore = Clock.now();
      textStored = item instanceof Bundle ? lastStore : textStored;
    }

    @Override
    public void downloaded(AttachmentHeader attachment) {
      notes.downloaded(attachment);
      lastStore = Clock.now();
    }
  }
}
