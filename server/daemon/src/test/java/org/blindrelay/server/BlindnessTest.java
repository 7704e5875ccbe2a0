package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** This test's class path holds every module that the server depends on, directly or not. */
class BlindnessTest {
  @Test
  void theServerDependsOnNoModuleThatCanDecrypt() {
    List<String> modules =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(Path::of)
            .filter(entry -> entry.getParent().endsWith("target"))
            .map(entry -> entry.getParent().getParent().getFileName().toString())
            .toList();
    assertThat(modules)
        .containsOnly(
            "format",
            "access",
            "store",
            "store-rocksdb",
            "store-s3",
            "reconcile",
            "host",
            "gateway",
            "replica",
            "node",
            "membership",
            "transport",
            "daemon");
    for (String module : List.of("secrets", "merge", "sync", "client")) {
      assertThat(getClass().getResource("/org/blindrelay/" + module)).isNull();
    }
  }
}
