package org.blindrelay.client.documents;

import static org.blindrelay.client.documents.SpelledOutEdits.AFTER_NAME;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Purge;
import org.blindrelay.sync.state.PrivateRow;

/** Deletes what salvages have kept of documents that are now erased. Needs the lock. */
public final class SalvagedRemains {
  private final Documents documents;
  private final VerifiedStore store;
  private final Engine engine;

  public SalvagedRemains(Documents documents) {
    this.documents = documents;
    this.store = documents.shared.verifiedStore();
    this.engine = store.store().engine();
  }

  /** The deletions that are due. Finding them writes nothing. */
  public List<Runnable> deletions() {
    List<Runnable> due = new ArrayList<>();
    for (PrivateRow kind :
        List.of(PrivateRow.LEFTOVERS, PrivateRow.RESCUED, PrivateRow.WAITING_FILE)) {
      for (byte[] key : BacklogSalvage.keys(engine, kind.key())) {
        Decoder ids = kind.parse(key);
        Hash space = ids.hash();
        byte[] row = engine.getUnlessDamaged(PRIVATE, key);
        if (row == null || store.access(space).erasures().isEmpty() || !canTellNames(space)) {
          continue;
        }
        if (kind == PrivateRow.RESCUED) {
          if (isErased(space, new Decoder(row).string())) {
            dropFile(space, key, new Decoder(row), due);
          }
        } else if (ids.remaining() == 0) {
          findLines(space, key, row, due);
        } else if (store.access(space).erasures().isErased(ids.topic())) {
          if (kind == PrivateRow.WAITING_FILE) {
            dropFile(space, key, new Decoder(row), due);
          } else {
            due.add(() -> purge(new Batch().delete(PRIVATE, key)));
          }
        }
      }
    }
    return due;
  }

  private boolean canTellNames(Hash space) {
    return !store.isAccessDamaged(space)
        && !documents.shared.keyring().lackedKeys(space).contains(space);
  }

  private void dropFile(Hash space, byte[] key, Decoder row, List<Runnable> due) {
    String unusedName = row.string();
    byte[] unusedPlaintext = row.bytes();
    List<Hash> roots = row.hashes();
    due.add(() -> store.eraser().discard(space, roots));
    due.add(() -> purge(new Batch().delete(PRIVATE, key)));
  }

  /** Such a row has the lines of many documents, and knows them only by name. */
  private void findLines(Hash space, byte[] key, byte[] row, List<Runnable> due) {
    Encoder kept = new Encoder();
    for (Decoder in = new Decoder(row); in.remaining() > 0; ) {
      String line = in.string();
      if (!isOfErased(space, line)) {
        kept.string(line);
      }
    }
    byte[] left = kept.toBytes();
    if (left.length < row.length) {
      due.add(() -> purge(new Batch().put(PRIVATE, key, left)));
    }
  }

  /** A name may have a colon, so a line stays if it could be a living document's. */
  private boolean isOfErased(Hash space, String line) {
    List<String> names = new ArrayList<>();
    for (int at = line.indexOf(AFTER_NAME); at >= 0; at = line.indexOf(AFTER_NAME, at + 1)) {
      String name = line.substring(0, at);
      if (Spellings.stored(documents, space, name).contains(name)) {
        names.add(name);
      }
    }
    return !names.isEmpty() && names.stream().allMatch(name -> isErased(space, name));
  }

  private boolean isErased(Hash space, String name) {
    return store.access(space).erasures().isErased(documents.shared.keyring().topic(space, name));
  }

  private void purge(Batch batch) {
    engine.write(Purge.SOON.request(batch));
  }
}
