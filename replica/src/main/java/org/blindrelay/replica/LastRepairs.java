package org.blindrelay.replica;

import java.util.List;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.store.Store;

/**
 * The end of a catch-up, which passes over whatever a peer cannot supply. Before it votes, a
 * replica asks both again for all that is damaged here, until a whole turn mends nothing: what is
 * left then, nobody has.
 */
final class LastRepairs {
  private final Store store;
  private final Loop loop;
  private final List<Follower> followers;
  private final Runnable done;

  LastRepairs(Store store, Loop loop, List<Follower> followers, Runnable done) {
    this.store = store;
    this.loop = loop;
    this.followers = followers;
    this.done = done;
  }

  void start() {
    List<Store.Damage> damage = store.damage(Follower.MAX_REPAIRS);
    if (damage.isEmpty()) {
      done.run();
    } else {
      ask(0, damage);
    }
  }

  private void ask(int peer, List<Store.Damage> before) {
    if (peer < followers.size()) {
      followers.get(peer).repair(answered -> answered(peer, answered, before));
    } else if (store.damage(Follower.MAX_REPAIRS).equals(before)) {
      done.run();
    } else {
      start();
    }
  }

  private void answered(int peer, boolean answered, List<Store.Damage> before) {
    if (answered) {
      ask(peer + 1, before);
    } else {
      loop.after(Follower.RETRY_MILLIS, this::start);
    }
  }
}
