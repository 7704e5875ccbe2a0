package org.blindrelay.fleet.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.fleet.Workloads;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Mutations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
  @Test
  void everyCommittedWorkloadIsValid() throws IOException {
    try (Stream<Path> files = Files.walk(Workloads.DIRECTORY)) {
      List<Path> workloads = files.filter(file -> file.toString().endsWith(".json")).toList();
      assertThat(workloads).hasSizeGreaterThanOrEqualTo(5);
      workloads.forEach(file -> assertThat(new Fleet(Workload.read(file)).devices()).isPositive());
    }
  }

  @Test
  void omittedKeysTakeTheirDefaults() {
    Workload workload = Workload.parse("{\"seed\": 7}");
    assertThat(workload.seed()).isEqualTo(7);
    assertThat(workload.population().spaces()).isEqualTo(7000);
    assertThat(workload.link()).isNull();
    assertThat(workload.faults()).isEmpty();
  }

  @Test
  void overridesChangeOnlyTheSeedAndTheFaults() {
    Workload workload = Workload.read(Workloads.SMOKE);
    assertThat(workload.overridden(null, false)).isEqualTo(workload);
    assertThat(workload.overridden(9L, false).seed()).isEqualTo(9);
    assertThat(workload.overridden(null, true).faults()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'sed': 1                                          | unknown key "sed"
          'live': {'devices': 1, 'interval_s': 1, 'x': 1}   | unknown key "live.x"
          'live': {'devices': 1}                            | lacks "interval_s"
          'live': null                                      | "live" must be an object
          'live': {'devices': 9, 'interval_s': 1}           | "live.devices" must be a whole number from 0 to 8
          'board': {'writers': 5, 'interval_s': 1}          | "board.writers" must be a whole number from 1 to 4
          'desks': 3, 'idle_followers': 2                   | "idle_followers" must be a whole number from 0 to 1
          'servers': 2                                      | "servers" must be a whole number from 3
          'servers': '3'                                    | "servers" must be a whole number
          'servers': 3.5                                    | "servers" must be a whole number
          'devices': 26                                     | "devices" must be a multiple of crew_size
          'returning_devices': 28                           | "returning_devices" must be
          'returning_devices': 0                            | "new_devices" must be 0 when no ship returns
          'shared_follows': 4                               | "shared_follows" must be
          'space_skew': 60                                  | small enough to draw 2 distinct
          'documents': 8                                    | "documents" must be a whole number from 9
          'history_changes': 89                             | "history_changes" must be a whole number from 90
          'long_docs': {'count': 7, 'changes': 1}           | "long_docs.count" must be
          'value_bytes': [0, 4]                             | "value_bytes[0]" must be
          'value_bytes': [5, 4]                             | "value_bytes[1]" must be
          'value_bytes': [5]                                | must be a range
          'shared_edit_share': 1.5                          | must be a number from 0 to 1
          'lost_per_ship': 5                                | "lost_per_ship" must be
          'deadline_s': 0                                   | "deadline_s" must be above 0
          'arrival': {'window_s': 1, 'curve': [1], 'crew_spread_s': 2} | "arrival.crew_spread_s" must be
          'arrival': {'window_s': 1, 'curve': [0], 'crew_spread_s': 0} | "arrival.curve" must be
          'edit_mix': {'field': 0, 'text': 0, 'list': 0, 'counter': 0, 'create': 1, 'photo': 0} | which the history needs
          'link': {'up_mbit': 1, 'down_mbit': 1, 'rtt_ms': 1, 'per': 'fleet'}                   | "link.per" must be
          'faults': [{'at_s': 1, 'kind': 'burn', 'server': 0, 'for_s': 1}]                      | "faults[0].kind" must be
          'faults': [{'at_s': 1, 'kind': 'kill', 'server': 3, 'for_s': 1}]                      | "faults[0].server" must be
          'faults': [{'at_s': 1, 'kind': 'kill', 'server': 0, 'for_s': 5}, {'at_s': 2, 'kind': 'pause', 'server': 0, 'for_s': 1}] | not already in
          """)
  void badValuesAreNamed(String members, String message) {
    assertThatThrownBy(() -> Workloads.smokeWith(members))
        .isInstanceOf(BlindrelayException.class)
        .hasMessageContaining(message);
  }

  @Test
  void malformedJsonAndMissingFilesAreRefused() {
    assertThatThrownBy(() -> Workload.parse("{\"seed\": "))
        .hasMessageContaining("invalid workload");
    assertThatThrownBy(() -> Workload.parse("[]")).hasMessageContaining("invalid workload");
    assertThatThrownBy(() -> Workload.read(Path.of("absent.json"))).hasMessageContaining("absent");
  }

  @Test
  void aMutatedWorkloadIsReadOrClearlyRefused() {
    for (String name : List.of("smoke.json", "port-call.json")) {
      Mutations.fuzz(Workload.text(Workloads.DIRECTORY.resolve(name)), 1500, Workload::parse);
    }
  }
}
