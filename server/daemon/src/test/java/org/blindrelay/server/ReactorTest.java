package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.server.Heard.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.reconcile.Loop;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReactorTest {
  private static final Duration NEAR = Duration.ofNanos(100_000);
  private static final Duration FAR = Duration.ofMillis(600);

  private final CompletableFuture<Object> done = new CompletableFuture<>();
  private final List<Reactor> started = new ArrayList<>();

  private Reactor start(int cores) {
    Reactor reactor = new Reactor(cores, done::completeExceptionally);
    started.add(reactor);
    reactor.start();
    return reactor;
  }

  @AfterEach
  void stop() {
    done.complete(false);
    started.forEach(Reactor::stop);
  }

  @Test
  void otherWorkOvertakesACrowdOfHandshakesWhichAllGetTheirTurn() throws Exception {
    CompletableFuture<Integer> greetedFirst = new CompletableFuture<>();
    AtomicInteger greeted = new AtomicInteger();
    Reactor reactor = start(1);
    reactor.execute(
        () -> {
          for (int i = 0; i < 1000; i++) {
            Runnable step =
                () -> {
                  if (greeted.incrementAndGet() == 1000) {
                    done.complete(greeted.get());
                  }
                };
            reactor.greetings.add(step, false);
          }
          reactor.execute(() -> greetedFirst.complete(greeted.get()));
        });

    assertThat(await(greetedFirst)).isLessThan(20);
    assertThat(await(done)).isEqualTo(1000);
  }

  @Test
  void workThatNeverRunsOutHoldsUpNoLoopTimerOrWrite() throws Exception {
    Reactor reactor = start(1);
    repeatForEver(reactor);
    repeatForEver(reactor.newLoop());
    repeatForEver(reactor::write);
    repeatForEver(reactor::writeFull);
    passThroughEverything(reactor);
    assertThat(await(done)).isEqualTo(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void shardsThatAllHangHoldUpNoLoopTimerOrWrite(int cores) throws Exception {
    Reactor reactor = start(cores);
    for (int i = 0; i < cores; i++) {
      CompletableFuture<Boolean> hangs = new CompletableFuture<>();
      reactor
          .newLoop()
          .execute(
              () -> {
                hangs.complete(true);
                done.join();
              });
      await(hangs);
    }
    passThroughEverything(reactor);
    assertThat(await(done)).isEqualTo(true);
  }

  @Test
  void aLoopRunsItsTasksAloneAndInOrderWhicheverThreadsQueueThem() throws Exception {
    Reactor reactor = start(4);
    Loop target = reactor.newLoop();
    List<List<Integer>> ran = Stream.<List<Integer>>generate(ArrayList::new).limit(4).toList();
    int[] unguardedCount = {0};
    for (List<Integer> fromOneSender : ran) {
      Loop sender = reactor.newLoop();
      IntStream.range(0, 50_000)
          .<Runnable>mapToObj(
              i ->
                  () -> {
                    fromOneSender.add(i);
                    if (++unguardedCount[0] == 200_000) {
                      done.complete(true);
                    }
                  })
          .forEach(task -> sender.execute(() -> target.execute(task)));
    }
    await(done);
    assertThat(ran).allSatisfy(numbers -> assertThat(numbers).hasSize(50_000).isSorted());
  }

  @Test
  void aTimerThatIsCancelledAfterItHasRungNeverRuns() throws Exception {
    Reactor reactor = start(1);
    Loop loop = reactor.newLoop();
    loop.execute(
        () -> {
          Loop.Timer timer = loop.after(0, () -> done.complete(false));
          CompletableFuture<Boolean> rung = new CompletableFuture<>();
          reactor.after(1, () -> rung.complete(true));
          rung.join();
          timer.cancel();
          loop.execute(() -> done.complete(true));
        });
    assertThat(await(done)).isEqualTo(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aBusyNodeSyncsAndWritesOnceInEachRound(int cores) throws Exception {
    Reactor reactor = start(cores);
    hearForEver(reactor, RoundLength.MANY_DEVICES, FAR);
    ThreadLoop disk = new ThreadLoop("disk");
    long fifteenRounds = Duration.ofNanos(15 * reactor.roundLength.longestNanos).toMillis();
    try {
      assertThat(millisForChain(reactor::write, 20)).isGreaterThan(fifteenRounds);
      assertThat(millisForChain(reactor.inRounds(disk), 20)).isGreaterThan(fifteenRounds);
    } finally {
      disk.stop();
    }
  }

  @Test
  void aFewDevicesWaitForNoRoundHoweverMuchTheyAsk() throws Exception {
    Reactor reactor = start(1);
    hearForEver(reactor, RoundLength.MANY_DEVICES - 1, FAR);
    assertThat(millisForChain(reactor::write, 1000)).isLessThan(5000);
  }

  @Test
  void manyNearDevicesWaitForNoLongRound() throws Exception {
    Reactor reactor = start(1);
    hearForEver(reactor, RoundLength.MANY_DEVICES, NEAR);
    assertThat(millisForChain(reactor::write, 1000)).isLessThan(5000);
  }

  @Test
  void aDiskThatHangsHoldsUpNoRound() throws Exception {
    Reactor reactor = start(1);
    hearForEver(reactor, RoundLength.MANY_DEVICES, FAR);
    ThreadLoop disk = new ThreadLoop("disk");
    reactor.inRounds(disk).execute(done::join);
    passThroughEverything(reactor);
    assertThat(await(done)).isEqualTo(true);
    disk.stop();
  }

  @Test
  void aNodeIsQuietAgainSoonAfterItsDevicesHaveGone() {
    RoundLength length = new RoundLength(1);
    hear(length, RoundLength.MANY_DEVICES, FAR);
    assertThat(length.nanos(RoundLength.WINDOW_MILLIS)).isEqualTo(RoundLength.MAX_NANOS);
    assertThat(length.nanos(2 * RoundLength.WINDOW_MILLIS)).isZero();
  }

  @Test
  void roundsFollowMostDevicesAndNotAFewOthers() {
    RoundLength length = new RoundLength(1);
    hear(length, RoundLength.MANY_DEVICES, NEAR);
    IntStream.range(0, 3).forEach(unused -> length.shookHands(FAR.toNanos()));
    assertThat(length.nanos(0)).isLessThan(NEAR.toNanos());

    hear(length, RoundLength.MANY_DEVICES, FAR);
    IntStream.range(0, 3).forEach(unused -> length.shookHands(NEAR.toNanos()));
    assertThat(length.nanos(0)).isEqualTo(RoundLength.MAX_NANOS);
  }

  @Test
  void aNodeWithMoreCoresHasShorterRounds() {
    RoundLength length = new RoundLength(4);
    hear(length, RoundLength.MANY_DEVICES, FAR);
    assertThat(length.nanos(0)).isEqualTo(7_500_000);
  }

  private static void hear(RoundLength length, int devices, Duration roundTrip) {
    IntStream.range(0, devices).forEach(length::heardFrom);
    for (int i = 0; i < RoundLength.HANDSHAKES; i++) {
      length.shookHands(roundTrip.toNanos());
    }
  }

  private static void hearForEver(Reactor reactor, int devices, Duration roundTrip) {
    reactor.execute(
        () -> {
          hear(reactor.roundLength, devices, roundTrip);
          hearForEver(reactor, devices, roundTrip);
        });
  }

  /** Each task is queued once the one before has run. */
  private static long millisForChain(Executor executor, int tasks) throws Exception {
    long start = Alarms.nowMillis();
    for (int i = 0; i < tasks; i++) {
      await(CompletableFuture.supplyAsync(() -> true, executor));
    }
    return Alarms.nowMillis() - start;
  }

  private void passThroughEverything(Reactor reactor) {
    Loop loop = reactor.newLoop();
    Runnable write = () -> reactor.write(() -> done.complete(true));
    reactor.execute(() -> loop.execute(() -> loop.after(20, write)));
  }

  private static void repeatForEver(Executor executor) {
    executor.execute(() -> repeatForEver(executor));
  }
}
