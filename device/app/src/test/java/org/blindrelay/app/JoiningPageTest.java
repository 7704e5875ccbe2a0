package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.Joining;
import org.blindrelay.sync.state.PrivateRow;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The tablet has only part of a long history. */
@Tag("slow")
class JoiningPageTest extends OpenSurvey {
  /** With no cluster to say that the history is long, the test writes that state itself. */
  private static final byte[] JOINING = {4};

  @Test
  void thePageSaysHowMuchIsHereUntilAShipmateHasBroughtTheRest() {
    ship.stop();
    Core core = Internals.core(ship.tablet);
    core.run(
        () -> {
          Hash space = core.spaceId(Ship.SPACE);
          Engine engine = core.workspace().engine;
          engine.write(
              new Batch().put(Engine.Table.PRIVATE, PrivateRow.BEHIND.key(space), JOINING));
          new Joining(engine, space).setLength(4 * ship.tablet.space(Ship.SPACE).itemCount());
          new Joining(engine, space).setKnowsAllDocuments(true);
        });
    ship.serve();
    browser.awaitText(".joining", "Older ones are still to come: 25% here");

    ship.meet();
    eventually(() -> assertThat(browser.driver.getPageSource()).doesNotContain("Older ones"));
  }
}
