package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Engine.Table;
import org.blindrelay.store.Purge;
import org.blindrelay.store.Store;

/**
 * Deletes all that a node has of one partition, a little at a time. A mark is written first and
 * deleted last, so a store that is half gone is never taken for a replica's.
 */
final class Erasure {
  private static final int ROWS_PER_STEP = 1024;
  private static final int PAUSE_MILLIS = 10;
  private static final String MARK = "erasing";

  private final Engine engine;
  private final Loop loop;
  private final int partition;
  private final Runnable done;

  Erasure(Engine engine, Loop loop, int partition, Runnable done) {
    this.engine = engine;
    this.loop = loop;
    this.partition = partition;
    this.done = done;
  }

  static boolean hasBegun(Engine engine, int partition) {
    return engine.get(Table.PRIVATE, mark(partition)) != null;
  }

  /** Whether the disk has a copy of the partition, none of which has been erased. */
  static boolean isIntact(Engine engine, int partition) {
    List<byte[]> first = new ArrayList<>();
    engine.scanKeys(
        Table.INDEX, Store.firstKey(partition), Store.endKey(partition), key -> !first.add(key));
    return !first.isEmpty() && !hasBegun(engine, partition);
  }

  /** The partitions of which anything is left on the disk. Costs one seek for each. */
  static List<Integer> partitionsOn(Engine engine) {
    List<Integer> found = new ArrayList<>(Store.namespaces(engine));
    byte[] prefix = new Encoder().string(MARK).toBytes();
    engine.scan(
        Table.PRIVATE,
        prefix,
        (key, value) -> found.add(new Decoder(value).varint(Integer.MAX_VALUE)));
    return found;
  }

  private static byte[] mark(int partition) {
    return new Encoder().string(MARK).varint(partition).toBytes();
  }

  void start() {
    byte[] number = new Encoder().varint(partition).toBytes();
    engine.write(new Batch().put(Table.PRIVATE, mark(partition), number));
    step(Store.firstKey(partition));
  }

  /** Finds the bodies through the index, so that none is read and a damaged one is no obstacle. */
  private void step(byte[] from) {
    Batch batch = Batch.recomputable();
    engine.scanKeys(
        Table.INDEX,
        from,
        Store.endKey(partition),
        key -> {
          if (Store.mayHaveBody(key)) {
            batch.delete(Table.BODIES, key);
          }
          return batch.delete(Table.INDEX, key).writes().size() < ROWS_PER_STEP;
        });
    List<Batch.Write> deleted = batch.writes();
    if (!deleted.isEmpty()) {
      engine.write(batch);
      loop.after(PAUSE_MILLIS, () -> step(deleted.get(deleted.size() - 1).key()));
    } else {
      engine.write(Purge.LATER.request(new Batch()).delete(Table.PRIVATE, mark(partition)));
      loop.execute(done);
    }
  }
}
