package org.blindrelay.client.auth.keys;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Organization;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.Batch;

/**
 * What an admin adds to one of its records, outside the directory. Earlier releases store a note,
 * and pass over it.
 */
public final class Notes {
  private Notes() {}

  /** Starts a note's text. */
  public static Encoder about(Hash subject, PublicKey device) {
    return new Encoder().id(subject).id(device);
  }

  public static void record(
      Recorder recorder, Organization organization, Hash space, Encoder text) {
    if (!space.equals(organization.directory())) {
      Action note = new Action.Note(List.of(space), text.toBytes());
      recorder.record(space, note, Wrapping.NONE, new Batch());
    }
  }

  /** Reads the rest of each note that counts and has this start. */
  public static <T> List<T> read(
      SpaceAccess access,
      Predicate<AccessRecord> counts,
      Encoder about,
      Function<Decoder, T> rest) {
    byte[] start = about.toBytes();
    List<T> found = new ArrayList<>();
    for (AccessRecord record : access.notesStarting(start)) {
      if (record.action() instanceof Action.Note note && counts.test(record)) {
        try {
          Decoder in = new Decoder(note.sealedEntries());
          in.raw(start.length);
          found.add(rest.apply(in));
        } catch (FormatException e) {
          // It is some other note.
        }
      }
    }
    return found;
  }
}
