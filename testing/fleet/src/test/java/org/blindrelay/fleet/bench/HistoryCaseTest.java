package org.blindrelay.fleet.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.blindrelay.fleet.bench.HistoryCase.Job;
import org.junit.jupiter.api.Test;

class HistoryCaseTest {
  private static final HistoryMaker.Size SIZE = new HistoryMaker.Size(1000, 50);
  private static final Path TRACES = Path.of(System.getProperty("blindrelay.root"), "traces");

  @Test
  void everyJobGivesTheRightValueAndNoticesAWrongOne() {
    Trace trace = Trace.read(TRACES.resolve("automerge-paper.json.gz"));
    for (HistoryCase made : List.of(HistoryMaker.fields(SIZE), HistoryMaker.text(SIZE, trace))) {
      HistoryCase good = HistoryCase.decode(made.encode());
      HistoryCase bad =
          new HistoryCase(
              good.space(),
              good.key(),
              good.history(),
              good.late(),
              good.snapshot(),
              good.parts(),
              "{}",
              "{}");
      for (Job job : Job.values()) {
        assertThat(good.time(job)).isPositive();
        assertThatThrownBy(() -> bad.time(job)).hasMessageContaining("wrong value");
      }
    }
  }

  @Test
  void aFileThatIsNoSequentialTraceIsRefused() {
    assertThatThrownBy(() -> Trace.read(TRACES.resolve("README.md")))
        .hasMessageContaining("as a trace");
    Trace concurrent = Trace.read(TRACES.resolve("friendsforever.json.gz"));
    assertThatThrownBy(() -> HistoryMaker.text(SIZE, concurrent))
        .hasMessageContaining("sequential");
  }
}
