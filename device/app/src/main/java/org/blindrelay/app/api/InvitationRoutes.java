package org.blindrelay.app.api;

import java.io.IOException;
import java.text.Normalizer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Fields;
import org.blindrelay.app.http.Load;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;
import org.blindrelay.client.Invitation;
import org.blindrelay.client.Invitations;

/** Invitations, on an administrator's device. Its background sync answers those who use them. */
final class InvitationRoutes {
  private final Invitations invitations;
  private final BackgroundSync sync;

  InvitationRoutes(Device device, BackgroundSync sync) {
    this.invitations = device.invitations();
    this.sync = sync;
  }

  void addTo(Routes routes) {
    routes.with(Load.QUERY).add("GET", "/v1/invitations", call -> list());
    routes.with(Load.ROSTER).add("POST", "/v1/invitations", this::make);
    routes.with(Load.ROSTER).addBare("/v1/invitations/{device}/withdraw", this::withdraw);
    routes.add("POST", "/v1/qr-code", call -> QrCode.of(call.fields("text").requiredText("text")));
  }

  private Object list() {
    return Map.of("invitations", invitations.list(), "uninvited", invitations.uninvited());
  }

  private Object make(Call call) throws IOException {
    Fields body = call.fields("devices", "days");
    int days = body.number("days", 1, Invitations.MOST_DAYS, Invitations.USUAL_DAYS);
    Optional<List<String>> devices = body.texts("devices");
    boolean synced = BriefSync.succeeds(sync);
    List<Invitations.Made> made =
        invitations.make(devices.orElseGet(invitations::uninvited), Duration.ofDays(days));
    return Map.of("invitations", made, "saved", synced && BriefSync.succeeds(sync));
  }

  private Object withdraw(Call call) {
    String device = Normalizer.normalize(call.name("device"), Normalizer.Form.NFC);
    boolean synced = BriefSync.succeeds(sync);
    invitations.withdraw(List.of(device));
    boolean saved = synced && BriefSync.succeeds(sync);
    List<Invitation> its = new ArrayList<>(invitations.list());
    its.removeIf(each -> !each.device().equals(device));
    return Map.of("invitations", its, "saved", saved);
  }
}
