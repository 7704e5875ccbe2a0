package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.merge.crdt.PieceMark;
import org.blindrelay.merge.edit.DeadValueFilter;
import org.blindrelay.merge.edit.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeadValueFilterTest {
  private static final int LIMIT = 1 << 20;

  @ParameterizedTest
  @ValueSource(strings = {"rows", "keys", "each row"})
  void aDocumentThatWasOnceTooLargeFitsOnceItIsNot(String removed) {
    Device desk = Device.sharing(1, "{'rows':[],'keys':{}}").get(0);
    for (int i = 0; i < 50; i++) {
      int batch = i;
      desk.edit(
          edit ->
              IntStream.range(100 * batch, 100 * batch + 100)
                  .forEach(
                      n -> {
                        if (removed.equals("keys")) {
                          edit.set("/keys/k" + n, "sound");
                        } else {
                          edit.insert("/rows", n, Json.parse("{\"mm\": 12}"));
                        }
                      }));
    }
    switch (removed) {
      case "rows" -> desk.edit(edit -> edit.remove("/rows"));
      case "keys" -> desk.edit(edit -> edit.set("/keys", new JsonObject()));
      default -> desk.edit(edit -> IntStream.range(1, 5000).forEach(n -> edit.remove("/rows/1")));
    }
    Collection<Change> history = desk.log.values();
    assertThatThrownBy(() -> history.forEach(new Document(name -> true, LIMIT)::apply))
        .isInstanceOf(TooLargeException.class);

    Document tablet =
        new Document(name -> true, LIMIT).foreseeing(DeadValueFilter.of(history::forEach));
    history.forEach(tablet::apply);
    assertThat(Device.json(tablet)).isEqualTo(desk.json());
  }

  @ParameterizedTest
  @ValueSource(strings = {"emptied", "replaced", "pieces", "text", "overwritten text", "counters"})
  void soDoesOneThatWasCutDownInAnotherWay(String way) {
    Device desk = Device.sharing(1, "{'tanks':[{'rows':[]}],'log':'','sums':{}}").get(0);
    for (int i = 0; i < 50; i++) {
      int first = 100 * i;
      desk.edit(
          edit ->
              IntStream.range(first, first + 100)
                  .forEach(
                      n -> {
                        switch (way) {
                          case "text", "overwritten text" ->
                              edit.splice("/log", 0, 0, "word ".repeat(50));
                          case "counters" -> {
                            edit.set("/sums/k" + n, 0);
                            edit.increment("/sums/k" + n, 1);
                          }
                          default -> edit.insert("/tanks/0/rows", 0, Json.parse("{\"mm\": 12}"));
                        }
                      }));
    }
    desk.edit(
        edit -> {
          switch (way) {
            case "emptied" -> edit.set("/tanks/0/rows", Json.parse("[]"));
            case "replaced" -> edit.set("/tanks/0", new JsonObject());
            case "text" -> edit.remove("/log");
            case "overwritten text" -> edit.set("/log", "sound");
            case "counters" -> edit.remove("/sums");
            default -> {
              edit.remove("/tanks");
              PieceMark.add(edit);
            }
          }
        });
    Collection<Change> history = desk.log.values();
    assertThat(DeadValueFilter.of(history::forEach).isEmpty()).isEqualTo(way.equals("pieces"));
    desk.edit(edit -> edit.set("/port", "Oslo"));

    assertThatThrownBy(() -> history.forEach(new Document(name -> true, LIMIT)::apply))
        .isInstanceOf(TooLargeException.class);
    Document tablet =
        new Document(name -> true, LIMIT).foreseeing(DeadValueFilter.of(history::forEach));
    history.forEach(tablet::apply);
    assertThat(Device.json(tablet)).isEqualTo(desk.json());
  }

  @ParameterizedTest
  @ValueSource(strings = {"/keys/k%d", "/rows/%d", "/rows/%d/text"})
  void andOneWhoseLongStringsWereOverwritten(String place) {
    Device desk = Device.sharing(1, "{'keys':{},'rows':[" + "{},".repeat(49) + "{}]}").get(0);
    for (String text : List.of("word ".repeat(20_000), "sound")) {
      IntStream.range(0, 50).forEach(n -> desk.edit(edit -> edit.set(place.formatted(n), text)));
    }
    Collection<Change> history = desk.log.values();

    assertThatThrownBy(() -> history.forEach(new Document(name -> true, LIMIT)::apply))
        .isInstanceOf(TooLargeException.class);
    Document tablet =
        new Document(name -> true, LIMIT).foreseeing(DeadValueFilter.of(history::forEach));
    history.forEach(tablet::apply);
    assertThat(Device.json(tablet)).isEqualTo(desk.json());
  }

  @Test
  void theStateIsTheSameWithItAsWithout() {
    Seeds.forEach(300, DeadValueFilterTest::compare);
  }

  private static void compare(Random random) {
    List<Device> devices = Device.sharing(3, "{'a':[{'a':'one'},'two',3],'b':{'a':'text','b':5}}");
    for (int step = 0; step < 60; step++) {
      Device device = devices.get(random.nextInt(3));
      if (random.nextInt(3) == 0) {
        for (Change change : List.copyOf(devices.get(random.nextInt(3)).log.values())) {
          device.receive(random.nextInt(12) == 0 ? Device.held(change) : change);
        }
      } else {
        var next = new RandomEdits(random).next(device.document.value());
        device.commit(null, edit -> RandomEdits.perform(next, edit));
      }
    }
    Device.syncAll(devices);
    Collection<Change> history = devices.get(0).log.values();
    Document foreseeing = new Document().foreseeing(DeadValueFilter.of(history::forEach));
    history.forEach(foreseeing::apply);
    assertThat(foreseeing.snapshot().root()).isEqualTo(Device.replay(history).snapshot().root());

    Document shortening = new Document().foreseeing(DeadValueFilter.of(history::forEach, 1));
    history.forEach(shortening::apply);
    assertThat(shortening.snapshot().root()).isEqualTo(foreseeing.snapshot().root());
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"\"", "\"sound\"", "null", "12", "true", "[]"})
  void anyValueThatOverwritesAStringInARowIsWorthAnotherTry(String value) {
    Device desk = Device.sharing(1, "{'rows':[{}]}").get(0);
    desk.edit(edit -> edit.set("/rows/0/scan", "word ".repeat(20_000)));

    Change clear = desk.edit(edit -> edit.set("/rows/0/scan", Json.parse(value)));

    assertThat(DeadValueFilter.mayShrink(clear)).isTrue();
  }
}
