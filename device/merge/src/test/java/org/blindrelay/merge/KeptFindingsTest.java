package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.util.List;
import java.util.Random;
import org.blindrelay.merge.conflict.ConflictFinder;
import org.junit.jupiter.api.Test;

/** A listing of conflicts examines only the top-level keys that were edited since the last. */
class KeptFindingsTest {
  private static final String ROWS = "[{'id':1,'t':'Aa.'},{'id':2,'t':'Bb.'},{'id':3,'t':'Cc.'}]";

  @Test
  void eachListingEqualsOneThatKeepsNothing() {
    Seeds.forEach(
        60,
        random -> {
          List<Device> crew = Device.sharing(3, "{'a':R,'b':R,'c':R}".replace("R", ROWS));
          for (int step = 0; step < 50; step++) {
            Device device = crew.get(random.nextInt(3));
            if (random.nextInt(3) == 0) {
              device.pull(crew.get(random.nextInt(3)));
            } else {
              device.edit(edit -> editAtRandom(edit, random));
            }
            assertThat(device.conflicts())
                .isEqualTo(
                    device
                        .document
                        .findingsEvenIfDeleted(device.log.values()::forEach, path -> true)
                        .stream()
                        .map(ConflictFinder.Finding::conflict)
                        .toList());
          }
        });
  }

  private static void editAtRandom(Transaction edit, Random random) {
    String list = "/" + "abc".charAt(random.nextInt(3));
    int length = edit.length(list);
    String row = list + "/" + random.nextInt(Math.max(length, 1));
    switch (length == 0 ? 0 : random.nextInt(5)) {
      case 0 ->
          edit.insert(list, 0, Json.parse("{\"t\":\"Dd.\",\"id\":" + random.nextInt(5) + "}"));
      case 1 -> edit.remove(row);
      case 2 -> edit.splice(row + "/t", 1, 0, "" + random.nextInt(9));
      case 3 -> edit.set(row + "/mm", random.nextInt(9));
      default -> edit.set(list + "-note", random.nextInt(9));
    }
  }

  @Test
  void anEditElsewhereAsksNothingOfTheHistoryAndACallerCannotSpoilWhatIsKept() {
    List<Device> pair = Device.sharing(2, "{'a':" + ROWS + "}");
    Device ada = pair.get(0);
    ada.edit(edit -> edit.remove("/a/0"));
    pair.get(1).edit(edit -> edit.set("/a/0/mm", 7));
    ada.pull(pair.get(1));
    List<Conflict> first = ada.conflicts();
    String expected = first.toString();
    ((JsonObject) first.get(0).values().get(1).value()).remove("mm");
    ada.edit(edit -> edit.set("/note", 1));
    long asked = ada.document.history.questions();

    assertThat(ada.conflicts()).hasToString(expected);
    assertThat(ada.document.history.questions()).isEqualTo(asked);
  }
}
