package org.blindrelay.client.documents.attachments;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Keys;
import org.blindrelay.store.PartUses;
import org.blindrelay.sync.state.PrivateRow;

/**
 * The stored chunks that no change names yet. A row lists each batch of them, so those of an
 * attachment that was refused, or cut short by a crash, can be deleted. Every attachment has its
 * own key, so no other shares them. Needs the lock.
 */
public final class Uploads {
  private final VerifiedStore verifiedStore;
  private final Engine engine;

  /** The first chunk of each listed batch whose attachment may still be made. */
  private final Set<Hash> underWay = new HashSet<>();

  /** An import has thousands of uploads under way, and each one's start would look at them all. */
  private boolean mayHaveAbandoned = true;

  public Uploads(VerifiedStore verifiedStore, PublicKey self) {
    this.verifiedStore = verifiedStore;
    this.engine = verifiedStore.store().engine();
    verifiedStore.observe(
        item -> {
          if (item instanceof Bundle bundle
              ? bundle.context().author().equals(self)
              : item instanceof AttachmentHeader header && header.author().equals(self)) {
            arrived(item);
          }
        });
  }

  /** Stores a batch of chunks, and returns their ids. */
  public List<Hash> store(Hash space, List<Part> parts) {
    List<Hash> batch = new ArrayList<>();
    parts.forEach(part -> batch.add(part.id()));
    underWay.add(batch.get(0));
    engine.write(new Batch().put(PRIVATE, key(space, batch), new Encoder().ids(batch).toBytes()));
    parts.forEach(verifiedStore.store().space(space)::addPart);
    return batch;
  }

  /** Call it in the transaction of the change that names the batch. Throws if a chunk is gone. */
  public void unlist(Hash space, List<Hash> batch) {
    if (!batch.stream().allMatch(verifiedStore.store().space(space)::holdsPart)) {
      throw new BlindrelayException(
          "the space was freed or erased while the file was being stored, so it was not added;"
              + " attach it again");
    }
    engine.write(new Batch().delete(PRIVATE, key(space, batch)));
  }

  /** A copy of a device that was made in mid-upload may get the change from its original. */
  private void arrived(Item item) {
    if (item.parts().isEmpty() || !isAnyFrom(PrivateRow.UPLOAD.begin(item.space()).toBytes())) {
      return;
    }
    for (Hash part : verifiedStore.reachableParts(item)) {
      byte[] key = key(item.space(), List.of(part));
      if (isAnyFrom(key)) {
        engine.write(new Batch().delete(PRIVATE, key));
      }
    }
  }

  private boolean isAnyFrom(byte[] prefix) {
    boolean[] found = {false};
    engine.scanKeys(
        PRIVATE,
        prefix,
        Keys.after(prefix),
        key -> {
          found[0] = true;
          return false;
        });
    return found[0];
  }

  private List<byte[]> keys(Encoder start) {
    List<byte[]> keys = new ArrayList<>();
    byte[] prefix = start.toBytes();
    engine.scanKeys(PRIVATE, prefix, Keys.after(prefix), keys::add);
    return keys;
  }

  /** Leaves a batch that is still listed to {@link #dropAbandoned}. */
  public void end(List<Hash> batch) {
    underWay.remove(batch.get(0));
    mayHaveAbandoned = true;
  }

  /** Deletes the abandoned chunks, a batch to a commit, which a nearly full disk has room for. */
  public void dropAbandoned() {
    if (!mayHaveAbandoned) {
      return;
    }
    boolean dropped = false;
    for (byte[] key : keys(PrivateRow.UPLOAD.begin())) {
      Decoder in = PrivateRow.UPLOAD.parse(key);
      PartUses parts = new PartUses(verifiedStore.store(), in.hash());
      if (!underWay.contains(in.hash())) {
        byte[] row = engine.getUnlessDamaged(PRIVATE, key);
        if (row != null) {
          new Decoder(row).hashes().forEach(parts::drop);
        }
        engine.write(new Batch().delete(PRIVATE, key));
        engine.sync();
        dropped = true;
      }
    }
    mayHaveAbandoned = false;
    if (dropped) {
      engine.shrink();
    }
  }

  private static byte[] key(Hash space, List<Hash> batch) {
    return PrivateRow.UPLOAD.begin(space).id(batch.get(0)).toBytes();
  }
}
