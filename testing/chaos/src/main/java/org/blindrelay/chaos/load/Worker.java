package org.blindrelay.chaos.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.blindrelay.access.Role;
import org.blindrelay.chaos.load.Reports.Copy;
import org.blindrelay.chaos.record.Event.Refused;
import org.blindrelay.client.Space;
import org.blindrelay.format.BlindrelayException;

/** One device's random working day. It runs on one thread. */
final class Worker {
  private static final int MAX_IDLE_MILLIS = 120;
  private static final int OPEN_REPORTS = 2;
  private static final Duration NEW_REPORTS_EVERY = Duration.ofSeconds(5);

  /** Short limits abandon syncs at every stage; long ones carry a sync through whole faults. */
  private static final List<Duration> SYNC_LIMITS =
      List.of(Duration.ofMillis(150), Duration.ofSeconds(1), Duration.ofSeconds(8));

  private final Tablet tablet;
  private final List<Tablet> shipmates;
  private final Office office;
  private final Dismissals dismissals;
  private final Reports reports;
  private final Random random;
  private long newReportsDue;

  Worker(
      Tablet tablet,
      List<Tablet> shipmates,
      Office office,
      Dismissals dismissals,
      Reports reports,
      Random random) {
    this.tablet = tablet;
    this.shipmates = shipmates;
    this.office = office;
    this.dismissals = dismissals;
    this.reports = reports;
    this.random = random;
  }

  void step() {
    Waiting.sleep(Duration.ofMillis(random.nextInt(MAX_IDLE_MILLIS)));
    tablet.turn.lock();
    try {
      tablet.takeStock();
      if (tablet.name.equals(Homes.ADMIN)) {
        administer();
      }
      work();
    } catch (RuntimeException e) {
      tablet.record.add(Load.failure(tablet.record, tablet.name, e));
    } finally {
      tablet.turn.unlock();
    }
  }

  private void administer() {
    if (tablet.record.now() > newReportsDue) {
      newReportsDue = tablet.record.now() + NEW_REPORTS_EVERY.toNanos();
      office.startReports();
    }
    int percent = random.nextInt(100);
    if (percent < 15) {
      office.changeCrew(random);
    } else if (percent < 17) {
      office.admitHeldEdits();
    } else if (percent < 22) {
      office.demote(random);
    } else if (percent < 26) {
      dismissals.stage(random);
    }
  }

  private void work() {
    int percent = random.nextInt(100);
    if (percent < 40) {
      for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
        write(copy -> reports.edit(copy, random));
      }
    } else if (percent < 43) {
      write(copy -> reports.attach(copy, random));
    } else if (percent < 45) {
      tablet.restart();
    } else if (percent < 55) {
      syncWithShipmate();
    } else {
      tablet.sync(pick(SYNC_LIMITS));
      withReport(false, this::read);
    }
  }

  /**
   * A subscription may bring a removal or a demotion at any moment. The checker decides whether one
   * had come.
   */
  private void write(Consumer<Copy> change) {
    withReport(
        true,
        copy -> {
          long since = tablet.record.now();
          try {
            change.accept(copy);
          } catch (BlindrelayException e) {
            String why = String.valueOf(e.getMessage());
            if (!why.contains("no longer a member") && !why.contains("has the role 'reader'")) {
              throw e;
            }
            tablet.takeStock();
            tablet.record.add(new Refused(tablet.record.now(), since, tablet.name, copy.space()));
          }
        });
  }

  private void read(Copy copy) {
    tablet.observe(() -> Optional.of(reports.read(copy, false)));
  }

  private void syncWithShipmate() {
    Tablet peer = pick(shipmates);
    if (!peer.name.equals(tablet.name) && peer.turn.tryLock()) {
      try {
        tablet.syncWith(peer);
      } finally {
        peer.turn.unlock();
      }
      withReport(false, this::read);
    }
  }

  /** Picks one of the newest reports that this device has, if it has any. */
  private void withReport(boolean writing, Consumer<Copy> action) {
    List<Copy> copies = new ArrayList<>();
    tablet
        .spaces()
        .forEach(
            (name, space) -> {
              if (!writing || (space.role() != null && space.role() != Role.READER)) {
                copies.addAll(newest(name, space, writing));
              }
            });
    if (!copies.isEmpty()) {
      action.accept(pick(copies));
    }
  }

  private List<Copy> newest(String name, Space space, boolean writing) {
    List<Copy> copies = new ArrayList<>();
    for (int number = office.reportCount() - 1;
        number >= 0 && copies.size() < OPEN_REPORTS;
        number--) {
      Copy copy = Copy.of(tablet, name, space, number);
      if (!writing || (copy.document().exists() && !Reports.isInDoubt(copy.document()))) {
        copies.add(copy);
      }
    }
    return copies;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
