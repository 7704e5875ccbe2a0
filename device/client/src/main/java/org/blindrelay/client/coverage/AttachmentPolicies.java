package org.blindrelay.client.coverage;

import org.blindrelay.client.AttachmentPolicy;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.attachments.AttachmentCache;

/** Reads and sets a document's policy or, with {@link Topic#ACCESS}, a space's. */
public final class AttachmentPolicies {
  private AttachmentPolicies() {}

  public static AttachmentPolicy get(SyncHost host, Hash space, Topic document) {
    return AttachmentPolicy.valueOf(
        host.transact(() -> host.outbox().cache().policy(space, document)).name());
  }

  public static void set(SyncHost host, Hash space, Topic document, AttachmentPolicy policy) {
    host.transact(
        () -> {
          host.outbox()
              .cache()
              .setPolicy(space, document, AttachmentCache.Policy.valueOf(policy.name()));
          return true;
        });
  }
}
