package org.blindrelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.blindrelay.client.SalvageReport;
import org.blindrelay.client.query.Queries;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.salvage.Salvage;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Network;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.TaskLoop;
import org.blindrelay.store.BufferedEngine;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.crew.Gangway;
import org.blindrelay.sync.crew.Muster;
import org.jspecify.annotations.Nullable;

/** One physical device, through all its processes. A clone is another with the same identity. */
final class Tablet {
  /** What a device stores, and the edits that it has told its user are stored. */
  record Image(Disk disk, Set<Edits.Edit> ownEdits) {
    Image copy() {
      return new Image(disk.backUp(), new HashSet<>(ownEdits));
    }
  }

  final World world;
  final String name;
  final PublicKey id;

  /** Whether its clock may run so slow that P4 holds only for acks before the last round. */
  final boolean hasBrokenClock;

  /**
   * As a real device does, so that a write fails in some later call. The others give the disk more
   * batches to fail in, and to lose power between.
   */
  private final boolean gathersWrites;

  private final String host;
  private final List<Image> backups = new ArrayList<>();

  /** Whether it has room for only a few attachments. */
  boolean hasSmallBudget;

  final FeedCopy feedCopy = new FeedCopy();
  private boolean isInCrew;
  private Image image;
  private Run run;

  Tablet(World world, Image image, long distance, boolean hasBrokenClock) {
    this.world = world;
    this.image = image;
    this.hasBrokenClock = hasBrokenClock;
    this.host = "tablet" + world.tablets.size();
    this.gathersWrites = world.tablets.size() % 2 == 1;
    world.network.place(host, distance);
    this.run = new Run();
    this.name = run.core.identity().name();
    this.id = run.core.identity().id();
    backUp();
  }

  /** A tablet on any kind of link, now and then with a broken clock. */
  static Tablet anywhere(World world, Image image) {
    long distance = world.scheduler.span(MILLI, 120 * MILLI);
    return new Tablet(world, image, distance, world.scheduler.chance(0.1));
  }

  Image image() {
    return image;
  }

  /** The current process, which may be dead. */
  Run run() {
    return run;
  }

  /** From now on its processes keep links to their shipmates. */
  void joinCrew() {
    isInCrew = true;
    world.network.bringAboard(host);
    run.muster();
  }

  boolean isInCrew() {
    return isInCrew;
  }

  void backUp() {
    backups.add(image.copy());
  }

  Image oldImage() {
    return world.scheduler.pick(backups).copy();
  }

  void crash(long restartAt) {
    crash(restartAt, () -> {});
  }

  /** Its user ends it, and has the store salvaged before the next start. */
  void salvage(long restartAt) {
    crash(
        restartAt,
        () -> {
          Engine disk = image.disk.open(new Program(world.scheduler, host, 1));
          survivingDiskFailure(
              () -> {
                SalvageReport report = Salvage.run(disk, world.newRandom(), false);
                // The user is told to enter these again, and only these.
                String toEnter = String.join("\n", report.toEnterAgain());
                image.ownEdits.removeIf(edit -> toEnter.contains("\"" + edit.mark() + "\""));
                if (report.damagedRows() > 0) {
                  world.note("device salvaged", host);
                }
              },
              () -> {});
        });
  }

  private void crash(long restartAt, Runnable beforeRestart) {
    Run dead = run;
    dead.program.kill();
    if (world.scheduler.chance(0.5)) {
      world.network.hangUp(dead.program);
    }
    image.disk.losePower();
    world.scheduler.at(
        restartAt,
        () -> {
          if (run.equals(dead)) {
            beforeRestart.run();
            run = new Run();
          }
        });
  }

  private void survivingDiskFailure(Runnable turn, Runnable onFailure) {
    try {
      turn.run();
    } catch (StoreException e) {
      if (!Disk.caused(e)) {
        throw e;
      }
      world.note("device write failed", host);
      onFailure.run();
    }
  }

  void restore(long restartAt) {
    crash(restartAt);
    image = oldImage();
  }

  void restore(Image copy, long restartAt) {
    crash(restartAt);
    image = copy;
  }

  @Override
  public String toString() {
    return host;
  }

  /** One process. Its core may be touched only by its loops, which take turns as its lock makes. */
  final class Run {
    final StatusClaims statuses = new StatusClaims(this);
    final Program program;
    final Core core;
    final int bundleLimit;
    final Image image = Tablet.this.image;
    final List<Hash> erasedSpaces = new ArrayList<>();
    private final TaskLoop user;
    final ReceiptPairs passedOn = new ReceiptPairs();
    private @Nullable Muster muster;
    @Nullable Uplink subscription;
    @Nullable BackgroundRun background;
    private @Nullable Queries queries;
    boolean syncing;
    int acksBeforeLastRead;
    long lastReadAt;

    Run() {
      double rate = hasBrokenClock ? world.scheduler.between(2, 30) / 10.0 : world.soundClockRate();
      program = new Program(world.scheduler, host, rate);
      bundleLimit = world.scheduler.pick(List.of(1, 2, 1000, 1000));
      Engine disk = image.disk.open(program);
      Engine engine = gathersWrites ? new BufferedEngine(disk) : disk;
      core = Core.open(engine, world.newRandom(), bundleLimit);
      if (!world.hasStatuses) {
        core.makeNoStatusKey();
      }
      // It races, and jumps at each restart, since nothing may depend on it.
      core.setClock(() -> Instant.ofEpochSecond(program.clockMillis()));
      user = new TaskLoop(program, turn -> survivingDiskFailure(turn, () -> {}));
      survivingDiskFailure(
          core::verifiedStore, () -> {}); // The first use may write to mend the store.
      VerifiedStore verifiedStore = core.verifiedStore();
      verifiedStore.observeFirst(item -> stored(verifiedStore, item));
      Hash tlsPin = Hash.fromBytes(world.scheduler.bytes(Hash.BYTES));
      world.network.listen(new Network.Service(program, tlsPin, this::accept));
      if (isInCrew) {
        muster();
      }
    }

    private Link.Listener accept() {
      Supplier<Link.Listener> meeting = () -> new Meeting(this).listener();
      return muster == null ? meeting.get() : new Gangway(muster::accept, meeting);
    }

    private void muster() {
      TaskLoop loop = newSyncLoop(() -> requireNonNull(muster).dropLinks());
      Supplier<List<String>> all = () -> world.tablets.stream().map(one -> one + ":1").toList();
      muster = new Muster(core, loop, world.network.dialer(program), host + ":1", all);
      core.syncActivity().setMuster(muster);
    }

    Tablet tablet() {
      return Tablet.this;
    }

    Queries queries() {
      if (queries == null) {
        queries = new Queries(core);
      }
      return queries;
    }

    /** Does something as the application would, on its own thread. */
    void act(Consumer<Run> action) {
      user.execute(() -> action.accept(this));
    }

    /** A sync's thread. Each turn is a transaction, and a failed write ends the sync. */
    TaskLoop newSyncLoop(Runnable abandon) {
      return user.sibling(turn -> survivingDiskFailure(() -> core.run(turn), abandon));
    }

    void stored(VerifiedStore verifiedStore, Item item) {
      List<ByteString> parts = new ArrayList<>();
      if (!world.ledger.knows(item.id())) {
        for (Hash part : verifiedStore.reachableParts(item)) {
          byte[] body = verifiedStore.store().space(item.space()).part(part);
          if (body != null) {
            parts.add(Wire.bytes(body));
          }
        }
      }
      world.scheduler.log(
          () -> host + " stores " + item.id().brief() + " in " + item.space().brief());
      world.ledger.stored(host, item, parts);
    }
  }
}
