package org.blindrelay.simulation;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.Role;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Document;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.check.Freshness;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.check.Shown;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.StoreException;

/** Reads a device's documents as its user would, and has each value checked. */
final class Reader {
  private static final List<String> DOCUMENTS = List.of("hull", "deck");

  private Reader() {}

  static List<Edits.Place> places(World world) {
    List<Edits.Place> places = new ArrayList<>();
    for (Hash space : world.spaces) {
      DOCUMENTS.forEach(name -> places.add(new Edits.Place(space, name)));
    }
    return places;
  }

  static Document open(Tablet.Run run, Edits.Place place) {
    return run.core.documents().document(run.core, place.space(), place.name());
  }

  static void readAll(Tablet.Run run) {
    readAll(run, Set.of());
  }

  /** Also demands that those edits show, unless the device has lost some to rot. */
  static void readAll(Tablet.Run run, Set<Edits.Edit> due) {
    World world = run.tablet().world;
    for (Edits.Place place : places(world)) {
      Shown shown = read(run, place);
      Set<String> unshown = world.edits.unshown(due, place, shown, held(run, place));
      if (!unshown.isEmpty()) {
        heldUntilAnotherSealComes(run, place).forEach(edit -> unshown.remove(edit.mark()));
      }
      boolean justRemoved =
          world.edits.wasRemoved(place.space(), run.tablet().id) && !isMember(run, place.space());
      if (!unshown.isEmpty() && !run.image.disk().hasRot() && !justRemoved) {
        throw new Violation("P4: " + run.tablet() + " is up to date but does not show " + unshown);
      }
    }
  }

  /**
   * A restored device may seal an edit again. If a removal keeps only the first bundle, and that is
   * not acked yet, the edit is rightly reported as held.
   */
  private static Set<Edits.Edit> heldUntilAnotherSealComes(Tablet.Run run, Edits.Place place) {
    World world = run.tablet().world;
    SpaceStore stored = run.core.verifiedStore().store().space(place.space());
    List<Ledger.Entry> toCome = new ArrayList<>(world.ledger.entries());
    toCome.removeAll(world.ledger.acked());
    toCome.removeIf(entry -> stored.holds(entry.item().id()));
    Set<Edits.Edit> edits = new HashSet<>(held(run, place));
    edits.removeIf(
        edit -> {
          Set<Hash> kept = Freshness.keptByRemovals(world.ledger, edit.author());
          List<Ledger.Entry> keptToCome =
              toCome.stream().filter(entry -> kept.contains(entry.item().id())).toList();
          return !world.edits.within(keptToCome).contains(edit);
        });
    return edits;
  }

  /** A document that the device does not have, or cannot read yet, shows nothing. */
  static Shown read(Tablet.Run run, Edits.Place place) {
    Shown shown = Shown.nothing();
    try {
      if (isMember(run, place.space()) && open(run, place).exists()) {
        shown = new Shown(open(run, place).read(), offers(run, place));
        shown.value().remove(Writer.SLIP);
        SignOffClaims.check(run, open(run, place));
        run.statuses.check(place);
      }
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException e) {
      run.tablet().world.note("read refused", run.tablet() + " " + e.getMessage());
    }
    if (shown.offersMarks()) {
      run.tablet().world.note("covered work is offered", run.tablet());
    }
    run.tablet().world.edits.shown(run.tablet().toString(), place, shown);
    return shown;
  }

  /** Only work that was once held may need a conflict to be seen. */
  private static List<Shown.Offer> offers(Tablet.Run run, Edits.Place place) {
    List<Shown.Offer> offers = new ArrayList<>();
    if (run.tablet().world.edits.hadRemoval(place.space())) {
      for (Conflict conflict : open(run, place).conflicts()) {
        conflict.values().stream()
            .filter(outcome -> !outcome.removed())
            .forEach(outcome -> offers.add(new Shown.Offer(conflict.pointer(), outcome.value())));
      }
    }
    return offers;
  }

  /** The edits that the device reports as held in a document. */
  static Set<Edits.Edit> held(Tablet.Run run, Edits.Place place) {
    World world = run.tablet().world;
    Set<Hash> bundles = new HashSet<>();
    if (isMember(run, place.space())) {
      try {
        open(run, place).held().forEach(each -> bundles.add(each.bundle()));
      } catch (StoreException e) {
        throw e;
      } catch (BlindrelayException e) {
        world.note("read refused", run.tablet() + " " + e.getMessage());
      }
    }
    List<Ledger.Entry> entries =
        new ArrayList<>(bundles.isEmpty() ? List.of() : world.ledger.entries());
    entries.removeIf(entry -> !bundles.contains(entry.item().id()));
    return world.edits.within(entries);
  }

  static boolean mayWrite(Tablet.Run run, Hash space) {
    return run.core.transact(
        () -> {
          Role role = run.core.verifiedStore().access(space).rights().role(run.tablet().id);
          return role != null && role.includes(Role.WRITER);
        });
  }

  static boolean isMember(Tablet.Run run, Hash space) {
    return run.core.transact(
        () -> run.core.verifiedStore().access(space).isMember(run.tablet().id));
  }
}
