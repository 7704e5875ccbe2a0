package org.blindrelay.client.documents.changes;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.crdt.Draft;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.secrets.DocumentKey;
import org.jspecify.annotations.Nullable;

/**
 * A draft, encrypted. It is one change, unless the document had more heads than a change may name:
 * then empty changes that join them come first.
 *
 * @param changes what to store and send
 * @param decrypted the same changes, as the merge takes them
 */
public record Edit(List<Change> changes, List<org.blindrelay.merge.Change> decrypted) {
  /** An edit does not fit in one change. */
  public static final class TooLong extends BlindrelayException {
    private static final long serialVersionUID = 1;

    private TooLong(String message) {
      super(message);
    }
  }

  /** Encrypts a draft, or refuses it if it is too large ever to be synced. */
  public static Edit of(
      Draft draft, ChangeCipher cipher, DocumentKey key, ChangeContext context, Topic topic) {
    return of(draft, cipher, key, context, topic, null);
  }

  /** With a write's id, each try gives the same changes. */
  public static Edit of(
      Draft draft,
      ChangeCipher cipher,
      DocumentKey key,
      ChangeContext context,
      Topic topic,
      @Nullable String id) {
    if (draft.size() > ChangeCipher.MAX_PLAINTEXT_BYTES) {
      throw new TooLong(
          "this edit takes "
              + draft.size()
              + " bytes, and one change may take "
              + ChangeCipher.MAX_PLAINTEXT_BYTES
              + "; nothing was written. Split it into several edits, or attach the content");
    }
    List<Change> changes = new ArrayList<>(1);
    Draft.Sealer sealer =
        (dependencies, plaintext) -> {
          Change change =
              id == null
                  ? cipher.encrypt(key, context, topic, dependencies, plaintext)
                  : cipher.encryptRepeatably(key, context, topic, dependencies, plaintext, id);
          changes.add(change);
          return change.id();
        };
    return new Edit(changes, draft.seal(context.author(), sealer));
  }

  /** The id of the change that holds the edit. */
  public Hash id() {
    return changes.get(changes.size() - 1).id();
  }

  public void applyTo(Document document) {
    decrypted.forEach(document::apply);
  }
}
