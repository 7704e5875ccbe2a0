package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.edit.Resolution;
import org.junit.jupiter.api.Test;

class ConvergenceTest {
  @Test
  void everyDeliveryOrderWithDuplicatesGivesTheSameState() {
    Seeds.forEach(100, random -> checkOrders(RandomHistory.honest(random), random, false));
  }

  @Test
  void hostileAndHeldChangesHaveTheSameEffectInEveryOrder() {
    Seeds.forEach(200, random -> checkOrders(RandomHistory.hostile(random), random, false));
  }

  @Test
  void snapshotsOnTheWayMakeNoDifference() {
    Seeds.forEach(200, random -> checkOrders(RandomHistory.hostile(random), random, true));
  }

  @Test
  void norDoesOneFromBeforeTheFirstForkWithAnErasureOfHeldTyping() {
    List<Device> pair = Device.sharing(2, "{'t':'Crack 120 mm'}");
    Device device = pair.get(0);
    Change erasure = device.edit(edit -> edit.splice("/t", 8, 1, ""));
    pair.get(1).receive(erasure);
    Change typing = device.edit(edit -> edit.splice("/t", 0, 0, "No "));
    device.edit(edit -> edit.splice("/t", 0, 2, ""));
    List<Change> changes = new ArrayList<>(device.log.values());
    changes.replaceAll(change -> change.equals(typing) ? Device.held(change) : change);
    Document loaded = Device.reload(Device.replay(changes));

    Change fork = pair.get(1).edit(edit -> edit.set("/mm", 12));
    loaded.apply(fork);
    changes.add(fork);
    Document replayed = Device.replay(changes);
    assertThat(loaded.conflicts(changes::forEach)).isEqualTo(replayed.conflicts(changes::forEach));
    assertThat(loaded.snapshot().root()).isEqualTo(replayed.snapshot().root());
  }

  @Test
  void anEditThatThrowsLeavesNoTrace() {
    Seeds.forEach(
        80,
        random -> {
          Document document = Device.replay(RandomHistory.hostile(random));
          byte[] before = document.snapshot().root();
          RandomEdits edits = new RandomEdits(random);
          assertThatThrownBy(
                  () ->
                      document.edit(
                          edit -> {
                            for (int i = 0; i < 20; i++) {
                              RandomEdits.perform(edits.next(edit.get("").orElseThrow()), edit);
                            }
                            throw new ArithmeticException();
                          }))
              .isInstanceOf(ArithmeticException.class);
          assertThat(document.snapshot().root()).isEqualTo(before);
        });
  }

  @Test
  void putMakesAnyStateEqualToItsArgumentAndThenHasNothingToWrite() {
    Seeds.forEach(
        100,
        random -> {
          Device device = new Device("writer");
          RandomHistory.honest(random).forEach(device::receive);
          Document scratch = Device.reload(device.document);
          RandomEdits edits = new RandomEdits(random);
          List<JsonObject> wanted = new ArrayList<>();
          scratch.edit(
              edit -> {
                for (int i = 0; i < 12; i++) {
                  RandomEdits.perform(edits.next(edit.get("").orElseThrow()), edit);
                }
                wanted.add(edit.get("").orElseThrow().getAsJsonObject());
              });
          device.edit(edit -> edit.put(wanted.get(0)));
          assertThat(Json.print(device.document.value())).isEqualTo(Json.print(wanted.get(0)));
          assertThat(device.document.edit(edit -> edit.put(wanted.get(0))).isEmpty()).isTrue();
        });
  }

  @Test
  void anyChoiceSettlesItsConflictAndGivesTheChosenValue() {
    Seeds.forEach(
        150,
        IntStream.of(1495),
        random -> {
          Device device = new Device("settler");
          (random.nextBoolean() ? RandomHistory.honest(random) : RandomHistory.hostile(random))
              .forEach(device::receive);
          for (int round = 0; round < 50 && !device.conflicts().isEmpty(); round++) {
            Conflict conflict = device.conflicts().get(random.nextInt(device.conflicts().size()));
            int choice = random.nextInt(conflict.values().size());
            Conflict.Value chosen = conflict.values().get(choice);
            device.commit(
                null, new Resolution(conflict.id(), choice, device.log.values()::forEach));
            assertThat(device.conflicts()).extracting(Conflict::id).doesNotContain(conflict.id());
            if (!chosen.removed() && conflict.kind() != Conflict.Kind.ATTACHMENT) {
              String pointer = conflict.pointer().replaceAll("-$", "" + conflict.index());
              assertThat(device.document.get(pointer).map(Json::print))
                  .contains(Json.print(chosen.value()));
            }
          }
          assertThat(device.conflicts()).isEmpty();
        });
  }

  private static void checkOrders(List<Change> changes, Random random, boolean reload) {
    Document expected = Device.replay(changes);
    for (int order = 0; order < 3; order++) {
      List<Change> delivery = new ArrayList<>(changes);
      delivery.addAll(changes.subList(0, random.nextInt(changes.size())));
      Collections.shuffle(delivery, random);
      Document document = new Document();
      for (Change change : delivery) {
        document.apply(change);
        if (random.nextInt(20) == 0) {
          document.conflicts(delivery::forEach);
        }
        if (reload && random.nextInt(10) == 0) {
          List<Change> waiting = document.waiting();
          document = Device.reload(document);
          waiting.forEach(document::apply);
        }
      }
      assertThat(document.hasWaiting()).isFalse();
      assertThat(Device.json(document)).isEqualTo(Device.json(expected));
      assertThat(document.conflicts(delivery::forEach))
          .isEqualTo(expected.conflicts(changes::forEach));
      assertThat(document.snapshot().root()).isEqualTo(expected.snapshot().root());
    }
  }
}
