package org.blindrelay.client.legacy;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.UnsealedAttachment;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.sync.attachments.AttachmentIndex;

/**
 * Finds the whole files that this device attached, and that have lost their headers, as a salvage
 * by 0.4.0 could leave them. No sync uploads those, so they may be the only copy. Needs the lock.
 */
public final class StrandedFiles {
  private StrandedFiles() {}

  /** It decrypts all of the device's own sealed changes in the space. */
  public static List<UnsealedAttachment> in(
      DocumentSource.Shared shared, Hash space, PublicKey self) {
    VerifiedStore store = shared.verifiedStore();
    List<UnsealedAttachment> files = new ArrayList<>();
    for (long position = store.store().space(space).end().position(); position > 0; position--) {
      if (store.item(space, position) instanceof Bundle bundle
          && bundle.context().author().equals(self)
          && bundle.parts().isEmpty()) {
        bundle.changes().forEach(change -> files.addAll(attachedBy(change, shared)));
      }
    }
    AttachmentIndex index = shared.outbox().attachments();
    files.removeIf(
        file ->
            index.rows(space, file.change().document()).stream()
                    .map(AttachmentIndex.Row::content)
                    .anyMatch(AttachmentIndex.contentOf(file.roots())::equals)
                || !store.missingParts(space, file.roots()).isEmpty());
    return files;
  }

  private static List<UnsealedAttachment> attachedBy(Change change, DocumentSource.Shared shared) {
    DocumentSource source =
        new DocumentSource(shared, new Address(change.context().space(), change.document()));
    return source.keys.decryptKnown(List.of(change), false).stream()
        .findFirst()
        .flatMap(opened -> ChangeSummary.attached(opened.plaintext()))
        .map(Attachment::decodeOrNull)
        .filter(file -> file.hasHeader() && !source.isErased())
        .map(file -> UnsealedAttachment.of(change, file.parts()))
        .orElse(List.of());
  }
}
