package org.blindrelay.replica;

import java.util.List;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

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
  private boolean anyMended;

  LastRepairs(Store store, Loop loop, List<Follower> followers, Runnable done) {
    this.store = store;
    this.loop = loop;
    this.followers = followers;
    this.done = done;
  }

  void start() {
    anyMended = false;
    askAfter(null);
  }

  private void askAfter(Store.@Nullable Damage last) {
    List<Store.Damage> page = store.damageAfter(last, Follower.MAX_REPAIRS);
    if (!page.isEmpty()) {
      ask(0, page);
    } else if (anyMended) {
      start();
    } else {
      done.run();
    }
  }

  private void ask(int peer, List<Store.Damage> page) {
    if (peer < followers.size()) {
      followers.get(peer).repair(page, answered -> answered(peer, answered, page));
    } else {
      anyMended |= page.stream().anyMatch(one -> !store.space(one.space()).isDamaged(one.id()));
      askAfter(page.get(page.size() - 1));
    }
  }

  private void answered(int peer, boolean answered, List<Store.Damage> page) {
    if (answered) {
      ask(peer + 1, page);
    } else {
      loop.after(Follower.RETRY_MILLIS, this::start);
    }
  }
}
