package org.blindrelay.app.api;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Fields;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.Load;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;
import org.blindrelay.client.FleetDevice.Trait;
import org.blindrelay.client.FleetList;
import org.blindrelay.client.SyncState;
import org.blindrelay.format.BlindrelayException;

/** The organization's devices, on an administrator's. */
final class DeviceRoutes {
  private final Device device;
  private final BackgroundSync sync;

  DeviceRoutes(Device device, BackgroundSync sync) {
    this.device = device;
    this.sync = sync;
  }

  void addTo(Routes routes) {
    routes.with(Load.FLEET).add("GET", "/v1/devices", this::list);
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
