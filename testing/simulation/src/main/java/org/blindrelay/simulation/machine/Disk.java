package org.blindrelay.simulation.machine;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.blindrelay.format.FormatException;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.download.DownloadRoom;
import org.jspecify.annotations.Nullable;

/**
 * A disk whose fsync takes time, and which can lose power, fill up, fail and rot. It keeps its own
 * account of the bodies that are durable, so checks need not ask the code under test.
 */
public final class Disk {
  /** How a body reads once it has rotted. */
  public enum Rot {
    FAILS_CHECKSUM,
    FLIPS_A_BIT
  }

  /** How one call fails, on a disk that is sound before and after. */
  public enum Failure {
    /** A body that is read counts as damaged. Anything else fails the store. */
    IO_ERROR,
    ERROR
  }

  /** What {@link Failure#ERROR} throws. */
  public static final class Crash extends Error {
    private static final long serialVersionUID = 1;

    Crash() {
      super("a call on the disk was told to fail");
    }
  }

  /** For what an erasure has left of an item: the parts that it lost, then its body. Else none. */
  public interface Originals extends Function<ByteString, List<ByteString>> {}

  private static final String NO_SPACE = "no space left on device";

  private final Scheduler scheduler;
  private final long fsyncMicros;
  private final MemoryEngine durable;
  private final Deque<Batch> unsynced = new ArrayDeque<>();
  private final Set<ByteString> bodies;
  private final Set<ByteString> everFsynced;
  private final Originals originals;

  /** How many rows hold each body. A freeing writes records anew before it deletes the old rows. */
  private final Map<ByteString, Integer> copies = new HashMap<>();

  /** The parts that count as here because their item's erasure is. */
  private final Set<ByteString> erased = new LinkedHashSet<>();

  /** Those of them that were written after that. */
  private final Set<ByteString> writtenLate = new LinkedHashSet<>();

  private final Set<ByteString> sweptOut = new LinkedHashSet<>();

  private final Map<ByteString, Rot> rotten = new HashMap<>();
  private final List<Runnable> afterNextFsync = new ArrayList<>();
  private MemoryEngine visible;
  private @Nullable Runnable duringNextFsync;
  private long written;
  private long fullUntil;
  private long failingUntil;
  private long stalledUntil;
  private long slowUntil;
  private long slowFsyncMicros;
  private long writeMicros;
  private long callsUntilFailure = -1;
  private Failure failure = Failure.IO_ERROR;

  /** A redacted item is accounted for as the whole one that it stands for. */
  public Disk(Scheduler scheduler, long fsyncMicros, Originals originals) {
    this(scheduler, fsyncMicros, new MemoryEngine(), Set.of(), originals);
  }

  private Disk(
      Scheduler scheduler,
      long fsyncMicros,
      MemoryEngine rows,
      Set<ByteString> bodies,
      Originals originals) {
    this.originals = originals;
    this.scheduler = scheduler;
    this.fsyncMicros = fsyncMicros;
    this.durable = rows;
    this.visible = rows.copy();
    this.bodies = new LinkedHashSet<>(bodies);
    this.everFsynced = new LinkedHashSet<>(bodies);
  }

  /** A sound copy of what is durable. */
  public Disk backUp() {
    Disk copy = new Disk(scheduler, fsyncMicros, durable.copy(), bodies, originals);
    copy.copies.putAll(copies);
    copy.erased.addAll(erased);
    copy.writtenLate.addAll(writtenLate);
    copy.sweptOut.addAll(sweptOut);
    return copy;
  }

  /** Passes on every durable value, as it lies in the engine. */
  public void forEachValue(Consumer<ByteString> visitor) {
    for (Engine.Table table : Engine.Table.values()) {
      durable.scan(
          table,
          new byte[0],
          new byte[] {-1},
          (key, value) -> {
            visitor.accept(Wire.bytes(value));
            return true;
          });
    }
  }

  /** Whether a part was written when its item had been erased here already. */
  public boolean wasWrittenLate(ByteString part) {
    return writtenLate.contains(part);
  }

