package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.junit.jupiter.api.Test;

/**
 * Writers edit while an administrator removes, demotes, grants and admits, over transfers that put
 * access records first and break off anywhere. Every edit shows or is reported as held, and only
 * one that no removal or demotion had to keep is ever held.
 */
class SavedWorkPropertyTest {
  private static final int SEEDS = Integer.getInteger("seeds", 60);
  private static final int STEPS = 70;

  @Test
  void everyAckedEditShowsOrIsReportedAsHeld() {
    int withHeldEdits = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        withHeldEdits += new Voyage(seed).run() ? 1 : 0;
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(withHeldEdits).isGreaterThan(SEEDS / 4);
  }

  private record Edit(String finding, Core author, Hash bundle) {}

  private static final class Voyage {
    private final Office office;
    private final Random random;
    private final Core admin;

    /** What it stores counts as acked. */
    private final Core cluster;

    private final List<Core> crew = new ArrayList<>();
    private final List<Edit> edits = new ArrayList<>();

    /** For each device that lost a role, the findings that every such loss must keep. */
    private final Map<Core, Set<String>> kept = new HashMap<>();

    Voyage(int seed) {
      office = new Office(seed);
      random = office.random;
      admin = office.admin;
      cluster = office.member("cluster", Role.READER);
      Stream.of("ann", "bob", "cy").forEach(name -> crew.add(office.member(name, Role.WRITER)));
    }

    /** Returns whether anything was held in the end. */
    boolean run() {
      List<Core> all = new ArrayList<>(List.of(admin, cluster));
      all.addAll(crew);
      for (int step = 0; step < STEPS; step++) {
        Core device = crew.get(random.nextInt(crew.size()));
        switch (random.nextInt(10)) {
          case 0, 1, 2 -> write(device);
          case 3, 4 -> transfer(random.nextInt(3) == 0 ? admin : device, cluster);
          case 5, 6 -> transfer(cluster, device);
          case 7 -> transfer(device, all.get(random.nextInt(all.size())));
          case 8 -> syncAdministrator();
          default -> administer(device);
        }
        all.forEach(this::check);
      }
      office.settle(all.toArray(Core[]::new));
      all.forEach(this::check);
      boolean anyHeld = !office.held(admin).isEmpty();
      office.admitAll(admin);
      assertThat(findings(admin)).as("after admitting all").hasSameSizeAs(edits);
      return anyHeld;
    }

    private void write(Core device) {
      Role role = roleOf(device, device);
      if (role == Role.WRITER && device.missingKeys(office.space).isEmpty()) {
        String finding = "f" + edits.size();
        JsonObject report = value(device);
        report.getAsJsonObject("findings").addProperty(finding, true);
        office.report(device).put(report);
        List<Item> items = Office.items(device, office.space);
        edits.add(new Edit(finding, device, items.get(items.size() - 1).id()));
      }
    }

    private void transfer(Core from, Core to) {
      List<Item> items = Office.items(from, office.space);
      items.removeIf(item -> has(to, item.id()));
      items.sort((a, b) -> Boolean.compare(a instanceof Bundle, b instanceof Bundle));
      int count = random.nextBoolean() ? items.size() : random.nextInt(items.size() + 1);
      Office.deliver(from, items.subList(0, count), to);
    }

    private void syncAdministrator() {
      office.carry(admin, cluster);
      office.carry(cluster, admin);
      admin.caughtUp(office.space);
    }

    private void administer(Core device) {
      String name = device.identity().name();
      Role role = roleOf(admin, device);
      if (random.nextInt(5) == 0) {
        office.admitAll(admin);
      } else if (role != Role.WRITER) {
        admin.grant(office.space, Map.of(name, Role.WRITER));
      } else if (random.nextBoolean()) {
        mustKeep(device, findings(admin));
        admin.remove(office.space, name);
      } else {
        Set<String> acked = new HashSet<>();
        edits.stream().filter(e -> has(cluster, e.bundle)).forEach(e -> acked.add(e.finding));
        mustKeep(device, acked);
        admin.grant(office.space, Map.of(name, Role.READER));
      }
    }

    private void mustKeep(Core device, Set<String> findings) {
      kept.computeIfAbsent(device, unused -> new HashSet<>(findings)).retainAll(findings);
    }

    /** A device that was removed for a time may lack keys, and then warns of that instead. */
    private void check(Core device) {
      Document report = office.report(device);
      if (roleOf(device, device) == null || !device.missingKeys(office.space).isEmpty()) {
        return;
      }
      Set<String> shown = findings(device);
      List<Hash> held = report.held().stream().map(HeldEdits::bundle).toList();
      for (Edit edit : edits) {
        if (has(device, edit.bundle) && !shown.contains(edit.finding)) {
          String what = edit.finding + " on " + device.identity().name();
          assertThat(held).as(what).contains(edit.bundle);
          assertThat(kept.get(edit.author)).as(what).isNotNull().doesNotContain(edit.finding);
          assertThat(report.warnings()).as(what).anyMatch(line -> line.contains("held"));
        }
      }
    }

    private Set<String> findings(Core device) {
      return value(device).getAsJsonObject("findings").keySet();
    }

    private JsonObject value(Core device) {
      Document report = office.report(device);
      JsonObject value = report.exists() ? report.read() : new JsonObject();
      if (!value.has("findings")) {
        value.add("findings", new JsonObject());
      }
      return value;
    }

    private boolean has(Core device, Hash item) {
      return device.verifiedStore().store().space(office.space).holds(item);
    }

    private Role roleOf(Core judge, Core device) {
      return judge.verifiedStore().access(office.space).rights().role(device.identity().id());
    }
  }
}
