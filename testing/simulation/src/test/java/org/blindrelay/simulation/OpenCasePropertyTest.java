package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Scenario.Host.FORGETFUL;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.access.Role;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A device goes on editing after a decision that no admin has settled, while its shipmates meet and
 * sync. Any two with the same items hold the same, none holds what it knew to be saved in time, and
 * after a sync each holds just the late edits.
 */
@Tag("slow")
class OpenCasePropertyTest {
  private static final int SEEDS = Integer.getInteger("seeds", 9);
  private static final int STEPS = 14;
  private static final int NEVER = -1;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsHeldFollowsFromTheItems(boolean shortSyncs) {
    List<Decision> decisions = List.of(Decision.values());
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        new Voyage(seed).run(decisions.get(seed % decisions.size()), shortSyncs, NEVER);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  @Test
  void soItDoesIfADemotedDeviceGetsItsRoleBackMeanwhile() {
    for (int seed = 0; seed < SEEDS; seed += 2) {
      try {
        new Voyage(seed).run(Decision.DEMOTE, false, 4 + seed % (STEPS - 4));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  @Test
  void afterARestoreReceiptsKeepJustTheSavedWorkWhoeverHasIt() {
    for (int seed = 0; seed < SEEDS; seed += 2) {
      try {
        new Voyage(seed, FORGETFUL).runAfterARestore(List.of(Decision.values()).get(seed % 3));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private record Holding(Set<Hash> items, Hash list) {}

  private static final class Voyage {
    private final Quay quay;
    private final Hash space;
    private final Tablet target;
    private final Tablet deputy;
    private final List<Tablet> crew;
    private final Map<Holding, Set<Hash>> heldWith = new HashMap<>();
    private final Map<Tablet, Set<Hash>> knownSaved = new HashMap<>();
    private Set<Hash> saved = Set.of();

    Voyage(int seed) {
      this(seed, HONEST);
    }

    Voyage(int seed, Scenario.Host host) {
      quay = new Quay(seed, new Scenario(host, 3, 1, 1, 7, 0, 0, 0), 10 * MILLI);
      List<Tablet> tablets = quay.world.tablets;
      target = tablets.get(1);
      deputy = tablets.get(2);
      crew = tablets.subList(3, tablets.size());
      space = quay.found(tablets.subList(1, tablets.size()).toArray(Tablet[]::new));
      core(quay.admin).grant(space, Map.of(deputy.name, Role.ADMIN));
      tablets.forEach(quay::upToDate);
    }

    void run(Decision decision, boolean shortSyncs, int raisedAt) {
      for (int i = 0; i < 3; i++) {
        quay.edit(target, space, 1);
        quay.upToDate(target);
        Tablet reader = any();
        quay.upToDate(reader);
        knownSaved.put(reader, bundles(reader));
      }
      saved = bundles(target);
      decision.makeUnsettled(quay, target, deputy, space);
      for (int step = 0; step < STEPS; step++) {
        if (step == raisedAt) {
          core(quay.admin).grant(space, Map.of(target.name, Role.WRITER));
        }
        step(this::sync);
        crew.forEach(this::check);
        if (shortSyncs) {
          Tablet one = any();
          quay.sync(one, SyncOptions.defaults().withAccessOnly(true));
          check(one);
        }
      }
      crew.forEach(this::sync);
      crew.forEach(this::sync);
      sync(quay.admin);
      crew.forEach(this::sync);
    }

    /** The crew are readers, and the admin may settle the case at any step. */
    void runAfterARestore(Decision decision) {
      crew.forEach(one -> core(quay.admin).grant(space, Map.of(one.name, Role.READER)));
      quay.world.tablets.forEach(quay::upToDate);
      Runnable backup = quay.backUp();
      for (int i = 0; i < 3; i++) {
        quay.edit(target, space, 1);
        quay.upToDate(target);
        if (quay.scheduler.between(0, 1) == 0) {
          quay.upToDate(any());
        } else {
          quay.meet(target, any());
        }
      }
      saved = bundles(target);
      quay.comeBackFrom(backup);
      decision.makeUnsettled(quay, target, deputy, space);
      int settledAt = quay.scheduler.between(0, 2 * STEPS);
      for (int step = 0; step < STEPS; step++) {
        if (step == settledAt) {
          quay.upToDate(quay.admin);
        }
        step(quay::upToDate);
        crew.forEach(this::check);
      }
      crew.forEach(quay::upToDate);
      sync(quay.admin);
      crew.forEach(this::sync);
      assertThat(bundles(quay.admin)).containsAll(saved);
    }

    private void step(Consumer<Tablet> sync) {
      Tablet one = any();
      Tablet other = any();
      switch (quay.scheduler.between(0, 6)) {
        case 0 -> sync.accept(one);
        case 1, 2 -> {
          if (mayEdit()) {
            quay.edit(target, space, 1);
          }
          quay.meet(target, one);
        }
        case 3 -> quay.meet(quay.admin, one);
        default -> {
          if (!one.equals(other)) {
            quay.meet(one, other);
          }
        }
      }
    }

    private boolean mayEdit() {
      return core(target).verifiedStore().access(space).rights().role(target.id) == Role.WRITER
          && !core(target).revocations().list().isRevoked(target.id);
    }

    private void sync(Tablet tablet) {
      quay.upToDate(tablet);
      Set<Hash> late = bundles(tablet);
      late.removeAll(saved);
      assertThat(held(tablet)).as(tablet.name).isEqualTo(late);
      check(tablet);
    }

    private void check(Tablet tablet) {
      Set<Hash> items = new HashSet<>();
      Quay.inOrder(tablet, space).forEach(item -> items.add(item.id()));
      Set<Hash> held = held(tablet);
      Holding holding = new Holding(items, core(tablet).revocations().list().hash());
      assertThat(held).as(tablet.name).isEqualTo(heldWith.computeIfAbsent(holding, key -> held));
      assertThat(held).noneMatch(knownSaved.getOrDefault(tablet, Set.of())::contains);
    }

    /** Those under the target's first grant. */
    private Set<Hash> bundles(Tablet tablet) {
      Hash grant =
          core(tablet).verifiedStore().access(space).rights().allGrants(target.id).get(0).id();
      Set<Hash> ids = new HashSet<>();
      for (Item item : Quay.inOrder(tablet, space)) {
        if (item instanceof Bundle bundle && bundle.context().grant().equals(grant)) {
          ids.add(item.id());
        }
      }
      return ids;
    }

    private Set<Hash> held(Tablet tablet) {
      List<HeldEdits> held = core(tablet).with(parts -> parts.membership(space).held());
      return new HashSet<>(held.stream().map(HeldEdits::bundle).toList());
    }

    private Tablet any() {
      return crew.get(quay.scheduler.between(0, crew.size() - 1));
    }
  }
}
