package org.blindrelay.fleet.record;

import java.util.List;
import org.blindrelay.fleet.workload.Edit;

/**
 * What one device did and held in one space. Its edits there are numbered from 0.
 *
 * @param verifiedStore what its store held at each of the device's marks
 * @param bundles those that it sealed during the run, in order
 * @param writes its edits to the documents that anyone may read
 * @param acks the bundles and attachments that it was told are saved
 * @param stored for a live device, the bundles and whole attachments that it received
 * @param attachments those whose headers it came to hold
 * @param editsDue for a live device, when each edit was due
 */
public record SpaceRecord(
    int space,
    List<Holding> verifiedStore,
    List<Sealed> bundles,
    List<Write> writes,
    List<Event> acks,
    List<Event> stored,
    List<Attached> attachments,
    List<Long> editsDue) {
  /**
   * One attachment.
   *
   * @param mark the first at which the device held its header
   * @param bundle which of the device's own bundles it was sealed with, or else -1
   */
  public record Attached(long id, int mark, int bundle) {}

  /**
   * One of the device's own bundles.
   *
   * @param editsThrough how many of its edits this bundle and the earlier ones hold
   */
  public record Sealed(long bundle, int editsThrough) {}

  /**
   * One edit.
   *
   * @param mark the device's last mark before it, which says what it depends on
   * @param field the number of the field that it set, or the fingerprint of its photo's name
   * @param value what it added to the counter, or the fingerprint of its field value or photo
   */
  public record Write(int edit, int mark, long document, Edit.Kind kind, int field, int value) {}

  /** Something that happened to a bundle or an attachment. */
  public record Event(long bundle, long at) {}
}
