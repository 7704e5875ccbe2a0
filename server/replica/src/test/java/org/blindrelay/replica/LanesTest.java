package org.blindrelay.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.ManualLoop;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LanesTest {
  private static final int ROOM = 1 << 20;
  private static final Frame BULK = Frame.newBuilder().setPut(Put.getDefaultInstance()).build();
  private static final Frame LIVE =
      Frame.newBuilder().setPut(Put.newBuilder().setAlone(true)).build();

  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final List<String> replies = new ArrayList<>();
  private final Loop loop = new StoppedClock();
  private final Engine engine = new MemoryEngine();
  private final ManualLoop diskLoop = new ManualLoop();
  private final ManualNotaries notaries = new ManualNotaries();
  private final GroupCommit disk =
      new GroupCommit(
          engine,
          new DiskSyncer(engine::sync, engine::sync, diskLoop, diskLoop),
          notaries,
          loop,
          ROOM);
  private final Lanes lanes = new Lanes(loop, disk, NodeConfig.DEFAULT_BUFFER_BYTES);

  private final class StoppedClock implements Loop {
    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public Timer after(long delayMillis, Runnable task) {
      tasks.add(task);
      return () -> tasks.remove(task);
    }

    @Override
    public long nowMillis() {
      return 0;
    }
  }

  @Test
  void aLiveEditIsAnsweredAheadOfTheBulkThatWasQueuedBeforeIt() {
    offer(BULK, "first");
    offer(BULK, "second");
    offer(LIVE, "live");

    runOne();
    runOne();
    assertThat(replies).as("the first shared its fsync").containsExactly("live", "first");
    runAll();
    assertThat(replies).containsExactly("live", "first", "second");
  }

  @Test
  void aFloodOfSmallRequestsDoesNotStarveTheBulk() {
    offer(BULK, "bulk");
    for (int i = 0; i < 1000; i++) {
      offer(LIVE, "live");
    }

    runAll();
    assertThat(replies).hasSize(1001);
    assertThat(replies.indexOf("bulk")).isLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskOrANotaryThatHangsFillsTheLanesAndNotTheHeap(boolean isNotary) {
    notaries.late = isNotary;
    List<Integer> begun = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      int number = i;
      Runnable download =
          () -> {
            begun.add(number);
            disk.countWrite();
            disk.whenDurable(ROOM / 10, () -> replies.add("reply " + number));
          };
      assertThat(lanes.offer(i < 50 ? LIVE : BULK, download)).isTrue();
      while (!tasks.isEmpty()) {
        tasks.remove().run();
        if (isNotary) {
          diskLoop.advance(0);
        }
      }
    }
    assertThat(begun).hasSize(10);
    assertThat(replies).isEmpty();

    notaries.late = false;
    notaries.answer();
    diskLoop.advance(0);
    runAll();
    assertThat(replies).hasSize(100);
    assertThat(begun.stream().filter(number -> number < 50)).isSorted();
    assertThat(begun.stream().filter(number -> number >= 50)).isSorted();
  }

  private void offer(Frame frame, String reply) {
    Runnable write =
        () -> {
          disk.write(new Batch().put(Engine.Table.INDEX, new byte[1], new byte[1]));
          disk.whenDurable(() -> replies.add(reply));
        };
    assertThat(lanes.offer(frame, write)).isTrue();
  }

  private void runAll() {
    while (!tasks.isEmpty()) {
      runOne();
    }
  }

  private void runOne() {
    tasks.remove().run();
    diskLoop.advance(0);
  }
}
