package org.blindrelay.replica.notary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.MapEdit;
import org.blindrelay.wire.NoteReply;
import org.blindrelay.wire.NoteRequest;
import org.blindrelay.wire.NotedRow;
import org.blindrelay.wire.TrustRow;
import org.blindrelay.wire.Watermark;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * The real rules for one node, with copies of its disk from any moment, twins, and notaries that
 * fall silent. No peer takes a note, so nothing but the notaries can save a wrong proof.
 */
class TrustPropertyTest {
  private static final int SEEDS = 90;
  private static final int STRIKES = 40;
  private static final List<String> LAYOUTS =
      List.of("----", "-----", "-------", "abcabc", "abcabcabcabc");

  private final Set<String> seen = new TreeSet<>();

  @Test
  void aProvedStoreHasAllThatItsLineageShowedAndNoTwinShowsAnythingAfterIt() {
    for (int seed = 0; seed < SEEDS; seed++) {
      new Run(seed).play();
    }
    assertThat(seen)
        .contains(
            "proved",
            "proved beside a twin",
            "proved after a change",
            "proved late",
            "refuted",
            "superseded",
            "left its notaries");
  }

  @Test
  void noTwoDeathsAtOnceStopANodeOfFiveOrMoreAndAllButOneProveIt() {
    for (int seed = 0; seed < SEEDS; seed++) {
      if (seed % LAYOUTS.size() > 0) {
        new Run(seed).playDeaths();
      }
    }
  }

  @Test
  void aNodeDoesNotLeaveNotariesThatCouldStillProveItsOldCopy() {
    Run run = new Run(LAYOUTS.size() - 1);
    Run.Life life = run.settle();
    life.trust.notaries().forEach(node -> life.cutUntil.put(node, Long.MAX_VALUE));
    run.pass(3000, () -> {});
    run.pass(60_000, () -> assertThat(life.trust.isOpen()).isFalse());
  }

  @Test
  void aNotaryThatStandsStillHoldsUpQuickOnesOnlyBriefly() {
    Run run = new Run(LAYOUTS.size() - 1);
    run.usualDelay = 2;
    Run.Life life = run.settle();
    life.cutUntil.put(life.trust.notaries().get(0), Long.MAX_VALUE);
    life.slowestNote = 0;
    life.sync();
    run.pass(3000, () -> {});
    assertThat(life.slowestNote).isBetween(15L, 35L);
  }

  @Test
  void aLateProofOutlastsATwinAndNoCopyOfThatStoreIsProvedAgain() {
    Run run = new Run(LAYOUTS.size() - 1);
    Run.Life twin = run.settle();
    twin.isIdle = true;
    run.pass(1000, () -> {});
    Disk copy = twin.durable;
    List<Integer> missing = twin.trust.notaries().subList(0, 2);
    run.start(copy, Trust.Evidence.UNPROVED, missing.get(0), missing.get(1));
    Run.Life late = run.lives.get(1);
    late.caughtUpAt = Long.MAX_VALUE;
    run.pass(8000, () -> assertThat(twin.trust.isOpen()).isTrue());
    assertThat(late.lineage).isNotNull().isNotEqualTo(twin.lineage);

    twin.cutUntil.put(missing.get(0), Long.MAX_VALUE);
    late.cutUntil.remove(missing.get(0));
    run.pass(8000, () -> {});
    twin.alive = false;
    run.pass(60_000, () -> {});
    assertThat(seen).contains("proved late").doesNotContain("refuted");

    late.alive = false;
    run.start(copy, Trust.Evidence.UNPROVED);
    run.pass(10_000, () -> {});
    assertThat(seen).contains("refuted").doesNotContain("proved");
  }

  @Test
  void aFormerHostShowsNothingThoughTheNeighbourThatWouldRefuseItHasLeft() {
    Run run = new Run(LAYOUTS.indexOf("abcabc"));
    Run.Life former = run.settle();
    former.alive = false;
    run.start(former.begun, Trust.Evidence.UNPROVED);
    run.pass(5000, () -> {});
    assertThat(seen).contains("proved");
    run.leave(3);
    run.lives.get(1).alive = false;
    run.start(former.begun, Trust.Evidence.INTACT);
    Run.Life back = run.lives.get(2);
    run.pass(5000, () -> assertThat(back.trust.isOpen()).isFalse());
    assertThat(seen).contains("refuted");
  }

  private record Disk(TrustRow row, BitSet writes) {}

  private record Event(long at, long number, Runnable task) {}

