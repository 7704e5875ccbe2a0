package org.blindrelay.chaos.load;

import com.google.gson.JsonObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import org.blindrelay.access.Role;
import org.blindrelay.chaos.record.Event.Viewed;
import org.blindrelay.chaos.record.Event.Warned;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.FetchResult;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.SignOffs;
import org.blindrelay.client.SnapshotInfo;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;

/**
 * One document, in a space of its own, that is long enough to have published snapshots. Two writers
 * keep it growing, so they keep publishing, and one new device after another fetches it. Its
 * changes are too many for the record, which gets only what each reading found wrong.
 */
final class Logbook implements AutoCloseable {
  static final List<String> WRITERS = List.of("scribe-1", "scribe-2");
  static final String READER = "browser";

  private static final String NAME = "logbook";

  /** Each writer's first entries, made at once. Together they are enough for a snapshot. */
  private static final int FIRST_ENTRIES = 5500;

  private static final int MAX_ENTRIES_A_STEP = 150;
  private static final int MAX_IDLE_MILLIS = 1000;

  private static final String NO_COPY = "no replica sent a good copy";

  /** How a fetch may fail under faults, or before the reader's grant is saved. */
  private static final List<String> OUT_OF_REACH =
      List.of(
          "could not fetch from the cluster", "did not answer in time", NO_COPY, "no space called");

  private final Homes homes;
  private final RecordFile record;
  private final List<Device> writers;

  /** How many entries of each writer a complete sync has saved. */
  private final Map<String, Integer> saved = new ConcurrentHashMap<>();

  Logbook(Homes homes, RecordFile record) {
    this.homes = homes;
    this.record = record;
    this.writers = WRITERS.stream().map(homes::open).toList();
  }

  /** The administrator does not follow the space, so that its own day stays as it was. */
  static void found(Device admin) {
    Space space = admin.createSpace(NAME);
    WRITERS.forEach(writer -> space.add(writer, Role.WRITER));
    space.add(READER, Role.READER);
    space.appointApprover(WRITERS.get(0));
    space.unfollow();
  }

  /** Returns one step for each writer and one for the readers, each to be run again and again. */
  List<Runnable> begin(Random seeds) {
    List<Runnable> steps = new ArrayList<>();
    for (Device writer : writers) {
      Random random = new Random(seeds.nextLong());
      steps.add(() -> step(writer.name(), random, () -> work(writer, random)));
    }
    Random random = new Random(seeds.nextLong());
    steps.add(() -> step(READER, random, () -> browse(random)));
    return steps;
  }

  /** On a healthy cluster, a new device must get every entry, from a snapshot that proves true. */
  void settle(Duration limit) {
    guarded(
        NAME,
        () -> {
          for (Device writer : writers) {
            requireSync(writer, limit);
            write(writer, 1);
            requireSync(writer, limit);
          }
          if (!Waiting.until(limit, () -> isFetchedFromSnapshot(limit))) {
            throw new BlindrelayException("no new device was given a snapshot");
          }
        });
  }

  private boolean isFetchedFromSnapshot(Duration limit) {
    writers.forEach(writer -> requireSync(writer, limit));
    try (Device reader = homes.openCopy(READER)) {
      FetchResult result = reader.fetch(NAME, NAME, within(limit));
      judge(reader, result, saved);
      requireSync(reader, limit);
      return result.snapshotAuthor() != null;
    }
  }

  private void step(String who, Random random, Runnable work) {
    Waiting.sleep(Duration.ofMillis(random.nextInt(MAX_IDLE_MILLIS)));
    guarded(who, work);
  }

  private void guarded(String who, Runnable work) {
    try {
      work.run();
    } catch (RuntimeException e) {
      record.add(Load.failure(record, who, e));
    }
  }

  private void work(Device writer, Random random) {
    if (!writer.spaces().isEmpty()) {
      write(writer, random.nextInt(MAX_ENTRIES_A_STEP));
      signOnce(logbook(writer));
    }
    sync(writer, Extra.pick(Extra.LIMITS, random));
  }

  /** The reason is the value's digest, so that every reader can check the signed version. */
  private static void signOnce(Document logbook) {
    SignOffs signOffs = logbook.signOffs();
    if (logbook.warnings().isEmpty()
        && logbook.exists()
        && signOffs.maySign()
        && signOffs.list().isEmpty()) {
      signOffs.sign(logbook.heads(), digestOf(logbook.read()));
    }
  }

