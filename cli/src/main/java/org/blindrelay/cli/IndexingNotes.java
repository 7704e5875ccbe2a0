package org.blindrelay.cli;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.blindrelay.client.Device;
import org.blindrelay.client.IndexProgress;
import org.blindrelay.transport.Daemons;

/** Says on standard error how far indexing has got, while a command waits for it. */
final class IndexingNotes implements AutoCloseable {
  private static final int PERIOD_SECONDS = 1;

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Daemons.named("indexing-notes"));

  @SuppressWarnings("FutureReturnValueIgnored") // The task reports nothing.
  IndexingNotes(Device device) {
    timer.scheduleWithFixedDelay(
        () -> device.indexing().forEach(IndexingNotes::note),
        PERIOD_SECONDS,
        PERIOD_SECONDS,
        TimeUnit.SECONDS);
  }

  private static void note(IndexProgress progress) {
    Output.note("Indexing " + progress.space() + ": " + progress.percent() + "%");
  }

  @Override
  public void close() {
    timer.shutdown();
  }
}
