package org.blindrelay.client.storage;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;

/** One kind of row that only this device knows, by the letter that starts its keys. */
public enum Rows {
  /** A name, to the device's identity, the cluster's description or a cursor. */
  CONFIG('c'),
  /** A space and an epoch, to the epoch's key. */
  KEY('k'),
  /** A space, to its {@code SpaceState}. */
  SPACE('m'),
  /** A blinded name, to the space that has it here. */
  SPACE_NAME('n'),
  /** A space, a removal and a bundle that the removal keeps. */
  KEPT('w'),
  /** A space, to its held bundles as of the last search. */
  HELD('h'),
  /** A space and a revoked device's term, to what is known of its {@code LateBundles}. */
  LATE('L'),
  /** An erased space, to the removals that it had. */
  ERASED('x'),
  /** A device, to its directory entry. */
  DEVICE('i'),
  /** A blinded name and a device that has it. */
  DEVICE_NAME('e'),
  /** A device that was appointed to administer the organization. */
  ADMINISTRATOR('a'),
  /** A device that was revoked. */
  REVOKED('v'),
  /** A space, to the revoked devices that are yet to be removed; none if it has only suspects. */
  REVOKED_MEMBERS('M'),
  /** A space whose key {@code KeyRenewals} has yet to look at, to itself. */
  KEY_TO_CHECK('N'),
  /** A device, to a directory entry that has not been shared yet. */
  UNSHARED('p');

  private final char tag;

  Rows(char tag) {
    this.tag = tag;
  }

  public static byte[] config(String name) {
    return new Encoder().u8(CONFIG.tag).string(name).toBytes();
  }

  public byte[] key(FixedBytes<?>... ids) {
    Encoder out = new Encoder().u8(tag);
    for (FixedBytes<?> id : ids) {
      out.id(id);
    }
    return out.toBytes();
  }

  public boolean isKindOf(byte[] key) {
    return key[0] == tag;
  }

  /** The values of the rows whose keys start with these ids. */
  public List<byte[]> values(Engine engine, FixedBytes<?>... prefix) {
    List<byte[]> values = new ArrayList<>();
    engine.scan(PRIVATE, key(prefix), (key, value) -> values.add(value));
    return values;
  }

  /** Adds to the batch the deletion of the rows whose keys start with these ids. */
  public void deleteAll(Engine engine, Batch batch, FixedBytes<?>... prefix) {
    batch.deleteAll(engine, PRIVATE, key(prefix));
  }
}
