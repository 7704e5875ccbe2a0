package org.blindrelay.client.documents;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.SecondCopy;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;

/**
 * The removed list items that this device has brought back. A shipmate may have brought back the
 * same one while they were apart. Needs the lock.
 */
record RestoredItems(Documents documents, Engine engine) {
  void note(Address document, Hash resolution) {
    byte[] key = Rows.RESTORED.key(document).id(resolution).toBytes();
    engine.write(new Batch().put(PRIVATE, key, new byte[0]));
  }

  void removeSecondCopies(Address document) {
    List<Hash> resolutions = new ArrayList<>();
    byte[] prefix = Rows.RESTORED.key(document).toBytes();
    engine.scan(
        PRIVATE,
        prefix,
        (key, value) -> resolutions.add(new Decoder(key, prefix.length, Hash.BYTES).hash()));
    StoredPast past = new StoredPast(new DocumentSource(documents.shared, document), false);
    for (Hash resolution : resolutions) {
      documents.committer.commit(
          new Committer.Request(
              document, new SecondCopy(resolution, past), List.of(), false, null));
    }
  }
}
