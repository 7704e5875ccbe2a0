package org.blindrelay.client.auth.keys;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Wraps;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DeviceSecrets;
import org.blindrelay.secrets.KeyWrapper;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * Wraps epoch keys for access records. Each wrap is bound to its space, its sender and its
 * recipient, so that a copy placed in another record cannot make a device pass the key on.
 */
public final class Wrapping {
  public static final Wraps NONE = Wraps.of(Map.of());

  private Wrapping() {}

  /**
   * Wraps the keys to each device whose encryption key is usable.
   *
   * @param space zero in a founding record, whose id is not known yet
   */
  public static Wraps wrap(
      Hash space, PublicKey sender, List<ContentKey> keys, List<DeviceKeys> to, Random random) {
    KeyWrapper wrapper = new KeyWrapper();
    Map<PublicKey, byte[]> wraps = new HashMap<>();
    for (DeviceKeys device : to) {
      byte[] context = context(space, sender, device.id());
      byte[] wrap = wrapper.wrap(keys, device.encryptionKey(), context, random);
      if (wrap != null) {
        wraps.put(device.id(), wrap);
      }
    }
    return Wraps.of(wraps);
  }

  /** The keys that a record wraps to this device. Their commitments are still to be checked. */
  static List<ContentKey> unwrap(AccessRecord record, SpaceStore store, DeviceSecrets device) {
    PublicKey self = device.signer().publicKey();
    byte[] wrap = record.wrapFor(self, id -> part(store, id));
    byte[] context = context(record.founds() ? Hash.ZERO : store.id(), record.author(), self);
    return wrap == null ? List.of() : new KeyWrapper().unwrap(wrap, device, context);
  }

  static @Nullable Part part(SpaceStore store, Hash id) {
    byte[] encoded = store.part(id);
    return encoded == null ? null : Part.decode(encoded);
  }

  private static byte[] context(Hash space, PublicKey sender, PublicKey recipient) {
    return new Encoder()
        .string("blindrelay epoch keys")
        .id(space)
        .id(sender)
        .id(recipient)
        .toBytes();
  }
}
