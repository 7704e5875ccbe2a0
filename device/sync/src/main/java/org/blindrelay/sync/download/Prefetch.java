package org.blindrelay.sync.download;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.reconcile.Source;
import org.blindrelay.store.ReadMark;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.attachments.ClusterAttachments;
import org.blindrelay.sync.cluster.Findings;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.upload.AttachmentBacklog;
import org.blindrelay.sync.upload.Upload;
import org.blindrelay.wire.Read;

/**
 * The bulk of a download, beside the upload: one replica of each space streams its log from the
 * device's cursor, unless a {@link BriefRead} finds it unchanged. Nothing is decided. If that
 * replica fails or is spared, one other is tried. Whatever is still missing is left to the leased
 * round. Attachments follow the text of all spaces.
 *
 * <p>While the upload is held up it reads again. Shipmates are then uploading too, and the link's
 * other direction would stand idle. Once a long upload has only attachments left, it reads a quorum
 * instead: an edit from one replica alone would keep its document's text unsaved until they are up.
 */
public final class Prefetch {
  private static final int MIN_GAP_MILLIS = 30;
  private static final int MAX_GAP_MILLIS = 250;
  private static final int QUORUM_GAP_MILLIS = 1000;

  /** Of the time so far. Each read takes from an uplink that is thin, if the upload lasts long. */
  private static final int GAP_FRACTION = 16;

  private static final int LONGEST_GAP_MILLIS = 5000;

  /** Of a round trip, for an offer that may go to a further replica than the streams come from. */
  private static final int HEAD_START_FRACTION = 10;

  public static final int MAX_HEAD_START_MILLIS = 25;

  /** A request for a stream names what to leave out, on the uplink that is already the limit. */
  private static final int MAX_NAMED_AGAIN = 64;

  private final Round round;
  private final ClusterIntake intake;
  private final Collection<Hash> written;
  private final boolean textFirst;
  private final ClusterAttachments attachments;
  private final Runnable done;
  private final Inflow inflow;
  private final Deque<Hash> waiting = new ArrayDeque<>();
  private final Map<Pull, Integer> running = new LinkedHashMap<>();
  private final Set<Hash> awaitQuorum = new LinkedHashSet<>();
  private long quorumDueAt;
  private boolean onlyAttachmentsLeft;
  private BooleanSupplier uploadIsHeldUp = () -> false;
  private long gapMillis = MAX_GAP_MILLIS;
  private boolean asking;
  private boolean readsAgain;
  private boolean hasNews;
  private boolean leftBacklog;
  private boolean stopped;
  private boolean finished;

  /** {@code written} are the spaces to read again. */
  public Prefetch(
      Round round,
      ClusterIntake intake,
      Collection<Hash> written,
      Findings findings,
      Runnable done) {
    this.textFirst = findings.textFirst;
    this.inflow = new Inflow(round, this::finishEarly);
    this.attachments = new ClusterAttachments(round, findings, inflow);
    this.round = round;
    this.intake = intake;
    this.written = written;
    this.done = done;
    round.onUnreachable(this::unreachable);
  }

  /** Call it once the upload has started, so that replies to its offers wait behind no stream. */
  public void start(Collection<Hash> spaces, Upload upload) {
    uploadIsHeldUp = upload::isHeldUp;
    awaitQuorum.addAll(spaces);
    quorumDueAt = round.nowMillis() + QUORUM_GAP_MILLIS;
    if (upload.reserves()) {
      gapMillis = Math.max(MIN_GAP_MILLIS, Math.min(round.roundTripMillis / 2, MAX_GAP_MILLIS));
      round.after(
          Math.min(round.roundTripMillis / HEAD_START_FRACTION, MAX_HEAD_START_MILLIS),
          () -> readUnlessStopped(spaces));
    } else {
      read(spaces);
    }
  }

  private List<Hash> followed(Collection<Hash> spaces) {
    List<Hash> followed = new ArrayList<>(spaces);
    followed.removeIf(space -> !round.host.following().coverage().isAlwaysRead(space));
    return followed;
  }

  private void read(Collection<Hash> spaces) {
    BriefRead brief = new BriefRead(round, followed(spaces), space -> null, true);
    if (!brief.isDecided()) {
      asking = true;
      new SignedRead(round, Read.newBuilder().setQuorumOnly(true), (node, objects) -> {})
          .ask(
              brief.questions(
                  changed -> {
                    asking = false;
                    queue(changed);
                  }));
    }
    queue(brief.others());
  }

  private void queue(List<Hash> spaces) {
    waiting.addAll(spaces);
    intake.shareWindow(Math.min(running.size() + waiting.size(), Download.MAX_SPACES_FETCHING));
    advance();
  }

  /**
   * {@code done} follows, once what is being fetched is here, or else so nearly that the round is
   * marked as {@link Round#hasTail}.
   */
  public void stop() {
    stopped = true;
    advance();
    finishEarly();
  }

