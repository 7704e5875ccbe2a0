package org.blindrelay.client.auth.keys;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.Rights;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;

/**
 * The requests for erasure that a removal of their author keeps. It does not follow them, as it
 * does other records that it has seen, so a note names them.
 */
public final class KeptRequests {
  private static final Hash SUBJECT = new Encoder().string("kept requests").hash();
  private static final int MAX_PER_NOTE = 2048;

  private KeptRequests() {}

  static List<Action> notesFor(SpaceAccess access, Action.Remove removal) {
    Set<Hash> kept = new TreeSet<>();
    access.erasures().requested(access.rights()::stands).values().forEach(kept::addAll);
    kept.removeIf(
        id ->
            !access.record(id).author().equals(removal.device())
                || removal.overruled().contains(id));
    List<Action> notes = new ArrayList<>();
    for (List<Hash> some : Chunks.of(new ArrayList<>(kept), MAX_PER_NOTE)) {
      byte[] text = Notes.about(SUBJECT, removal.device()).ids(some).toBytes();
      notes.add(new Action.Note(List.of(access.space()), text));
    }
    return notes;
  }

  /** Whether a request is in effect under these rights. */
  public static boolean stands(SpaceAccess access, Rights rights, Hash request) {
    AccessRecord record = access.record(request);
    return rights.stands(request)
        || (rights.stands(record.authority())
            && rights.undercutBy(record).stream()
                .noneMatch(
                    removal -> ((Action.Remove) removal.action()).overruled().contains(request))
            && Notes.read(
                    access,
                    note -> rights.stands(note.id()),
                    Notes.about(SUBJECT, record.author()),
                    Decoder::hashes)
                .stream()
                .anyMatch(kept -> kept.contains(request)));
  }
}
