package org.blindrelay.simulation;

import static org.blindrelay.simulation.check.Shown.MARKS;
import static org.blindrelay.simulation.check.Shown.TRAIL;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.io.ByteArrayInputStream;
import java.util.Arrays;
import org.blindrelay.client.Document;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.UndoRefusedException;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.check.Shown;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Violation;

/** Makes marked edits whose result depends on how concurrent ones are merged. */
final class Writer {
  private static final int MAX_ATTACHMENT_BYTES = 150_000;

  /** An edit creates a group that it does not see, and so covers one that has only held work. */
  private static final int GROUPS = 7;

  private static final int EDITS_PER_SLIP = 11;
  private static final int EDITS_PER_SIGN_OFF = 5;

  /** Written and undone with no mark, so a device may have the one change without the other. */
  static final String SLIP = "slip";

  static final String ATTACHMENT = "photo";
  static final String ALBUM = "photos";

  private static final int ATTACHMENTS_PER_BACKLOG = 37;
  private static final int BACKLOG_PHOTOS = 4;
  private static final int BACKLOG_PHOTO_BYTES = 1_400_000;

  private Writer() {}

  private record Made(Edits.Edit edit, int where) {}

  /** Makes exactly one change. Throws {@code BlindrelayException} if the device refuses. */
  static void editOnce(Tablet.Run run, Edits.Place place) {
    Made unused = change(run, place);
  }

  private static Made change(Tablet.Run run, Edits.Place place) {
    World world = run.tablet().world;
    Shown before = Reader.read(run, place);
    Edits.Edit edit = world.edits.begin(place, run.tablet().id, before);
    int where = world.scheduler.random.nextInt(Integer.MAX_VALUE);
    Document document = Reader.open(run, place);
    world.edits.made(edit, document.edit(transaction -> write(transaction, edit.mark(), where)));
    run.image.ownEdits().add(edit);
    world.note("edit", run.tablet() + " " + edit.mark() + " in " + place.space().brief());
    return new Made(edit, where);
  }

  /** Makes a change, and now and then goes on as a user might. */
  static void edit(Tablet.Run run, Edits.Place place) {
    Made made = change(run, place);
    Edits.Edit edit = made.edit();
    int where = made.where();
    Document document = Reader.open(run, place);
    if (where % EDITS_PER_SIGN_OFF == 0) {
      SignOffClaims.sign(run, document);
    }
    if (where % EDITS_PER_SLIP == 0) {
      slip(run, document, edit.mark());
    }
  }

  /** Makes an edit and takes it back. Whether that is refused or not, nothing else may change. */
  private static void slip(Tablet.Run run, Document document, String mark) {
    JsonObject expected = document.read();
    document.edit(transaction -> transaction.set("/" + SLIP, mark));
    try {
      document.undo();
      run.tablet().world.note("undo", run.tablet());
    } catch (UndoRefusedException e) {
      expected.addProperty(SLIP, mark);
    }
    if (!document.read().equals(expected)) {
      throw new Violation(
          "undo: " + run.tablet() + " shows " + document.read() + ", not " + expected);
    }
  }

  /** An attachment changes no value, so it needs no mark. Its parts are checked on the disks. */
  static void attach(Tablet.Run run, Edits.Place place) {
    Scheduler dice = run.tablet().world.scheduler;
    run.tablet().world.hasAttachments = true;
    byte[] content = dice.bytes((int) dice.span(10, MAX_ATTACHMENT_BYTES));
    byte[] preview = Arrays.copyOf(content, content.length % 3);
    Reader.open(run, place).attach(ATTACHMENT, new ByteArrayInputStream(content), preview);
    run.tablet().world.note("attachment", run.tablet());
    if (content.length % ATTACHMENTS_PER_BACKLOG == 0) {
      for (int i = 0; i < BACKLOG_PHOTOS; i++) {
        Reader.open(run, place).attach(ATTACHMENT + i, new byte[BACKLOG_PHOTO_BYTES]);
      }
      run.tablet().world.note("backlog of attachments", run.tablet());
    }
  }

  private static void write(Transaction transaction, String mark, int where) {
    transaction.set(MARKS + "/group" + where % GROUPS + "/" + mark, new JsonPrimitive(true));
    transaction.set("/field" + where % 2, mark);
    if (transaction.get(TRAIL).isEmpty()) {
      transaction.set(TRAIL, new JsonArray());
      transaction.set("/notes", "");
    }
    int index = where % (transaction.length(TRAIL) + 1);
    transaction.insert(TRAIL, index, new JsonPrimitive(mark));
    if (transaction.get("/notes").isPresent()) {
      transaction.splice("/notes", where % (transaction.length("/notes") + 1), 0, mark);
    }
  }
}
