package org.blindrelay.sync.link;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.LoopListener;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Asks the organization's own seeds whether it has moved, since a host that was left may go on
 * serving and say nothing. It accepts any certificate, and believes only the recovery key.
 */
final class SeedWatch implements Link.Listener {
  private static final int AFTER_ANSWER_MILLIS = 3_600_000;
  private static final int AFTER_SILENCE_MILLIS = 300_000;

  /** Time for three round trips by satellite. A later answer still counts. */
  private static final int HEAD_START_MILLIS = 3000;

  private final SyncHost host;
  private final Loop loop;
  private final Dialer dialer;
  private final List<Link> links = new ArrayList<>();
  private Loop.Timer next = () -> {};
  private Loop.Timer headStart = () -> {};
  private @Nullable Runnable waiting;

  SeedWatch(SyncHost host, Loop loop, Dialer dialer) {
    this.host = host;
    this.loop = loop;
    this.dialer = dialer;
  }

  /** Runs the task once the seeds have had their say, or at once if they are not due. */
  void start(Runnable then) {
    askIfDue();
    if (links.isEmpty()) {
      then.run();
    } else {
      waiting = then;
      headStart = loop.after(HEAD_START_MILLIS, this::release);
    }
  }

  void stop() {
    waiting = null;
    headStart.cancel();
    next.cancel();
    hangUp();
  }

  private void askIfDue() {
    List<String> seeds = host.revocations().list().relocations().seeds();
    if (!seeds.isEmpty() && loop.nowMillis() >= host.syncActivity().seedsDueAt) {
      hangUp();
      host.syncActivity().seedsDueAt = loop.nowMillis() + AFTER_SILENCE_MILLIS;
      for (String seed : seeds) {
        Link link = dialer.dial(seed, null, new LoopListener(loop, this));
        links.add(link);
        link.send(Wire.mapRequest(host.map(), host.map().version()).build());
      }
    }
    next = loop.after(AFTER_SILENCE_MILLIS, this::askIfDue);
  }

  private void hangUp() {
    List<Link> open = new ArrayList<>(links);
    links.clear();
    open.forEach(Link::abort);
  }

  private void release() {
    Runnable task = waiting;
    waiting = null;
    headStart.cancel();
    if (task != null) {
      task.run();
    }
  }

  @Override
  public void opened(Link link, Hash tlsPin) {}

  @Override
  public void received(Link link, Frame frame) {
    if (links.contains(link)) {
      try {
        host.revocations().takeReinstatements(frame.getRevocations());
        host.syncActivity().seedsDueAt = loop.nowMillis() + AFTER_ANSWER_MILLIS;
      } catch (FormatException e) {
        // Somebody else has the name now, which is no better than silence.
      }
      closed(link, "it has answered");
      link.abort();
    }
  }

  @Override
  public void closed(Link link, String reason) {
    if (links.remove(link) && links.isEmpty()) {
      release();
    }
  }
}
