package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.blindrelay.client.Document;
import org.blindrelay.client.HistoryPage;
import org.blindrelay.client.Revision;
import org.blindrelay.client.auth.Office;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryPageTest {
  private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");

  private final Office office = new Office(1);
  private final Tablet anna = Tablet.join(office, "anna");
  private final Tablet ben = Tablet.join(office, "ben", 7);

  /** Compares a page with that part of the whole history. */
  static void assertPage(Document document, int skip, int limit) {
    HistoryPage page = document.historyPage(skip, limit);
    List<Revision> all = new ArrayList<>(document.history());
    List<Hash> tips = new ArrayList<>();
    for (Revision revision : all) {
      tips.removeAll(revision.dependencies());
      tips.add(revision.id());
    }
    Collections.reverse(all);
    assertThat(page)
        .isEqualTo(
            new HistoryPage(all.stream().skip(skip).limit(limit).toList(), all.size(), tips));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPageIsPartOfTheWholeHistoryThroughMergesCrashesAndRestoredBackups(long seed) {
    Random random = new Random(seed);
    anna.count(950);
    ben.pullFrom(anna);
    List<Tablet> crew = new ArrayList<>(List.of(anna, ben));
    for (int step = 0; step < 60; step++) {
      Tablet tablet = crew.get(random.nextInt(crew.size()));
      Instant now = NOON.plusSeconds(10L * step);
      tablet.core.setClock(() -> now);
      switch (random.nextInt(8)) {
        case 0 -> tablet.crash();
        case 1 -> crew.add(tablet.backup());
        case 2, 3, 4 -> tablet.pullFrom(crew.get(random.nextInt(crew.size())));
        default -> tablet.count(random.nextInt(20));
      }
      assertPage(tablet.report(), random.nextInt(2) * random.nextInt(40), 1 + random.nextInt(40));
    }
  }

  @Test
  void aRecentPageDecryptsOnlyBackToTheStartOfItsMinute() {
    for (int minute = 0; minute < 30; minute++) {
      Instant now = NOON.plusSeconds(60L * minute);
      for (Tablet tablet : List.of(anna, ben)) {
        tablet.core.setClock(() -> now);
        tablet.count(50);
      }
      anna.pullFrom(ben);
      ben.pullFrom(anna);
    }
    anna.restart();
    anna.report().heads();
    long before = anna.decrypted();

    assertThat(anna.report().historyPage(200, 10).revisions()).hasSize(10);
    assertThat(anna.decrypted() - before).isBetween(10L, 100L);
    assertPage(anna.report(), 200, 10);
  }

  @Test
  void heldChangesAreListed() {
    anna.count(3);
    office.carry(anna.core, office.admin);
    anna.count(2);
    office.admin.remove(office.space, "anna");
    ben.pullFrom(anna);

    assertThat(ben.report().historyPage(0, 3).revisions())
        .extracting(Revision::held)
        .containsExactly(true, true, false);
    assertPage(ben.report(), 1, 3);
  }

  @Test
  void aPageMayReachPastTheStart() {
    assertPage(anna.report(), 0, 1);
    anna.count(3);
    for (int skip : new int[] {0, 3, 4, Integer.MAX_VALUE}) {
      assertPage(anna.report(), skip, Integer.MAX_VALUE);
    }
    assertThatThrownBy(() -> anna.report().historyPage(-1, 1))
        .isInstanceOf(BlindrelayException.class);
    assertThatThrownBy(() -> anna.report().historyPage(0, 0))
        .isInstanceOf(BlindrelayException.class);
  }

  @Test
  void thePresentVersionIsReadWithoutTheHistory() {
    anna.count(20);
    List<Hash> earlier = anna.report().heads();
    anna.count(1);
    long before = anna.decrypted();

    assertThat(anna.report().readAt(anna.report().heads())).hasToString("{\"n\":21}");
    assertThat(anna.decrypted()).isEqualTo(before);
    assertThat(anna.report().readAt(earlier)).hasToString("{\"n\":20}");
  }
}
