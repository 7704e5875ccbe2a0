package org.blindrelay.client.documents.snapshots;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;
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
      index = new LinkedHashSet<>(Address.scan(engine, PrivateRow.HAS_PREVIEW));
    }
    return index;
  }

  public @Nullable Preview find(DocumentSource source) {
    Address address = source.address;
    byte[] row = engine.get(PRIVATE, address.key(PrivateRow.PREVIEW));
    Preview preview = row == null ? null : Preview.decode(address.space(), row);
    if (preview == null
        || source.hasListedBundles()
        || preview.awaited().stream().allMatch(source.store()::holds)) {
      drop(address);
      return null;
    }
    // One that is outdated stays, so that its document is known to lack something.
    return preview.isCurrent(source) ? preview.withStoredEdits(source) : null;
  }

  public void put(Address address, Preview preview) {
    Batch batch = new Batch().put(PRIVATE, address.key(PrivateRow.HAS_PREVIEW), new byte[0]);
    engine.write(batch.put(PRIVATE, address.key(PrivateRow.PREVIEW), preview.encode()));
    documents().add(address);
  }

  public void drop(Address address) {
    if (documents().remove(address)) {
      Batch batch = new Batch().delete(PRIVATE, address.key(PrivateRow.HAS_PREVIEW));
      engine.write(batch.delete(PRIVATE, address.key(PrivateRow.PREVIEW)));
    }
  }

  public void dropAll(Predicate<Hash> ofSpace) {
    List.copyOf(documents()).stream().filter(one -> ofSpace.test(one.space())).forEach(this::drop);
  }

  public void reload() {
    index = null;
  }
}