  private final class Run {
    private final int seed;
    private final Random random;
    private ClusterMap map;
    private final Queue<Event> events =
        new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::number));
    private final Map<Integer, Notary> notaries = new HashMap<>();
    private final Map<Long, BitSet> shown = new HashMap<>();
    private final List<Disk> copies = new ArrayList<>();
    private final List<Life> lives = new ArrayList<>();
    private long now;
    private long numbers;
    private int writes;
    private int strikes;
    private int usualDelay = 30;

    /** Whether links lose and hold up nothing. */
    private boolean isFair;

    Run(int seed) {
      this.seed = seed;
      this.random = new Random(seed);
      random.nextInt(); // Near seeds begin alike.
      this.map = NotariesTest.map(LAYOUTS.get(seed % LAYOUTS.size()));
    }

    void play() {
      start(new Disk(TrustRow.getDefaultInstance(), new BitSet()), Trust.Evidence.DISOWNED);
      strikeLater();
      while (strikes < STRIKES) {
        step();
      }
    }

    Life settle() {
      isFair = true;
      start(new Disk(TrustRow.getDefaultInstance(), new BitSet()), Trust.Evidence.DISOWNED);
      pass(5000, () -> {});
      return lives.get(0);
    }

    void playDeaths() {
      Life life = settle();
      List<Integer> dead = new ArrayList<>(Set.copyOf(life.trust.notaries()));
      Collections.sort(dead);
      Collections.shuffle(dead, random);
      dead.subList(0, 2).forEach(node -> life.cutUntil.put(node, Long.MAX_VALUE));
      pass(10_000, () -> assertThat(life.trust.isOpen()).as("seed %d", seed).isTrue());
      assertThat(life.slowestNote).as("seed %d", seed).isLessThan(600);

      life.alive = false;
      start(life.durable, Trust.Evidence.UNPROVED);
      Life next = lives.get(1);
      // The one that is named twice is in every proof.
      dead.removeIf(node -> Collections.frequency(life.trust.notaries(), node) > 1);
      next.cutUntil.put(dead.get(0), Long.MAX_VALUE);
      pass(4000, () -> {});
      assertThat(next.lineage).as("seed %d", seed).isEqualTo(life.lineage);
      assertThat(next.trust.isOpen()).as("seed %d", seed).isTrue();
    }

    private void pass(long millis, Runnable check) {
      long end = now + millis;
      while (now < end) {
        step();
        check.run();
      }
    }

    private void step() {
      Event next = events.remove();
      now = next.at;
      next.task.run();
    }

    private void after(long millis, Runnable task) {
      events.add(new Event(now + millis, numbers++, task));
    }

    private void start(Disk disk, Trust.Evidence evidence, int... unreachable) {
      Life life = new Life(disk, evidence);
      for (int node : unreachable) {
        life.cutUntil.put(node, Long.MAX_VALUE);
      }
      if (lives.size() > 2) {
        lives.remove(0).alive = false;
      }
      lives.add(life);
      boolean partlyCutOff = random.nextBoolean() && !isFair;
      for (int node = 1; partlyCutOff && node < map.nodes().size(); node++) {
        life.cutUntil.put(node, random.nextBoolean() ? now + random.nextInt(15_000) : 0);
      }
      life.trust.start(life);
      life.tick();
      life.write();
    }

    private void strikeLater() {
      after(random.nextInt(List.of(2000, 9000, 30_000).get(seed % 3)), this::strikeLater);
      strikes++;
      Life life = lives.get(lives.size() - 1);
      switch (random.nextInt(10)) {
        case 0, 1, 2, 3 ->
            life.cutUntil.put(
                1 + random.nextInt(map.nodes().size() - 1), now + random.nextInt(90_000));
        case 4 -> {
          life.alive = false;
          start(random.nextBoolean() ? life.durable : life.begun, Trust.Evidence.UNPROVED);
        }
        case 5 -> {
          life.alive = false;
          copies.add(life.begun);
          start(life.durable, life.marked ? Trust.Evidence.INTACT : Trust.Evidence.UNPROVED);
        }
        case 6 -> start(life.begun, Trust.Evidence.UNPROVED);
        case 7 -> leave(3 + random.nextInt(map.nodes().size() - 3));
        default -> {
          life.alive &= random.nextBoolean();
          int age = random.nextInt(1 + random.nextInt(30));
          start(
              copies.isEmpty() ? life.durable : copies.get(Math.max(0, copies.size() - 1 - age)),
              Trust.Evidence.UNPROVED);
        }
      }
    }

    private void leave(int node) {
      if (!map.isGone(node)) {
        MapEdit edit = map.edit();
        edit.setState(node, ClusterMap.State.LOST);
        map = edit.build();
      }
    }

    private final class Life implements Trust.Host {
      final Map<Integer, Long> cutUntil = new HashMap<>();
      final double rate = 0.95 + random.nextInt(3) * 0.05;
      final int writeEvery = random.nextBoolean() ? 300 : 20_000;
      long caughtUpAt = isFair || random.nextBoolean() ? 0 : now + random.nextInt(90_000);
      final Watermark found;
      final Trust trust;
      final BitSet written;
      Disk durable;
      Disk begun;
      boolean alive = true;
      boolean marked;
      boolean syncing;
      boolean syncAgain;
      boolean replaced;
      boolean isIdle;
      boolean wasRefused;
      long slowestNote;
      @Nullable Long lineage;

      /** The earlier lineage whose replicas it has resumed on a late proof. */
      @Nullable Long continued;

      Life(Disk disk, Trust.Evidence evidence) {
        found = disk.row.getWatermark();
        durable = disk;
        begun = disk;
        written = (BitSet) disk.writes.clone();
        marked = evidence == Trust.Evidence.INTACT;
        trust = new Trust(0, random.nextLong(), disk.row, evidence, () -> (long) (now * rate));
      }

      private void later(long millis, Runnable task) {
        Run.this.after(
            millis,
            () -> {
              if (alive) {
                task.run();
              }
            });
      }

      void tick() {
        later(
            Trust.TICK_MILLIS,
            () -> {
              trust.tick();
              if (continued == null && trust.hasProofOf(found.getLineage())) {
                continued = found.getLineage();
                seen.add("proved late");
                checkProof(found);
              }
              checkNotReplaced();
              tick();
            });
      }

      private void checkNotReplaced() {
        if (replaced && trust.isOpen()) {
          throw new AssertionError("seed " + seed + ": a twin shows something");
        }
      }

      void write() {
        later(random.nextInt(writeEvery), this::write);
        if (lineage != null && !isIdle) {
          written.set(writes++);
          sync();
        }
      }

      @Override
      public void sync() {
        syncAgain = true;
        later(0, this::fsync);
      }

      private void fsync() {
        TrustRow row = syncing || !syncAgain ? null : trust.beginFsync();
        if (row == null) {
          return;
        }
        syncing = true;
        syncAgain = false;
        Disk disk = new Disk(row, (BitSet) written.clone());
        begun = disk;
        copies.add(disk);
        later(
            random.nextInt(200),
            () -> {
              durable = disk;
              marked = true;
              syncing = false;
              trust.endFsync(row);
              long endedAt = now;
              trust.whenNoted(
                  () -> {
                    slowestNote = Math.max(slowestNote, now - endedAt);
                    checkNotReplaced();
                    shown.computeIfAbsent(lineage, unused -> new BitSet()).or(disk.writes);
                    if (continued != null) {
                      shown.computeIfAbsent(continued, unused -> new BitSet()).or(disk.writes);
                    }
                  });
              fsync();
            });
      }

      @Override
      public long begin(boolean proved) {
        long own = proved || marked ? durable.row.getWatermark().getLineage() : random.nextLong();
        if (proved) {
          checkProof(durable.row.getWatermark());
          seen.add("proved");
          if (!trust.notaries().equals(Notaries.NONE.choose(map, 0, any -> true, any -> true))) {
            seen.add("proved after a change");
          }
        }
        lineage = own;
        return own;
      }

      private void checkProof(Watermark of) {
        BitSet missing = (BitSet) shown.getOrDefault(of.getLineage(), new BitSet()).clone();
        missing.andNot(written);
        assertThat(missing.stream())
            .as("seed %d: shown, and not in a proved store", seed)
            .isEmpty();
        for (Life twin : lives) {
          if (twin.alive
              && Long.valueOf(of.getLineage()).equals(twin.lineage)
              && twin.begun.row.getWatermark().getRun() <= of.getRun()) {
            seen.add("proved beside a twin");
            twin.replaced = true;
            twin.checkNotReplaced();
          }
        }
      }

      @Override
      public void send(int node, NoteRequest request) {
        if (!answers(node) || (random.nextInt(10) == 0 && !isFair)) {
          return;
        }
        Run.this.after(
            delay(),
            () -> {
              Notary notary =
                  notaries.computeIfAbsent(
                      node, unused -> new Notary(NotedRow.getDefaultInstance()));
              // One that is only a peer is not heard, and none helps but as its promise does.
              NoteReply reply = notary.answer(request);
              if (request.getClaim() == 0 && reply.getWentBack()) {
                return;
              }
              wasRefused |= request.hasNote() && !reply.getAgrees();
              later(delay(), () -> trust.received(node, reply));
            });
      }

      private long delay() {
        return random.nextInt(random.nextInt(20) == 0 && !isFair ? 4000 : usualDelay);
      }

      @Override
      public ClusterMap map() {
        return map;
      }

      @Override
      public boolean answers(int node) {
        return now >= cutUntil.getOrDefault(node, 0L) && !map.isGone(node);
      }

      @Override
      public void after(long millis, Runnable task) {
        later(millis, task);
      }

      @Override
      public void provedLate() {}

      @Override
      public void changedTo(List<Integer> others) {}

      @Override
      public boolean isDeparting(int node) {
        return false;
      }

      @Override
      public boolean isCaughtUp() {
        return now >= caughtUpAt;
      }

      @Override
      public boolean isVouchedFor() {
        return false;
      }

      @Override
      public void wentBack() {
        seen.add("refuted");
      }

      @Override
      public void startUnproved() {
        assertThat(wasRefused || !Notaries.in(begun.row).areEnoughToNote(node -> !map.isGone(node)))
            .as("seed %d: only a refusal or a departure ends a lineage", seed)
            .isTrue();
        seen.add("left its notaries");
        alive = false;
        marked = false;
        Run.this.after(0, () -> start(durable, Trust.Evidence.UNPROVED));
      }

      @Override
      public void superseded() {
        seen.add("superseded");
        alive = false;
      }
    }
  }
}
