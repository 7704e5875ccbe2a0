package org.blindrelay.chaos.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.blindrelay.chaos.load.Reports.Copy;
import org.blindrelay.chaos.record.Event.Failed;
import org.blindrelay.chaos.record.Event.Settled;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;

/** All the devices of a run. It carries on from whatever the record already holds. */
public final class Load implements AutoCloseable {
  private static final Duration SETTLE_LIMIT = Duration.ofSeconds(60);
  private static final int TRACE_FRAMES = 6;

  private final Homes homes;
  private final RecordFile record;
  private final Observer observer;
  private final Reports reports;
  private final Office office;
  private final List<Tablet> working;
  private final Tablet auditor;
  private final List<Extra> extras;
  private final Optional<Logbook> logbook;
  private final Optional<Archive> archive;
  private Optional<Remains> remains = Optional.empty();

  public Load(Homes homes, RecordFile record) {
    this.homes = homes;
    this.record = record;
    this.logbook = homes.hasLogbook() ? Optional.of(new Logbook(homes, record)) : Optional.empty();
    this.archive = homes.hasArchive() ? Optional.of(new Archive(homes, record)) : Optional.empty();
    this.observer = new Observer(record);
    this.reports = new Reports(record);
    this.working =
        Stream.of(List.of(Homes.ADMIN), Homes.CREW, Homes.GUESTS)
            .flatMap(List::stream)
            .map(name -> new Tablet(name, observer, () -> homes.open(name)))
            .toList();
    this.auditor = new Tablet(Homes.AUDITOR, observer, () -> homes.open(Homes.AUDITOR));
    this.office = new Office(working.get(0), reports);
    Extra.Setting setting = new Extra.Setting(homes, observer, office, reports, working);
    this.extras =
        homes.hasExtras()
            ? List.of(
                new Automatic(setting),
                new Frugal(setting),
                new Metered(setting),
                new Remote(setting))
            : List.of();
  }

  /** Founds the spaces. That needs no server. */
  public void found(ClusterMap map) {
    office.found(observer, map, extras.isEmpty() ? List.of() : Homes.EXTRAS);
  }

  /** Keeps every device working for as long as {@code meanwhile} runs. */
  public void during(long seed, Runnable meanwhile) {
    Random seeds = new Random(seed);
    AtomicBoolean over = new AtomicBoolean();
    List<CompletableFuture<Void>> threads = new ArrayList<>();
    working.stream().filter(tablet -> tablet.name.startsWith("live")).forEach(Tablet::goOnline);
    List<Runnable> steps = new ArrayList<>();
    Dismissals dismissals =
        new Dismissals(office, reports, homes.adminsLink, named("guest-1"), named("crew-1"));
    for (Tablet tablet : working) {
      Random random = new Random(seeds.nextLong());
      steps.add(new Worker(tablet, working, office, dismissals, reports, random)::step);
    }
    extras.forEach(extra -> steps.add(extra.begin(new Random(seeds.nextLong()))));
    logbook.ifPresent(book -> steps.addAll(book.begin(seeds)));
    archive.ifPresent(memos -> steps.addAll(memos.begin(seeds)));
    for (Runnable step : steps) {
      threads.add(
          Waiting.inBackground(
              () -> {
                while (!over.get()) {
                  step.run();
                }
              }));
    }
    try {
      meanwhile.run();
    } finally {
      over.set(true);
      threads.forEach(CompletableFuture::join);
      working.forEach(Tablet::goOffline);
      extras.forEach(Extra::end);
    }
  }

  /**
   * On a healthy cluster, has everyone save their work, admits all held edits, and has every device
   * read every report. So each of them must then show every change that was ever made.
   */
  public void settle() {
    office.grantEveryone();
    List<Tablet> all = Stream.concat(working.stream(), extras.stream().map(Extra::tablet)).toList();
    all.forEach(tablet -> tablet.sync(SETTLE_LIMIT));
    office.admin.sync(SETTLE_LIMIT);
    office.admitHeldEdits();
    office.admin.sync(SETTLE_LIMIT);
    homes.connectIfStranded(auditor.device());
    Stream.concat(all.stream(), Stream.of(auditor))
        .map(tablet -> Waiting.inBackground(() -> settle(tablet)))
        .toList()
        .forEach(CompletableFuture::join);
    logbook.ifPresent(book -> book.settle(SETTLE_LIMIT));
    remains = archive.map(memos -> memos.settle(SETTLE_LIMIT));
  }

  public Optional<Hash> spaceWithErasures() {
    return archive.map(unused -> office.admin.device().space(Archive.NAME).id());
  }

  /** What no node may keep once the devices have settled, if they erased anything. */
  public Optional<Remains> remains() {
    return remains;
  }

  private void settle(Tablet tablet) {
    try {
      boolean upToDate = tablet.sync(SETTLE_LIMIT);
      long unacked = tablet.device().status().unackedChanges();
      record.add(new Settled(record.now(), tablet.name, upToDate, unacked));
      for (String space : observer.spaces().values()) {
        for (int number = 0; number < office.reportCount(); number++) {
          record.add(
              reports.read(Copy.of(tablet, space, tablet.device().space(space), number), true));
        }
      }
    } catch (RuntimeException e) {
      record.add(failure(record, tablet.name, e));
    }
  }

  /** The devices' part in a rollback of the whole cluster. Call it once they have settled. */
  public Absence absence(Random random) {
    return new Absence(homes, observer, reports, office.admin, random);
  }

  private Tablet named(String name) {
    return working.stream().filter(tablet -> tablet.name.equals(name)).findAny().orElseThrow();
  }

  static Failed failure(RecordFile record, String who, RuntimeException e) {
    List<?> frames = Arrays.stream(e.getStackTrace()).limit(TRACE_FRAMES).toList();
    return new Failed(record.now(), who, e + " " + frames);
  }

  @Override
  public void close() {
    working.forEach(Tablet::close);
    extras.forEach(extra -> extra.tablet().close());
    auditor.close();
    logbook.ifPresent(Logbook::close);
    archive.ifPresent(Archive::close);
  }
}
