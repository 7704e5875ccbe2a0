package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.merge.crdt.Erasures;
import org.blindrelay.merge.crdt.TextReview;
import org.blindrelay.merge.edit.Document;
import org.junit.jupiter.api.Test;

/** A text's conflicts are worked out as changes arrive, and still depend only on the changes. */
class IncrementalConflictTest extends TwoTypists {
  private static final List<String> KEYS =
      List.of("a", "1", " ", ". ", ".", "B", "\n", ". Cd 2", "。");

  private static final Past UNREAD =
      action -> {
        throw new AssertionError("the history was read");
      };

  @Test
  void listingsAndSnapshotsOnTheWayChangeNothing() {
    Seeds.forEach(
        150,
        random -> {
          List<Device> crew = Device.sharing(2 + random.nextInt(3), "{'t':'Aa 1. Bb 2. Cc 3.'}");
          for (int step = 0; step < 60; step++) {
            act(crew.get(random.nextInt(crew.size())), crew, random);
          }
          Device.syncAll(crew);
          assertAllMatchAReplay(crew, random);
        });
  }

  private static void act(Device device, List<Device> crew, Random random) {
    List<Conflict> conflicts = device.conflicts();
    int length = device.document.length("/t");
    int at = random.nextInt(length + 1);
    int kind = random.nextInt(60);
    if (kind < 20) {
      device.pull(crew.get(random.nextInt(crew.size())));
    } else if (kind < 26) {
      device.takeSnapshot();
    } else if (kind == 26) {
      device.edit(edit -> edit.set("/t", random.nextBoolean() ? "" : "Dd 4. Ee 5."));
    } else if (kind < 32 && !conflicts.isEmpty()) {
      Conflict conflict = conflicts.get(random.nextInt(conflicts.size()));
      int choice = random.nextInt(conflict.values().size());
      device.resolve(conflict, choice);
      assertThat(device.string("/t")).isEqualTo(texts(conflict).get(choice));
      assertThat(device.conflicts()).extracting(Conflict::id).doesNotContain(conflict.id());
    } else {
      int erased = random.nextInt(Math.min(length - at, 4) + 1) * random.nextInt(2);
      device.edit(edit -> edit.splice("/t", at, erased, KEYS.get(random.nextInt(KEYS.size()))));
    }
  }

  @Test
  void norDoesItWhenMoreDevicesEraseOneCharacterThanAreRemembered() {
    Seeds.forEach(
        5,
        random -> {
          List<Device> crew = Device.sharing(2 * Erasures.MAX_ERASERS, "{'t':'Gap 3/4. Bow ok.'}");
          Collections.shuffle(crew, random);
          crew.get(0).edit(edit -> edit.splice("/t", 6, 1, "8"));
          for (Device device : crew.subList(1, crew.size())) {
            crew.get(0).receive(device.edit(edit -> edit.splice("/t", 4, 1, "")));
            crew.get(0).edit(edit -> edit.splice("/t", 12, 0, "o"));
            crew.get(0).takeSnapshot();
          }
          assertAllMatchAReplay(crew.subList(0, 1), random);
        });
  }

  private static void assertAllMatchAReplay(List<Device> crew, Random random) {
    List<Change> changes = new ArrayList<>(crew.get(0).log.values());
    Collections.shuffle(changes, random);
    Document replayed = Device.replay(changes);
    for (Device device : crew) {
      assertThat(device.conflicts()).isEqualTo(replayed.conflicts(changes::forEach));
      assertThat(device.document.snapshot().root()).isEqualTo(replayed.snapshot().root());
    }
  }

  @Test
  void aSnapshotSparesBothTheHistoryAndItsMerges() {
    diverge("Gap 3/4. Bow. Keel.", "Gap 1/4. Bow. Keel.", "Gap 3/8. Bow. Keel.", Style.SPLICE);
    IntStream.range(0, 200).forEach(round -> typeApartAndSync());
    a.takeSnapshot();
    typeApartAndSync();
    Document replayed = Device.replay(a.log.values());

    assertThat(a.document.conflicts(UNREAD)).hasSize(1).isEqualTo(replayed.conflicts(UNREAD));
    assertThat(a.document.history.questions()).isLessThan(replayed.history.questions() / 20);
  }

  private void typeApartAndSync() {
    a.edit(edit -> edit.splice("/t", 12, 0, "w"));
    b.edit(edit -> edit.splice("/t", edit.length("/t") - 1, 0, "l"));
    Device.syncAll(List.of(a, b));
  }

  @Test
  void aLongTextListsItsNextConflictsAsTheFirstAreSettled() {
    String filler = "Sound. ".repeat(TextReview.MAX_LISTED_CHARACTERS / 12);
    shareText("Bow 1. Keel 1. " + filler);
    for (Device device : List.of(a, b)) {
      device.edit(edit -> edit.splice("/t", 4, 1, "2"));
      device.edit(edit -> edit.splice("/t", 12, 1, "3"));
    }
    merged();
    assertThat(a.document.state().value.slot("t").disputedRanges(a.document.history)).hasSize(2);
    a.resolve(only(), 1);
    a.resolve(only(), 1);
    assertThat(a.string("/t")).isEqualTo("Bow 2. Keel 3. " + filler);
  }
}
