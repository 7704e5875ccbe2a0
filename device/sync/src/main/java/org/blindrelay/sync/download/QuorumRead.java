package org.blindrelay.sync.download;

import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.sync.attachments.ClusterAttachments;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.wire.Read;

/** A read of a quorum in the midst of the bulk, with no lease. What both replicas list is saved. */
public final class QuorumRead implements Download.Events {
  private final ClusterIntake intake;
  private final ClusterAttachments attachments;
  private final Consumer<Download> ended;
  private final Download download;

  public QuorumRead(
      Round round,
      ClusterIntake intake,
      ClusterAttachments attachments,
      List<Hash> spaces,
      Consumer<Download> ended) {
    this.intake = intake;
    this.attachments = attachments;
    this.ended = ended;
    this.download =
        new Download(round, intake, spaces, null, Read.newBuilder().setQuorumOnly(true), this);
  }

  public void start() {
    download.start();
  }

  @Override
  public void fetching(long bytes) {}

  @Override
  public void done() {
    if (!intake.isOutdated()) {
      download.tellListed(attachments);
      download.spaces().stream()
          .filter(read -> read.copies().isEmpty())
          .forEach(read -> read.vouch(false));
    }
    ended.accept(download);
  }
}
