package org.blindrelay.fleet.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.blindrelay.fleet.Workloads;
import org.blindrelay.fleet.workload.Fleet.Role;
import org.junit.jupiter.api.Test;

/** The literal values come from a separate Python program that follows workloads/README.md. */
class DrawsTest {
  private final Workload smoke = Workload.read(Workloads.SMOKE);
  private final Fleet fleet = new Fleet(smoke);

  @Test
  void theStreamIsSplitMix64() {
    Draws draws = new Draws(1234);
    SplittableRandom reference = new SplittableRandom(1234);
    for (int i = 0; i < 100; i++) {
      assertThat(draws.uniform()).isEqualTo(reference.nextDouble());
    }
  }

  @Test
  void skippingEqualsDrawing() {
    Draws drawn = new Draws(5);
    Draws skipped = new Draws(5);
    assertThat(drawn.characters(17)).matches("[A-Za-z0-9+/]{17}");
    skipped.skip(17);
    assertThat(skipped.uniform()).isEqualTo(drawn.uniform());
  }

  @Test
  void aRangeFollowsItsFormula() {
    Range range = new Range(4, 200);
    Draws draws = new Draws(1);
    Draws same = new Draws(1);
    assertThat(IntStream.range(0, 200_000))
        .allMatch(i -> range.draw(draws) == (int) (4 * StrictMath.pow(201 / 4.0, same.uniform())));
  }

  @Test
  void theSmokeFleetIsDrawnAsSpecified() {
    assertThat(fleet.follows(0)).containsExactly(0, 7, 6);
    assertThat(fleet.follows(23)).containsExactly(5, 8, 6);
    assertThat(fleet.arrivalSeconds(5)).isCloseTo(1.2189934803421159, within(1e-12));
    assertThat(fleet.arrivalSeconds(24)).isCloseTo(1.9084238029410732, within(1e-12));
    assertThat(fleet.shuffledCrew(0, smoke.draws("peers", 0))).containsExactly(2, 0, 3, 1);
    assertThat(smoke.voyage().backlogChanges().draw(smoke.draws("backlog", 3))).isEqualTo(151);
  }

  @Test
  void rolesFollowFromNumbers() {
    assertThat(IntStream.of(2, 3, 16, 19, 20, 24, 25).mapToObj(fleet::role))
        .containsExactly(
            Role.RETURNING, Role.LOST, Role.LIVE, Role.LIVE, Role.IDLE, Role.NEW, Role.WITNESS);
    assertThat(fleet.follows(24)).isEqualTo(fleet.follows(0));
    assertThat(fleet.follows(26)).isEqualTo(fleet.follows(4));
  }
}
