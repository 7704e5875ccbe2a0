package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Devices edit while they hold each other's changes, and then all is admitted. */
class SeenMarkTest {
  static IntStream seeds() {
    return IntStream.range(0, 200 * Integer.getInteger("merge.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void marksChangeNoValueAndEveryOrderGivesOneState(int seed) {
    Random random = new Random(seed);
    List<Device> devices = Device.sharing(3, "{'a':'one','b':{'a':'text','b':5}}");
    List<Change> marked = new ArrayList<>(devices.get(0).log.values());
    List<Change> unmarked = new ArrayList<>(marked);
    RandomEdits edits = new RandomEdits(random);
    for (int step = 0; step < 40; step++) {
      Device device = devices.get(random.nextInt(devices.size()));
      for (Change change : marked.subList(0, random.nextInt(marked.size() + 1))) {
        if (!device.log.containsKey(change.id())) {
          device.receive(random.nextInt(3) == 0 ? Device.held(change) : change);
        }
      }
      var next = edits.next(device.document.value());
      byte[] plain = device.document.edit(edit -> RandomEdits.perform(next, edit)).plaintext();
      Change change =
          device.edit(
              edit -> {
                RandomEdits.perform(next, edit);
                SeenMark.add(edit);
              });
      marked.add(change);
      unmarked.add(Change.of(change.id(), change.author(), change.dependencies(), plain));
    }
    Document admitted = Device.replay(marked);
    assertThat(Device.json(admitted)).isEqualTo(Device.json(Device.replay(unmarked)));

    Collections.shuffle(marked, random);
    Document early = Device.replay(marked.subList(0, 30));
    Document reloaded = Device.reload(early);
    marked.forEach(reloaded::apply);
    assertThat(reloaded.snapshot().root()).isEqualTo(admitted.snapshot().root());
  }
}
