package org.blindrelay.client.documents;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Document;
import org.blindrelay.merge.Reversal;
import org.blindrelay.merge.SnapshotException;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.UndoHistory;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;

/**
 * Completes this device's undos when changes arrive that they had not seen.
 *
 * <p>An undo writes the value that should show, given what the device has. If the author of that
 * value has meanwhile taken it back too, no merge of the two undos is right, and one more change is
 * needed. {@link RestoredItems} are watched in the same way. Needs the lock.
 */
final class CrossedUndos {
  private final Documents documents;
  private final Engine engine;
  private final PublicKey self;
  private final RestoredItems restored;

  /** The documents in which this device has undone something. Null until it is needed. */
  private @Nullable Set<Address> watched;

  CrossedUndos(Documents documents, Engine engine, PublicKey self) {
    this.documents = documents;
    this.engine = engine;
    this.self = self;
    this.restored = new RestoredItems(documents, engine);
  }

  void reload() {
    watched = null;
  }

  void arrived(Bundle bundle) {
    if (!bundle.header().context().author().equals(self) && !watched().isEmpty()) {
      for (Topic topic : bundle.topics()) {
        Address document = new Address(bundle.space(), topic);
        if (watched().contains(document)) {
          engine.write(Batch.recomputable().put(PRIVATE, key(document), new byte[0]));
        }
      }
    }
  }

  /** Writes what is needed. A document that cannot be edited now waits for the next call. */
  void complete() {
    for (Address document : Rows.documents(engine, Rows.CROSSED.key())) {
      try {
        complete(document);
      } catch (TooLargeException e) {
        // It keeps the plain merge: another try would end the same.
      } catch (StoreException e) {
        throw e;
      } catch (BlindrelayException refused) {
        continue;
      }
      engine.write(Batch.recomputable().delete(PRIVATE, key(document)));
    }
  }

  private void complete(Address document) {
    documents.committer.checkWritable(document.space());
    restored.removeSecondCopies(document);
    DocumentSource source = new DocumentSource(documents.shared, document);
    if (!mayNeedIt(source, documents.show(document, true, Document::heads))) {
      return;
    }
    // From the whole history, so that devices with different snapshots write the same.
    Reversal edit =
        completion(new UndoHistory(Document::new, History.of(source).inOrder(), Map.of()));
    if (edit != null) {
      commit(document, edit);
    }
  }

  /** Makes a reversal's changes, and watches for what they had not seen. */
  Hash commit(Address document, Reversal reversal) {
    watched().add(document);
    return reversal.commit(
        (base, edit) -> {
          SeenVersion.Base version = base == null ? null : new SeenVersion.Base(base, false);
          return documents.committer.commit(
              new Committer.Request(document, edit, List.of(), true, version));
        });
  }

  /** Watches for a shipmate's copy of the item that this change brought back. */
  void broughtBack(Address document, Hash resolution) {
    restored.note(document, resolution);
    watched().add(document);
  }

  /** Spares a long document the read of its history. */
  private boolean mayNeedIt(DocumentSource source, List<Hash> heads) {
    try {
      RecentPast past = RecentPast.of(source, heads);
      if (past == null) {
        return true;
      }
      UndoHistory recent = new UndoHistory(past::start, past.changes(), Map.of());
      return !recent.isEnoughFor(self) || completion(recent) != null;
    } catch (SnapshotException e) {
      return true;
    }
  }

  private @Nullable Reversal completion(UndoHistory history) {
    return Reversal.completing(history, self, ChangeCipher.MAX_PLAINTEXT_BYTES);
  }

  private Set<Address> watched() {
    if (watched == null) {
      watched = new HashSet<>(Rows.documents(engine, Rows.REVERSAL.key()));
      watched.addAll(Rows.documents(engine, Rows.RESTORED.key()));
    }
    return watched;
  }

  private static byte[] key(Address document) {
    return Rows.CROSSED.key(document).toBytes();
  }
}
