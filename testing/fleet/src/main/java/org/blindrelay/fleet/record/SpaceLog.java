package org.blindrelay.fleet.record;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.fleet.record.SpaceRecord.Event;
import org.blindrelay.fleet.record.SpaceRecord.Sealed;
import org.blindrelay.fleet.record.SpaceRecord.Write;
import org.blindrelay.fleet.workload.Edit;

/**
 * One device's notes on one space, while the run goes on.
 *
 * <p>Reading a whole store after every sync would cost more than the sync. A store's arrival log
 * only grows, so a mark notes just its length, and one {@link Audit} after the run finds what lay
 * before each mark.
 */
public final class SpaceLog {
  private record Mark(long items, int edits) {}

  private final int space;
  private final List<Long> editIds = new ArrayList<>();
  private final List<Mark> marks = new ArrayList<>();
  private final List<Write> writes = new ArrayList<>();
  private final List<Event> acks = new ArrayList<>();
  private final List<Event> stored = new ArrayList<>();
  private final List<Long> editsDue = new ArrayList<>();

  public SpaceLog(int space) {
    this.space = space;
  }

  public int space() {
    return space;
  }

  public void mark(long itemsInStore) {
    marks.add(new Mark(itemsInStore, editIds.size()));
  }

  /** Notes an edit by the fingerprint of the change that the client made of it. */
  public void edited(long change) {
    editIds.add(change);
  }

  /** Adds what the last edit did, for checking reads. */
  public void wrote(long document, Edit.Kind kind, int field, int value) {
    writes.add(new Write(editIds.size() - 1, marks.size() - 1, document, kind, field, value));
  }

  /** Adds when the last edit was due. */
  public void wasDue(long time) {
    editsDue.add(time);
  }

  public void acked(long bundle, long at) {
    acks.add(new Event(bundle, at));
  }

  public void stored(long bundle, long at) {
    stored.add(new Event(bundle, at));
  }

  public Audit audit(int device, Consumer<Violation> violations) {
    return new Audit(device, violations);
  }

  /** Takes the store's items in their order of arrival, and turns the notes into a record. */
  public final class Audit {
    private final int device;
    private final Consumer<Violation> violations;
    private final Tally tally = new Tally();
    private final List<Holding> verifiedStore = new ArrayList<>();
    private final List<Sealed> bundles = new ArrayList<>();
    private final List<SpaceRecord.Attached> attachments = new ArrayList<>();
    private long items;
    private int editsSealed;

    private Audit(int device, Consumer<Violation> violations) {
      this.device = device;
      this.violations = violations;
    }

    /** Counts an access record or a snapshot. */
    public void otherItem() {
      passMarks(items++);
    }

    /** A device's own header comes just before the bundle that it was sealed with. */
    public void attachment(int author, long id) {
      passMarks(items++);
      boolean sealedInRun = author == device && !verifiedStore.isEmpty();
      attachments.add(
          new SpaceRecord.Attached(id, verifiedStore.size(), sealedInRun ? bundles.size() : -1));
    }

    public void bundle(int author, long bundle, List<Long> changes) {
      passMarks(items++);
      tally.add(author, bundle);
      boolean sealedInRun = author == device && !verifiedStore.isEmpty();
      if (sealedInRun) {
        for (long change : changes) {
          if (editsSealed < editIds.size() && editIds.get(editsSealed) == change) {
            editsSealed++;
          }
        }
        bundles.add(new Sealed(bundle, editsSealed));
      }
    }

    public SpaceRecord finish() {
      passMarks(items);
      if (verifiedStore.size() < marks.size()) {
        violations.accept(
            new Violation(
                Violation.Kind.WRONG_STORE,
                "device " + device + " no longer holds all that it had in space " + space));
        passMarks(Long.MAX_VALUE);
      }
      return new SpaceRecord(
          space, verifiedStore, bundles, writes, acks, stored, attachments, editsDue);
    }

    private void passMarks(long position) {
      while (verifiedStore.size() < marks.size()
          && marks.get(verifiedStore.size()).items <= position) {
        verifiedStore.add(tally.cut(marks.get(verifiedStore.size()).edits));
      }
    }
  }
}
