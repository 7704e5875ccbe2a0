package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.server.Heard.await;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ReactorTest {
  @Test
  void otherWorkOvertakesACrowdOfHandshakesWhichAllGetTheirTurn() throws Exception {
    CompletableFuture<Integer> greetedFirst = new CompletableFuture<>();
    CompletableFuture<Integer> greetedInAll = new CompletableFuture<>();
    AtomicInteger greeted = new AtomicInteger();
    Reactor reactor = new Reactor("test", greetedInAll::completeExceptionally);
    reactor.start();
    reactor.execute(
        () -> {
          for (int i = 0; i < 1000; i++) {
            reactor.greet(greeted::incrementAndGet);
          }
          reactor.greet(() -> greetedInAll.complete(greeted.get()));
          reactor.execute(() -> greetedFirst.complete(greeted.get()));
        });

    assertThat(await(greetedFirst)).isLessThan(20);
    assertThat(await(greetedInAll)).isEqualTo(1000);
    reactor.stop();
  }

  @Test
  void aLinkThatNeverRunsOutOfBulkDoesNotHoldTheOthersWritesForEver() throws Exception {
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    Reactor reactor = new Reactor("test", written::completeExceptionally);
    reactor.start();
    reactor.execute(
        () -> {
          writeBulkInEveryTurn(reactor);
          reactor.atEndOfTurn(() -> written.complete(true));
        });

    try {
      assertThat(await(written)).isTrue();
    } finally {
      reactor.stop();
    }
  }

  private static void writeBulkInEveryTurn(Reactor reactor) {
    for (int i = 0; i < 1000; i++) {
      reactor.wrote();
    }
    reactor.execute(() -> writeBulkInEveryTurn(reactor));
  }
}
