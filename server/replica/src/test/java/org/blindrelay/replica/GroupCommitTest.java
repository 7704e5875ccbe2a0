package org.blindrelay.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.ManualLoop;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Test;

class GroupCommitTest {
  private static final int ROOM = 1 << 20;
  private static final Hash QUIET = Hash.ZERO;
  private static final Hash BUSY = Hash.fromBytes(Arrays.copyOf(new byte[] {1}, Hash.BYTES));

  private final ManualLoop shard = new ManualLoop();
  private final ManualLoop disk = new ManualLoop();
  private final List<String> events = new ArrayList<>();
  private Runnable duringFsync = () -> {};
  private final Engine engine =
      new ForwardingEngine(new MemoryEngine()) {
        @Override
        public void sync() {
          duringFsync.run();
          duringFsync = () -> {};
          events.add("fsync");
        }
      };
  private final DiskSyncer syncer = new DiskSyncer(engine::sync, engine::sync, disk, disk);
  private final ManualNotaries notaries = new ManualNotaries();
  private final GroupCommit commit = new GroupCommit(engine, syncer, notaries, shard, ROOM);

  @Test
  void anotherNodesNoteWaitsForNoRoundAndCausesNoNote() {
    ManualLoop atOnce = new ManualLoop();
    DiskSyncer spaced =
        new DiskSyncer(() -> events.add("noted"), () -> events.add("unnoted"), disk, atOnce);
    spaced.sync(() -> () -> events.add("receipt"));
    spaced.afterNext(() -> events.add("reply"));
    spaced.syncIfAwaited();
    atOnce.advance(0);
    assertThat(events).containsExactly("unnoted", "reply");

    spaced.afterNext(() -> events.add("second reply"));
    spaced.syncIfAwaited();
    disk.advance(0);
    atOnce.advance(0);
    assertThat(events).containsExactly("unnoted", "reply", "noted", "second reply", "receipt");
  }

  @Test
  void aWriteDuringAnFsyncWaitsForTheNext() {
    write(commit, "before");
    duringFsync = () -> write(commit, "during");
    settle();
    assertThat(events).containsExactly("fsync", "before", "fsync", "during");
  }

  @Test
  void nothingIsShownBeforeItIsNotedThoughLaterFsyncsGoOn() {
    notaries.late = true;
    write(commit, "first");
    settle();
    write(commit, "second");
    settle();
    assertThat(events).containsExactly("fsync", "fsync");

    notaries.answer();
    settle();
    assertThat(events).containsExactly("fsync", "fsync", "first", "second");
  }

  @Test
  void norEvenWhatIsDurableOnceTheNotariesLeaseIsOver() {
    notaries.leaseIsOver = true;
    commit.whenDurable(() -> events.add("first"));
    notaries.answer();
    commit.whenDurable(() -> events.add("second"));
    assertThat(events).isEmpty();

    settle();
    assertThat(events).containsExactly("first", "second");
  }

  @Test
  void anFsyncCoversWhatIsWrittenBeforeItBegins() {
    write(commit, "before");
    shard.advance(0);
    write(commit, "once it is asked for");
    settle();
    assertThat(events).containsExactly("fsync", "before", "once it is asked for");
  }

  @Test
  void whatAWaitingTaskShowsWaitsForLaterWritesToo() {
    write(commit, "before");
    commit.whenDurable(() -> commit.whenDurable(() -> events.add("shown")));
    duringFsync = () -> write(commit, "during");
    settle();
    assertThat(events).containsExactly("fsync", "before", "fsync", "during", "shown");
  }

  @Test
  void anAnswerWaitsOnlyForUploadsToItsOwnSpaces() {
    commit.uploadTo(BUSY, () -> write(commit, "receipt"));
    commit.whenDurable(List.of(QUIET, BUSY), () -> events.add("both"));
    commit.whenDurable(List.of(QUIET), () -> events.add("quiet"));
    duringFsync =
        () -> {
          commit.uploadTo(QUIET, () -> write(commit, "later receipt"));
          commit.whenDurable(List.of(QUIET), () -> events.add("no longer quiet"));
          commit.whenDurable(List.of(BUSY), () -> events.add("busy"));
        };
    settle();
    assertThat(events)
        .containsExactly(
            "quiet",
            "fsync",
            "receipt",
            "both",
            "busy",
            "fsync",
            "later receipt",
            "no longer quiet");
  }

  @Test
  void everyAnswerWaitsForAWriteThatIsNoUpload() {
    commit.uploadTo(BUSY, () -> {});
    write(commit, "incarnation");
    commit.whenDurable(List.of(QUIET), () -> events.add("answer"));
    settle();
    assertThat(events).containsExactly("fsync", "incarnation", "answer");
  }

  @Test
  void shardsShareAnFsync() {
    write(commit, "one");
    write(new GroupCommit(engine, syncer, notaries, shard, ROOM), "other");
    settle();
    assertThat(events).containsExactly("fsync", "one", "other");
  }

  @Test
  void aShardNeverFsyncsByItselfHoweverLongTheDiskTakes() {
    write(commit, "first");
    for (int second = 0; second < 60; second++) {
      shard.advance(1000);
      write(commit, "later");
    }
    assertThat(events).isEmpty();

    settle();
    assertThat(events).startsWith("fsync", "first").containsOnlyOnce("fsync").hasSize(62);
  }

  @Test
  void aDiskIsSlowOnlyWhileSeveralFsyncsInARowAre() {
    List<Long> usual = new ArrayList<>();
    for (int millis : List.of(400, 300, 500, 2)) {
      duringFsync = () -> disk.advance(millis);
      write(commit, "ack");
      settle();
      usual.add(syncer.usualMillis());
      disk.advance(1000);
      settle();
    }
    assertThat(usual).containsExactly(0L, 0L, 300L, 2L);
  }

  private void write(GroupCommit through, String reply) {
    through.write(new Batch().put(Engine.Table.INDEX, new byte[1], new byte[1]));
    through.whenDurable(() -> events.add(reply));
  }

  private void settle() {
    for (int i = 0; i < 5; i++) {
      shard.advance(0);
      disk.advance(0);
    }
  }
}
