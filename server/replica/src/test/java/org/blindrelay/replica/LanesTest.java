package org.blindrelay.replica;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collector;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.ManualLoop;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.junit.jupiter.api.Test;

class LanesTest {
  private static final Frame BULK = Frame.newBuilder().setPut(Put.getDefaultInstance()).build();
  private static final Frame LIVE =
      Frame.newBuilder().setPut(Put.newBuilder().setAlone(true)).build();

  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final List<String> replies = new ArrayList<>();
  private final Loop loop = new StoppedClock();
  private final Engine engine = new MemoryEngine();
  private final ManualLoop diskLoop = new ManualLoop();
  private final GroupCommit disk =
      new GroupCommit(
          engine, new DiskSyncer(engine::sync, engine::sync, diskLoop), new ManualNotaries(), loop);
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

  @Test
  void spareCopiesGiveWayToEveryUploadThatCannotNeedThem() {
    offer(put("a", true), "a1");
    offer(put("b", true), "b1");
    offer(put("a", true), "a2");
    offer(put("c", false), "c");
    offer(put("b", false), "b2");

    runAll();
    assertThat(replies).containsExactly("c", "b1", "b2", "a1", "a2");
  }

  @Test
  void inAnyMixEachUploadRunsOnceAndAfterTheEarlierOnesOfItsSpace() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<String> offered = new ArrayList<>();
      replies.clear();
      for (int i = 0; i < 40; i++) {
        String space = String.valueOf(random.nextInt(4));
        offered.add(space + ":" + i);
        offer(put(space, random.nextBoolean()), space + ":" + i);
        for (int left = random.nextInt(3); left > 0 && !tasks.isEmpty(); left--) {
          runOne();
        }
      }
      runAll();
      Collector<String, ?, Map<Character, List<String>>> bySpace = groupingBy(one -> one.charAt(0));
      assertThat(replies.stream().collect(bySpace)).isEqualTo(offered.stream().collect(bySpace));
    }
  }

  @Test
  void spareCopiesThatFillTheirLaneLeaveRoomForOtherUploads() {
    Put.Builder large = Put.newBuilder().addItems(ByteString.copyFrom(new byte[1_000_000]));
    Frame spare = Frame.newBuilder().setPut(large).setSpareCopy(true).build();
    int taken = 0;
    while (taken < 100 && lanes.offer(spare, () -> {})) {
      taken++;
    }

    assertThat(taken).isBetween(1, 99);
    offer(Frame.newBuilder().setPut(large).build(), "needed");
    runAll();
    offer(spare, "spare");
  }

  private static Frame put(String space, boolean isSpare) {
    Put.Builder put = Put.newBuilder().setSpace(ByteString.copyFromUtf8(space));
    return Frame.newBuilder().setPut(put).setSpareCopy(isSpare).build();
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
