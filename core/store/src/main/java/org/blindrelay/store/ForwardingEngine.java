package org.blindrelay.store;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An engine that passes every call on, for decorators to extend. */
public abstract class ForwardingEngine implements Engine {
  private final Engine engine;

  protected ForwardingEngine(Engine engine) {
    this.engine = engine;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return engine.get(table, key);
  }

  @Override
  public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
    engine.scan(table, from, to, visitor);
  }

  @Override
  public void scanKeys(Table table, byte[] from, byte[] to, Predicate<byte[]> visitor) {
    engine.scanKeys(table, from, to, visitor);
  }

  @Override
  public void write(Batch batch) {
    engine.write(batch);
  }

  @Override
  public void sync() {
    engine.sync();
  }

  @Override
  public void rollback() {
    engine.rollback();
  }

  @Override
  public void shrink() {
    engine.shrink();
  }

  @Override
  public boolean isInOrder(Table table) {
    return engine.isInOrder(table);
  }

  @Override
  public List<DisputedRow> disputed(Table table) {
    return engine.disputed(table);
  }

  @Override
  public void reindex(Table table) {
    engine.reindex(table);
  }

  @Override
  public boolean hasRoom() {
    return engine.hasRoom();
  }

  @Override
  public void close() {
    engine.close();
  }
}