  /** Whether a part was here when its item was erased, and was deleted after that. */
  public boolean wasSweptOut(ByteString part) {
    return sweptOut.contains(part);
  }

  private ByteString whole(ByteString body) {
    List<ByteString> stoodFor = originals.apply(body);
    return stoodFor.isEmpty() ? body : stoodFor.get(stoodFor.size() - 1);
  }

  public Engine open(Program program) {
    return new Handle(program);
  }

  /** Keeps some prefix of the unsynced batches, usually none. */
  public void losePower() {
    int kept = scheduler.chance(0.5) ? 0 : scheduler.between(0, unsynced.size());
    persist(unsynced.size() - kept);
    unsynced.clear();
    visible = durable.copy();
  }

  public void fullUntil(long time) {
    fullUntil = time;
  }

  /** Each fsync that begins before then takes this much longer. */
  public void slowFsyncs(long micros, long until) {
    slowFsyncMicros = micros;
    slowUntil = until;
  }

  /** An fsync that begins before then lasts until then. */
  public void stalledUntil(long time) {
    stalledUntil = time;
  }

  /** Each write then holds up its loop for so long. */
  public void slowWrites(long micros) {
    writeMicros = micros;
  }

  /** Until then some writes and fsyncs throw, and take unsynced batches with them. */
  public void failingUntil(long time) {
    failingUntil = time;
  }

  /** Fails one read, write or fsync, after so many more. */
  public void failOnce(long after, Failure how) {
    callsUntilFailure = after;
    failure = how;
  }

  /** Calls that failure off, and returns whether it had already struck. */
  public boolean hasFailedOnce() {
    boolean struck = callsUntilFailure < 0;
    callsUntilFailure = -1;
    return struck;
  }

  /** Whether a failure is one that a disk was told to have, rather than a bug. */
  public static boolean caused(StoreException failure) {
    return NO_SPACE.equals(failure.getMessage()) || DownloadRoom.FULL.equals(failure.getMessage());
  }

  public void rot(ByteString body, Rot how) {
    if (!erased.contains(body)) {
      rotten.put(body, how);
    }
  }

  /** Where {@link Rot#FLIPS_A_BIT} strikes a body. */
  public static int flippedByte(ByteString body) {
    return Math.floorMod(body.hashCode(), body.size());
  }

  /** The fault has passed, and the bytes were never changed. */
  public void recover(ByteString body) {
    rotten.remove(body);
  }

  /** Whether some body has rotted, and has not been written again. */
  public boolean hasRot() {
    return !rotten.isEmpty();
  }

  /** Strikes between a write and the end of its fsync. */
  public void duringNextFsync(Runnable fault) {
    duringNextFsync = fault;
  }

  /** Runs a task once all that has been written, and matters, is durable. */
  public void whenSynced(Runnable task) {
    if (unsynced.stream().allMatch(Batch::isRecomputable)) {
      task.run();
    } else {
      afterNextFsync.add(task);
    }
  }

  /** The durable items and parts, rotten or not, in order of arrival. */
  public Set<ByteString> bodies() {
    return bodies;
  }

  public Set<ByteString> everFsynced() {
    return everFsynced;
  }

  /** Whether it has ever fsynced one body while it had never fsynced another. */
  public boolean fsyncedBefore(ByteString body, ByteString other) {
    return everFsynced.stream().takeWhile(each -> !each.equals(other)).anyMatch(body::equals);
  }

  public boolean holdsIntact(ByteString body) {
    return bodies.contains(body) && !rotten.containsKey(body);
  }

  /** Makes all but the newest batches durable. */
  private void persist(long spared) {
    while (unsynced.size() > spared) {
      Batch batch = unsynced.remove();
      batch.writes().stream().filter(w -> w.table() == Engine.Table.BODIES).forEach(this::account);
      durable.write(batch);
    }
    durable.sync();
  }

