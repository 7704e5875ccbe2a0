package org.blindrelay.sync.state;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.attachments.AttachmentIndex;

/** A space's bundles that no other needs. A replica has those only with all the rest. */
public final class Heads {
  private static final int LATEST_HEADERS = 1024;

  private Heads() {}

  /** Oldest first, from some earlier ones on. It reads every bundle. */
  public static Set<Hash> of(VerifiedStore verifiedStore, Hash space, List<Hash> earlier) {
    Set<Hash> heads = new LinkedHashSet<>(earlier);
    long end = verifiedStore.store().space(space).end().position();
    for (long position = 1; position <= end; position++) {
      if (verifiedStore.item(space, position) instanceof Bundle bundle) {
        bundle.needs().forEach(heads::remove);
        heads.add(bundle.id());
      }
    }
    return heads;
  }

  /**
   * The attachments that freeing a space would delete, and the latest other saved ones, which a
   * restore would lose first. No bundle needs them, so none stands for them.
   */
  public static Set<Hash> ofAttachments(VerifiedStore verifiedStore, Outbox outbox, Hash space) {
    SpaceStore stored = verifiedStore.store().space(space);
    PositionSet vouched = outbox.saved().vouched(space);
    Set<Hash> headers = new LinkedHashSet<>();
    for (long at = stored.end().position(); at > 0 && headers.size() < LATEST_HEADERS; at--) {
      LogEntry entry = stored.entry(at);
      if (entry.isAttachment() && vouched.contains(at)) {
        headers.add(entry.id());
      }
    }
    outbox
        .attachments()
        .rows(AttachmentIndex.State.HELD, space)
        .forEach(row -> headers.add(row.id()));
    return headers;
  }

  /**
   * Has every sync offer those of a space whose documents it does not read, since no cursor would
   * show that the host has lost any. It waits until all that is here has been confirmed. No bundle
   * needs an attachment, so each one that is held is offered too.
   */
  public static void keepOffering(SyncHost host, Hash space) {
    Coverage coverage = host.following().coverage();
    Cursor end = host.verifiedStore().store().space(space).end();
    if (!coverage.isJoining(space) // Its outbox keeps all the bundles that it made.
        && !coverage.areHeadsOffered(space, end)
        && host.outbox().saved().unsavedInLog(space).items() == 0) {
      of(host.verifiedStore(), space, List.of())
          .forEach(id -> host.outbox().keepOffering(space, id));
      coverage.putHeadsOffered(space, end);
    }
    host.outbox()
        .attachments()
        .rows(AttachmentIndex.State.HELD, space)
        .forEach(row -> host.outbox().keepOffering(space, row.id()));
  }
}
