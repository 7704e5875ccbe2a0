package org.blindrelay.reconcile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that are counted against other nodes, each from a request until its first reply. The other
 * replies are built with the first, and follow it at once.
 *
 * <p>Requests may be lost, so nothing counts for ever. Age alone does not tell, since a slow link
 * is what this is for: a request is lost if its node falls silent, or answers a much later one.
 */
public final class InFlight {
  private static final int LOST_AFTER_MILLIS = 5000;

  /** A record's own methods go through method handles, which the quick compiler does not inline. */
  private record Key(long session, long request) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key that && session == that.session && request == that.request;
    }

    @Override
    public int hashCode() {
      return Long.hashCode(session * 8191 + request);
    }
  }

  private record Sent(long atMillis, long bytes) {}

  private static final class Account {
    final Map<Key, Sent> open = new LinkedHashMap<>();
    long bytes;
    long heardAt;

    Account(long now) {
      heardAt = now;
    }
  }

  private final Loop loop;
  private final Map<Integer, Account> accounts = new HashMap<>();
  private final Map<Long, Map<Integer, Long>> bySession = new HashMap<>();
  private long total;

  public InFlight(Loop loop) {
    this.loop = loop;
  }

  public void sent(int node, Frame request, long bytes) {
    if (bytes > 0) {
      long now = loop.nowMillis();
      Account account = accounts.computeIfAbsent(node, unused -> new Account(now));
      Key key = new Key(request.getSession(), request.getRequest());
      account.open.merge(
          key, new Sent(now, bytes), (old, more) -> new Sent(old.atMillis, old.bytes + more.bytes));
      count(node, account, key, bytes);
    }
  }

  public void replied(int node, Frame reply) {
    replied(node, new Key(reply.getSession(), reply.getRequest()), reply.hasObjects());
  }

  public void replied(int node, Reply reply) {
    replied(node, new Key(reply.session(), reply.request()), reply.is(Frame.BodyCase.OBJECTS));
  }

  private void replied(int node, Key key, boolean hasObjects) {
    Account account = accounts.get(node);
    if (account == null) {
      return;
    }
    Sent sent = account.open.remove(key);
    if (sent != null || hasObjects) {
      account.heardAt = loop.nowMillis();
    }
    if (sent != null) {
      count(node, account, key, -sent.bytes);
      forgetBefore(node, account, sent.atMillis - LOST_AFTER_MILLIS);
    }
  }

  /** Forgets all that was sent to a node. */
  public void lost(int node) {
    Account account = accounts.get(node);
    if (account != null) {
      forgetBefore(node, account, Long.MAX_VALUE);
    }
  }

  /** Forgets what was sent to nodes that have fallen silent, and returns those. */
  public List<Integer> forgetSilent() {
    long limit = loop.nowMillis() - LOST_AFTER_MILLIS;
    List<Integer> silent = new ArrayList<>();
    accounts.forEach(
        (node, account) -> {
          if (account.heardAt < limit) {
            silent.add(node);
          }
        });
    silent.forEach(this::lost);
    return silent;
  }

  public long total() {
    return total;
  }

  public long at(int node) {
    Account account = accounts.get(node);
    return account == null ? 0 : account.bytes;
  }

  /** One session's, at all nodes but those that are left out. */
  public long of(long session, IntPredicate leftOut) {
    long bytes = 0;
    for (Map.Entry<Integer, Long> one : bySession.getOrDefault(session, Map.of()).entrySet()) {
      bytes += leftOut.test(one.getKey()) ? 0 : one.getValue();
    }
    return bytes;
  }

  private void forgetBefore(int node, Account account, long millis) {
    for (Iterator<Map.Entry<Key, Sent>> all = account.open.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<Key, Sent> oldest = all.next();
      if (oldest.getValue().atMillis >= millis) {
        return;
      }
      count(node, account, oldest.getKey(), -oldest.getValue().bytes);
      all.remove();
    }
    accounts.remove(node);
  }

  private void count(int node, Account account, Key key, long bytes) {
    total += bytes;
    account.bytes += bytes;
    Map<Integer, Long> own = bySession.computeIfAbsent(key.session, unused -> new HashMap<>());
    own.merge(node, bytes, (old, more) -> old + more == 0 ? null : old + more);
    if (own.isEmpty()) {
      bySession.remove(key.session);
    }
  }
}
