package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.runtime.MemberRemoval;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An admin removes some of a newcomer, a colleague with unseen work and a revoked mate, with or
 * without a link. The newcomer reads nothing, no saved work is held in silence, and the mate's late
 * grant ends.
 */
@Tag("slow")
class RemovalOrderPropertyTest {
  private static final int SEEDS = Integer.getInteger("seeds", 32);

  private final Set<String> seen = new TreeSet<>();

  // purser-3, bursar-6
  @Test
  void aRemovalGivesAwayNothingAndHoldsNothingInSilence() {
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        new Voyage(seed).run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(seen)
        .containsExactlyInAnyOrder("kept out", "let in at sea", "refused", "synced", "warned");
  }

  // rudder-2
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savedWorkStandsIfItRestsOnAGrantThatOnlySeemsUnsent(boolean isRestored) {
    Quay quay = new Quay(HONEST, 3, 10 * MILLI);
    Hash space = quay.found();
    core(quay.admin).grant(space, Map.of(quay.ben.name, Role.READER));
    quay.world.tablets.forEach(quay::upToDate);
    core(quay.admin).setFolder(new Encoder().string("first").hash(), true);
    core(quay.admin).grant(space, Map.of(quay.anna.name, isRestored ? Role.WRITER : Role.ADMIN));
    quay.meet(quay.admin, quay.anna);
    quay.upToDate(quay.anna);
    if (isRestored) {
      core(quay.admin).setFolder(new Encoder().string("second").hash(), false);
    } else {
      core(quay.anna).grant(space, Map.of(quay.ben.name, Role.WRITER));
      quay.upToDate(quay.anna);
      quay.upToDate(quay.ben);
    }
    Tablet writer = isRestored ? quay.anna : quay.ben;
    quay.edit(writer, space, 1);
    quay.upToDate(writer);

    new MemberRemoval(core(quay.admin), space, false, false)
        .run(List.of(quay.anna.name), () -> quay.upToDate(quay.admin).upToDate());

    assertThat(Quay.inOrder(quay.admin, space)).anyMatch(Bundle.class::isInstance);
    List<HeldEdits> held = core(quay.admin).with(parts -> parts.membership(space).held());
    assertThat(held).isEmpty();
  }

  private final class Voyage {
    private final Quay quay;
    private final Tablet admin;
    private final Tablet newcomer;
    private final Tablet colleague;
    private final Tablet mate;
    private final Tablet cook;
    private final Hash space;

    Voyage(int seed) {
      quay = new Quay(seed, new Scenario(HONEST, 3, 1, 1, 5, 0, 0, 0), 10 * MILLI);
      admin = quay.admin;
      newcomer = quay.anna;
      colleague = quay.ben;
      mate = quay.world.tablets.get(3);
      cook = quay.world.tablets.get(4);
      space = quay.found(colleague, cook);
      core(admin).grant(space, Map.of(mate.name, Role.ADMIN));
      quay.edit(admin, space, 1);
      quay.world.tablets.forEach(quay::upToDate);
    }

    void run() {
      quay.edit(colleague, space, 1);
      quay.upToDate(colleague);
      List<String> names = new ArrayList<>(List.of(newcomer.name));
      if (chance(0.5)) {
        names.add(colleague.name);
      }
      quay.grant(space, newcomer);
      boolean isAboard = chance(0.3);
      if (isAboard) {
        quay.meet(admin, newcomer);
        quay.upToDate(newcomer);
        quay.edit(newcomer, space, 1);
        quay.upToDate(newcomer);
      } else {
        Uplink.subscribe(newcomer.run());
      }
      if (chance(0.5)) {
        names.add(mate.name);
        revokeTheMateWhoThenGrants();
      }
      remove(names, chance(0.6));

      assertThat(core(admin).verifiedStore().access(space).rights().role(cook.id))
          .isEqualTo(Role.WRITER);
      assertThat(Quay.isMember(admin, space)).isTrue();
      assertThat(core(admin).verifiedStore().access(space).isMember(newcomer.id)).isFalse();
      if (!isAboard) {
        assertThat(Quay.inOrder(newcomer, space)).noneMatch(Bundle.class::isInstance);
      }
      seen.add(isAboard ? "let in at sea" : "kept out");
    }

    private void revokeTheMateWhoThenGrants() {
      core(admin).with(parts -> parts.revoker().revoke(mate.name, Erase.NO));
      core(mate).grant(space, Map.of(cook.name, Role.ADMIN));
      Quay.handOverWithoutReceipts(mate, admin, space);
    }

    private void remove(List<String> names, boolean hasLink) {
      MemberRemoval removal = new MemberRemoval(core(admin), space, chance(0.3), false);
      boolean isSure;
      try {
        isSure = removal.run(names, () -> hasLink && syncAndWait());
      } catch (BlindrelayException refused) {
        assertThat(refused).hasMessageContaining("the next sync removes it");
        assertThat(names).filteredOn(name -> !name.equals(mate.name)).allMatch(this::isListed);
        seen.add("refused");
        names.remove(mate.name);
        isSure = removal.run(names, () -> hasLink && syncAndWait());
      }
      syncAndWait();
      syncAndWait();
      List<HeldEdits> held = core(admin).with(parts -> parts.membership(space).held());
      if (isSure) {
        assertThat(held).isEmpty();
      } else if (hasLink) {
        assertThat(held).isNotEmpty().allMatch(each -> each.authorId().equals(newcomer.id));
      }
      seen.add(isSure ? "synced" : "warned");
    }

    private boolean isListed(String name) {
      return core(admin).with(parts -> parts.membership(space).members()).stream()
          .anyMatch(member -> member.name().equals(name));
    }

    private boolean syncAndWait() {
      boolean completed = quay.upToDate(admin).upToDate();
      quay.scheduler.sleep(5 * SECOND);
      return completed;
    }

    private boolean chance(double share) {
      return quay.scheduler.chance(share);
    }
  }
}
