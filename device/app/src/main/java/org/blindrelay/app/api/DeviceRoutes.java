package org.blindrelay.app.api;

import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.blindrelay.access.Role;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Fields;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.Load;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;
import org.blindrelay.client.FleetDevice.Trait;
import org.blindrelay.client.FleetList;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncState;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.merge.Json;

/** The organization and its devices, mostly for its administrators. */
final class DeviceRoutes {
  private final Device device;
  private final BackgroundSync sync;

  DeviceRoutes(Device device, BackgroundSync sync) {
    this.device = device;
    this.sync = sync;
  }

  void addTo(Routes routes) {
    routes.with(Load.FLEET).add("GET", "/v1/devices", this::list);
    routes.with(Load.ROSTER).add("POST", "/v1/devices/{device}/revoke", this::revoke);
    routes.with(Load.ROSTER).add("PUT", Targets.SPACE + "/members/{device}", this::add);
    routes.add("GET", "/v1/organization", call -> Json.parse(device.organizationJson()));
  }

  private Object add(Call call) throws IOException {
    Role role = call.fields("role").constant("role", Role.class);
    Space space = new Targets(device).space(call);
    space.add(call.name("device"), role);
    return Map.of("members", space.members());
  }

  /** A lost tablet must be revoked even if no sync works. */
  private Object revoke(Call call) throws IOException {
    boolean erase = call.fields("erase").flag("erase");
    String name = call.name("device");
    boolean synced = BriefSync.succeeds(sync);
    List<String> spaces = device.organization().revoke(name, erase);
    List<String> warnings = new ArrayList<>(device.organization().risksOfRevoked(name));
    if (!synced && device.organization().administered(name)) {
      warnings.add(
          ("this device has not just synced. Devices and spaces that it does not know " + name)
              + " to have set up are shut out too.");
    }
    boolean saved = synced && BriefSync.succeeds(sync);
    return Map.of("spaces", spaces, "saved", saved, "warnings", warnings);
  }

  private Object list(Call call) {
    Fields given = call.parameters("only", "silent_since");
    List<Trait> traits = new ArrayList<>();
    Optional<Instant> since;
    try {
      for (String name : given.text("only").map(all -> all.split(",", -1)).orElse(new String[0])) {
        traits.add(Trait.parse(name));
      }
      since = given.text("silent_since").map(Instant::parse);
    } catch (BlindrelayException e) {
      throw HttpError.badRequest("in only, " + e.getMessage());
    } catch (DateTimeParseException e) {
      throw HttpError.badRequest("silent_since takes an instant, such as 2027-01-31T08:00:00Z");
    }
    if (sync.state().phase() == SyncState.Phase.OFFLINE) {
      throw new BlindrelayException("this device works offline, and the statuses are on the nodes");
    }
    FleetList picked = device.organization().fleet().only(traits);
    return since.map(picked::silentSince).orElse(picked);
  }
}
