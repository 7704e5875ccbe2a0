package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SupersededExceptionTest {
  @TempDir Path dir;

  @Test
  void theEarlierReleaseStaysDownWhileThisOneIsSupersededAndLetBack() {
    NodeDirectory node = new NodeDirectory(dir);
    Path stopsEarlierRelease = dir.resolve("superseded");
    Path stopsThisOne = stopsEarlierRelease.resolve("taken-over");

    SupersededException.recordForEarlierRelease(node);
    assertThat(stopsEarlierRelease).isNotEmptyDirectory();
    SupersededException.throwIfRecorded(node);

    assertThat(SupersededException.record(node)).hasMessageEndingWith("delete " + stopsThisOne);
    assertThatThrownBy(() -> SupersededException.throwIfRecorded(node))
        .isInstanceOf(SupersededException.class);

    Disk.delete(stopsThisOne);
    SupersededException.throwIfRecorded(node);
    assertThat(stopsEarlierRelease).isNotEmptyDirectory();
  }
}
