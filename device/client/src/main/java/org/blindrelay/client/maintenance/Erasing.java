package org.blindrelay.client.maintenance;

import java.util.List;
import java.util.Set;
import org.blindrelay.client.auth.AuthContext;
import org.blindrelay.client.documents.Documents;
import org.blindrelay.client.documents.SalvagedRemains;
import org.blindrelay.client.query.CatalogErasure;
import org.blindrelay.client.query.Queries;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Eraser;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Purge;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;

/** Carries out on this device the erasures that it has stored. */
public final class Erasing implements Eraser.Owner {
  private final AuthContext auth;
  private final Documents documents;
  private final Engine engine;
  private boolean hasRun;
  private @Nullable String failure;

  public Erasing(AuthContext auth, Documents documents) {
    this.auth = auth;
    this.documents = documents;
    this.engine = auth.engine;
    auth.verifiedStore.eraser().setOwner(this);
  }

  /**
   * It reads nothing if there is no work, but at its first call. A full or failing disk only puts
   * the work off; see {@link #warnings}.
   */
  public void run() {
    boolean isFirst = !hasRun;
    hasRun = false;
    if (auth.verifiedStore.eraser().hasWork()
        || (isFirst && (Purge.SOON.isDue(engine) || !salvaged().isEmpty()))) {
      engine.sync(); // So that a failure takes back nothing of the caller's.
      try {
        work();
        failure = null;
      } catch (StoreException e) {
        engine.rollback();
        auth.reload();
        failure = e.getMessage();
      }
    }
    hasRun = true;
  }

  /** The same, and tries again what has failed. */
  public void retry() {
    hasRun &= failure == null;
    failure = null;
    run();
  }

  /** Says so if the last try has failed. */
  public List<String> warnings() {
    return failure == null
        ? List.of()
        : List.of(
            "Erased bytes are still in this device's files, and each sync tries again to destroy them: "
                + failure);
  }

  private void work() {
    salvaged().forEach(Runnable::run);
    while (auth.verifiedStore.eraser().step() == Eraser.Left.WORK) {
      if (!engine.hasRoom()) {
        engine.sync(); // Deleting overwrites, and so needs room until it is committed.
      }
    }
    engine.sync();
    if (Purge.SOON.isDue(engine)) {
      engine.shrink();
      engine.write(Purge.SOON.cancel(Batch.recomputable()));
    }
  }

  private List<Runnable> salvaged() {
    return new SalvagedRemains(documents).deletions();
  }

  @Override
  public void erasing(Hash space, Set<Topic> erased) {
    documents.erased().sealListedFiles(space);
    documents.erased().forget(space, erased);
    documents.erased().dropSections(space, erased);
    CatalogErasure.runIfDue(auth.verifiedStore, Queries.ALL_SPACES, auth.random);
    CatalogErasure.runIfDue(auth.verifiedStore, space, auth.random);
  }

  @Override
  public void replacing(@Nullable Item was, Item now, Batch batch) {
    auth.outbox.attachments().erase(was, now, batch);
    auth.outbox.saved().recount(now.space());
  }
}
