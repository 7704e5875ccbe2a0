package org.blindrelay.chaos.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import org.blindrelay.chaos.load.Reports.Copy;
import org.blindrelay.chaos.record.Event.Access;
import org.blindrelay.chaos.record.Event.Freed;
import org.blindrelay.client.Device;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;

/**
 * Unfollows spaces, tries to free them whatever they hold, and follows them again. After each
 * freeing it enters the record anew, under another name.
 */
final class Frugal extends Extra {
  static final String NAME = "frugal";

  /** Each freeing records all holdings again, so they grow rarer as the run goes on. */
  private static final int PAUSE_DIVISOR = 8;

  private final Map<String, List<String>> carried = new HashMap<>();
  private long freeingDue;

  Frugal(Setting setting) {
    super(
        setting,
        new Tablet(nameNow(setting), setting.observer(), () -> setting.homes().open(NAME)));
  }

  private static String nameNow(Setting setting) {
    int freeings = setting.observer().record.events(Freed.class).size();
    return freeings == 0 ? NAME : NAME + "-" + freeings;
  }

  @Override
  void act(Random random) {
    List<String> spaces = tablet.spaces().keySet().stream().sorted().toList();
    int percent = random.nextInt(100);
    if (percent < 45 || spaces.isEmpty()) {
      tablet.sync(pick(LIMITS, random), Frugal::coversAll);
    } else if (percent < 55) {
      carryWork(random);
    } else if (percent < 58) {
      tablet.device().space(pick(spaces, random)).unfollow();
    } else if (percent < 68) {
      end();
    } else if (percent < 75) {
      compareViews();
      write(random, copy -> freeAfterEditing(copy, random));
    } else if (record.now() > freeingDue) {
      free(pick(spaces, random));
    }
  }

  private static boolean coversAll(SyncResult result) {
    return result.upToDate()
        && result.leftOut().stream().noneMatch(what -> what.startsWith("space "));
  }

  private void carryWork(Random random) {
    Map<String, Long> before = new HashMap<>();
    tablet.spaces().forEach((name, space) -> before.put(name, space.itemCount()));
    visitShipmate(random);
    List<String> grown = new ArrayList<>();
    before.forEach(
        (name, count) -> {
          List<String> bundles = carried.computeIfAbsent(name, unused -> new ArrayList<>());
          tablet
              .device()
              .space(name)
              .inventory(
                  count,
                  item -> {
                    if (item instanceof Bundle) {
                      bundles.add(item.id().toString());
                      grown.add(name);
                    }
                  });
        });
    grown.stream().findFirst().ifPresent(this::free);
  }

  /** Chance seldom has it free a space whose work is sealed, and waits in the outbox. */
  private void freeAfterEditing(Copy copy, Random random) {
    setting.reports().edit(copy, random);
    Internals.core(tablet.device()).seal();
    free(copy.space());
  }

  private void free(String space) {
    try {
      tablet.device().space(space).withoutSync().freeStorage();
    } catch (BlindrelayException e) {
      if (!String.valueOf(e.getMessage()).contains("nothing was deleted")) {
        throw e;
      }
      return;
    }
    List<String> bundles = List.copyOf(carried.getOrDefault(space, List.of()));
    carried.remove(space);
    record.add(new Freed(record.now(), tablet.name, space, bundles));
    freeingDue = record.now() + record.now() / PAUSE_DIVISOR;
    rename();
  }

  /** The device stays open, so that whatever it remembers of the freed space is put to the test. */
  private void rename() {
    Internals.core(tablet.device()).seal(); // Only sealed edits are found again under the new name.
    String name = nameNow(setting);
    for (Access grant : record.events(Access.class)) {
      if (grant.device().equals(NAME)) {
        record.add(
            new Access(grant.at(), grant.by(), grant.space(), name, true, false, grant.records()));
      }
    }
    Queue<Device> open = new ArrayDeque<>(List.of(tablet.device()));
    tablet =
        new Tablet(
            name,
            setting.observer(),
            () -> open.isEmpty() ? setting.homes().open(NAME) : open.remove());
    tablet.takeStock();
  }

  @Override
  void end() {
    tablet.spaces().values().forEach(Space::follow);
  }
}
