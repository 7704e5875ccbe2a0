package org.blindrelay.sync.files;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.revocation.Restores;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.wire.BadNews;

/**
 * Takes a courier's word that the cluster may have lost work. Nobody has signed that, so it only
 * makes the device keep more, and send more.
 */
final class BadNewsIntake {
  /** Of each space. If the cluster lacks more, the next courier says so. */
  private static final int MAX_DOUBTED = 1024;

  private final SyncHost host;

  BadNewsIntake(SyncHost host) {
    this.host = host;
  }

  /** Returns what the user must be told. Call it with the lock. */
  List<String> take(BadNews news) {
    List<String> problems = new ArrayList<>();
    Restores restores = new Restores(host.verifiedStore().store().engine());
    boolean knew = restores.anySinceLastSync(host.map());
    restores.heardOf(news.getGeneration());
    if (!knew && restores.anySinceLastSync(host.map())) {
      problems.add(
          "the cluster was restored or lost replicas, and may lack work that it had saved; sync when you can");
    }
    Outbox outbox = host.outbox();
    outbox.entries().stream()
        .filter(outbox::wasDelivered)
        .forEach(entry -> outbox.forgetDeliveryBefore(entry, news.getGeneration()));
    for (BadNews.Lack lack : news.getLacksList()) {
      Hash space = Wire.hash(lack.getSpace());
      if (doubtWithPast(space, Wire.hashes(lack.getIds()))) {
        problems.add(
            ("the cluster lacks earlier work in space " + host.describe(space))
                + ", and so saved none that builds on it; send a new file, which has that too");
      }
    }
    return problems;
  }

  /** Only a sync can tell how far back the loss goes, so this takes the newest first. */
  private boolean doubtWithPast(Hash space, List<Hash> lacked) {
    SpaceStore stored = host.verifiedStore().store().space(space);
    NavigableSet<Long> due = new TreeSet<>(Comparator.reverseOrder());
    lacked.stream()
        .filter(id -> !host.outbox().contains(space, id))
        .forEach(id -> due.add(stored.position(id)));
    due.remove(0L);
    Long position = due.isEmpty() ? null : due.first();
    for (int count = 0; position != null && position > 0 && count < MAX_DOUBTED; count++) {
      Item item = host.verifiedStore().item(space, position);
      if (item != null) {
        host.outbox().doubt(space, item.id());
        item.needs().forEach(need -> due.add(stored.position(need)));
      }
      position = due.higher(position);
    }
    return !due.isEmpty();
  }
}
