package org.blindrelay.client.documents.snapshots;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.Rows;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.jspecify.annotations.Nullable;

/**
 * The stored previews. One is never returned once the device holds the history that it stood for,
 * so such a device shows only what it computed itself.
 */
public final class Previews {
  private final Engine engine;
  private @Nullable Set<Address> index;

  public Previews(Engine engine) {
    this.engine = engine;
  }

  /** The documents that may have one. It costs no I/O after the first call. */
  public Set<Address> documents() {
    if (index == null) {
      index = new LinkedHashSet<>(Rows.documents(engine, Rows.HAS_PREVIEW.key()));
    }
    return index;
  }

  public @Nullable Preview find(DocumentSource source) {
    Address address = source.address;
    byte[] row = engine.get(PRIVATE, Rows.PREVIEW.key(address).toBytes());
    Preview preview = row == null ? null : Preview.decode(address.space(), row);
    if (preview == null || preview.awaited().stream().allMatch(source.store()::holds)) {
      drop(address);
      return null;
    }
    // One that removals have outdated stays, so that its document is known to lack something.
    return preview.access().equals(source.settledAccess()) ? preview.withStoredEdits(source) : null;
  }

  public void put(Address address, Preview preview) {
    Batch batch = new Batch().put(PRIVATE, Rows.HAS_PREVIEW.key(address).toBytes(), new byte[0]);
    engine.write(batch.put(PRIVATE, Rows.PREVIEW.key(address).toBytes(), preview.encode()));
    documents().add(address);
  }

  public void drop(Address address) {
    if (documents().remove(address)) {
      Batch batch = new Batch().delete(PRIVATE, Rows.HAS_PREVIEW.key(address).toBytes());
      engine.write(batch.delete(PRIVATE, Rows.PREVIEW.key(address).toBytes()));
    }
  }

  public void dropAll(Predicate<Hash> ofSpace) {
    List.copyOf(documents()).stream().filter(one -> ofSpace.test(one.space())).forEach(this::drop);
  }

  public void reload() {
    index = null;
  }
}
