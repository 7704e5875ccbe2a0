package org.blindrelay.client.documents.changes;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.sync.attachments.AttachmentIndex;

/** A file or preview of an unsealed change. It gets its header when that is sealed. */
public record UnsealedAttachment(Change change, boolean isPreview, List<Hash> roots) {
  /** Among a change's parts, it stands between the file's and the preview's. */
  public static final Hash PREVIEW_FOLLOWS = Hash.ZERO;

  public static List<UnsealedAttachment> of(Change change, List<Hash> parts) {
    int split = parts.indexOf(PREVIEW_FOLLOWS);
    List<UnsealedAttachment> all = new ArrayList<>();
    if (split >= 0) {
      all.add(new UnsealedAttachment(change, true, parts.subList(split + 1, parts.size())));
    }
    all.add(new UnsealedAttachment(change, false, split < 0 ? parts : parts.subList(0, split)));
    all.removeIf(each -> each.roots.isEmpty());
    return all;
  }

  int bytes(VerifiedStore verifiedStore) {
    return AttachmentIndex.sizeOf(verifiedStore, change.context().space(), roots);
  }

  public AttachmentHeader sign(Signer author, VerifiedStore verifiedStore) {
    return AttachmentHeader.sign(
        change.context(), author, change.document(), isPreview, bytes(verifiedStore), roots);
  }
}
