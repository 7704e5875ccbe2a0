package org.blindrelay.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.blindrelay.chaos.check.Promise;
import org.blindrelay.chaos.check.Verdict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ChaosTest {
  @Test
  void aRefusedLayoutLeavesItsDirectoryEmpty(@TempDir Path dir) {
    Chaos chaos = new Chaos(dir, System.out::println);
    assertThatThrownBy(() -> chaos.layOut(List.of("127.0.0.1:1", "127.0.0.1:2")))
        .hasMessageContaining("not 2");
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void promisesHoldUnderEachKindOfFault(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws IOException {
    Verdict verdict = new Chaos(dir, System.out::println).run(3, Faults.Kind.values().length, 1);

    assertThat(verdict.examples()).as("the record is in %s", dir).isEmpty();
    assertThat(verdict.faults()).hasSize(Faults.Kind.values().length);
    assertThat(verdict.checked())
        .containsKeys(Promise.P1, Promise.P2, Promise.P3, Promise.P4, Promise.CATCH_UP);
  }

  @Test
  void promisesHoldWhileAttachmentsGoColdAndBucketsFail(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    Verdict verdict = new Chaos(dir, System.out::println).withColdTier(true).run(3, 2, 1);

    assertThat(verdict.examples()).as("the record is in %s", dir).isEmpty();
    assertThat(verdict.checked()).containsKeys(Promise.P1, Promise.P4);
  }

  @Test
  void promisesHoldForTheExtraDevicesToo(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws IOException {
    Verdict verdict = new Chaos(dir, true, System.out::println).run(3, 1, 1);

    assertThat(verdict.examples()).as("the record is in %s", dir).isEmpty();
    assertThat(verdict.checked()).containsKeys(Promise.P1, Promise.P4);
  }

  @Test
  void promisesHoldWhileNodesRebootBesideADeadOne(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    Verdict verdict = new Chaos(dir, System.out::println).run(3, 0, 1, false, true);
    assertThat(verdict.examples()).as("the record is in %s", dir).isEmpty();
    assertThat(verdict.checked()).containsKeys(Promise.P1, Promise.P4, Promise.CATCH_UP);
  }
}
