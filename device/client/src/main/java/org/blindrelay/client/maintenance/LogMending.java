package org.blindrelay.client.maintenance;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.List;
import org.blindrelay.client.auth.AuthContext;
import org.blindrelay.client.auth.SpaceState;
import org.blindrelay.client.documents.Documents;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.store.Batch;
import org.blindrelay.store.LogOrder;
import org.blindrelay.store.Store;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/** Puts logs in order, with all that names their positions. See {@link LogOrder}. */
public final class LogMending {
  /** Versions up to 0.2.0 noted no holes, so all their logs are read once. */
  private static final String ALL_READ = "logs read for holes";

  private final AuthContext auth;
  private final Documents documents;
  private final Store store;
  private final LogOrder order;

  public LogMending(AuthContext auth, Documents documents) {
    this.auth = auth;
    this.documents = documents;
    this.store = auth.verifiedStore.store();
    this.order = new LogOrder(store);
  }

  /** A round of a sync that is under way goes for nothing if any item moves. */
  public void run() {
    if (!auth.engine.hasRoom()) {
      return;
    }
    if (store.meta(ALL_READ) == null) {
      store.spaces().forEach(this::mend);
      auth.engine.write(store.putMeta(Batch.recomputable(), ALL_READ, new byte[0]));
    }
    order.outOfOrder().forEach(this::mend);
  }

  /** For a log that a salvage has written anew. */
  public void startOver(Hash space) {
    forgetPositions(space);
    mend(space);
    auth.reload();
  }

  private void mend(Hash space) {
    if (order.mend(space, position -> needs(space, position), () -> forgetPositions(space))) {

      auth.reload();
    }
    store.tidy();
  }

  /** Also notes a bundle whose attachments are not all here, so that a sync fetches the rest. */
  private @Nullable List<Hash> needs(Hash space, long position) {
    Item item = auth.verifiedStore.item(space, position);
    if (item instanceof Bundle && !auth.verifiedStore.missingParts(item).isEmpty()) {
      Coverage.Bare bare = new Coverage.Bare(space, item.id());
      auth.engine.write(auth.coverage.putBare(new Batch(), bare));
    }
    return item == null ? null : item.needs();
  }

  private void forgetPositions(Hash space) {
    Batch batch = new Batch();
    documents.forgetPositions(space, batch);
    auth.outbox.saved().listPositions(space);
    SpaceState state = auth.spaces.stored(space);
    if (state != null) {
      batch.put(PRIVATE, PrivateRow.SPACE_STATE.key(space), state.unexamined().encode());
    }
    auth.engine.write(batch);
  }
}
