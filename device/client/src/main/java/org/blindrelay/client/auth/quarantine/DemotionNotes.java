package org.blindrelay.client.auth.quarantine;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Rights;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.keys.Notes;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/** Reads the notes that go with a demotion. */
public final class DemotionNotes {
  private DemotionNotes() {}

  /** The bundles that the author of a demotion has named as seen. */
  static List<Hash> seen(SpaceAccess access, AccessRecord grant, PublicKey device) {
    List<Hash> seen = new ArrayList<>();
    Notes.read(
            access,
            note -> note.author().equals(grant.author()),
            Notes.about(grant.id(), device),
            Decoder::hashes)
        .forEach(seen::addAll);
    return seen;
  }

  /**
   * Whether a grant that makes an admin a writer was made to hold its late bundles, as none was
   * before 0.5.0. In an older space, its author says so in a note.
   */
  public static boolean holdsBundles(SpaceAccess access, AccessRecord grant) {
    return !access.isFoundedBefore(FormatVersion.V0_5)
        || !Notes.read(
                access, note -> note.author().equals(grant.author()), holding(grant), in -> true)
            .isEmpty();
  }

  /** The text of that note. */
  public static Encoder holding(AccessRecord grant) {
    return Notes.about(new Encoder().id(grant.id()).string("holds bundles").hash(), grant.author());
  }

  /**
   * The superseded demotions that are still to be closed. Earlier releases dropped such a demotion
   * and made no note, so the work that they have shown ever since stays.
   */
  public static List<AccessRecord> carriedOver(
      SpaceAccess access, Rights rights, PublicKey device) {
    List<AccessRecord> grants = rights.supersededDemotions(device);
    grants.removeIf(
        grant ->
            Notes.read(
                    access,
                    note -> rights.stands(note.id()),
                    Notes.about(grant.id(), device),
                    Decoder::hashes)
                .isEmpty());
    return grants;
  }
}
