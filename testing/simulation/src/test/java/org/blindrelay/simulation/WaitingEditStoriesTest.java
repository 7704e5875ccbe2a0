package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.List;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncOptions.History;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.junit.jupiter.api.Test;

/** A joining tablet's edit can reach a shipmate before the saved edit that it follows. */
class WaitingEditStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.HONEST, 3, 20 * MILLI);
  private final Hash space = quay.found(quay.anna);
  private final Edits.Place deck = new Edits.Place(space, "deck");

  @Test
  void itWaitsThroughAnAccessOnlySyncAndShowsAfterAWholeOne() {
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    write(quay.admin);
    quay.upToDate(quay.admin);
    for (int i = 0; i < 2 * JoinClaims.LONG_HISTORY_ITEMS; i++) {
      write(quay.anna);
    }
    quay.grant(space, quay.ben);
    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);
    quay.scheduler.sleep(3 * SECOND);
    core(quay.ben)
        .run(() -> core(quay.ben).following().setLongHistory(JoinClaims.LONG_HISTORY_ITEMS));
    SyncOptions newest = SyncOptions.defaults().withHistory(History.NEWEST);
    assertThat(quay.sync(quay.ben, newest).upToDate()).isTrue();
    write(quay.ben);
    assertThat(quay.sync(quay.ben, newest).upToDate()).isTrue();
    Quay.handOverWithoutReceipts(quay.ben, quay.admin, space);

    assertThat(quay.sync(quay.admin, SyncOptions.defaults().withAccessOnly(true)).problems())
        .isEmpty();
    assertThat(deckOf(quay.admin).warnings()).singleElement().asString().contains("not arrived");

    quay.upToDate(quay.admin);
    assertThat(deckOf(quay.admin).warnings()).isEmpty();
    assertThat(deckOf(quay.admin).json()).isEqualTo(deckOf(quay.ben).json());
  }

  private void write(Tablet tablet) {
    Writer.edit(tablet.run(), deck);
    core(tablet).seal();
  }

  private Document deckOf(Tablet tablet) {
    return Reader.open(tablet.run(), deck);
  }
}
