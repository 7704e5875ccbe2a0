package org.blindrelay.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.blindrelay.client.Platform;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.Store;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The loop's clock moves only when a test moves it. */
class DeviceLoopTest implements Platform {
  private final MemoryEngine disk = new MemoryEngine();
  private final Core core = Core.createOrganization(disk, new Random(1), 1000, "Tidewater");
  private final AtomicLong millis = new AtomicLong();
  private final AtomicInteger fsyncs = new AtomicInteger();
  private final AtomicBoolean done = new AtomicBoolean();
  private DeviceLoop loop;
  private CompletableFuture<Void> running;

  @Override
  public Engine openStore(Path file, boolean fsync) {
    return disk;
  }

  @Override
  public long elapsedMillis() {
    return millis.get();
  }

  @BeforeEach
  void start() {
    core.setPlatform(this);
    core.writeListeners().add(fsyncs::incrementAndGet);
    loop = new DeviceLoop(core);
    running =
        CompletableFuture.runAsync(
            () -> loop.runUntil(done::get), task -> new Thread(task).start());
  }

  @AfterEach
  void stop() {
    loop.execute(() -> done.set(true));
    running.join();
  }

  private void writeOnTheLoop(int bytes) {
    Semaphore written = new Semaphore(0);
    loop.execute(
        () -> {
          Store store = core.verifiedStore().store();
          store.engine().write(store.putMeta(new Batch(), "frame", new byte[bytes]));
          written.release();
        });
    written.acquireUninterruptibly();
  }

  @Test
  void framesThatComeOneByOneShareAnFsync() {
    for (int i = 0; i < 20; i++) {
      writeOnTheLoop(1);
    }
    stop();
    assertThat(fsyncs).hasValue(1);
    assertThat(disk.unsyncedBatches()).isZero();
  }

  @Test
  void aNoticeOfMovingIsOnTheDiskBeforeTheNextTask() {
    CompletableFuture<Integer> unsynced = new CompletableFuture<>();
    writeOnTheLoop(1);

    loop.execute(
        () -> {
          Store store = core.verifiedStore().store();
          store.engine().write(store.putMeta(new Batch(), "notice", new byte[1]));
          core.syncActivity().relocationListeners.forEach(Runnable::run);
          loop.execute(() -> unsynced.complete(disk.unsyncedBatches()));
        });

    assertThat(unsynced.join()).isZero();
  }

  @Test
  void aTurnHoldsOnlySoManyBytes() {
    for (int i = 0; i < 20; i++) {
      writeOnTheLoop(1 << 20);
    }
    stop();
    assertThat(fsyncs).hasValue(5);
  }

  @Test
  void anotherThreadGetsTheDeviceFromAWaitingTurnAndFindsItAllOnDisk() {
    for (int i = 0; i < 200; i++) {
      writeOnTheLoop(1);
      assertThat(core.transact(disk::unsyncedBatches)).isZero();
    }
  }

  @Test
  void aTurnEndsInTimeThoughNobodyWantsTheDevice() {
    Semaphore synced = new Semaphore(0);
    core.writeListeners().add(synced::release);
    writeOnTheLoop(1);
    loop.execute(() -> millis.addAndGet(500));
    synced.acquireUninterruptibly();
    assertThat(disk.unsyncedBatches()).isZero();
  }
}
