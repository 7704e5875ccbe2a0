package org.blindrelay.fleet.run;

import org.blindrelay.client.Document;
import org.blindrelay.fleet.history.DocumentEdits;
import org.blindrelay.fleet.record.Fingerprints;
import org.blindrelay.fleet.record.SpaceLog;
import org.blindrelay.fleet.workload.Draws;
import org.blindrelay.fleet.workload.Edit;
import org.blindrelay.fleet.workload.EditStream;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Names;
import org.blindrelay.format.Hash;

/** Makes one device's edits from one stream, each with one call, and notes what each did. */
final class Editor {
  private record Made(Hash change, int field, int value) {}

  private final Fleet fleet;
  private final Tablet tablet;
  private final Draws draws;
  private final EditStream stream;
  private long total;
  private int made;
  private int leftInBurst;
  private int space;
  private long document;

  /** The total cuts the last burst short. */
  Editor(Fleet fleet, Tablet tablet, Draws draws, long total) {
    this.fleet = fleet;
    this.tablet = tablet;
    this.draws = draws;
    this.stream = EditStream.ofAllKinds(fleet, draws);
    this.total = total;
  }

  /** Makes the edits of all legs up to and including one, of a backlog split into so many. */
  void finishLeg(int leg, int legs) {
    while (made < total && (long) made * legs / total <= leg) {
      edit();
    }
  }

  /** Makes the next edit, and returns the log of the space that it went to. */
  SpaceLog edit() {
    if (leftInBurst == 0) {
      EditStream.Burst burst =
          tablet.role() == Fleet.Role.POSTER
              ? stream.burstIn(fleet.board(), total - made)
              : stream.burst(tablet.number(), total - made);
      space = burst.space();
      document = burst.document();
      leftInBurst = burst.length();
    }
    return make(stream.kind());
  }

  /** Attaches photos to documents of the home space, ahead of its other edits. */
  void photograph(int photos) {
    for (int i = 0; i < photos; i++) {
      space = fleet.ship(tablet.number());
      document = stream.burstIn(space, 1).document();
      leftInBurst = 1;
      make(Edit.Kind.PHOTO);
    }
    total += photos;
  }

  private SpaceLog make(Edit.Kind kind) {
    if (kind == Edit.Kind.CREATE) {
      document = Names.createdDocument(tablet.number(), made);
    }
    Document target = tablet.space(space).document(Names.document(document));
    Made result = kind == Edit.Kind.PHOTO ? attach(target) : change(target, kind);
    SpaceLog log = tablet.log(space);
    log.edited(Fingerprints.of(result.change));
    if (fleet.isRead(space, document)) {
      log.wrote(document, kind, result.field, result.value);
    }
    made++;
    leftInBurst--;
    return log;
  }

  private Made attach(Document target) {
    byte[] photo = stream.edit(Edit.Kind.PHOTO, 0).photo();
    String name = Names.photo(tablet.number(), made);
    return new Made(
        target.attach(name, photo), Fingerprints.of(name), Fingerprints.of(name, photo));
  }

  private Made change(Document target, Edit.Kind kind) {
    long start = draws.state();
    Edit[] drawn = new Edit[1];
    Hash change =
        target.edit(
            transaction -> {
              draws.rewind(start); // The client may run this twice.
              drawn[0] = stream.edit(kind, DocumentEdits.length(transaction, kind));
              DocumentEdits.apply(transaction, drawn[0]);
            });
    return switch (kind) {
      case FIELD -> new Made(change, drawn[0].at(), Fingerprints.of(drawn[0].characters()));
      case COUNTER -> new Made(change, 0, drawn[0].at());
      default -> new Made(change, 0, 0);
    };
  }
}
