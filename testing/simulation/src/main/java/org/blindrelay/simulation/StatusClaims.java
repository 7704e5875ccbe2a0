package org.blindrelay.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Violation;

/**
 * Checks what one process of a device shows: a document that was saved stays so, unless it gains an
 * edit, the members change, or the host may have gone back.
 */
final class StatusClaims {
  private final Tablet.Run run;

  /** For each document that was last seen saved, all that its status then rested on. */
  private final Map<Edits.Place, Set<Hash>> savedWith = new HashMap<>();

  StatusClaims(Tablet.Run run) {
    this.run = run;
  }

  void check(Edits.Place place) {
    World world = run.tablet().world;
    if (!world.scenario.host().keepsAcks()
        || run.core.revocations().list().relocations().latest() != null
        || run.image.disk().hasRot()
        || world.servers.stream().anyMatch(server -> server.disk().hasRot())) {
      savedWith.clear();
      return;
    }
    DocumentStatus status = Reader.open(run, place).status();
    Set<Hash> grounds = run.core.transact(() -> grounds(place));
    Set<Hash> before = savedWith.remove(place);
    if (status == DocumentStatus.SAVED || status == DocumentStatus.TEXT_SAVED) {
      savedWith.put(place, grounds);
    } else if (status == DocumentStatus.ON_DEVICE && grounds.equals(before)) {
      throw new Violation(run.tablet() + " no longer calls " + place.name() + " saved");
    }
  }

  private Set<Hash> grounds(Edits.Place place) {
    Address address =
        new Address(place.space(), run.core.keyring().topic(place.space(), place.name()));
    DocumentSource source = new DocumentSource(run.core.documents().shared, address);
    Set<Hash> ids = new HashSet<>();
    source.forEachSlice(slice -> slice.changes().forEach(change -> ids.add(change.id())));
    source.unsealed().forEach(change -> ids.add(change.id()));
    ids.add(new Encoder().bytes(source.accessVersion()).hash());
    return ids;
  }
}
