package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Role;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * An administrator grants and revokes, and a stolen administrator's tablet adds devices of its own,
 * while writers hear of all that late and in part. In the end the thieves get every byte.
 */
@Tag("slow")
class RevokedKeysPropertyTest {
  private static final int SEEDS = Integer.getInteger("seeds", 20);
  private static final int STEPS = 40;

  @Test
  void nobodyWritesUnderAKeyOfADeviceThatItsListShutsOut() {
    int checked = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        checked += new Voyage(seed).run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(checked).isGreaterThan(SEEDS * 5);
  }

  private static final class Voyage {
    private final Office office;
    private final Random random;
    private final Core admin;
    private final Core thief;
    private final List<Core> crew = new ArrayList<>();
    private final List<Core> exposed = new ArrayList<>();

    /** Only the first batch is so large that its wraps lie on sheets. */
    private int batchSize;

    /** Each epoch that was written under, with the list that the writer then had. */
    private final List<Map.Entry<Hash, RevocationList>> writes = new ArrayList<>();

    Voyage(int seed) {
      office = new Office(seed);
      random = office.random;
      admin = office.admin;
      thief = office.administrator("thief");
      exposed.add(thief);
      crew.add(admin);
      Stream.of("ann", "bob", "cy").forEach(name -> crew.add(office.member(name, Role.WRITER)));
      batchSize = seed % 4 == 0 ? 70 : 1;
    }

    /** Returns how many keys had to be out of a device's reach. */
    int run() {
      for (int step = 0; step < STEPS; step++) {
        Core device = any(crew);
        switch (random.nextInt(12)) {
          case 0 -> grant(admin, "hire" + step);
          case 1 -> grant(any(exposed), "spy" + step);
          case 2, 3 -> revoke(any(exposed));
          case 4 -> Office.inform(any(crew), device);
          case 5 -> office.carry(any(exposed), device);
          case 6, 7 -> tell(any(crew), device);
          case 8 -> Office.finishSync(admin);
          default -> {
            office.write(device, "step" + step);
            writes.add(Map.entry(office.context(device).epoch(), list(device)));
          }
        }
      }
      for (int round = 0; round < 2; round++) {
        crew.forEach(from -> crew.forEach(to -> tell(from, to)));
        exposed.forEach(to -> crew.forEach(from -> office.carry(from, to)));
        exposed.forEach(from -> crew.forEach(to -> office.carry(from, to)));
      }
      assertThat(crew).allMatch(each -> office.fields(each).equals(office.fields(admin)));
      return exposed.stream().mapToInt(this::check).sum();
    }

    private int check(Core device) {
      int checked = 0;
      for (Map.Entry<Hash, RevocationList> write : writes) {
        if (write.getValue().shutOutBy(device.identity().credential()) != null) {
          assertThat(office.hasKey(device, write.getKey())).as(device.identity().name()).isFalse();
          checked++;
        }
      }
      return checked;
    }

    /** The thieves never hear of the list, and so go on as if nothing had happened. */
    private void grant(Core by, String name) {
      if (by.with(parts -> parts.directory.isAdministrator())) {
        Core device = office.enrol(by, name);
        Map<String, Role> roles = new HashMap<>(Map.of(name, Role.READER));
        for (; batchSize > 1; batchSize--) {
          roles.put(office.enrol(by, name + "-" + batchSize).identity().name(), Role.READER);
        }
        by.grant(office.space, roles);
        if (!by.equals(admin) && random.nextBoolean()) {
          by.with(parts -> parts.administration.promote(name));
          office.carryDirectory(by, device);
        }
        office.carry(by, device);
        exposed.add(device);
      }
    }

    private void revoke(Core device) {
      if (Office.enrolled(admin).contains(device.identity().name())) {
        Office.revoke(admin, device.identity().name());
      }
    }

    private void tell(Core from, Core to) {
      Office.inform(from, to);
      office.carry(from, to);
    }

    private static RevocationList list(Core device) {
      return device.with(parts -> parts.revocations.list());
    }

    private Core any(List<Core> devices) {
      return devices.get(random.nextInt(devices.size()));
    }
  }
}
