package org.blindrelay.fleet.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.blindrelay.fleet.Workloads;
import org.blindrelay.fleet.rig.Timed.Arrival;
import org.blindrelay.fleet.rig.guest.TabletMain.Synced;
import org.blindrelay.fleet.rig.wire.Counts;
import org.blindrelay.fleet.workload.Workload;
import org.junit.jupiter.api.Test;

/** The parts that need no namespaces. The command's tests run the whole. */
class RigTest {
  private static final long SECOND = 1_000_000_000;
  private static final Survey.Distinct NOTHING = new Survey.Distinct(0, 0);

  @Test
  void theLastShipIsTimedAfterAllOthers() {
    Trial trial = trial(variant -> variant.crew(10), 3);
    assertThat(trial.timed()).containsExactly(17, 18, 19);
    assertThat(trial.forerunners()).containsExactly(9, 10, 11, 12, 13, 14, 15, 16);
    assertThat(trial.inPort()).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8);
    assertThatThrownBy(() -> trial(variant -> {}, 9)).hasMessage("the crew has only 8");
    assertThatThrownBy(() -> trial(variant -> variant.set("link", "null"), 1))
        .hasMessageContaining("give --link");
  }

  @Test
  void aHistoryServesEveryLinkAndArrivalButNoOtherBacklog() {
    String history = trial(variant -> {}, 8).history();
    assertThat(trial(variant -> variant.link(1, 2, 700), 8).history()).isEqualTo(history);
    assertThat(trial(variant -> variant.set("ship_lan_mbit", "5"), 8).history()).isEqualTo(history);
    assertThat(trial(variant -> variant.spread(60), 8).history()).isEqualTo(history);
    assertThat(trial(variant -> variant.set("backlog_changes", "[5, 50]"), 8).history())
        .isNotEqualTo(history);
  }

  @Test
  void aTabletOwesWhatWasAshoreAndWhatEarlierShipmatesBrought() {
    Holdings ashore = holdings(Map.of(9, 5), Map.of(9, 1));
    Map<Integer, Holdings> brought =
        Map.of(0, holdings(Map.of(0, 4), Map.of()), 1, holdings(Map.of(1, 3), Map.of()));
    Survey survey = new Survey(ashore, brought, Map.of(), NOTHING, NOTHING);
    List<Synced> crew = List.of(synced(0, 1), synced(1, 2));
    Holdings first = holdings(Map.of(9, 5, 0, 4), Map.of(9, 1));
    Holdings lacking = holdings(Map.of(9, 5, 0, 2, 1, 3), Map.of());

    assertThat(Audit.lacks(survey, crew.get(0), crew, first, List.of(0))).isEmpty();
    assertThat(Audit.lacks(survey, crew.get(1), crew, lacking, List.of(0)))
        .containsExactly("1 photos of device 9 in space 0", "2 changes of device 0 in space 0");
  }

  @Test
  void waitsRunFromEachArrivalAndAnIdleLinkDoesNotCount() {
    // Tablet n arrives at second 100 n, and waits n + 1 seconds.
    List<Arrival> arrivals =
        IntStream.range(0, 10)
            .mapToObj(n -> new Arrival(100L * n * SECOND, synced(n, 101L * n + 1)))
            .toList();
    Timed timed =
        Timed.of(arrivals, at -> new Counts(at, 11_000_000, 0, 0, 0, 1, 0, 0), null, 0, 0, 0);
    Survey.Distinct bytes = new Survey.Distinct(7_000_000, 9_000_000);
    Survey survey = new Survey(holdings(Map.of(), Map.of()), Map.of(), Map.of(), bytes, bytes);

    Outcome outcome =
        Outcome.of(
            new Build("", ""), new Workload.Link(8, 16, 600, true), survey, timed, List.of());

    assertThat(outcome.upToDate().line())
        .isEqualTo("half 5.00 s, 90% 9.00 s, last 10.00 s; floor 10.00 s, goal 18.60 s: met");
    assertThat(outcome.up().busy()).isEqualTo(0.2);
  }

  private static Trial trial(Consumer<Variant> change, int tablets) {
    Variant variant = new Variant(Workloads.DIRECTORY.resolve("crews/crew-8.json"));
    change.accept(variant);
    return new Trial(variant.json(), tablets, 0, null, "", false, false, false, null);
  }

  private static Holdings holdings(Map<Integer, Integer> changes, Map<Integer, Integer> photos) {
    return new Holdings(Map.of(0, changes), Map.of(0, photos));
  }

  private static Synced synced(int tablet, long second) {
    long at = second * SECOND;
    return new Synced(tablet, false, at, at, at, Map.of(), List.of());
  }
}