  private void finishEarly() {
    if (stopped
        && !finished
        && !asking
        && waiting.isEmpty()
        && (!running.isEmpty() || attachments.isRunning())
        && inflow.isNearlyOver()
        && (attachments.isRunning() || inflow.mayBring(attachments.undecidedBytes()))) {
      finished = true;
      round.hasTail = true;
      done.run();
    }
  }

  private void advance() {
    while (running.size() < Download.MAX_SPACES_FETCHING && !waiting.isEmpty()) {
      follow(waiting.remove());
    }
    if (asking || !running.isEmpty() || attachments.isRunning() || finished) {
      return;
    } else if (hasNews && !leftBacklog && attachments.isComplete()) {
      hasNews = false;
      fetchAttachments();
    } else if (stopped) {
      finished = true;
      done.run();
    } else {
      long lasted = round.nowMillis() - round.startedAt;
      round.after(
          Math.max(gapMillis, Math.min(lasted / GAP_FRACTION, LONGEST_GAP_MILLIS)),
          this::readAgain);
    }
  }

  private void fetchAttachments() {
    List<AttachmentIndex.Row> wanted = attachments.wanted();
    leftBacklog = textFirst && AttachmentIndex.bytesOf(wanted) > AttachmentBacklog.BATCH_BYTES;
    List<AttachmentIndex.Row> chosen = leftBacklog ? List.of() : attachments.choose(wanted);
    inflow.expect(AttachmentIndex.bytesOf(chosen));
    attachments.fetch(chosen, this::advance);
  }

  private void readAgain() {
    readsAgain = true;
    boolean isDue = !stopped && round.nowMillis() >= quorumDueAt;
    if (isDue) {
      quorumDueAt = round.nowMillis() + QUORUM_GAP_MILLIS;
      onlyAttachmentsLeft =
          intake.acks.pending(false).stream()
              .noneMatch(entry -> entry.isToBeSent() && entry.kind() != Outbox.Kind.ATTACHMENT);
    }
    // Answers beside an upload that nothing holds up would hide that it has stalled.
    Collection<Hash> again = uploadIsHeldUp.getAsBoolean() ? written : List.of();
    awaitQuorum.addAll(again);
    if (!onlyAttachmentsLeft) {
      readUnlessStopped(again);
    } else if (isDue && !followed(awaitQuorum).isEmpty()) {
      readQuorum(followed(awaitQuorum));
      awaitQuorum.clear();
    } else {
      readUnlessStopped(List.of());
    }
  }

  private void readQuorum(List<Hash> spaces) {
    asking = true;
    Consumer<Download> ended =
        download -> {
          hasNews |= !intake.isOutdated();
          asking = false;
          round.soon(this::advance);
        };
    new QuorumRead(round, intake, attachments, spaces, ended).start();
  }

  private void readUnlessStopped(Collection<Hash> spaces) {
    if (!stopped) {
      read(spaces);
    }
  }

  private void follow(Hash space) {
    ReplicaCursors replicaCursors = new ReplicaCursors(round, space, null);
    List<Integer> replicas = round.replicas(space);
    int node = replicas.get(replicaCursors.source());
    int other = replicaCursors.furthestBesides(replicas, node, node);
    boolean mayBeDead = node == round.lostGateway && replicaCursors.mark(other) != null;
    follow(space, replicaCursors, mayBeDead ? other : replicaCursors.source());
  }

  private void follow(Hash space, ReplicaCursors replicaCursors, int slot) {
    int node = round.replicas(space).get(slot);
    ReadMark mark = replicaCursors.mark(slot);
    if (mark != null) {
      long unlisted =
          intake.verifiedStore().store().space(space).end().position() - mark.listed().size();
      Source source = (request, replies) -> inflow.ask(request.setNode(node), replies);
      Consumer<Pull> ended =
          over -> {
            if (over.outcome() == Pull.Outcome.FAILED && slot == replicaCursors.source()) {
              follow(
                  space,
                  replicaCursors,
                  replicaCursors.furthestBesides(round.replicas(space), node, node));
            } else if (over.outcome() == Pull.Outcome.COMPLETE) {
              attachments.listed(space, node, over.reached().listed());
              hasNews = true;
            }
            ended(over);
          };
      Pull pull = new Pull(intake, replicaCursors.target(slot), source, ended);
      running.put(pull, node);
      pull.followLog(mark, !readsAgain || unlisted <= MAX_NAMED_AGAIN);
    }
  }

  private void ended(Pull pull) {
    running.remove(pull);
    if (running.isEmpty() || !waiting.isEmpty()) {
      round.soon(this::advance);
    }
  }

  private void unreachable(int node) {
    new LinkedHashMap<>(running)
        .forEach(
            (pull, source) -> {
              if (source == node) {
                pull.fail("it is unreachable");
              }
            });
  }
}
