package org.blindrelay.client.maintenance;

import java.util.Set;
import org.blindrelay.client.auth.AuthContext;
import org.blindrelay.client.documents.Documents;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Eraser;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Purge;
import org.jspecify.annotations.Nullable;

/** Carries out on this device the erasures that it has stored. */
public final class Erasing implements Eraser.Owner {
  private final AuthContext auth;
  private final Documents documents;
  private final Engine engine;
  private boolean hasRun;

  public Erasing(AuthContext auth, Documents documents) {
    this.auth = auth;
    this.documents = documents;
    this.engine = auth.engine;
    auth.verifiedStore.eraser().setOwner(this);
  }

  /** It reads nothing if there is no work, but at its first call. */
  public void run() {
    boolean mayHaveDeleted = !hasRun;
    hasRun = false;
    while (auth.verifiedStore.eraser().step() == Eraser.Left.WORK) {
      mayHaveDeleted = true;
      if (!engine.hasRoom()) {
        engine.sync(); // Deleting overwrites, and so needs room until it is committed.
      }
    }
    if (mayHaveDeleted && Purge.SOON.isDue(engine)) {
      engine.shrink();
      engine.write(Purge.SOON.cancel(Batch.recomputable()));
    }
    hasRun = true;
  }

  @Override
  public void erasing(Hash space, Set<Topic> erased) {
    documents.erased().forget(space, erased);
  }

  @Override
  public void replacing(@Nullable Item was, Item now, Batch batch) {
    auth.outbox.attachments().erase(was, now, batch);
    auth.outbox.saved().recount(now.space());
  }
}
