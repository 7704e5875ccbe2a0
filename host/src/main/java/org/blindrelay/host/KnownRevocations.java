package org.blindrelay.host;

import java.util.List;
import org.blindrelay.access.Organization;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.reconcile.RevocationRows;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;

/** A node's copy of the revocation list. An entry counts at once, before it is on the disk. */
public final class KnownRevocations {
  private final Engine engine;
  private final NodeEnvironment environment;
  private volatile RevocationList list;
  private int writing;

  public KnownRevocations(Engine engine, Organization organization, NodeEnvironment environment) {
    this.engine = engine;
    this.environment = environment;
    this.list = RevocationRows.load(engine, organization);
  }

  /** May be called from any thread. */
  public RevocationList list() {
    return list;
  }

  /** What frames to other nodes carry, so that they notice a difference. Any thread may call. */
  public long shortHash() {
    return list.hash().longAt(0);
  }

  /**
   * Adds verified entries, and runs a task once the whole list is durable. Call it from the
   * gateway's loop, which also runs the task. A shard does the waiting for the disk.
   */
  public void add(List<RevocationEntry> entries, Runnable then) {
    if (entries.isEmpty() && writing == 0) {
      then.run();
      return;
    }
    list = list.with(entries);
    writing++;
    Runnable written =
        () -> {
          writing--;
          then.run();
        };
    Runnable write =
        () -> {
          if (!entries.isEmpty()) {
            engine.write(RevocationRows.put(new Batch(), entries));
            engine.sync();
          }
          environment.gateway().execute(written);
        };
    environment.shards().get(0).execute(write);
  }
}
