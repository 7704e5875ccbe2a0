package org.blindrelay.client;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.client.JoinProgress.State;
import org.blindrelay.client.auth.identity.InvitationLink;
import org.blindrelay.client.runtime.Applying;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * The invitation with which a device joins. It is stored, so the device may be ended at any moment.
 * Thread-safe.
 *
 * <pre>{@code
 * Device tablet = Device.request(home, unlock, Invitations.read(link).device(), options);
 * tablet.invitation().accept(link);
 * JoinProgress end = tablet.invitation().await(progress -> true);
 * }</pre>
 */
public final class OwnInvitation {
  private static final int PATIENCE_MILLIS = 15_000;
  private static final int FIRST_WAIT_MILLIS = 300;
  private static final int LONGEST_WAIT_MILLIS = 30_000;

  private final Core core;
  private final Supplier<Syncer> syncer;

  /** Counts on from the address that is tried first, so that a silent one is waited for once. */
  private final AtomicInteger first = new AtomicInteger();

  OwnInvitation(Core core, Supplier<Syncer> syncer) {
    this.core = core;
    this.syncer = syncer;
  }

  /** Keeps a link, in place of any earlier one. Take it only from someone whom you trust. */
  public void accept(String link) {
    Applying.accept(core, InvitationLink.parse(link));
  }

  /** What the link that it keeps says. Null if it has none, as after joining. */
  public Invitations.@Nullable Offer offer() {
    return link().map(link -> Invitations.read(link.text())).orElse(null);
  }

  private Optional<InvitationLink> link() {
    return core.transact(() -> Optional.ofNullable(core.identity().invitation()));
  }

  /** Asks the cluster once, and joins if an administrator has approved. Sync next. */
  public JoinProgress ask() {
    InvitationLink link = link().orElse(null);
    if (link == null && core.hasJoined()) {
      return new JoinProgress(State.JOINED);
    } else if (link == null) {
      throw new BlindrelayException("This device has no invitation. Give it the link of one.");
    }
    Applying applying = new Applying(core, link);
    JoinProgress best = new JoinProgress(State.UNREACHABLE);
    int start = first.get();
    for (int turn = start; turn < start + link.addresses.size(); turn++) {
      String address = link.addresses.get(turn % link.addresses.size());
      // The node is not trusted, so any certificate will do, and links outlast a rotation.
      Frame reply =
          syncer
              .get()
              .errand(address, null, List.of(applying.frame()), () -> {})
              .await(PATIENCE_MILLIS);
      JoinProgress progress = applying.take(reply);
      if (!progress.isPending()
          || (progress.state() == State.WAITING && reply.getJoinReply().getAttended())) {
        first.set(turn % link.addresses.size());
        return progress;
      }
      best = best.state() == State.WAITING ? best : progress;
    }
    return best;
  }

  /**
   * Asks ever more rarely, down to twice a minute, until it has joined or is refused.
   *
   * @param goOn hears how it stands a few times a second, and can end the wait
   */
  public JoinProgress await(Predicate<JoinProgress> goOn) {
    for (long wait = FIRST_WAIT_MILLIS; ; wait = Math.min(wait * 3 / 2, LONGEST_WAIT_MILLIS)) {
      JoinProgress progress = ask();
      for (long left = wait + core.random().nextInt((int) wait / 4);
          left > 0;
          left -= FIRST_WAIT_MILLIS) {
        if (!progress.isPending() || !goOn.test(progress)) {
          return progress;
        }
        try {
          Thread.sleep(Math.min(left, FIRST_WAIT_MILLIS));
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          return progress;
        }
      }
    }
  }
}
