package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.UndoRefusedException.Reason;
import org.blindrelay.merge.edit.Document;
import org.junit.jupiter.api.Test;

/** Undo and redo among edits of every kind, at any depth. */
class RandomUndoTest {
  private static final String START =
      "{'a':[{'a':'Dry. Ok. Ok.'},{'a':[1,1]},'two',3],"
          + "'b':{'a':'Bow ok. Rudder sound.\\nAnchor worn.','b':5}}";

  /** Some changes that are undone as one, and the value before them. */
  private record Step(List<Hash> changes, String before) {}

  /** A device with its stacks. */
  private record User(Device device, Deque<Step> done, Deque<Step> undone, Random random) {
    User(Device device, Random random) {
      this(device, new ArrayDeque<>(), new ArrayDeque<>(), random);
    }

    void edit() {
      Step step = new Step(new ArrayList<>(), device.json());
      do {
        step.changes.add(device.commit(null, nextEdit()));
      } while (random.nextInt(4) == 0);
      done.push(step);
      undone.clear();
      if (random.nextInt(8) == 0) {
        device.takeSnapshot();
      }
    }

    private Consumer<Transaction> nextEdit() {
      if (random.nextInt(6) == 0) {
        List<Change> all = List.copyOf(device.log.values());
        return device.backTo(Device.replay(all.subList(0, 1 + random.nextInt(all.size()))), true);
      }
      RandomEdits edits = new RandomEdits(random);
      Consumer<Transaction> edit =
          made -> RandomEdits.perform(edits.next(made.get("").orElseThrow()), made);
      return random.nextBoolean() ? edit : edit.andThen(edit);
    }

    /** Returns the step that it tried to take back, or null if there was none. */
    Step takeBack(boolean redoes) {
      Step step = (redoes ? undone : done).poll();
      String before = device.json();
      Hash undo = step == null ? null : device.undo(step.changes);
      if (undo != null) {
        (redoes ? done : undone).push(new Step(List.of(undo), before));
      }
      return step;
    }
  }

  @Test
  void aloneEveryUndoAndRedoGivesTheEarlierValueWithNoConflict() {
    Seeds.forEach(
        400,
        random -> {
          User user = new User(Device.sharing(1, START).get(0), random);
          for (int i = 0; i < 30; i++) {
            if (i < 20 && random.nextBoolean()) {
              user.edit();
              continue;
            }
            Step step = user.takeBack(random.nextInt(3) == 0);
            if (step != null) {
              assertThat(user.device.json()).isEqualTo(step.before);
              assertThat(user.device.conflicts()).as(user.device::view).isEmpty();
            }
          }
        });
  }

  @Test
  void afterOthersWorkAFreshEditIsUndoneAndRedoneUnlessAConflictStopsThat() {
    Seeds.forEach(
        200,
        IntStream.of(3358),
        random -> {
          User user = mix(random).get(0);
          boolean hadConflicts = !user.device.conflicts().isEmpty();
          user.edit();
          hadConflicts |= !user.device.conflicts().isEmpty();
          String after = user.device.json();
          Step step = user.takeBack(false);
          if (hadConflicts && user.device.refusal != null) {
            assertThat(user.device.refusal).isNotEqualTo(Reason.CHANGED);
          } else {
            assertThat(user.device.json()).as("%s", user.device.refusal).isEqualTo(step.before);
            user.takeBack(true);
          }
          assertThat(user.device.json()).as("%s", user.device.refusal).isEqualTo(after);
        });
  }

  @Test
  void conflictsAreTheSameInAnyOrderAndThroughASnapshot() {
    Seeds.forEach(
        200,
        random -> {
          Device device = mix(random).get(0).device;
          List<Change> changes = new ArrayList<>(device.log.values());
          Collections.shuffle(changes, random);
          Document other =
              Device.reload(Device.replay(changes.subList(0, changes.size() * 9 / 10)));
          changes.forEach(other::apply);
          assertThat(other.snapshot().root()).isEqualTo(device.document.snapshot().root());
          assertThat(other.conflicts(changes::forEach)).isEqualTo(device.conflicts());
          assertThat(Device.reload(other).conflicts(changes::forEach))
              .isEqualTo(device.conflicts());
        });
  }

  /** Three users edit, undo, redo, choose and sync at random, and then all meet. */
  private static List<User> mix(Random random) {
    List<Device> devices = Device.sharing(3, START);
    List<User> users = devices.stream().map(device -> new User(device, random)).toList();
    for (int step = 0; step < 40; step++) {
      User user = users.get(random.nextInt(3));
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> user.device.pull(devices.get(random.nextInt(3)));
        case 3, 4, 5 -> user.takeBack(random.nextInt(3) == 0);
        case 6, 7 -> {
          for (Conflict conflict : user.device.conflicts().stream().limit(1).toList()) {
            user.device.resolve(conflict, random.nextInt(conflict.values().size()));
          }
        }
        default -> user.edit();
      }
    }
    Device.syncAll(devices);
    return users;
  }
}
