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
import org.blindrelay.merge.edit.Resolution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class UndoneIncrementTest extends TwoDevices {
  private static final String SLIP = "{'op':'add','path':'/n','value':99}";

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

  // stamp-1
  @ParameterizedTest
  @CsvSource({"true, true, 0", "true, false, 1", "false, true, 1", "false, false, 0"})
  void anUndoThatCrossesAnUndoneSlipIsOffered(boolean removes, boolean meetFirst, int choice) {
    start("{'n':500}");
    Hash increment = add(b, 5);
    merged();
    b.undo(increment);
    var slip = a.patch(removes ? "{'op':'remove','path':'/n'}" : SLIP);
    if (meetFirst) {
      merged();
    }
    a.undo(slip);
    merged();
    assertThat(Device.offers(a.conflicts())).containsOnly("/n 505", "/n 500");
    a.commit(null, new Resolution(a.conflicts().get(0).id(), choice, a.log.values()::forEach));
    assertCounts(choice == 0 ? 505 : 500);
  }

  // stamp-1
  @ParameterizedTest
  @MethodSource("seeds")
  void besideUndoneSlipsTheTrueCountShowsOrIsOffered(int seed) {
    Random random = new Random(seed);
    start("{'n':500}");
    int count = 500;
    Map<Device, Hash> increments = Map.of(a, add(a, 1), b, add(b, 1));
    merged();
    for (Device one : List.of(a, b)) {
      if (random.nextBoolean()) {
        one.undo(one.patch(SLIP));
      }
      Hash last = increments.get(one);
      int flips = random.nextInt(4);
      for (int flip = 0; flip < flips; flip++) {
        last = one.undo(last);
      }
      count += 1 - flips % 2;
      if (random.nextBoolean()) {
        add(one, 10);
        count += 10;
      }
    }
    if (!merged().equals("{'n':" + count + "}")) {
      assertThat(Device.offers(a.conflicts())).contains("/n " + count);
    }
  }

  // fid-2, fid-3
  @ParameterizedTest
  @CsvSource({"0", "2"})
  void inARestoredRowTheOfferIncludesTheFigureThatItCameBackWith(int kept) {
    start("{'rows':[{'n':500}]}");
    b.undo(b.commit(null, edit -> edit.remove("/rows/0")));
    if (kept > 0) {
      b.commit(null, edit -> edit.increment("/rows/0/n", kept));
    }
    Hash increment = b.commit(null, edit -> edit.increment("/rows/0/n", 5));
    merged();
    b.undo(increment);
    a.undo(a.commit(null, edit -> edit.set("/rows/0/n", 99)));
    merged();
    assertThat(Device.offers(a.conflicts()))
        .containsOnly("/rows/0/n " + (505 + kept), "/rows/0/n " + (500 + kept));
  }

  @ParameterizedTest
  @CsvSource({"4", "7"})
  void twoUndoneSlipsLoseNeitherIncrement(int shipmates) {
    start("{'n':500}");
    add(a, 4);
    add(b, shipmates);
    a.undo(a.patch(SLIP));
    b.undo(b.patch(SLIP));
    merged();
    assertThat(Device.offers(a.conflicts())).contains("/n " + (504 + shipmates));
  }

  @Test
  void incrementsWithoutTheirFigureAreNotOffered() {
    start("{'n':500}");
    b.patch("{'op':'remove','path':'/n'}");
    a.undo(a.patch(SLIP));
    add(a, 2);
    a.undo(add(a, 5));
    assertCounts(502);
  }

  // stamp-8
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void anUndoneIncrementLeavesTheNumberAsItWasWritten(boolean slips) {
    start("{'n':12.50}");
    Hash increment = add(a, 1);
    if (slips) {
      a.undo(a.patch(SLIP));
    }
    a.undo(increment);
    assertThat(merged()).isEqualTo("{'n':12.50}");
  }

  @Test
  void incrementsThatMerelyCancelReadAsInEarlierReleases() {
    start("{'n':12.50}");
    add(a, 1);
    add(a, -1);
    assertThat(merged()).isEqualTo("{'n':12.5}");
  }

  // fid-1
  @ParameterizedTest
  @MethodSource("seeds")
  void anUndoLeavesTheSpellingThatItsIncrementsFound(int seed) {
    Random random = new Random(seed);
    start("{'n':12.50}");
    for (int step = 0; step < 6; step++) {
      String before = a.json();
      List<Hash> edit = new ArrayList<>();
      for (int left = 1 + random.nextInt(3) / 2; left > 0; left--) {
        int[] amounts = random.ints(1 + random.nextInt(2), -1, 2).toArray();
        edit.add(
            a.commit(null, each -> IntStream.of(amounts).forEach(by -> each.increment("/n", by))));
      }
      if (random.nextBoolean() && a.undo(edit) != null) {
        assertThat(merged()).isEqualTo(before);
        a.takeSnapshot();
      }
    }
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
