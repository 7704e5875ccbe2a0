package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.edit.Rollback;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Three devices each go back to a version that has a row, and work in it. */
class RestoredRowTest {
  private static final String START = "{'l':[{'id':1,'m':{'a':1,'b':['x','y']},'t':'crack'}]}";
  private static final String NOTE = "/l/0/t";

  private final List<Device> devices = Device.sharing(3, START);
  private final Device ada = devices.get(0);
  private final Device cy = devices.get(2);
  private final List<String> story = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, 60 * Integer.getInteger("merge.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void typingInOneCopyShowsOnceAfterTheOthersAreRemoved(int seed) {
    restore(seed);
    take(ada, "types", edit -> edit.splice(NOTE, 0, 0, "deep "));
    Device.syncAll(devices);
    keepOnly(row -> row.contains("deep"));
    take(cy, "types", edit -> edit.splice(NOTE, 0, 0, "old "));
    cy.undo(take(cy, "slips", edit -> edit.set("/hours", 1)));

    assertThat(cy.json()).isEqualTo(START.replace("crack", "old deep crack"));
    assertThat(cy.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anObjectThatIsRemovedFromOneCopyStaysRemoved(int seed) {
    restore(seed);
    Hash removal = take(ada, "removes", edit -> edit.remove("/l/0/m"));
    Device.syncAll(devices);

    keepOnly(row -> !row.contains("m"));
    assertThat(cy.json()).isEqualTo("{'l':[{'id':1,'t':'crack'}]}");
    assertThat(cy.conflicts()).isEmpty();
    ada.undo(removal);
    assertThat(ada.json()).isEqualTo(START);
  }

  /** Only typing that nobody saw before removing or typing in a rival is sure to be kept. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theNoteIsNeverGarbledNorDoubledInSilence(int seed) {
    Random random = restore(seed);
    Map<String, String> patterns = new HashMap<>();
    for (int step = 0, last = 2 + random.nextInt(8); step < last; step++) {
      Device device = devices.get(random.nextInt(3));
      int kind = random.nextInt(8);
      String word = "w" + step + " ";
      if (kind >= 5 || device.document.get(NOTE).isEmpty()) {
        device.pull(devices.get(random.nextInt(3)));
        story.add(devices.indexOf(device) + " pulls: " + view(device));
        continue;
      }
      String seen = view(device);
      boolean replaces = kind < 2 || !device.conflicts().isEmpty();
      Hash change =
          kind < 2
              ? take(device, "removes", edit -> edit.remove(NOTE))
              : take(device, "types", edit -> edit.splice(NOTE, 0, 0, word));
      if (replaces) {
        patterns.keySet().removeIf(seen::contains);
      }
      if (random.nextInt(4) == 0) {
        device.undo(change);
        story.add("and undoes it: " + view(device));
      } else if (kind >= 2) {
        patterns.put(word, device.string(NOTE).contains("crack") ? word + "(w. )*crack" : word);
      }
    }
    Device.syncAll(devices);
    String before = view(cy);
    cy.undo(take(cy, "slips", edit -> edit.set("/hours", 1)));

    assertThat(view(cy)).as(this::story).isEqualTo(before);
    patterns
        .values()
        .forEach(pattern -> assertThat(before).as(this::story).containsPattern(pattern));
    if (cy.conflicts().isEmpty() && cy.document.get(NOTE).isPresent()) {
      assertThat(cy.string(NOTE)).as(this::story).matches("(w. )*crack");
    }
  }

  /** The seed decides the order of the three returns. */
  private Random restore(int seed) {
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    Rollback back = ada.wayBack();
    ada.edit(edit -> edit.remove("/l/0"));
    Device.syncAll(devices);
    for (Device device : devices) {
      for (int lead = random.nextInt(4); lead > 0; lead--) {
        device.edit(edit -> edit.set("/count", random.nextInt()));
      }
      device.commit(null, device.confirm(back));
    }
    return random;
  }

  private Hash take(Device device, String what, Consumer<Transaction> edit) {
    Hash change = device.commit(null, edit);
    story.add(devices.indexOf(device) + " " + what + ": " + view(device));
    return change;
  }

  private static String view(Device device) {
    return device.json() + Device.offers(device.conflicts());
  }

  private String story() {
    return String.join("\n", story);
  }

  /** Settles the conflict of the three copies by removing two. */
  private void keepOnly(Predicate<String> isWanted) {
    assertThat(cy.conflicts())
        .extracting(Conflict::pointer)
        .containsExactly("/l/0", "/l/1", "/l/2");
    for (String row : List.of("/l/2", "/l/1", "/l/0")) {
      if (!isWanted.test(cy.document.get(row).orElseThrow().toString())) {
        cy.edit(edit -> edit.remove(row));
      }
    }
    Device.syncAll(devices);
  }
}
