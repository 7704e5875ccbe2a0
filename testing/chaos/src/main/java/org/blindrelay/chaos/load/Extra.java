package org.blindrelay.chaos.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.chaos.load.Reports.Copy;
import org.blindrelay.chaos.record.Event.Saved;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.client.DocumentStatus;

/**
 * A device with a way of its own to reach the cluster. It edits like any other, and also records
 * its documents' statuses. It runs on one thread, and no shipmate calls on it.
 */
abstract class Extra {
  static final List<Duration> LIMITS =
      List.of(Duration.ofMillis(150), Duration.ofSeconds(1), Duration.ofSeconds(8));

  private static final int MAX_IDLE_MILLIS = 150;
  private static final int OPEN_REPORTS = 2;

  /** The rest of the load. */
  record Setting(
      Homes homes, Observer observer, Office office, Reports reports, List<Tablet> shipmates) {
    Tablet open(String name) {
      return new Tablet(name, observer, () -> homes.open(name));
    }
  }

  final Setting setting;
  final RecordFile record;
  Tablet tablet;
  private final Set<String> savedTokens = new HashSet<>();
  private final Map<String, Views> views = new HashMap<>();

  Extra(Setting setting, Tablet tablet) {
    this.setting = setting;
    this.record = tablet.record;
    this.tablet = tablet;
  }

  /** Does one thing that is special to this kind of device. */
  abstract void act(Random random);

  Tablet tablet() {
    return tablet;
  }

  /** Returns one step of its working day, to be run again and again until {@link #end}. */
  Runnable begin(Random random) {
    return () -> {
      Waiting.sleep(Duration.ofMillis(random.nextInt(MAX_IDLE_MILLIS)));
      try {
        step(random);
      } catch (RuntimeException e) {
        record.add(Load.failure(record, tablet.name, e));
      }
    };
  }

  /** Makes it an ordinary device again. */
  void end() {}

  void restart() {
    tablet.restart();
  }

  private void step(Random random) {
    tablet.takeStock();
    int percent = random.nextInt(100);
    if (percent < 25) {
      write(random, copy -> setting.reports.edit(copy, random));
    } else if (percent < 28) {
      write(random, copy -> setting.reports.attach(copy, random));
    } else if (percent < 30) {
      restart();
    } else {
      act(random);
    }
    List<Copy> copies = openReports();
    copies.forEach(this::noteStatus);
    if (!copies.isEmpty() && random.nextInt(4) == 0) {
      read(pick(copies, random));
    }
  }

  void write(Random random, Consumer<Copy> change) {
    List<Copy> copies = openReports();
    copies.removeIf(copy -> Reports.isInDoubt(copy.document()));
    if (!copies.isEmpty()) {
      change.accept(pick(copies, random));
    }
  }

  private void read(Copy copy) {
    tablet.observe(() -> Optional.of(setting.reports.read(copy, false)));
  }

  /** The status is asked last, so it covers at least the tokens. */
  private void noteStatus(Copy copy) {
    List<String> tokens = new ArrayList<>(copy.document().read().getAsJsonObject("log").keySet());
    tokens.removeIf(savedTokens::contains);
    if (!tokens.isEmpty() && copy.document().status() == DocumentStatus.SAVED) {
      record.add(new Saved(record.now(), tablet.name, copy.space(), tokens));
      savedTokens.addAll(tokens);
    }
  }

  /** Call it only while nothing arrives by itself. */
  void compareViews() {
    int count = setting.office.reportCount() + 1;
    tablet
        .spaces()
        .forEach(
            (name, space) -> views.computeIfAbsent(name, Views::new).compare(tablet, space, count));
  }

  /** Syncs with some shipmate, if that one is free. */
  void visitShipmate(Random random) {
    Tablet peer = pick(setting.shipmates, random);
    if (peer.turn.tryLock()) {
      try {
        syncWith(peer);
      } finally {
        peer.turn.unlock();
      }
    }
  }

  void syncWith(Tablet peer) {
    tablet.syncWith(peer);
  }

  /** The newest reports that it has of each space. */
  List<Copy> openReports() {
    List<Copy> copies = new ArrayList<>();
    tablet
        .spaces()
        .forEach(
            (name, space) -> {
              int wanted = copies.size() + OPEN_REPORTS;
              for (int number = setting.office.reportCount() - 1;
                  number >= 0 && copies.size() < wanted;
                  number--) {
                Copy copy = Copy.of(tablet, name, space, number);
                if (copy.document().exists()) {
                  copies.add(copy);
                }
              }
            });
    return copies;
  }

  static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
