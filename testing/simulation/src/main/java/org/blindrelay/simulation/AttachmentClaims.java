package org.blindrelay.simulation;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.store.StoreException;

/** Judges which attachments a device may do without, and what its documents say of them. */
final class AttachmentClaims {
  private final Tablet.Run run;
  private final World world;

  AttachmentClaims(Tablet.Run run) {
    this.run = run;
    this.world = run.tablet().world;
  }

  /** P1: no status calls an attachment or its document saved before two replicas have all of it. */
  void checkStatuses() {
    if (world.scenario.host().keepsAcks() && world.hasAttachments) {
      forEachDocument(this::checkStatus);
    }
  }

  private void checkStatus(Edits.Place place, Document document) {
    for (AttachmentInfo file : document.attachmentInfo()) {
      if (file.status() == AttachmentInfo.Status.SAVED
          || document.status() == DocumentStatus.SAVED) {
        Set<Hash> roots = roots(place, file.name());
        if (world.ledger.entries().stream()
            .noneMatch(
                one ->
                    roots.equals(Set.copyOf(one.item().parts()))
                        && world.durability.hasTwoFsyncs(one))) {
          throw new Violation("P1: " + run.tablet() + " calls " + file + " saved too soon");
        }
      }
    }
  }

  /** P4 asks for only the header of one that no document shows, or that exceeds a budget. */
  boolean mayLackParts(Ledger.Entry entry) {
    if (!(entry.item() instanceof AttachmentHeader)
        || !run.image.disk().bodies().contains(entry.body())) {
      return false;
    }
    Set<Set<Hash>> shown = new HashSet<>();
    forEachDocument(
        (place, document) -> document.attachments().forEach(name -> shown.add(roots(place, name))));
    return run.tablet().hasSmallBudget || !shown.contains(Set.copyOf(entry.item().parts()));
  }

  private Set<Hash> roots(Edits.Place place, String name) {
    return Set.copyOf(
        run.core.documents().attachmentRoots(run.core, place.space(), place.name(), name));
  }

  private void forEachDocument(BiConsumer<Edits.Place, Document> visitor) {
    List<Edits.Place> places = Reader.places(world);
    world.spaces.forEach(space -> places.add(new Edits.Place(space, Writer.ALBUM)));
    for (Edits.Place place : places) {
      try {
        if (Reader.isMember(run, place.space()) && Reader.open(run, place).exists()) {
          visitor.accept(place, Reader.open(run, place));
        }
      } catch (StoreException e) {
        throw e;
      } catch (BlindrelayException e) {
        world.note("read refused", run.tablet() + " " + e.getMessage());
      }
    }
  }
}
