package org.blindrelay.app.api;

import com.google.gson.JsonElement;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Fields;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.Load;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;
import org.blindrelay.client.People;
import org.blindrelay.client.Roster;
import org.blindrelay.client.RosterPlan;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncState;
import org.blindrelay.format.BlindrelayException;

/** People, teams and rosters, on an administrator's device. */
final class PeopleRoutes {
  /** Parsed, a roster takes some twenty times its bytes. */
  private static final long MAX_ROSTER_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);

  private static final SyncOptions FIRST =
      SyncOptions.defaults().withTimeout(Duration.ofMinutes(1));

  private final People people;
  private final BackgroundSync sync;

  PeopleRoutes(Device device, BackgroundSync sync) {
    this.sync = sync;
    this.people = device.organization().people();
  }

  void addTo(Routes routes) {
    routes.with(Load.QUERY).add("GET", "/v1/people", call -> Map.of("people", people.list()));
    routes.with(Load.QUERY).add("GET", "/v1/teams", call -> Map.of("teams", people.teams()));
    Routes changes = routes.with(Load.ROSTER);
    changes.add("POST", "/v1/people/{person}/revoke", this::revoke);
    changes.add("POST", "/v1/people/{person}/rename", this::rename);
    changes.add(
        "POST",
        "/v1/roster/plan",
        call -> people.plan(roster(call.fields(MAX_ROSTER_BYTES, "rows"))));
    changes.add("POST", "/v1/roster/apply", this::apply);
  }

  private Object revoke(Call call) throws IOException {
    Erase erase = call.fields("erase").flag("erase") ? Erase.UNLESS_UNSENT : Erase.NO;
    return Map.of("devices", people.revoke(call.name("person"), erase));
  }

  private Object rename(Call call) throws IOException {
    people.rename(call.name("person"), call.fields("name").requiredText("name"));
    return Map.of();
  }

  private Object apply(Call call) throws IOException {
    Fields body = call.fields(MAX_ROSTER_BYTES, "rows", "confirm", "offline", "remove_up_to");
    Roster roster = roster(body);
    String code = body.requiredText("confirm");
    int mostRemoved = body.number("remove_up_to", 0, 999_999_999, RosterPlan.USUAL_MOST_REMOVED);
    if (!body.flag("offline")
        && (sync.state().phase() == SyncState.Phase.OFFLINE
            || sync.syncAndWait(FIRST).currentAsOf() == null)) {
      throw new BlindrelayException(
          "this device could not sync first, so a removal might hold saved work; nothing was"
              + " changed. Try again, or send \"offline\": true");
    }
    return people.withoutSync().removingUpTo(mostRemoved).apply(roster, code);
  }

  private static Roster roster(Fields body) {
    body.required("rows");
    return new Roster(body.list("rows", PeopleRoutes::row).orElseThrow());
  }

  private static Roster.Row row(JsonElement json) {
    Fields row = new Fields(json, "person", "device", "request", "team", "space", "role");
    try {
      return Roster.Row.of(
          row.text("person").orElse(""),
          row.text("device").orElse(""),
          row.text("request").orElse(""),
          row.text("team").orElse(""),
          row.text("space").orElse(""),
          row.text("role").orElse(""));
    } catch (BlindrelayException e) {
      throw HttpError.badRequest("in the row " + json + ": " + e.getMessage());
    }
  }
}
