package org.blindrelay.sync.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.ManualLoop;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Test;

class LinkMonitorTest {
  private final ManualLoop loop = new ManualLoop();
  private int silences;
  private long received;
  private final LinkMonitor monitor = new LinkMonitor(loop, () -> silences++);

  private final Link link =
      new Link() {
        @Override
        public void send(Frame frame) {}

        @Override
        public void finish() {}

        @Override
        public void abort() {}

        @Override
        public long bytesSent() {
          return 0;
        }

        @Override
        public long bytesReceived() {
          return received;
        }
      };

  private long millisUntilSilenceIsNoticed() {
    long start = loop.nowMillis();
    for (int before = silences; silences == before; ) {
      loop.advance(100);
    }
    return loop.nowMillis() - start;
  }

  @Test
  void patienceDoublesWithEachSilenceAndFallsAgainWhileTheLinkIsWell() {
    monitor.start(link, 10);
    assertThat(millisUntilSilenceIsNoticed()).isEqualTo(500);
    assertThat(millisUntilSilenceIsNoticed()).isEqualTo(1000);
    assertThat(millisUntilSilenceIsNoticed()).isEqualTo(2000);

    for (int pulse = 0; pulse < 1000; pulse++) {
      received++;
      loop.advance(100);
    }

    assertThat(millisUntilSilenceIsNoticed()).isEqualTo(500);
  }
}
