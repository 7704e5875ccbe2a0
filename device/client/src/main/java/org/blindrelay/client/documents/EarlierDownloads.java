package org.blindrelay.client.documents;

import static java.util.stream.Collectors.groupingBy;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.List;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.Coverage;
import org.blindrelay.sync.PrivateRow;

/**
 * Brings under the budget the files that 0.4.0 fetched in freed spaces, of which it kept no list.
 * Such a space takes no edits, so none of them is unsent.
 */
public final class EarlierDownloads {
  private EarlierDownloads() {}

  /** It reads each space's fetched documents once. */
  public static void count(Documents documents, Coverage coverage) {
    Engine engine = documents.shared.verifiedStore().store().engine();
    documents.previews.documents().stream()
        .collect(groupingBy(Address::space))
        .forEach(
            (space, fetched) -> {
              byte[] done = PrivateRow.LOOSE_FILES_FOUND.key(space);
              if (!coverage.isFollowed(space)
                  && engine.get(PRIVATE, done) == null
                  && !coverage.freedHeads(space).isEmpty()
                  && engine.hasRoom()) {
                fetched.forEach(document -> count(documents, document));
                engine.write(new Batch().put(PRIVATE, done, new byte[0]));
              }
            });
  }

  private static void count(Documents documents, Address document) {
    for (byte[] reference : references(documents, document)) {
      for (Attachment file = Attachment.decodeOrNull(reference);
          file != null;
          file = file.preview()) {
        documents
            .shared
            .outbox()
            .cache()
            .fetchedEarlier(document.space(), document.topic(), file.content().roots());
      }
    }
  }

  private static List<byte[]> references(Documents documents, Address document) {
    try {
      return documents.show(document, false, merged -> List.copyOf(merged.attachments().values()));
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException e) {
      return List.of(); // A document that cannot be shown must not stop a sync.
    }
  }
}
