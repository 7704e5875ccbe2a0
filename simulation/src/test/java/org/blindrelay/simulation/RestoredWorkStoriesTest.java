package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import java.util.List;
import java.util.Map;
import org.blindrelay.access.Role;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A restore loses saved work, which goes up again after a decision about its author. */
class RestoredWorkStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 5, 10 * MILLI);
  private final Tablet admin = quay.admin;
  private final Tablet author = quay.anna;
  private final Tablet mate = quay.ben;
  private final Tablet chief = quay.world.tablets.get(3);
  private final Tablet carrier = quay.world.tablets.get(4);
  private final Hash space = quay.found(author, mate, chief, carrier);

  @ParameterizedTest
  @EnumSource
  void itStaysIfTheShipmateIsBackBeforeTheDecisionIsSettled(Decision decision) {
    Hash late = loseSavedWork();
    decision.makeUnsettled(quay, author, chief, space);

    List.of(carrier, mate, carrier, admin, mate).forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(mate), held(carrier))).containsOnly(List.of(late));
  }

  @ParameterizedTest
  @CsvSource({"REVOKE,false", "REVOKE,true", "DEMOTE,false", "DEMOTE,true", "SUSPEND,false"})
  void itStaysIfTheShipmateItselfUploadsIt(Decision decision, boolean hasBuiltOnIt) {
    loseSavedWork();
    decision.makeUnsettled(quay, author, chief, space);
    quay.edit(mate, space, hasBuiltOnIt ? 1 : 0);

    for (Tablet tablet : List.of(mate, admin, mate)) {
      quay.upToDate(tablet);
      assertThat(held(tablet)).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"REVOKE", "DEMOTE"})
  void itComesBackIfTheShipmateIsBackOnlyAfterwards(Decision decision) {
    Hash late = loseSavedWork();
    decision.makeUnsettled(quay, author, chief, space);

    List.of(admin, carrier, mate, admin, mate, carrier).forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(mate), held(carrier))).containsOnly(List.of(late));
  }

  /** Returns a later bundle, which was never saved. */
  private Hash loseSavedWork() {
    core(admin).grant(space, Map.of(chief.name, Role.ADMIN));
    quay.world.tablets.forEach(quay::upToDate);
    quay.world.tablets.forEach(quay::upToDate);
    Runnable restore = quay.backUp();
    quay.edit(author, space, 2);
    List.of(author, mate).forEach(quay::upToDate);
    quay.edit(author, space, 1);
    List<Item> items = Quay.inOrder(author, space);
    quay.meet(author, carrier);
    ClusterMap old = quay.world.map;
    long next = old.version() + 1;
    List<ClusterMap.Partition> placed = List.of(new ClusterMap.Partition(next, List.of(0, 1, 2)));
    quay.world.decided(new ClusterMap(old.cluster(), next, old.nodes(), placed, old.seeds(), next));
    quay.world.servers.forEach(Server::configure);
    restore.run();
    return items.get(items.size() - 1).id();
  }

  private List<Hash> held(Tablet tablet) {
    List<HeldEdits> held = core(tablet).with(parts -> parts.membership(space).held());
    return held.stream().map(HeldEdits::bundle).toList();
  }
}
