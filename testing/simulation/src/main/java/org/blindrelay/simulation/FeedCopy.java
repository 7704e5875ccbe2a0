package org.blindrelay.simulation;

import java.util.HashMap;
import java.util.Map;
import org.blindrelay.client.AllSpaces;
import org.blindrelay.client.Document;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;

/**
 * A table that an application keeps from a tablet's feed of all spaces. It and its token outlast
 * the tablet's crashes and restores, and it must still equal the documents.
 */
final class FeedCopy {
  private static final int PAGE = 2;

  private final Map<Edits.Place, String> rows = new HashMap<>();
  private @Nullable String token;

  boolean isInUse() {
    return token != null;
  }

  void followAndCheck(Tablet.Run run) {
    World world = run.tablet().world;
    try {
      follow(run);
      for (Edits.Place place : Reader.places(world)) {
        if (Reader.isMember(run, place.space())) {
          compare(run, place);
        }
      }
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException e) {
      world.note("read refused", run.tablet() + " " + e.getMessage());
    }
  }

  private void follow(Tablet.Run run) {
    AllSpaces.Updates page;
    do {
      page = run.queries().updates(token, PAGE);
      if (page.restarted()) {
        rows.clear();
        run.tablet().world.note("feed restarts", run.tablet());
      }
      for (AllSpaces.Update each : page.documents()) {
        if (each.erased()) {
          run.tablet().world.note("feed lists an erasure", run.tablet());
        }
        each.authors().forEach(author -> Rosters.checkPerson(run, author));
        rows.put(
            new Edits.Place(each.spaceId(), each.name()),
            each.exists() ? each.signOff() + " " + each.value() : "");
      }
      token = page.token();
    } while (page.more());
  }

  private void compare(Tablet.Run run, Edits.Place place) {
    Document document = Reader.open(run, place);
    String shown = document.exists() ? document.signOffs().state() + " " + document.read() : "";
    String fed = rows.getOrDefault(place, "");
    // Reading may have found damage that the feed had yet to meet.
    if (!fed.equals(shown) && !run.image.disk().hasRot()) {
      throw new Violation("feed: " + run.tablet() + " was given '" + fed + "' for '" + shown + "'");
    }
    run.tablet().world.note("feed compared", run.tablet());
  }
}
