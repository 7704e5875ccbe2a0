package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.merge.Device.offers;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Undo and redo among edits of every kind, at any depth. */
class ReversalTest {
  private static final String START = "{'a':[{'a':'one'},'two',3],'b':{'a':'text','b':5}}";
  private static final int MAX_BYTES = 100_000;

  private final List<Device> devices = Device.sharing(3, START);
  private final Map<Device, Deque<Hash>> done = new HashMap<>();
  private final Map<Device, Deque<Hash>> undone = new HashMap<>();
  private boolean lies;
  private boolean settles;
  private boolean goesBack;

  /** Whether devices go on editing and choosing in a crossed document, as they do at sea. */
  private boolean delaysCorrections;

  private boolean undoes = true;

  static IntStream seeds() {
    IntStream onceFailed =
        IntStream.of(
            150, 321, 463, 931, 1002, 1062, 1432, 1438, 2561, 3300, 3504, 3513, 3612, 3957, 5497,
            783, 2141, 9155, 10663);
    return IntStream.concat(
        IntStream.range(0, 150 * Integer.getInteger("merge.seeds", 1)), onceFailed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whenEveryoneHasUndoneEverythingTheStartIsBack(int seed) {
    Random random = new Random(seed);
    mix(random);
    while (done.values().stream().anyMatch(stack -> !stack.isEmpty())) {
      Device device = any(random);
      if (random.nextInt(3) == 0) {
        pull(device, any(random));
      } else {
        flip(device, done, undone);
      }
    }
    syncAll();
    assertThat(devices.get(0).json()).isEqualTo(START);
    assertThat(devices.get(0).conflicts()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void goingBackCanBeUndoneAndGivesOneStateInAnyOrder(int seed) {
    goesBack = true;
    whenEveryoneHasUndoneEverythingTheStartIsBack(seed);
    conflictsAreTheSameInAnyOrderAndThroughASnapshot(seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void editsAndChoicesInACrossedDocumentCanBeUndoneAndGiveOneState(int seed) {
    delaysCorrections = true;
    settles = true;
    whenEveryoneHasUndoneEverythingTheStartIsBack(seed);
    conflictsAreTheSameInAnyOrderAndThroughASnapshot(seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anEditAndItsUndoLeaveWhatWasThereAndARedoWhatItMade(int seed) {
    Random random = new Random(seed);
    mix(random);
    syncAll();
    Device device = any(random);
    String before = device.json();
    edit(device, random);
    String after = device.json();
    flip(device, done, undone);
    assertThat(device.json()).isEqualTo(before);
    flip(device, undone, done);
    assertThat(device.json()).isEqualTo(after);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void falseMarksStopNoUndoAndStartNoEndlessCorrections(int seed) {
    Random random = new Random(seed);
    lies = true;
    mix(random);
    syncAll();
    assertThat(devices.stream().map(Device::json).distinct()).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void undoingWhatSettledConflictsOffersAllTheirValuesAgain(int seed) {
    Random random = new Random(seed);
    undoes = false;
    settles = true;
    mix(random);
    syncAll();
    Device device = any(random);
    Deque<Set<String>> offers = new ArrayDeque<>();
    for (int left = 200; left > 0 && !device.conflicts().isEmpty(); left--) {
      offers.push(offers(device.conflicts()));
      settle(device, random);
    }
    assertThat(device.conflicts()).isEmpty();
    for (Set<String> offered : offers) {
      flip(device, done, undone);
      assertThat(offers(device.conflicts())).isEqualTo(offered);
    }
    offers.forEach(unused -> flip(device, undone, done));
    assertThat(device.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void conflictsAreTheSameInAnyOrderAndThroughASnapshot(int seed) {
    Random random = new Random(seed);
    settles = true;
    mix(random);
    Device office = new Device("office");
    devices.forEach(office::pull);
    for (Device device : List.of(any(random), office)) {
      List<Change> changes = new ArrayList<>(device.log.values());
      Collections.shuffle(changes, random);
      Document other = Device.reload(Device.replay(changes.subList(0, changes.size() * 9 / 10)));
      changes.forEach(other::apply);
      assertThat(other.snapshot().root()).isEqualTo(device.document.snapshot().root());
      assertThat(other.conflicts(changes::forEach)).isEqualTo(device.conflicts());
      assertThat(Device.reload(other).conflicts(changes::forEach)).isEqualTo(device.conflicts());
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void undosHideNothingThatTheOtherEditsAloneWouldOffer(int seed) {
    Random random = new Random(seed);
    settles = true;
    mix(random);
    mix(random);
    syncAll();
    Device device = any(random);
    Intended intended = Intended.withSteps(device.history(), Set.of(), operation -> true);
    List<Conflict> wanted =
        IntendedConflicts.in(intended).stream().map(ConflictFinder.Finding::conflict).toList();
    assertThat(offers(device.conflicts())).containsAll(offers(wanted));
  }

  private void settle(Device device, Random random) {
    List<Conflict> conflicts = device.conflicts();
    Conflict conflict = conflicts.get(random.nextInt(conflicts.size()));
    int choice = random.nextInt(conflict.values().size());
    Resolution resolution = new Resolution(conflict.id(), choice, device.log.values()::forEach);
    done.get(device).push(device.commit(null, resolution));
    undone.get(device).clear();
  }

  /** Claims that whatever the edit made are copies of any elements at all. */
  private static void markFalsely(Transaction edit, Random random) {
    List<Long> originals = new ArrayList<>();
    for (int left = random.nextInt(8); left > 0; left--) {
      long id = Ids.of(random.nextInt(edit.editor.node() + 1), random.nextInt(6));
      originals.add(random.nextInt(6) == 0 ? Ids.START : id);
    }
    UndoMark.write(edit.editor, 0, originals, List.of(), Set.of());
  }

  private void mix(Random random) {
    for (Device device : devices) {
      done.put(device, new ArrayDeque<>());
      undone.put(device, new ArrayDeque<>());
    }
    for (int step = 0; step < 40; step++) {
      Device device = any(random);
      switch (undoes ? random.nextInt(10) : 6 * random.nextInt(2)) {
        case 0, 1, 2 -> {
          if (delaysCorrections && random.nextInt(4) > 0) {
            device.pull(any(random));
          } else {
            pull(device, any(random));
          }
        }
        case 3, 4 -> flip(device, done, undone);
        case 5 -> flip(device, undone, done);
        default -> edit(device, random);
      }
    }
  }

  private Device any(Random random) {
    return devices.get(random.nextInt(devices.size()));
  }

  private void edit(Device device, Random random) {
    if (settles && !device.conflicts().isEmpty() && random.nextBoolean()) {
      settle(device, random);
      return;
    }
    if (goesBack && random.nextInt(3) == 0) {
      List<Change> past =
          List.copyOf(device.log.values()).subList(0, 1 + random.nextInt(device.log.size()));
      done.get(device).push(device.commit(null, new Rollback(Device.replay(past))));
      undone.get(device).clear();
      return;
    }
    RandomEdits edits = new RandomEdits(random);
    Consumer<Transaction> edit =
        transaction ->
            RandomEdits.perform(edits.next(transaction.get("").orElseThrow()), transaction);
    if (lies && random.nextInt(3) == 0) {
      device.commit(null, edit.andThen(transaction -> markFalsely(transaction, random)));
      return;
    }
    done.get(device).push(device.commit(null, random.nextBoolean() ? edit : edit.andThen(edit)));
    undone.get(device).clear();
  }

  private void flip(Device device, Map<Device, Deque<Hash>> from, Map<Device, Deque<Hash>> to) {
    if (!from.get(device).isEmpty()) {
      Reversal reversal = Reversal.of(device.history(), Set.of(from.get(device).pop()), MAX_BYTES);
      to.get(device).push(reversal.commit(device::commit));
    }
  }

  private void pull(Device device, Device from) {
    device.pull(from);
    device.correct();
  }

  private void syncAll() {
    for (int round = 0; round < 5; round++) {
      devices.forEach(device -> devices.forEach(other -> pull(device, other)));
      if (devices.stream().map(device -> device.log.keySet()).distinct().count() == 1) {
        return;
      }
    }
    throw new AssertionError("the devices go on writing");
  }
}
