package org.example;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.blindrelay.access.Role;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.client.Space;
import org.blindrelay.client.RecoveryCode;
import org.blindrelay.client.Unlock;

/** Two inspectors at sea share a report on a USB stick, settle a conflict, and search. */
public final class Inspection {
  private Inspection() {}

  public static void main(String[] args) throws IOException {
    Path dir = Files.createTempDirectory("inspection");
    Unlock lock = Unlock.passphrase("correct horse battery staple".toCharArray());
    DeviceOptions options = DeviceOptions.defaults();
    Path recoveryKey = dir.resolve("recovery-key.json"); // To be kept offline.
    RecoveryCode code = RecoveryCode.generate(); // It locks that file, and nothing stores it.
    System.err.println("Recovery code: " + code.text());
    try (Device chief = Device.createOrganization(dir.resolve("chief"), lock, "Tidewater", recoveryKey, code, options);
        Device tablet = Device.request(dir.resolve("tablet"), lock, "tablet-1", options)) {
      tablet.join(chief.enroll(tablet.enrolmentRequest()));
      chief.createSpace("aurora").add("tablet-1", Role.WRITER);
      Document chiefs = chief.space("aurora").document("survey");
      chiefs.put("{\"frame12\": \"sound\", \"notes\": \"Rudder anode worn out\"}");
      carry(chief, dir.resolve("stick-1"), tablet);

      Space aurora = tablet.space("aurora");
      Document survey = aurora.document("survey");
      survey.edit(edit -> edit.set("/frame12", "cracked"));
      chiefs.edit(edit -> edit.set("/frame12", "pitted"));
      carry(chief, dir.resolve("stick-2"), tablet);
      for (Conflict conflict : survey.conflicts()) {
        conflict.values().forEach(v -> System.out.println(v.author() + " wrote " + v.value()));
      }
      survey.edit(edit -> edit.set("/frame12", "pitted and cracked"));

      aurora.declare(Index.text("words", "/notes"));
      aurora
          .query(Query.all().where(Filter.matches("words", "anode")))
          .rows()
          .forEach(row -> System.out.println(row.name() + ": " + row.value()));

      // In port, and with a cluster pinned, setOnline(true) is all that it takes.
      try (BackgroundSync sync =
          tablet.syncInBackground(BackgroundOptions.defaults().withOnline(false))) {
        System.out.println(sync.state().summary());
      }
    }
    System.out.println("The devices are in " + dir);
  }

  private static void carry(Device from, Path stick, Device to) {
    from.files().write(stick);
    System.out.println("Changes from the stick: " + to.files().read(stick).changes());
  }
}
