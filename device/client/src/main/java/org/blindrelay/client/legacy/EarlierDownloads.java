package org.blindrelay.client.legacy;

import static java.util.stream.Collectors.groupingBy;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.List;
import java.util.function.Function;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.snapshots.Previews;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.PrivateRow;

/**
 * Brings under the budget the files that 0.4.0 fetched in freed spaces, of which it kept no list.
 * Such a space takes no edits, so none of them is unsent.
 */
public final class EarlierDownloads {
  private final DocumentSource.Shared shared;
  private final Function<Address, List<byte[]>> shownReferences;

  public EarlierDownloads(
      DocumentSource.Shared shared, Function<Address, List<byte[]>> shownReferences) {
    this.shared = shared;
    this.shownReferences = shownReferences;
  }

  /** It reads each space's fetched documents once. */
  public void count(Previews previews, Coverage coverage) {
    Engine engine = shared.verifiedStore().store().engine();
    previews.documents().stream()
        .collect(groupingBy(Address::space))
        .forEach(
            (space, fetched) -> {
              byte[] done = PrivateRow.LOOSE_FILES_FOUND.key(space);
              if (!coverage.isFollowed(space)
                  && engine.get(PRIVATE, done) == null
                  && !coverage.freedHeads(space).isEmpty()
                  && engine.hasRoom()) {
                fetched.forEach(this::count);
                engine.write(new Batch().put(PRIVATE, done, new byte[0]));
              }
            });
  }

  private void count(Address document) {
    for (byte[] reference : references(document)) {
      for (Attachment file = Attachment.decodeOrNull(reference);
          file != null;
          file = file.preview()) {
        shared
            .outbox()
            .cache()
            .fetchedEarlier(document.space(), document.topic(), file.content().roots());
      }
    }
  }

  private List<byte[]> references(Address document) {
    try {
      return shownReferences.apply(document);
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException e) {
      return List.of(); // A document that cannot be shown must not stop a sync.
    }
  }
}
