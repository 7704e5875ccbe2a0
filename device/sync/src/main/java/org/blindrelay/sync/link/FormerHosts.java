package org.blindrelay.sync.link;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.revocation.OwedNotices;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/** Takes the notices of moving to the clusters that are {@linkplain OwedNotices owed} them. */
public final class FormerHosts {
  private static final int EVERY_MILLIS = 60_000;

  /** A host that has vanished would otherwise hold up each sync for long. */
  private static final int OPEN_WITHIN_MILLIS = 3000;

  private final SyncHost host;
  private final Loop loop;
  private final Dialer dialer;
  private final List<Visit> visits = new ArrayList<>();
  private Loop.Timer timer = () -> {};

  public FormerHosts(SyncHost host, Loop loop, Dialer dialer) {
    this.host = host;
    this.loop = loop;
    this.dialer = dialer;
  }

  /** For a link that may stay for days. Call it on the loop. */
  void tellEveryMinute() {
    timer =
        loop.after(
            EVERY_MILLIS,
            () -> {
              stop();
              tell();
              tellEveryMinute();
            });
  }

  /** Tries once, and gives up soon on a host that does not take a connection. */
  public void tellBriefly() {
    tell();
    timer = loop.after(OPEN_WITHIN_MILLIS, () -> visits.forEach(Visit::endUnlessOpen));
  }

  /** The new cluster must know who is revoked before anyone else learns where it is. */
  private void tell() {
    OwedNotices owed = new OwedNotices(host.verifiedStore().store().engine());
    RevocationList list = host.revocations().list();
    for (ClusterMap former : owed.clusters(list)) {
      if (host.revocations().unacked().isEmpty()) {
        Visit.Answer acked =
            reply -> {
              if (reply.hasRevocations()) {
                owed.settle(former.cluster());
              }
              return reply.hasRevocations();
            };
        Frame.Builder notices = RevocationWire.relocations(list);
        visits.add(new Visit(host, former, notices, acked, loop, dialer));
      }
    }
  }

  public boolean isOver() {
    return visits.stream().allMatch(Visit::isOver);
  }

  /** Why one of them did not ack, or null. */
  public @Nullable String failure() {
    return visits.stream().map(Visit::failure).filter(why -> why != null).findFirst().orElse(null);
  }

  public void stop() {
    timer.cancel();
    visits.forEach(Visit::end);
    visits.clear();
  }
}
