package org.blindrelay.client.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;
import org.jspecify.annotations.Nullable;

/** One link to a node, for a few frames and one reply. It has no thread. Thread-safe. */
public final class Errand implements Link.Listener {
  private final Runnable whenOver;
  private final CompletableFuture<Frame> reply = new CompletableFuture<>();
  private volatile @Nullable Link link;

  private Errand(Runnable whenOver) {
    this.whenOver = whenOver;
  }

  /** A null pin takes any certificate. {@code whenOver} is called once, on any thread. */
  public static Errand start(
      Dialer dialer, String address, @Nullable Hash tlsPin, List<Frame> frames, Runnable whenOver) {
    Errand errand = new Errand(whenOver);
    Link link = dialer.dial(address, tlsPin, errand);
    errand.link = link;
    frames.forEach(link::send);
    return errand;
  }

  public boolean isOver() {
    return reply.isDone();
  }

  /** Waits for the reply, and then gives up. A failure is a refusal that says why. */
  public Frame await(long millis) {
    try {
      return reply.get(millis, MILLISECONDS);
    } catch (TimeoutException | ExecutionException e) {
      giveUp();
      return reply.join();
    } catch (InterruptedException e) {
      giveUp();
      throw DeviceLoop.interrupted(e);
    }
  }

  public void giveUp() {
    Link open = link;
    if (open != null) {
      closed(open, "it is silent");
      open.abort();
    }
  }

  @Override
  public void opened(Link unused, Hash tlsPin) {}

  @Override
  public void received(Link from, Frame frame) {
    from.finish();
    end(frame);
  }

  @Override
  public void closed(Link unused, String reason) {
    end(Wire.refusal(Refusal.Reason.NOT_READY, reason).build());
  }

  private void end(Frame last) {
    if (reply.complete(last)) {
      whenOver.run();
    }
  }
}
