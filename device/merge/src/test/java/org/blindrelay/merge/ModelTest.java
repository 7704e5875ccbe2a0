package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;

class ModelTest {
  @Test
  void everyReplicaAgreesWithTheModelAtEveryStep() {
    Seeds.forEach(150, random -> run(random, "{}"));
  }

  @Test
  void crowdedTextAndListsAreOrderedAsFugueTreesOrderThem() {
    Seeds.forEach(100, random -> run(random, "{'a':'','b':[],'c':'seed'}"));
  }

  private static void run(Random random, String start) {
    List<Device> devices = List.of(new Device("a"), new Device("b"), new Device("c"));
    List<Model> models = List.of(new Model(), new Model(), new Model());
    Map<Hash, Integer> depths = new HashMap<>();
    Json.parseObject(Device.quoted(start))
        .asMap()
        .forEach(
            (key, value) ->
                perform(
                    new RandomEdits.Set("/" + key, value), devices.get(0), models.get(0), depths));
    RandomEdits edits = new RandomEdits(random);
    for (int step = -2; step < 70; step++) {
      int who = step < 0 ? -step : random.nextInt(3);
      Device device = devices.get(who);
      if (step < 0 || random.nextInt(4) == 0) {
        int from = step < 0 ? 0 : random.nextInt(3);
        device.pull(devices.get(from));
        models.get(who).facts.addAll(models.get(from).facts);
      } else {
        perform(edits.next(device.document.value()), device, models.get(who), depths);
      }
      assertThat(Json.print(device.document.value()))
          .isEqualTo(Json.print(models.get(who).value()));
    }
  }

  private static void perform(
      RandomEdits.Edit edit, Device device, Model model, Map<Hash, Integer> depths) {
    Change change = device.edit(transaction -> RandomEdits.perform(edit, transaction));
    int depth = change.dependencies().stream().mapToInt(depths::get).max().orElse(-1) + 1;
    depths.put(change.id(), depth);
    model.perform(edit, change.id(), depth);
  }
}
