package org.blindrelay.client.auth.identity;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.Map;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.ValidKeys;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;

/**
 * The public keys that this device last used and has fully validated, in one row, so that a later
 * process need not validate them again. Losing the row costs only time. Any thread may ask and add.
 */
public final class KnownKeys implements ValidKeys {
  static final int MAX_KEYS = 1024;
  private static final byte[] ROW = PrivateRow.VALID_KEYS.key();

  private final Engine engine;
  private final Map<PublicKey, Boolean> keys = new LruMap<>(MAX_KEYS);
  private boolean grew;

  public KnownKeys(Engine engine) {
    this.engine = engine;
    byte[] row = engine.getUnlessDamaged(PRIVATE, ROW);
    for (Decoder in = new Decoder(row == null ? new byte[0] : row); in.remaining() > 0; ) {
      keys.put(in.publicKey(), true);
    }
  }

  @Override
  public synchronized boolean contains(PublicKey key) {
    return keys.get(key) != null;
  }

  @Override
  public synchronized void add(PublicKey key) {
    grew |= keys.put(key, true) == null;
  }

  /** Call it inside a transaction. The row rides on the next fsync. */
  public void save() {
    Encoder row = new Encoder();
    synchronized (this) {
      if (!grew) {
        return;
      }
      grew = false;
      keys.keySet().forEach(row::id);
    }
    engine.write(Batch.recomputable().put(PRIVATE, ROW, row.toBytes()));
  }
}
