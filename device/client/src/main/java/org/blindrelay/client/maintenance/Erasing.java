package org.blindrelay.client.maintenance;

import java.util.Set;
import org.blindrelay.client.runtime.Workspace;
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
  private final Workspace workspace;
  private final Engine engine;
  private boolean hasRun;

  public Erasing(Workspace workspace) {
    this.workspace = workspace;
    this.engine = workspace.engine;
    workspace.verifiedStore.eraser().setOwner(this);
  }

  /** It reads nothing if there is no work, but at its first call. */
  public void run() {
    boolean mayHaveDeleted = !hasRun;
    hasRun = false;
    while (workspace.verifiedStore.eraser().step() == Eraser.Left.WORK) {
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
  public void erasing(Hash space, Set<Topic> documents) {
    workspace.documents.erased().forget(space, documents);
  }

  @Override
  public void replacing(@Nullable Item was, Item now, Batch batch) {
    workspace.outbox.attachments().erase(was, now, batch);
    workspace.outbox.saved().recount(now.space());
  }
}
