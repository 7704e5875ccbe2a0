package org.blindrelay.client;

import java.nio.file.Path;
import java.util.List;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.MemoryEngine;

/**
 * A device's rows in memory, of which one read, write or fsync can be made to fail. It drops
 * nothing by itself, and keeps at closing what was written, as SQLite does.
 */
final class FailingDisk implements Platform {
  final MemoryEngine rows;

  private volatile Thread victim;
  private Runnable fault;
  private int callsLeft;

  FailingDisk(MemoryEngine rows) {
    this.rows = rows;
  }

  /** Runs the fault in this thread's k-th call from now. */
  void strike(int k, Runnable with) {
    callsLeft = k;
    fault = with;
    victim = Thread.currentThread();
  }

  /** Returns whether the fault has happened, and sees that it will not. */
  boolean disarm() {
    victim = null;
    return callsLeft <= 0;
  }

  private void count() {
    if (Thread.currentThread() == victim && --callsLeft == 0) {
      fault.run();
    }
  }

  @Override
  public Engine openStore(Path file, boolean fsync) {
    return new ForwardingEngine(rows) {
      @Override
      public byte[] get(Table table, byte[] key) {
        count();
        return super.get(table, key);
      }

      @Override
      public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
        count();
        super.scan(table, from, to, visitor);
      }

      @Override
      public void write(Batch batch) {
        List<Batch.Write> all = batch.writes();
        writeSome(all.subList(0, all.size() / 2));
        count();
        writeSome(all.subList(all.size() / 2, all.size()));
      }

      private void writeSome(List<Batch.Write> some) {
        Batch part = new Batch();
        part.writes().addAll(some);
        super.write(part);
      }

      @Override
      public void sync() {
        count();
        super.sync();
      }

      @Override
      public void close() {
        super.sync();
      }
    };
  }

  @Override
  public long elapsedMillis() {
    return System.nanoTime() / 1_000_000;
  }
}
