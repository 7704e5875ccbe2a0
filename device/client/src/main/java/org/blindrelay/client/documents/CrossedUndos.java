package org.blindrelay.client.documents;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Document;
import org.blindrelay.merge.Reversal;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.UndoHistory;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.jspecify.annotations.Nullable;

/**
 * Completes this device's undos when changes arrive that they had not seen.
 *
 * <p>An undo writes the value that should show, given what the device has. If the author of that
 * value has meanwhile taken it back too, no merge of the two undos is right, and one more change is
 * needed. The same goes for two repairs that bring back one list item or word. Needs the lock.
 */
final class CrossedUndos {
  /** A reversal takes a change for each part, and merges the history again. */
  private static final int MAX_PARTS = 256;

  private final Documents documents;
  private final Engine engine;
  private final PublicKey self;

  /** The documents in which this device has undone or chosen something. Null until it is needed. */
  private @Nullable Set<Address> watched;

  CrossedUndos(Documents documents, Engine engine, PublicKey self) {
    this.documents = documents;
    this.engine = engine;
    this.self = self;
  }

  void reload() {
    watched = null;
  }

  void arrived(Bundle bundle) {
    if (!bundle.header().context().author().equals(self) && !watched().isEmpty()) {
      for (Topic topic : bundle.topics()) {
        Address document = new Address(bundle.space(), topic);
        if (watched().contains(document)) {
          mark(document);
        }
      }
    }
  }

  /** The documents that may need a correction. A hold or an admission marks all of its space. */
  List<Address> due() {
    Map<Hash, Boolean> changed = new HashMap<>();
    for (Address document : watched()) {
      if (changed.computeIfAbsent(document.space(), space -> noteAccess(document))) {
        mark(document);
      }
    }
    return Rows.documents(engine, Rows.CROSSED.key());
  }

  /** Returns whether the access version of the document's space is new. */
  private boolean noteAccess(Address document) {
    byte[] key = Rows.CROSSED_ACCESS.key(document.space()).toBytes();
    byte[] version = new DocumentSource(documents.shared, document).accessVersion();
    boolean isNew = !Arrays.equals(version, engine.getUnlessDamaged(PRIVATE, key));
    if (isNew) {
      engine.write(Batch.recomputable().put(PRIVATE, key, version));
    }
    return isNew;
  }

  private void mark(Address document) {
    engine.write(Batch.recomputable().put(PRIVATE, key(document), new byte[0]));
  }

  /**
   * Returns whether it wrote a correction. Call it in a transaction of its own, as it may throw.
   */
  boolean complete(Address document) {
    if (documents.preview(document) != null) {
      return false;
    }
    long before = documents.committer.written();
    documents.committer.checkWritable(document.space());
    if (documents.show(document, true, Document::isCrossed)) {
      commit(document, correction(document));
    }
    if (documents.cache.with(document, LoadedDocument::hasReadAll)) {
      unmark(document);
    }
    return documents.committer.written() > before;
  }

  /** From the whole history, so that devices with different snapshots write the same. */
  private Reversal correction(Address document) {
    History whole = History.of(new DocumentSource(documents.shared, document));
    List<Change> changes = whole.upTo(documents.show(document, true, Document::heads));
    return Reversal.correcting(
        new UndoHistory(Document::new, changes, Map.of()), ChangeCipher.MAX_PLAINTEXT_BYTES);
  }

  /** Leaves a document alone until more arrives for it. */
  void unmark(Address document) {
    engine.write(Batch.recomputable().delete(PRIVATE, key(document)));
  }

  /** Makes a reversal's changes, and watches for what they had not seen. */
  Hash commit(Address document, Reversal reversal) {
    chose(document);
    Hash change = commitPart(document, reversal);
    boolean isWhole = reversal.isWhole();
    for (int parts = 1; !isWhole; parts++) {
      if (parts == MAX_PARTS) {
        throw new TooLargeException("that undo", "go back in smaller steps");
      }
      Reversal next = correction(document);
      commitPart(document, next);
      isWhole = next.isWhole();
    }
    return change;
  }

  private Hash commitPart(Address document, Reversal reversal) {
    return reversal.commit(
        (base, edit) -> {
          SeenVersion.Base version = base == null ? null : SeenVersion.Base.asHeldNow(base);
          return documents.committer.commit(
              new Committer.Request(document, edit, List.of(), true, version));
        });
  }

  /** Watches for a shipmate's same repair, across restarts too. */
  void chose(Address document) {
    if (watched().add(document)) {
      engine.write(new Batch().put(PRIVATE, Rows.CHOICE.key(document).toBytes(), new byte[0]));
    }
  }

  /** Whoever edits a crossed document completes it, since the author of the undo may be gone. */
  void edited(Address document) {
    if (documents.cache.with(document, loaded -> loaded.replay().merged().isCrossed())) {
      mark(document);
    }
    if (documents.cache.with(document, loaded -> loaded.replay().merged().endsWithRepair())) {
      chose(document);
    }
  }

  private Set<Address> watched() {
    if (watched == null) {
      watched = new HashSet<>(Rows.documents(engine, Rows.REVERSAL.key()));
      watched.addAll(Rows.documents(engine, Rows.CHOICE.key()));
    }
    return watched;
  }

  private static byte[] key(Address document) {
    return Rows.CROSSED.key(document).toBytes();
  }
}
