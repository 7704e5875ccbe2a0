package org.blindrelay.client;

import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.blindrelay.client.auth.identity.InvitationLink;
import org.blindrelay.client.background.JoinAttendant;
import org.blindrelay.client.names.Fingerprint;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;

/**
 * One-time invitations for the devices that the roster {@linkplain Roster#invited awaits}. An
 * administrator's device answers those who use them while it {@linkplain Device#syncInBackground
 * syncs in the background}, or in {@link #answerWaiting}. Thread-safe.
 */
public final class Invitations {
  /** Every link starts so. */
  public static final String LINK_PREFIX = InvitationLink.PREFIX;

  /** How long one lasts, unless the user says otherwise. */
  public static final int USUAL_DAYS = 14;

  /** How long one can last. */
  public static final int MOST_DAYS = 366;

  private final Core core;
  private final Supplier<Syncer> syncer;
  private final Function<SyncOptions, SyncResult> sync;

  Invitations(Core core, Supplier<Syncer> syncer, Function<SyncOptions, SyncResult> sync) {
    this.core = core;
    this.syncer = syncer;
    this.sync = sync;
  }

  /**
   * A new invitation. Whoever has its link can join as that device, and it cannot be shown again.
   */
  public record Made(String device, String person, Instant expires, String link) {}

  /**
   * What a link says.
   *
   * @param fingerprint the organization's. Anyone can found one with any name.
   */
  public record Offer(String organization, String fingerprint, String device) {}

  /** How one device's request was answered. */
  public record Answered(String device, JoinProgress.State state) {}

  /** Whether a text is meant as a link, however mail has padded or quoted it. */
  public static boolean isLink(String text) {
    return InvitationLink.isIn(text);
  }

  /** Checks and reads a link. */
  public static Offer read(String link) {
    InvitationLink read = InvitationLink.parse(link);
    return new Offer(read.organization.name(), Fingerprint.of(read.organization), read.device);
  }

  /** Every invitation, in order of device. */
  public List<Invitation> list() {
    return core.with(parts -> parts.inviter.list(Instant.now()));
  }

  /**
   * The awaited devices that have no invitation which could still be used, but for revoked
   * people's.
   */
  public List<String> uninvited() {
    return core.with(parts -> parts.inviter.uninvited(Instant.now()));
  }

  /**
   * Invites all of these devices or none, and withdraws their earlier invitations. Other
   * administrators learn of it through syncs.
   *
   * @param life counted by the clock of the administrator who answers
   */
  public List<Made> make(Collection<String> devices, Duration life) {
    if (life.compareTo(Duration.ofSeconds(1)) < 0
        || life.compareTo(Duration.ofDays(MOST_DAYS)) > 0) {
      throw new BlindrelayException("An invitation lasts from a second to " + MOST_DAYS + " days.");
    }
    Instant expires = Instant.now().plus(life).truncatedTo(ChronoUnit.SECONDS);
    return core.with(
        parts ->
            parts.inviter.make(devices, core.map(), expires).stream()
                .map(
                    link ->
                        new Made(
                            link.device, parts.inviter.personOf(link.device), expires, link.text()))
                .collect(toList()));
  }

  /**
   * Withdraws these devices' invitations. Sync next, and then read {@link #list}: a device that got
   * in first stays until it is revoked.
   */
  public void withdraw(Collection<String> devices) {
    core.run(() -> core.workspace().inviter.withdraw(devices));
  }

  /**
   * Syncs, and answers the requests that are waiting, for about that long at most. Throws if it
   * cannot sync.
   *
   * @param warnings hears of each node that could not be asked, and each device that was left
   *     waiting
   */
  public List<Answered> answerWaiting(Duration timeout, Consumer<String> warnings) {
    SyncOptions options = SyncOptions.defaults().withTimeout(timeout);
    Runnable completeSync = () -> JoinAttendant.requireComplete(sync.apply(options));
    long start = System.nanoTime();
    completeSync.run();
    List<Invitation> unused = list(); // Only an administrator gets past this.
    Map<Hash, Answered> answered = new LinkedHashMap<>();
    new JoinAttendant(
            core,
            syncer.get(),
            completeSync,
            each -> {
              if (each.state() == JoinProgress.State.WAITING) {
                warnings.accept(JoinAttendant.whyLeft(each));
              } else {
                answered.put(each.request(), new Answered(each.device(), each.state()));
              }
            })
        .answerWaiting(() -> Duration.ofNanos(System.nanoTime() - start).compareTo(timeout) < 0)
        .forEach(warnings);
    return new ArrayList<>(answered.values());
  }
}
