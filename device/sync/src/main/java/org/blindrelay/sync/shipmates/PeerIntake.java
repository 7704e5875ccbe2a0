package org.blindrelay.sync.shipmates;

import static org.blindrelay.format.FormatException.check;

import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Verified;
import org.blindrelay.reconcile.Source;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.Tally;
import org.blindrelay.sync.attachments.AttachmentCache;
import org.blindrelay.sync.attachments.AttachmentDownload;
import org.blindrelay.sync.attachments.AttachmentIndex.Row;
import org.blindrelay.sync.attachments.Covered;
import org.blindrelay.sync.download.DeviceIntake;

/**
 * Takes items and attachments from a shipmate, who may never reach the cluster, into the outbox.
 */
public abstract class PeerIntake extends DeviceIntake {
  private final Tally tally;
  private final boolean onlyRecords;

  protected PeerIntake(SyncHost host, Tally tally, boolean onlyRecords) {
    super(host);
    this.tally = tally;
    this.onlyRecords = onlyRecords;
  }

  /** An item or an attachment has entered the outbox. */
  protected void taken(Item item) {}

  /** An item has made this device add a record of its own. */
  protected void recordedWordIn(Hash space) {}

  protected void leftOut(Hash space, Hash item, String cause) {}

  @Override
  public void store(Verified verified) {
    Item item = verified.item();
    check(
        !onlyRecords || item instanceof Statement,
        "the other device sent more than the access records asked for");
    host.following().coverage().arriving(item, verifiedStore());
    host.outbox().relay(verified);
    if (host.removals().carriedIn(item)) {
      recordedWordIn(item.space());
    }
    tally.stored(item);
    if (!(item instanceof AttachmentHeader)) {
      taken(item);
    }
  }

  /** Fetches some of the attachments that the device wants, as far as the shipmate has them. */
  public void fetchAttachments(
      Predicate<Row> which, Covered evictable, Source shipmate, Runnable then) {
    AttachmentCache cache = host.outbox().cache();
    List<Row> wanted = cache.wanted(this::carry);
    wanted.removeIf(which.negate());
    AttachmentDownload.Events outcome =
        new AttachmentDownload.Events() {
          @Override
          public int getBytes() {
            return PeerIntake.this.getBytes();
          }

          @Override
          public void storedPart() {
            tally.progress++;
          }

          @Override
          public void arrived(AttachmentHeader header) {
            carry(header);
          }

          @Override
          public void failed(AttachmentDownload.Job job) {
            if (job.isDamaged) {
              leftOut(
                  job.row.space(),
                  job.row.id(),
                  "the source has no readable copy of one of its parts");
            }
          }

          @Override
          public void done() {
            then.run();
          }
        };
    new AttachmentDownload(host, evictable, outcome)
        .start(
            cache.choose(wanted, host, new HashSet<>(), this::carry), space -> List.of(shipmate));
  }

  private void carry(AttachmentHeader header) {
    host.outbox().carry(header);
    tally.downloaded(header);
    taken(header);
  }

  /** This device may be the one to upload a record, so it takes everyone's sheets of keys. */
  @Override
  public List<Hash> wantedParts(Item item) {
    return item.isCache() || item instanceof AttachmentHeader ? List.of() : item.parts();
  }

  @Override
  public List<Hash> wantedChildren(Item item, Hash part, List<Hash> children) {
    return children;
  }

  /** A shipmate on a metered link may have left attachments on the cluster. */
  @Override
  public boolean sourceMayLackParts() {
    return true;
  }

  /** The cluster could never ack it, so it must not enter the outbox. */
  @Override
  public boolean giveUpOnPart(Item item, Hash part) {
    return false;
  }

  @Override
  public boolean giveUpOnItem(Hash space, Hash item, String cause) {
    leftOut(space, item, cause);
    return false;
  }
}
