package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Line;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * News of every kind comes and goes, in a random order, while an online device moves photos at 1
 * MB/s. All times are simulated.
 */
@Tag("slow")
class BesidePhotosStoriesTest {
  private static final long QUEUE = 50 * MILLI;
  private static final int KILOBITS_PER_SECOND = 8000;
  private static final int PHOTOS = 5;
  private static final int PHOTO_BYTES = 5_000_000;

  private final Quay quay = new Quay(HONEST, 3, 40 * MILLI);
  private final Hash album = quay.found(quay.anna, quay.ben);
  private final Hash notes = quay.found(quay.anna, quay.ben);

  static IntStream seeds() {
    return IntStream.range(0, 8);
  }

  // page-1, page-2
  @ParameterizedTest
  @MethodSource("seeds")
  void noneWaitsForASecond(int seed) {
    Random random = new Random(seed * 7919L);
    boolean isUp = seed % 2 == 0;
    boolean wasOnline = seed / 2 % 2 == 0;
    Tablet slow = seed / 4 % 2 == 0 ? quay.anna : quay.admin;
    Hash space = random.nextBoolean() ? album : notes;
    quay.world.tablets.forEach(quay::upToDate);
    document(quay.ben, space, "memo").put("{}");
    quay.upToDate(quay.ben);
    quay.world.tablets.forEach(quay::upToDate);
    Tablet other = slow.equals(quay.anna) ? quay.admin : quay.anna;
    goOnline(other);
    BackgroundRun shipmate = goOnline(quay.ben);
    quay.throttle(slow, line(), line());

    BackgroundRun background = wasOnline ? goOnline(slow) : null;
    for (int i = 0; i < PHOTOS; i++) {
      document(isUp ? slow : quay.ben, album, "photos")
          .attach("photo " + i, quay.scheduler.bytes(PHOTO_BYTES));
    }
    if (background == null) {
      quay.scheduler.sleep(SECOND);
      assertThat(quay.scheduler.await(120 * SECOND, shipmate::isAtRest)).isTrue();
      background = goOnline(slow);
    }
    quay.scheduler.sleep(2 * SECOND);

    List<Runnable> news = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      String number = "" + i;
      news.add(() -> shipmateWrites(slow, space, "theirs " + number));
      news.add(() -> userWrites(slow, space, "ours " + number));
    }
    news.add(() -> memoIsErased(slow, space));
    Collections.shuffle(news, random);
    for (Runnable each : news) {
      quay.scheduler.sleep(random.nextInt(700) * MILLI);
      each.run();
    }

    assertThat(background.isAtRest() && shipmate.isAtRest()).isFalse();
    assertThat(quay.scheduler.await(120 * SECOND, shipmate::isAtRest)).isTrue();
    quay.scheduler.sleep(SECOND);
    assertThat(quay.scheduler.await(120 * SECOND, background::isAtRest)).isTrue();
    assertThat(document(slow, album, "photos").status()).isEqualTo(DocumentStatus.SAVED);
  }

  // convoy-2
  @Test
  void anEditThatAnotherHasSealedOvertakesTooAndSoDoThoseAfterIt() {
    quay.world.tablets.forEach(quay::upToDate);
    BackgroundRun background = goOnline(quay.anna);
    beginToUploadPhotos();

    Document report = document(quay.anna, notes, "report");
    for (int edit = 0; edit < 6; edit++) {
      report.overwrite("{\"edit\":" + edit + "}");
      if (edit % 2 == 0) {
        Quay.core(quay.anna).seal(); // As a meeting does, or a full bundle.
      }
      withinASecond("edit " + edit, () -> isSaved(report));
    }
    assertThat(background.isAtRest()).isFalse();
  }

  @Test
  void soDoesOneWhoseFirstTryWasRefused() {
    quay.world.tablets.forEach(quay::upToDate);
    BackgroundRun background = goOnline(quay.anna);
    beginToUploadPhotos();
    quay.alters =
        frame ->
            frame.hasReceipt() && frame.getReceipt().getSpace().equals(Wire.bytes(notes))
                ? frame.toBuilder().mergeFrom(Wire.busy("not now", 100).build()).build()
                : frame;

    Document report = document(quay.anna, notes, "report");
    report.put("{}");
    quay.scheduler.sleep(8 * SECOND);
    assertThat(isSaved(report)).isFalse();
    quay.alters = frame -> frame;

    assertThat(quay.scheduler.await(6 * SECOND, () -> isSaved(report))).isTrue();
    assertThat(background.isAtRest()).isFalse();
  }

  // deck-14
  @Test
  void andOneAfterAnOutage() {
    quay.world.tablets.forEach(quay::upToDate);
    BackgroundRun background = goOnline(quay.anna);
    Document report = document(quay.anna, notes, "report");
    for (int node = 0; node < 2; node++) {
      quay.world.servers.get(node).kill(quay.scheduler.now() + (12 - 3 * node) * SECOND);
      report.overwrite("{\"down\":" + node + "}");
      quay.scheduler.sleep(3 * SECOND);
    }
    assertThat(quay.scheduler.await(60 * SECOND, () -> isSaved(report))).isTrue();
    assertThat(quay.scheduler.await(60 * SECOND, background::isAtRest)).isTrue();
    beginToUploadPhotos();

    userWrites(quay.anna, notes, "later");
    assertThat(background.isAtRest()).isFalse();
  }

  private void beginToUploadPhotos() {
    quay.throttle(quay.anna, line(), line());
    for (int i = 0; i < PHOTOS; i++) {
      document(quay.anna, album, "photos").attach("photo " + i, quay.scheduler.bytes(PHOTO_BYTES));
    }
    quay.scheduler.sleep(2 * SECOND);
  }

  private void shipmateWrites(Tablet slow, Hash space, String name) {
    document(quay.ben, space, name).put("{}");
    withinASecond(name, () -> isSaved(document(slow, space, name)));
  }

  private void userWrites(Tablet slow, Hash space, String name) {
    document(slow, space, name).put("{}");
    withinASecond(name, () -> isSaved(document(slow, space, name)));
  }

  private void memoIsErased(Tablet slow, Hash space) {
    assertThat(Erasures.erase(quay.admin.run(), space, List.of("memo"))).isTrue();
    for (Tablet tablet : List.of(slow, quay.ben)) {
      withinASecond("the erasure", () -> document(tablet, space, "memo").isErased());
    }
  }

  private void withinASecond(String what, BooleanSupplier condition) {
    assertThat(quay.scheduler.await(SECOND, condition)).as(what).isTrue();
  }

  private static boolean isSaved(Document document) {
    return document.exists() && document.status() == DocumentStatus.SAVED;
  }

  private BackgroundRun goOnline(Tablet tablet) {
    BackgroundRun run =
        BackgroundRun.start(tablet.run(), Duration.ofSeconds(1), Duration.ofSeconds(1));
    quay.scheduler.sleep(2 * SECOND);
    return run;
  }

  private Line line() {
    return new Line(quay.scheduler, KILOBITS_PER_SECOND, QUEUE);
  }

  private static Document document(Tablet tablet, Hash space, String name) {
    return Reader.open(tablet.run(), new Edits.Place(space, name));
  }
}
