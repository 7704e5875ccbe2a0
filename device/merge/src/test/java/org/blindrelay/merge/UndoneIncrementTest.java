package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class UndoneIncrementTest extends TwoDevices {
  // count-1
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'op':'add','path':'/n','value':5} | 5",
        "{'op':'add','path':'/n','value':20} | 20",
        "{'op':'increment','path':'/n','by':4} | 9"
      })
  void theAmountComesOffNoFigureThatAShipmateWrote(String shipmates, int count) {
    start("{'n':5}");
    var added = a.patch("{'op':'increment','path':'/n','by':3}");
    merged();
    a.undo(added);
    b.patch(shipmates);
    assertCounts(count);
  }

  // ledger-5, weave-3
  @ParameterizedTest
  @CsvSource({"0, 0, true", "1, 1, false", "3, 2, false"})
  void undosApartEachTakeBackTheirOwn(int keptByA, int keptByB, boolean meetFirst) {
    start("{'n':5}");
    add(a, keptByA);
    add(b, keptByB);
    Hash one = add(a, 1);
    Hash other = add(b, 1);
    if (meetFirst) {
      merged();
    }
    a.undo(one);
    b.undo(other);
    assertCounts(5 + keptByA + keptByB);
  }

  // stamp-2
  @Test
  void anUndoInANumberThatAnUndoWroteAgainLeavesAShipmatesFigureWhole() {
    start("{'n':500}");
    Hash increment = add(a, 4);
    merged();
    a.undo(a.patch("{'op':'add','path':'/n','value':1}"));
    a.undo(increment);
    b.patch("{'op':'add','path':'/n','value':5000}");
    merged();
    assertThat(Device.offers(a.conflicts())).containsOnly("/n 500", "/n 5000");
  }

  static IntStream seeds() {
    return IntStream.range(0, 200);
  }

  /** The count is the figure written, plus each increment that stands and that no write saw. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aCountIsAsIfUndoneIncrementsHadNeverBeenMade(int seed) {
    Random random = new Random(seed);
    List<Device> crew = Device.sharing(3, "{'n':0}");
    Map<Hash, Integer> amounts = new LinkedHashMap<>();
    Map<Hash, List<Hash>> flips = new HashMap<>();
    Map<Hash, Set<Hash>> resets = new HashMap<>();
    for (int step = 0; step < 30; step++) {
      Device one = crew.get(random.nextInt(3));
      Predicate<Hash> isReset =
          increment ->
              resets.entrySet().stream()
                  .anyMatch(
                      reset ->
                          one.log.containsKey(reset.getKey())
                              && reset.getValue().contains(increment));
      List<Hash> own =
          amounts.keySet().stream()
              .filter(id -> one.log.containsKey(id) && one.log.get(id).author().equals(one.key))
              .toList();
      int choice = random.nextInt(12);
      if (choice < 4) {
        one.pull(crew.get(random.nextInt(3)));
      } else if (choice < 5) {
        one.takeSnapshot();
      } else if (choice < 6) {
        resets.put(one.commit(null, edit -> edit.set("/n", 0)), Set.copyOf(one.log.keySet()));
      } else if (choice < 9 && !own.isEmpty()) {
        Hash increment = own.get(random.nextInt(own.size()));
        List<Hash> chain = flips.get(increment);
        Hash flip = one.undo(chain.get(chain.size() - 1));
        assertThat(flip == null).as("refused").isEqualTo(isReset.test(increment));
        if (flip != null) {
          chain.add(flip);
        }
      } else {
        Hash increment = add(one, 1 << step);
        amounts.put(increment, 1 << step);
        flips.put(increment, new ArrayList<>(List.of(increment)));
      }
      int count =
          amounts.keySet().stream()
              .filter(isReset.negate())
              .filter(id -> flips.get(id).stream().filter(one.log::containsKey).count() % 2 == 1)
              .mapToInt(amounts::get)
              .sum();
      assertThat(one.view()).isEqualTo("{'n':" + count + "} []");
    }
    Device.syncAll(crew);
    a = crew.get(1);
    b = crew.get(2);
    merged();
  }

  private static Hash add(Device device, int amount) {
    return device.commit(null, edit -> edit.increment("/n", amount));
  }

  private void assertCounts(int count) {
    assertThat(merged()).isEqualTo("{'n':" + count + "}");
    assertThat(a.conflicts()).isEmpty();
  }
}
