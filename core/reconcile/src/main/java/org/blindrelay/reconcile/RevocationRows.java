package org.blindrelay.reconcile;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.Organization;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.Encoder;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Keys;

/** The revocation list on a node's or a device's disk: one row for each entry, in no partition. */
public final class RevocationRows {
  private static final byte[] PREFIX = {'V', 'e'};

  private RevocationRows() {}

  public static byte[] prefix() {
    return PREFIX.clone();
  }

  public static RevocationList load(Engine engine, Organization organization) {
    List<RevocationEntry> entries = new ArrayList<>();
    engine.scan(
        PRIVATE, PREFIX, (key, value) -> entries.add(new RevocationEntry(organization, value)));
    return new RevocationList(organization).with(entries);
  }

  public static boolean isOne(byte[] key) {
    return Keys.startsWith(key, PREFIX);
  }

  public static Batch put(Batch batch, List<RevocationEntry> entries) {
    for (RevocationEntry entry : entries) {
      batch.put(PRIVATE, new Encoder().raw(PREFIX).id(entry.id()).toBytes(), entry.encoded());
    }
    return batch;
  }
}
