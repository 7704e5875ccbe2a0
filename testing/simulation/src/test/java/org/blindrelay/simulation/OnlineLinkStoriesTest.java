package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Duration;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Line;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a device that syncs in the background asks of a slow link. All times are simulated. */
class OnlineLinkStoriesTest {
  private static final long ROUND_TRIP = 600 * MILLI;
  private static final long QUEUE = 200 * MILLI;
  private static final int PHOTO_BYTES = 4_000_000;

  /** A packet's headers, TLS's, and the packet that acknowledges it. */
  private static final int PACKET_OVERHEAD_BYTES = 52 + 26 + 52;

  private final Quay quay = new Quay(HONEST, 3, ROUND_TRIP);
  private final Hash photos = quay.found(quay.anna, quay.ben);
  private final Hash notes = quay.found(quay.anna, quay.ben);

  private BackgroundRun goOnline() {
    return BackgroundRun.start(quay.anna.run(), Duration.ofSeconds(1), Duration.ofSeconds(1));
  }

  private BackgroundRun startMovingPhotos(Tablet photographer) {
    quay.world.tablets.forEach(quay::upToDate);
    quay.attach(photographer, photos, PHOTO_BYTES);
    quay.upToDate(quay.ben);
    quay.throttle(
        quay.anna, new Line(quay.scheduler, 500, QUEUE), new Line(quay.scheduler, 500, QUEUE));
    BackgroundRun background = goOnline();
    quay.scheduler.sleep(10 * SECOND);
    return background;
  }

  private long timeToSaveAnEdit(BackgroundRun background, Hash space) {
    long start = quay.scheduler.now();
    long before = background.changesSent();
    Writer.editOnce(quay.anna.run(), new Edits.Place(space, "report"));
    quay.scheduler.await(300 * SECOND, () -> background.changesSent() > before);
    return quay.scheduler.now() - start;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSmallEditOvertakesPhotos(boolean goingUp) {
    BackgroundRun background = startMovingPhotos(goingUp ? quay.anna : quay.ben);

    for (int edit = 0; edit < 5; edit++) {
      assertThat(timeToSaveAnEdit(background, notes)).isLessThan(2 * ROUND_TRIP + QUEUE);
      quay.scheduler.sleep(3 * SECOND);
    }
    assertThat(background.isAtRest()).isFalse();
    assertThat(quay.scheduler.await(120 * SECOND, background::isAtRest)).isTrue();
    assertThat(background.changesSent()).isEqualTo(goingUp ? 6 : 5);
  }

  @Test
  void anEditThatFollowsThePhotosDoesNotWaitForThem() {
    BackgroundRun background = startMovingPhotos(quay.anna);
    Writer.editOnce(quay.anna.run(), new Edits.Place(photos, "report"));
    quay.scheduler.sleep(3 * SECOND);

    assertThat(background.changesSent()).isEqualTo(2);
    assertThat(background.isAtRest()).isFalse();
    assertThat(timeToSaveAnEdit(background, notes)).isLessThan(2 * ROUND_TRIP + QUEUE);
    assertThat(quay.scheduler.await(120 * SECOND, background::isAtRest)).isTrue();
    assertThat(background.changesSent()).isEqualTo(3);
  }

  /** With so many spaces, every read is large enough to be overtaken. */
  @Test
  void editsThatKeepComingDoNotKeepASyncFromCompleting() {
    while (quay.world.spaces.size() < 400) {
      quay.found(quay.anna);
    }
    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);
    BackgroundRun background = goOnline();

    for (int edit = 0; edit < 40; edit++) {
      Writer.editOnce(quay.anna.run(), new Edits.Place(notes, "report"));
      quay.scheduler.sleep(SECOND / 2);
    }

    assertThat(background.status().asOf()).isNotNull();
  }

  @Test
  void anIdleDeviceWithSeventeenSpacesUsesUnderFiveMegabytesADayAndStillHearsOfEdits() {
    while (quay.world.spaces.size() < 17) {
      quay.found(quay.anna, quay.ben);
    }
    quay.world.tablets.forEach(quay::upToDate);
    BackgroundRun background = goOnline();
    quay.scheduler.sleep(600 * SECOND);
    long[] bytes = {0};
    quay.loses =
        (from, frame) -> {
          boolean hers = sends(quay.anna, from) || sends(quay.anna, from.other());
          bytes[0] += hers ? frame.getSerializedSize() + PACKET_OVERHEAD_BYTES : 0;
          return false;
        };
    quay.scheduler.sleep(900 * SECOND);

    long signsOfLife = 2 * 2880 * PACKET_OVERHEAD_BYTES;
    assertThat(bytes[0] * 96 + signsOfLife).isLessThan(5_000_000);
    quay.edit(quay.ben, notes, 1);
    quay.upToDate(quay.ben);
    assertThat(background.changesReceived()).isEqualTo(1);
  }
}
