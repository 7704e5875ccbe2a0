package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.server.Heard.await;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.store.StoreException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LoopsTest {
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final Loops loops = new Loops(failure::complete);
  private final Loop loop = loops.add("first");
  private final List<Integer> ran = new ArrayList<>();

  @AfterEach
  void stop() {
    loops.stop();
  }

  @Test
  void tasksRunInOrderAndCancelledTimersNever() throws Exception {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    IntStream.range(0, 10_000).forEach(i -> loop.execute(() -> ran.add(i)));
    loop.execute(
        () -> {
          loop.after(1, () -> ran.add(-1)).cancel();
          loop.after(2, () -> done.complete(true));
        });
    await(done);
    assertThat(ran).hasSize(10_000).isSorted();
  }

  @Test
  void afterATaskThrowsNoLoopStartsAnother() throws Exception {
    Loop other = loops.add("second");
    other.execute(failure::join);
    other.execute(() -> ran.add(2));
    loop.execute(
        () -> {
          loop.execute(() -> ran.add(1));
          throw new StoreException("the disk failed");
        });
    assertThat(await(failure)).hasMessage("the disk failed");
    loops.stop();
    assertThat(ran).isEmpty();
  }
}