  private void account(Batch.Write write) {
    byte[] old = durable.get(write.table(), write.key());
    if (old != null) {
      accountForDeleted(Wire.bytes(old));
    }
    if (write.value() != null) {
      ByteString body = Wire.bytes(write.value());
      copies.merge(whole(body), 1, Integer::sum);
      if (erased.contains(body)) {
        writtenLate.add(body);
      }
      List<ByteString> stoodFor = originals.apply(body);
      erased.addAll(stoodFor.subList(0, Math.max(0, stoodFor.size() - 1)));
      bodies.addAll(stoodFor.isEmpty() ? List.of(body) : stoodFor);
      everFsynced.addAll(stoodFor.isEmpty() ? List.of(body) : stoodFor);
    }
    Batch alone = new Batch(); // The same batch may write that row again.
    alone.writes().add(write);
    durable.write(alone);
  }

  private void accountForDeleted(ByteString body) {
    ByteString whole = whole(body);
    copies.computeIfPresent(whole, (unused, count) -> count == 1 ? null : count - 1);
    if (erased.contains(body)) {
      if (!writtenLate.contains(body)) {
        sweptOut.add(body);
      }
    } else if (!copies.containsKey(whole)) {
      bodies.remove(whole);
    }
  }

  private final class Handle implements Engine {
    private final Program program;

    Handle(Program program) {
      this.program = program;
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      program.requireAlive();
      count(table == Table.BODIES);
      byte[] value = visible.get(table, key);
      boolean suspect = value != null && table == Table.BODIES && !rotten.isEmpty();
      return suspect ? readBody(value) : value;
    }

    private byte @Nullable [] readBody(byte @Nullable [] value) {
      Rot rot = value == null ? null : rotten.get(whole(Wire.bytes(value)));
      if (value == null || rot == null) {
        return value;
      } else if (rot == Rot.FAILS_CHECKSUM) {
        throw new DamagedException("a row fails its checksum", new FormatException("rot"));
      }
      byte[] flipped = value.clone();
      flipped[flippedByte(Wire.bytes(value))] ^= 1;
      return flipped;
    }

    @Override
    public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
      program.requireAlive();
      count(false);
      visible.scan(table, from, to, visitor);
    }

    @Override
    public void write(Batch batch) {
      program.requireAlive();
      if (writeMicros > 0) {
        program.block(writeMicros);
      }
      maybeFail();
      Batch copy = batch.isRecomputable() ? Batch.recomputable() : new Batch();
      for (Batch.Write write : batch.writes()) {
        copy.writes().add(write);
        if (write.table() == Table.BODIES && write.value() != null && !rotten.isEmpty()) {
          rotten.remove(Wire.bytes(write.value()));
          originals.apply(Wire.bytes(write.value())).forEach(rotten::remove);
        }
      }
      visible.write(copy);
      visible.sync();
      unsynced.add(copy);
      written++;
    }

    @Override
    public void sync() {
      program.requireAlive();
      long covered = written;
      List<Runnable> tasks = List.copyOf(afterNextFsync);
      afterNextFsync.clear();
      if (duringNextFsync != null) {
        scheduler.after(0, duringNextFsync);
        duringNextFsync = null;
      }
      long stall = Math.max(0, stalledUntil - scheduler.now());
      stall += scheduler.now() < slowUntil ? slowFsyncMicros : 0;
      program.block(stall + fsyncMicros / 2 + scheduler.random.nextInt((int) fsyncMicros));
      maybeFail();
      persist(written - covered);
      tasks.forEach(Runnable::run);
    }

    @Override
    public void rollback() {
      program.requireAlive();
      unsynced.clear();
      visible = durable.copy();
    }

    private void count(boolean readsBody) {
      if (callsUntilFailure >= 0 && callsUntilFailure-- == 0) {
        if (failure == Failure.ERROR) {
          throw new Crash();
        }
        throw readsBody
            ? new DamagedException("a read failed", new IOException("once"))
            : new StoreException(NO_SPACE);
      }
    }

    private void maybeFail() {
      count(false);
      if (scheduler.now() < failingUntil && scheduler.chance(0.3)) {
        losePower();
        throw new StoreException(NO_SPACE);
      }
    }

    @Override
    public boolean hasRoom() {
      return scheduler.now() >= fullUntil;
    }

    @Override
    public void close() {}
  }
}