  private static String digestOf(JsonObject value) {
    return new Encoder().string(value.toString()).hash().toString();
  }

  private void write(Device writer, int entries) {
    Document logbook = logbook(writer);
    if (!logbook.warnings().isEmpty()) {
      return;
    }
    if (!logbook.exists() && writer.name().equals(WRITERS.get(0))) {
      LogbookEntries.open(logbook);
    }
    if (logbook.exists()) {
      int made = LogbookEntries.count(logbook.read(), writer.name());
      for (int number = made + 1; number <= Math.max(FIRST_ENTRIES, made + entries); number++) {
        LogbookEntries.write(logbook, writer.name(), number);
      }
    }
  }

  /** A fetch promises a sound state but no fresh one, and may fail while servers are away. */
  private void browse(Random random) {
    try (Device reader = homes.openCopy(READER)) {
      FetchResult result;
      try {
        result = reader.fetch(NAME, NAME, within(Extra.LIMITS.get(2)));
      } catch (BlindrelayException e) {
        if (OUT_OF_REACH.stream().noneMatch(String.valueOf(e.getMessage())::contains)) {
          throw e;
        }
        return;
      }
      judge(reader, result, Map.of());
      if (random.nextInt(5) == 0) {
        sync(reader, Extra.pick(Extra.LIMITS, random));
      }
    }
  }

  private void requireSync(Device device, Duration limit) {
    if (!sync(device, limit)) {
      throw new BlindrelayException(device.name() + " did not settle on a healthy cluster");
    }
  }

  private boolean sync(Device device, Duration limit) {
    Map<String, Integer> owed = Map.copyOf(saved);
    SyncResult result = device.sync(within(limit));
    result.warnings().forEach(text -> record.add(new Warned(record.now(), device.name(), text)));
    if (result.upToDate() && !device.spaces().isEmpty()) {
      JsonObject value = valueOn(device);
      List<String> wrong = faultsOf(value, owed);
      for (SnapshotInfo snapshot : logbook(device).snapshots()) {
        if (snapshot.verdict() == SnapshotInfo.Verdict.FALSE) {
          wrong.add("a snapshot by " + snapshot.author() + " as false");
        }
      }
      SignOffs signOffs = logbook(device).signOffs();
      for (SignOff each : signOffs.list()) {
        if (each.withdrawn() || !digestOf(signOffs.read(each.id()).value()).equals(each.reason())) {
          wrong.add("a sign-off as void, or as that of another version");
        }
      }
      note(device, "complete sync", wrong);
      if (WRITERS.contains(device.name())) {
        saved.put(device.name(), LogbookEntries.count(value, device.name()));
      }
    }
    return result.upToDate();
  }

  /** Every author here is honest, so a snapshot may be rejected only for want of its servers. */
  private void judge(Device reader, FetchResult result, Map<String, Integer> owed) {
    List<String> wrong = faultsOf(valueOn(reader), owed);
    result.warnings().stream()
        .filter(text -> text.contains("rejected") && !text.contains(NO_COPY))
        .forEach(wrong::add);
    note(reader, result.snapshotAuthor() == null ? "fetch" : "fetch from a snapshot", wrong);
  }

  private static List<String> faultsOf(JsonObject value, Map<String, Integer> owed) {
    List<String> wrong = new ArrayList<>();
    if (!value.isEmpty() && !LogbookEntries.isSound(value, WRITERS)) {
      wrong.add("a value that no entries make: " + value);
    }
    owed.forEach(
        (writer, entries) -> {
          if (LogbookEntries.count(value, writer) < entries) {
            wrong.add("fewer than the " + entries + " entries that " + writer + " had saved");
          }
        });
    return wrong;
  }

  private void note(Device device, String view, List<String> wrong) {
    record.add(new Viewed(record.now(), device.name(), NAME, view, wrong));
  }

  private static JsonObject valueOn(Device device) {
    return logbook(device).exists() ? logbook(device).read() : new JsonObject();
  }

  private static Document logbook(Device device) {
    return device.space(NAME).document(NAME);
  }

  private static SyncOptions within(Duration limit) {
    return SyncOptions.defaults().withTimeout(limit);
  }

  @Override
  public void close() {
    writers.forEach(Device::close);
  }
}
