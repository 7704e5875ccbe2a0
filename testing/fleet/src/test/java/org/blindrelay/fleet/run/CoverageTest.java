package org.blindrelay.fleet.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CoverageTest {
  private final Coverage servers = new Coverage(Share.ALL, Share.NONE);
  private final Coverage even = new Coverage(Share.NONE, Share.parse("0/2"));
  private final Coverage odd = new Coverage(Share.NONE, Share.parse("1/2"));

  @Test
  void sharesAreDealtInTurn() {
    assertThat(Share.parse("1/3").of(8)).containsExactly(1, 4, 7);
    assertThat(Share.NONE.of(8)).isEmpty();
    assertThatThrownBy(() -> Share.parse("3/3")).hasMessageContaining("counting from 0");
  }

  @Test
  void theSharesThatNobodyHasTakenAreNamed() {
    List<String> joined =
        Stream.of("0/7", "2/7", "6/7")
            .map(ships -> new Worker.Job(Share.ALL, Share.parse(ships), Path.of("."), null, false))
            .map(Worker.Job::name)
            .toList();
    assertThat(Absentees.describe(joined)).isEqualTo("--ships 1, 3-5 of 7");
  }

  @Test
  void everyShipNeedsExactlyOneWorker() {
    Coverage.check(List.of(servers, even, odd), 3, 6);
    assertThatThrownBy(() -> Coverage.check(List.of(servers, even), 3, 6))
        .hasMessageContaining("0 workers have ship 1");
    assertThatThrownBy(() -> Coverage.check(List.of(servers, even, odd, odd), 3, 6))
        .hasMessageContaining("2 workers have ship 1");
  }
}
