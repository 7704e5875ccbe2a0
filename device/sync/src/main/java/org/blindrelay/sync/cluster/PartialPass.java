package org.blindrelay.sync.cluster;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.RevocationSync;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.attachments.ClusterAttachments;
import org.blindrelay.sync.download.ClusterIntake;
import org.blindrelay.sync.download.Download;
import org.blindrelay.sync.download.SpaceDownload;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.sync.state.Outbox.State;
import org.blindrelay.sync.upload.Upload;
import org.blindrelay.wire.Read;

/**
 * The one round of a partial sync: it gets new edits acked, and reads some spaces with no lease. It
 * never makes a device up to date, and leaves all that is unusual to a whole sync. Acked items stay
 * in the outbox until one has seen them listed.
 */
final class PartialPass implements Download.Events {
  private final Rounds rounds;
  private final Round round;
  private final SyncHost host;
  private final Findings findings;
  private final ClusterIntake intake;
  private final Download download;
  private final ClusterAttachments attachments;
  private final RevocationSync revocations;
  private final Consumer<Boolean> ended;
  private final Set<Hash> offered = new HashSet<>();
  private boolean revocationsDiffered;
  private boolean reading;
  private boolean uploading;

  /** Begins the next round. {@code ended} hears whether it sufficed, and must end the round. */
  PartialPass(Rounds rounds, Findings findings, Set<Hash> spaces, Consumer<Boolean> ended) {
    this.rounds = rounds;
    this.round = rounds.next();
    this.host = round.host;
    this.findings = findings;
    this.ended = ended;
    this.reading = !spaces.isEmpty();
    intake = new ClusterIntake(round, findings, false);
    download =
        new Download(round, intake, spaces, null, Read.newBuilder().setQuorumOnly(true), this);
    attachments = new ClusterAttachments(round, findings);
    revocations =
        new RevocationSync(host.revocations(), round.calls, last -> revocationsDiffered = true);
  }

  void start() {
    if (!host.revocations().unacked().isEmpty()) {
      end(false);
      return;
    }
    revocations.startQuietly();
    upload();
    if (reading) {
      download.start();
      rounds.watchForStall(round, null);
    }
  }

  /** An edit need not wait for the reading. After that it does, so that the round ends. */
  void edited() {
    if (reading && !uploading && host.hasUnsealed() && host.revocations().unacked().isEmpty()) {
      findings.acks.seal();
      round.tally.makeDurable();
      upload();
    }
  }

  private void upload() {
    if (uploading) {
      return;
    }
    List<Entry> entries = findings.acks.pending(false);
    entries.removeIf(entry -> entry.state() == State.ACKED);
    if (findings.acks.hasPutOff()
        || !entries.stream().allMatch(entry -> isUsual(entry) && offered.add(entry.id()))) {
      end(false);
    } else if (!entries.isEmpty()) {
      send(entries);
    } else if (!reading) {
      end(!revocationsDiffered && !revocations.isBusy());
    }
  }

  private static boolean isUsual(Entry entry) {
    return entry.isContent()
        && (entry.state() == State.UNSENT || entry.state() == State.UNCONFIRMED);
  }

  /** An entry that gets no ack would be offered a second time, which ends the round. */
  private void send(List<Entry> entries) {
    uploading = true;
    Upload.Manner manner = rounds.manner(round, false);
    Upload upload =
        new Upload(round, findings.acks, entries, manner, () -> round.soon(this::uploaded));
    upload.start();
    rounds.watchForStall(round, upload);
  }

  private void uploaded() {
    uploading = false;
    edited();
    upload();
  }

  @Override
  public void fetching(long bytes) {}

  @Override
  public void done() {
    download.tellListed(attachments);
    attachments.fetch(
        intake.isOutdated() ? List.of() : attachments.choose(attachments.wanted()),
        () -> round.soon(this::confirm));
  }

  /** What was here before the read, and not both of its replicas have listed, takes receipts. */
  private void confirm() {
    if (intake.isOutdated() || !attachments.isComplete()) {
      end(false);
      return;
    }
    Outbox outbox = host.outbox();
    for (SpaceDownload read : download.spaces()) {
      if (!read.copies().isEmpty() || !read.vouch(false)) {
        end(false);
        return;
      }
      outbox.confirm(
          read.space(), outbox.saved().unvouched(read.space(), 0, read.lengthWhenAsked()));
    }
    reading = false;
    upload();
  }

  private void end(boolean sufficed) {
    round.soon(() -> ended.accept(sufficed));
  }
}
