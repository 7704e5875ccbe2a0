package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.client.DocumentStatus.ON_DEVICE;
import static org.blindrelay.client.DocumentStatus.SAVED;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.store.Batch;
import org.blindrelay.store.SpaceStore;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Administrators write, remove each other, grant again and admit, while each sees only some of the
 * others' work. An edit is saved just if a device with only the saved items would not hold it.
 */
@Tag("slow")
class SavedEffectPropertyTest {
  private static final int SEEDS = Integer.getInteger("seeds", 24);
  private static final int STEPS = 60;

  private final Set<String> returnedBy = new TreeSet<>();

  // sextant-1
  @Test
  void anEditIsSavedJustIfTheSavedItemsGiveItEffect() {
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        new History(new Office(seed)).play();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(returnedBy).contains("admission", "removal", "meeting");
  }

  private final class History {
    private final Office office;
    private final Random random;
    private final Hash space;
    private final List<Core> crew = new ArrayList<>();
    private final Map<Hash, String> reports = new HashMap<>();
    private final Set<String> returned = new TreeSet<>();
    private int step;

    History(Office office) {
      this.office = office;
      this.random = office.random;
      this.space = office.space;
      crew.add(office.admin);
      List.of("ada", "bo", "cy").forEach(name -> crew.add(office.member(name, Role.ADMIN)));
      office.settle(crew.toArray(Core[]::new));
    }

    /** Nobody removes the office, which is the one to be checked. */
    void play() {
      for (int admin = 1; admin <= 2 && random.nextInt(8) > 0; admin++) {
        write(crew.get(admin), "first" + admin);
        crew.get(admin).remove(space, crew.get(3 - admin).identity().name());
      }
      for (step = 0; step < STEPS; step++) {
        Core other = crew.get(1 + random.nextInt(3));
        Core device = random.nextBoolean() ? office.admin : crew.get(1 + random.nextInt(3));
        try {
          check(act(device, other));
        } catch (BlindrelayException refused) {
          check("refusal");
        }
      }
    }

    private String act(Core device, Core other) {
      switch (random.nextInt(10)) {
        case 0, 1 -> {
          write(other, "report" + step);
          return "edit";
        }
        case 2, 3 -> {
          device.remove(space, other.identity().name());
          return "removal";
        }
        case 4 -> {
          device.grant(
              space,
              Map.of(other.identity().name(), List.of(Role.values()).get(random.nextInt(3))));
          return "grant";
        }
        case 5 -> {
          office.admitAll(device);
          return "admission";
        }
        case 6, 7 -> {
          office.carry(other, office.admin);
          office.admin.run(() -> office.admin.outbox().erase(space));
          office.admin.run(() -> office.admin.outbox().saved().vouchForAll(space));
          return "sync";
        }
        default -> {
          office.carry(other, device);
          return "meeting";
        }
      }
    }

    private void write(Core author, String name) {
      report(author, name).put("{}");
      author.seal();
      reports.put(author.lastOwnBundle(space), name);
    }

    private void check(String action) {
      Core device = office.admin;
      SpaceStore stored = device.verifiedStore().store().space(space);
      List<Item> saved = Office.items(device, space);
      BitSet unsaved = device.transact(() -> device.outbox().saved().unsavedPositions(space));
      saved.removeIf(item -> unsaved.get(Math.toIntExact(stored.position(item.id()))));
      List<Hash> heldElsewhere = heldWithOnly(saved);
      List<Hash> heldHere = device.transact(() -> device.keyring().heldBundles(space));
      for (Item item : saved) {
        String name = reports.get(item.id());
        if (name != null && !heldHere.contains(item.id()) && report(device, name).exists()) {
          DocumentStatus expected = heldElsewhere.contains(item.id()) ? ON_DEVICE : SAVED;
          assertThat(report(device, name).status()).as("%s at %s", name, step).isEqualTo(expected);
          if (expected == ON_DEVICE && returned.add(name)) {
            returnedBy.add(action);
          }
        }
      }
    }

    private List<Hash> heldWithOnly(List<Item> items) {
      Core other = office.enrol("other" + step);
      for (Item item : items) {
        other.run(
            () ->
                other
                    .verifiedStore()
                    .admit(other.verifiedStore().verifier().verify(item), new Batch()));
      }
      return items.isEmpty() ? List.of() : other.transact(() -> other.keyring().heldBundles(space));
    }

    private Document report(Core device, String name) {
      return device.documents().document(device, space, name);
    }
  }
}
