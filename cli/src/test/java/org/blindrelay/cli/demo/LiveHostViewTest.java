package org.blindrelay.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.blindrelay.fleet.bench.Sandbox;
import org.blindrelay.format.Hash;
import org.blindrelay.server.LocalCluster;
import org.junit.jupiter.api.Test;

class LiveHostViewTest {
  @Test
  void aPageThatAsksWhileTheDemoEndsBringsNoFolderBack() throws IOException {
    LiveHostView view;
    Path cluster;
    try (Sandbox sandbox = new Sandbox("demo")) {
      sandbox.start("Tidewater", LocalCluster.Options.defaults());
      cluster = sandbox.clusterDir();
      view = new LiveHostView(sandbox, Hash.ZERO, cluster.resolveSibling("copy"));
      assertThat(view.latest().total()).isZero();
    }
    assertThat(view.latest().total()).isZero();
    assertThat(cluster.getParent()).doesNotExist();
  }
}
