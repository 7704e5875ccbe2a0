package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;

/** One device adds to a container again and again, while another overwrites it as often. */
class OverwriteCostTest extends TwoDevices {
  private static final int EDITS = 2000;

  @Test
  void overwritesDoNotRevisitKeysThatTheyDidNotSee() {
    race("{}", (edit, i) -> edit.set("/c/k" + i, i));
    assertThat(a.document.value().getAsJsonObject("c").size()).isEqualTo(EDITS);
  }

  @Test
  void overwritesDoNotRevisitItemsThatTheyDidNotSee() {
    race("[]", (edit, i) -> edit.insert("/c", i, new JsonPrimitive(i)));
    assertThat(a.document.length("/c")).isEqualTo(EDITS);
  }

  @Test
  void overwritesDoNotRevisitIncrementsThatTheyDidNotSee() {
    race("0", (edit, i) -> edit.increment("/c", 1));
    assertThat(a.json()).isEqualTo("{'c':" + EDITS + "}");
  }

  @Test
  void overwritesDoNotRevisitCharactersThatTheyDidNotSee() {
    race("\"\"", (edit, i) -> edit.splice("/c", 0, 0, "ab"));
    assertThat(a.document.length("/c")).isEqualTo(2 * EDITS);
  }

  @Test
  void overwritesThatSawPartOfALargeContainerAgreeInEveryOrder() {
    Seeds.forEach(
        20,
        random -> {
          List<Device> devices = Device.sharing(3, "{'c':{'l':[],'n':0,'t':''}}");
          RandomEdits edits = new RandomEdits(random);
          for (int step = 0; step < 500; step++) {
            Device device = devices.get(random.nextInt(3));
            int action = random.nextInt(device.equals(devices.get(0)) ? 12 : 200);
            String key = "/c/k" + random.nextInt(150);
            if (action == 0) {
              device.pull(devices.get(random.nextInt(3)));
            } else if (action < 4) {
              device.patch("{'op':'add','path':'/c','value':{'l':[],'n':0,'t':''}}");
            } else {
              device.edit(
                  edit -> {
                    edit.set(key, edits.object(1));
                    edit.set(key + "/t", "text");
                    edit.splice(key + "/t", 1, 2, "");
                    edit.increment("/c/n", 1);
                    edit.splice(
                        "/c/t",
                        random.nextInt(edit.length("/c/t") + 1),
                        0,
                        random.nextBoolean() ? "x" : "y z");
                    edit.splice("/c/t", 0, random.nextInt(4) / 3, "");
                    edit.insert("/c/l", 0, edits.object(2));
                    edit.set("/c/l/" + random.nextInt(edit.length("/c/l")) + "/x", 1);
                  });
            }
          }
          Device.syncAll(devices);
          List<Change> changes = new ArrayList<>(devices.get(0).log.values());
          Collections.shuffle(changes, random);
          byte[] expected = Device.replay(changes).snapshot().root();
          devices.forEach(each -> assertThat(each.document.snapshot().root()).isEqualTo(expected));
        });
  }

  private void race(String empty, ObjIntConsumer<Transaction> addition) {
    start("{'c':" + empty + "}");
    for (int i = 0; i < EDITS; i++) {
      int number = i;
      a.edit(edit -> addition.accept(edit, number));
      b.edit(edit -> edit.set("/c", Json.parse(empty)));
    }
    merged();
    assertThat(a.document.history.questions()).isLessThan(50L * EDITS);
  }
}
