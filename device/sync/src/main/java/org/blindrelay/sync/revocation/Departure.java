package org.blindrelay.sync.revocation;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Deletion;
import org.blindrelay.store.Engine;
import org.blindrelay.store.PositionSet;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.state.Ahead;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.sync.upload.Reminders;

/**
 * Takes back all that a cluster has told a device that leaves it. What the device holds is then
 * unsaved until the next cluster lists or acks it, so none of it is freed, evicted or erased, and
 * that cluster is accused of no loss for lacking it. Receipts stay only to date late work.
 */
public final class Departure {
  private Departure() {}

  public static void forgetCluster(SyncHost host) {
    Engine engine = host.verifiedStore().store().engine();
    Outbox outbox = host.outbox();
    new Restores(engine).relocated();
    for (PrivateRow row : List.of(PrivateRow.RECEIPT_OF_ITEM, PrivateRow.HEARSAY)) {
      Deletion.inPages(engine, PRIVATE, row.key());
    }
    Batch batch = new Batch();
    outbox.entries().forEach(entry -> outbox.put(batch, entry.with(Outbox.State.UNSENT)));
    engine.write(batch);
    Ahead ahead = host.following().ahead();
    for (Hash space : outbox.saved().spacesEverGranted()) {
      long end = host.verifiedStore().store().space(space).end().position();
      outbox.saved().unvouch(space, PositionSet.upTo(end, attachmentsNotHeld(outbox, space)));
      outbox.saved().recount(space);
      ahead.documents(space).forEach(document -> ahead.doubt(space, document));
    }
    new Reminders(host).sweep();
  }

  /** As with freed work, only the old word lets the device say that the new cluster lacks one. */
  private static PositionSet attachmentsNotHeld(Outbox outbox, Hash space) {
    PositionSet positions = new PositionSet();
    AttachmentIndex index = outbox.attachments();
    index.rowsNotHeld(space).stream()
        .mapToLong(index::position)
        .filter(position -> position != 0)
        .forEach(positions::add);
    return positions;
  }
}
