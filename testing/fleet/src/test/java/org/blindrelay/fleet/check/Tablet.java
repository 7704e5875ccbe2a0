package org.blindrelay.fleet.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.fleet.net.DeviceNetwork;
import org.blindrelay.fleet.record.DeviceRecord;
import org.blindrelay.fleet.record.DeviceRecord.Meeting;
import org.blindrelay.fleet.record.DeviceRecord.Purpose;
import org.blindrelay.fleet.record.DeviceRecord.Read;
import org.blindrelay.fleet.record.DeviceRecord.Sync;
import org.blindrelay.fleet.record.DeviceRecord.Times;
import org.blindrelay.fleet.record.DistinctBytes;
import org.blindrelay.fleet.record.SpaceLog;
import org.blindrelay.fleet.record.Violation;
import org.blindrelay.fleet.workload.Edit.Kind;

/** A make-believe device in space 0, which holds and claims whatever a test tells it to. */
final class Tablet {
  /** A bundle of one change, which shares its id; or an attachment. */
  record Parcel(int author, long id, boolean isAttachment) {
    Parcel(int author, long id) {
      this(author, id, false);
    }
  }

  static final Parcel HISTORY = new Parcel(-1, 987_654_321);

  final List<Parcel> store = new ArrayList<>(List.of(HISTORY));
  final List<Sync> syncs = new ArrayList<>();
  final List<String> losses = new ArrayList<>();
  final SpaceLog log = new SpaceLog(0);
  private final List<Read> reads = new ArrayList<>();
  private final List<Meeting> meetings = new ArrayList<>();
  private final int number;
  private int mark = -1;
  private int edits;

  Tablet(int number) {
    this.number = number;
    mark();
  }

  /** Edits document 0, and seals the edit at once. */
  Parcel edit(Kind kind, int field, int value) {
    return edit(0, kind, field, value);
  }

  Parcel edit(long document, Kind kind, int field, int value) {
    Parcel parcel = new Parcel(number, 1_000_003L * (number + 1) + ++edits);
    log.edited(parcel.id);
    log.wrote(document, kind, field, value);
    store.add(parcel);
    return parcel;
  }

  /** Stores an attachment, which the next edit seals. */
  Parcel attach() {
    Parcel parcel = new Parcel(number, -1_000_003L * (number + 1) - store.size(), true);
    store.add(parcel);
    return parcel;
  }

  void meet(Tablet partner, Parcel... received) {
    store.addAll(List.of(received));
    meetings.add(new Meeting(partner.number, mark(), partner.mark()));
  }

  void acked(long at, Parcel... parcels) {
    List.of(parcels).forEach(parcel -> log.acked(parcel.id, at));
  }

  void upToDate(long at, Parcel... received) {
    sync(Purpose.FIRST, new Times(1, 1, 0, 0, at, at), received);
  }

  void sync(Purpose purpose, Times times, Parcel... received) {
    syncs.add(new Sync(purpose, times, null, mark(), 0, 0));
    store.addAll(List.of(received));
    mark();
  }

  void failToSync() {
    syncs.add(new Sync(Purpose.FIRST, new Times(1, 1, 0, 0, 0, 2), "no link", mark(), 0, 0));
    mark();
  }

  void read(long counter, Map<Integer, Integer> fields) {
    read(0, counter, fields, 0, 0);
  }

  void read(long document, long counter, Map<Integer, Integer> fields, long photos, int state) {
    reads.add(new Read(0, document, mark, counter, fields, photos, List.of(), state));
  }

  void readWithUnsentPhoto(int name) {
    reads.add(new Read(0, 0, mark, 0, Map.of(), 0, List.of(name), 0));
  }

  DeviceRecord finish(Consumer<Violation> violations) {
    SpaceLog.Audit audit = log.audit(number, violations);
    for (Parcel parcel : store) {
      if (parcel.isAttachment) {
        audit.attachment(parcel.author, parcel.id);
      } else {
        audit.bundle(parcel.author, parcel.id, List.of(parcel.id));
      }
    }
    DeviceNetwork.Usage usage = new DeviceNetwork.Usage(0, 0, 0);
    return new DeviceRecord(
        number,
        List.of(audit.finish()),
        syncs,
        meetings,
        reads,
        losses,
        1,
        usage,
        usage,
        DistinctBytes.Part.NONE,
        0,
        0,
        0);
  }

  private int mark() {
    log.mark(store.size());
    return ++mark;
  }
}
