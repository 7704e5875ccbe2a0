package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device that has heard that it is out of a space must hear of what is decided about it next. */
class FormerMemberStoriesTest {
  private final Quay quay = new Quay(HONEST, 5, 10 * MILLI);
  private final Tablet office = quay.admin;
  private final Tablet anna = quay.anna;
  private final Tablet bert = quay.ben;
  private final Tablet tablet = quay.world.tablets.get(3);
  private final Tablet mate = quay.world.tablets.get(4);
  private final Hash space = quay.found(mate);

  FormerMemberStoriesTest() {
    core(office).grant(space, Map.of(anna.name, Role.ADMIN, bert.name, Role.ADMIN));
    sync(office, anna, bert, mate);
  }

  // keel-3, bailiff-1
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWhoseGrantStandsAgainGetsItsSpace(boolean leftBefore) {
    leaveIf(leftBefore);
    core(office).with(parts -> parts.administration().promote(anna.name));
    sync(office, anna);
    core(anna).grant(space, Map.of(tablet.name, Role.WRITER));
    sync(anna, tablet);
    core(bert).remove(space, anna.name);
    core(office).remove(space, bert.name);
    sync(office);
    quay.sync(bert);
    sync(office);
    // The witness knows only of removals, and would hold a suspended device to the whole space.
    Consumer<String> witness = quay.world.staleSync;
    quay.world.staleSync = breach -> {};
    sync(tablet);
    quay.world.staleSync = witness;
    assertThat(Quay.isMember(tablet, space)).isFalse();

    core(office).grant(space, Map.of(anna.name, Role.ADMIN));
    survey(office).put("{}");
    sync(office, tablet);

    assertThat(survey(tablet).exists()).isTrue();
  }

  // keel-4
  @Test
  void oneWhoseWorkASecondRemovalHoldsCallsItHeld() {
    admitTablet();
    survey(tablet).put("{}");
    sync(tablet);
    core(anna).remove(space, tablet.name);
    sync(office);
    core(office).remove(space, tablet.name);
    sync(office, tablet);
    assertThat(survey(tablet).status()).isEqualTo(DocumentStatus.SAVED);

    sync(anna, office, tablet);

    assertIsHeldOnBoth();
  }

  @Test
  void soDoesOneWhoseAdmissionHasFallen() {
    admitTablet();
    survey(tablet).put("{}");
    core(office).remove(space, tablet.name);
    sync(office, tablet, anna);
    List<Hash> held = survey(anna).held().stream().map(HeldEdits::bundle).toList();
    core(anna).run(() -> core(anna).workspace().admit(space, held));
    sync(anna, tablet);
    assertThat(survey(tablet).status()).isEqualTo(DocumentStatus.SAVED);

    core(office).remove(space, anna.name);
    sync(office, office, tablet);

    assertIsHeldOnBoth();
  }

  // keel-7, bailiff-2
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andOneThatIsSuspended(boolean leftBefore) {
    leaveIf(leftBefore);
    admitTablet();
    core(anna).remove(space, tablet.name);
    core(office).remove(space, anna.name);
    sync(office);
    quay.sync(anna);
    sync(office);
    survey(tablet).put("{}");
    quay.meet(tablet, mate);

    sync(mate, office, tablet);

    assertIsHeldOnBoth();
  }

  private void leaveIf(boolean does) {
    if (does) {
      admitTablet();
      core(office).remove(space, tablet.name);
      sync(office, tablet);
    }
  }

  private void admitTablet() {
    quay.grant(space, tablet);
    sync(office, anna, tablet, mate);
  }

  private void assertIsHeldOnBoth() {
    assertThat(List.of(office, tablet))
        .map(each -> survey(each).status())
        .containsExactly(DocumentStatus.HELD, DocumentStatus.HELD);
  }

  private void sync(Tablet... tablets) {
    List.of(tablets).forEach(quay::upToDate);
  }

  private Document survey(Tablet of) {
    return Reader.open(of.run(), new Edits.Place(space, "survey"));
  }
}
