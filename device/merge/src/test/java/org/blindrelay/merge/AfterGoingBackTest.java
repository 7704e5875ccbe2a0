package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.edit.Rollback;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Two devices go back at once, and work goes on. The seed decides the order of their changes. */
class AfterGoingBackTest {
  private static final String NOTE = "Hull sound. Rudder bent";

  private final List<Device> devices =
      Device.sharing(3, "{'jobs':['paint','weld'],'n':'" + NOTE + "'}");
  private final Device ada = devices.get(0);
  private final Device bo = devices.get(1);
  private final Device cy = devices.get(2);
  private final Rollback back = ada.wayBack();

  static IntStream seeds() {
    return IntStream.range(0, 30 * Integer.getInteger("merge.seeds", 1));
  }

  static Stream<Arguments> seedsOnBothReleases() {
    return seeds().boxed().flatMap(seed -> Stream.of(arguments(seed, 0), arguments(seed, 3)));
  }

  @ParameterizedTest
  @MethodSource("seedsOnBothReleases")
  void aChosenTextStaysSettled(int seed, int upgraded) {
    Device.upgradeOnly(upgraded, devices);
    doubleTheSentence(seed);
    Conflict conflict = ada.conflicts().get(0);
    ada.resolve(conflict, seed % conflict.values().size());
    Device.syncAll(devices);

    assertThat(cy.conflicts()).isEmpty();
    assertThatAnUnrelatedUndoChangesNothing();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soDoesOneThatWasMendedByHand(int seed) {
    Device.upgradeOnly(0, devices); // Only their going back doubles a text.
    doubleTheSentence(seed);
    ada.edit(edit -> edit.splice("/n", 12 + seed % 12, 11, ""));
    Device.syncAll(devices);

    assertThat(cy.conflicts()).isEmpty();
    assertThatAnUnrelatedUndoChangesNothing();
  }

  @ParameterizedTest
  @MethodSource("seedsOnBothReleases")
  void erasingElsewhereLeavesTheConflict(int seed, int upgraded) {
    Device.upgradeOnly(upgraded, devices);
    ada.edit(edit -> edit.splice("/n", 0, 12, ""));
    goBackInTurn(seed);
    bo.edit(edit -> edit.splice("/n", 5, 0, "not "));
    Device.syncAll(devices);
    ada.edit(edit -> edit.splice("/n", ada.string("/n").length() - 5, 5, ""));
    Device.syncAll(devices);

    assertThat(cy.conflicts()).hasSize(1);
    assertThatAnUnrelatedUndoChangesNothing();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anOverwrittenItemStays(int seed) {
    ada.edit(edit -> edit.splice("/jobs/0", 5, 0, " hull"));
    ada.edit(edit -> edit.remove("/jobs/1"));
    part(seed);
    cy.commit(null, cy.confirm(back));
    bo.undo(bo.commit(null, bo.confirm(back)));
    Device.syncAll(devices);
    bo.edit(edit -> edit.set("/jobs/0", "scrape"));
    Device.syncAll(devices);

    assertThatAnUnrelatedUndoChangesNothing();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void removingOneOfTwoLikeItemsLeavesOne(int seed) {
    showTheJobTwice(seed);
    if (seed % 3 == 2) {
      cy.commit(null, cy.confirm(back));
    } else {
      cy.edit(edit -> edit.remove("/jobs/" + (1 + seed % 3)));
    }
    Device.syncAll(devices);

    assertThat(cy.json()).contains("['paint','weld']");
    assertThatAnUnrelatedUndoChangesNothing();
    cy.edit(edit -> edit.remove("/jobs/1"));
    assertThatAnUnrelatedUndoChangesNothing();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void removingBothLeavesNone(int seed) {
    showTheJobTwice(seed);
    cy.edit(edit -> edit.remove("/jobs/" + (1 + seed % 3 % 2)));
    cy.edit(edit -> edit.remove("/jobs/1"));
    Device.syncAll(devices);

    assertThat(cy.json()).contains("['paint']");
    assertThatAnUnrelatedUndoChangesNothing();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void keepingBothCopiesOfARowKeepsTheEditOfEither(int seed) {
    String rest = seed % 2 == 0 ? "'frame':'F1'" : "'readings':[{'id':1,'mm':11}]";
    ada.put("{'l':[{'tank':'T1'," + rest + "}]}");
    Rollback toRow = ada.wayBack();
    ada.edit(edit -> edit.remove("/l/0"));
    part(seed);
    ada.commit(null, ada.confirm(toRow));
    bo.commit(null, bo.confirm(toRow));
    Device.syncAll(devices);
    cy.edit(edit -> edit.set("/l/" + seed % 3 % 2 + "/tank", "T1 aft"));
    // The conflict of the other copy if it has one, and else that of the list.
    cy.resolve(
        cy.conflicts().stream()
            .filter(each -> !each.pointer().equals("/l/" + seed % 3 % 2))
            .max(Comparator.comparing(Conflict::pointer))
            .orElseThrow(),
        0);
    Device.syncAll(devices);

    assertThat(cy.json()).contains("T1 aft");
    assertThatAnUnrelatedUndoChangesNothing();
  }

  private void showTheJobTwice(int seed) {
    ada.edit(edit -> edit.remove("/jobs/1"));
    part(seed);
    bo.commit(null, bo.confirm(back));
    ada.commit(null, ada.confirm(back));
    ada.edit(edit -> edit.remove("/jobs/1"));
    ada.commit(null, ada.confirm(back));
    Device.syncAll(devices);
    assertThat(cy.json()).contains("['paint','weld','weld']");
  }

  private void doubleTheSentence(int seed) {
    ada.edit(edit -> edit.splice("/n", 12, 11, ""));
    goBackInTurn(seed);
    bo.edit(edit -> edit.splice("/n", NOTE.length(), 0, " to port"));
    Device.syncAll(devices);
  }

  /** Bo's copy is the later, so that his typing keeps it from counting as Ada's. */
  private void goBackInTurn(int seed) {
    part(seed);
    IntStream.range(0, 3).forEach(lead -> bo.edit(edit -> edit.set("/lead", lead)));
    ada.commit(null, ada.confirm(back));
    bo.commit(null, bo.confirm(back));
  }

  private void part(int seed) {
    Device.syncAll(devices);
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    for (Device device : devices) {
      for (int lead = random.nextInt(3); lead > 0; lead--) {
        device.edit(edit -> edit.set("/count" + devices.indexOf(device), random.nextInt()));
      }
    }
  }

  private void assertThatAnUnrelatedUndoChangesNothing() {
    String before = view();
    Hash slip = cy.commit(null, edit -> edit.set("/hours", 1));
    cy.undo(slip);
    assertThat(view()).isEqualTo(before);
  }

  private String view() {
    return cy.json() + Device.offers(cy.conflicts());
  }
}
