package org.blindrelay.store;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import org.blindrelay.format.Encoder;

/**
 * A durable note that some deleted bodies must leave the engine's files, however little room that
 * frees. It is written with the deletion, and whoever owns the engine acts on it.
 */
public enum Purge {
  /** After an erasure. */
  SOON("purge soon"),
  /** After deletions that no erasure will prompt, as when a partition has left a node. */
  LATER("purge later"),
  /** While one is under way, so that those above can be asked for again meanwhile. */
  BEGUN("purge begun");

  private final String name;

  Purge(String name) {
    this.name = name;
  }

  public Batch request(Batch batch) {
    return batch.put(PRIVATE, key(), new byte[0]);
  }

  public Batch cancel(Batch batch) {
    return batch.delete(PRIVATE, key());
  }

  public boolean isDue(Engine engine) {
    return engine.getUnlessDamaged(PRIVATE, key()) != null;
  }

  public byte[] key() {
    return new Encoder().string(name).toBytes();
  }
}
