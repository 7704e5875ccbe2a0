package org.blindrelay.client.query;

import java.util.List;
import java.util.Random;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.SizedCache;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;

/**
 * Takes erased documents out of a catalog whose feed has a reader, and lists each in that feed. The
 * name is all that stays, since the reader knows its copy by nothing else.
 */
public final class CatalogErasure {
  private static final int CACHE_BYTES = 2 << 20;

  private CatalogErasure() {}

  /** Needs the lock, and no open catalog of that scope. With no room, or on damage, it drops it. */
  public static void runIfDue(VerifiedStore store, Hash scope, Random random) {
    Engine engine = store.store().engine();
    SpaceReader.dropCatalogIfCondemned(scope, engine);
    List<Hash> spaces = SpaceReader.erasuresDueIn(scope, engine);
    if (spaces.isEmpty()) {
      return;
    }
    try {
      Catalog catalog = new Catalog(engine, scope, new SizedCache<>(CACHE_BYTES), random);
      if (spaces.stream().allMatch(space -> erase(catalog, store, space))) {
        catalog.dropTracesOfKeys();
        Batch done = new Batch();
        spaces.forEach(
            space -> done.delete(Engine.Table.PRIVATE, SpaceReader.erasureDueKey(scope, space)));
        engine.write(done);
        return;
      }
    } catch (CatalogRows.Rotten e) {
      // It is made anew, and its feed says so.
    }
    SpaceReader.dropCatalogInSteps(scope, engine);
  }

  /** Returns whether it has done so for all of the space's erased documents. */
  private static boolean erase(Catalog catalog, VerifiedStore store, Hash space) {
    Engine engine = store.store().engine();
    if (!engine.hasRoom() || store.isAccessDamaged(space)) {
      return false;
    }
    catalog.turnTo(space);
    int erased = 0;
    for (Topic document : store.access(space).erasures().documents()) {
      if (catalog.erase(document) && ++erased % SpacePass.STEP_DOCUMENTS == 0) {
        catalog.commit(true);
        if (!engine.hasRoom()) {
          return false;
        }
      }
    }
    catalog.commit(true);
    return true;
  }
}
