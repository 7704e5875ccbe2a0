package org.blindrelay.tablet.screens;

import static java.util.stream.Collectors.toList;

import android.content.Intent;
import android.net.Uri;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Load;
import org.blindrelay.app.http.Routes;
import org.blindrelay.tablet.home.CameraFiles;
import org.blindrelay.tablet.home.CameraRoll;
import org.blindrelay.tablet.pages.Documents;

/** The calls that only a tablet's pages make. {@code js/host.js} is the other half. */
final class TabletRoutes {
  private static final String PREFIX = "/v1/tablet/";

  private final ReportsScreen screen;
  private final Routes routes = new Routes();

  TabletRoutes(ReportsScreen screen) {
    this.screen = screen;
    routes.add("POST", PREFIX + "shots", this::takePhoto);
    routes.add("GET", PREFIX + "shots", call -> roll().waiting());
    routes.addStream(
        "GET", PREFIX + "shots/{id}", call -> call.download().write(roll().photo(call.name("id"))));
    addAction("DELETE", "shots/{id}", call -> roll().discard(call.name("id")));
    routes.with(Load.FILE).add("PUT", PREFIX + "files/{name}", this::saveFile);
    addAction("PUT", "printout", this::printIssued);
    addAction("POST", "print", call -> screen.later(screen::printPages));
    addAction("POST", "settings", call -> screen.later(() -> screen.go(TabletScreen.class)));
  }

  /** These routes, or the device's. */
  Routes forPath(String path) {
    return path.startsWith(PREFIX) ? routes : screen.home().session().api().routes();
  }

  /** Its body is read only when the action asks for it. */
  private void addAction(String method, String path, Routes.Streamer action) {
    routes
        .with(Load.FILE)
        .add(
            method,
            PREFIX + path,
            call -> {
              action.stream(call);
              return Map.of();
            });
  }

  private CameraRoll roll() {
    return screen.home().session().cameraRoll();
  }

  private Object takePhoto(Call call) throws IOException {
    CameraRoll roll = roll();
    String id = roll.begin(call.json());
    screen.shotInCamera = id;
    screen.answerTo(ReportsScreen.CAMERA, CameraFiles.capture(screen, id)).join();
    return roll.waiting().stream().filter(shot -> shot.id().equals(id)).collect(toList());
  }

  /** The bytes go from the page to the chosen file, and are never in one of the app's own. */
  private Object saveFile(Call call) {
    Optional<Uri> chosen =
        screen
            .answerTo(ReportsScreen.SAVE, Documents.toCreate(call.name("name")))
            .join()
            .map(Intent::getData);
    chosen.ifPresent(file -> Documents.write(screen, file, () -> call.body(Long.MAX_VALUE)));
    return Map.of("saved", chosen.isPresent());
  }

  private void printIssued(Call call) throws IOException {
    ByteString html = ByteString.readFrom(call.body(Runtime.getRuntime().maxMemory() / 2));
    screen.later(() -> screen.printIssued(html));
  }
}
