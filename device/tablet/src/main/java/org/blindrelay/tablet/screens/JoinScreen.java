package org.blindrelay.tablet.screens;

import static java.util.Objects.requireNonNull;

import android.content.Intent;
import android.net.Uri;
import android.os.Bundle;
import android.widget.EditText;
import org.blindrelay.client.Device;
import org.blindrelay.client.OrganizationView;
import org.blindrelay.tablet.pages.Documents;
import org.jspecify.annotations.Nullable;

/** Names the tablet, hands out its request, and takes an administrator's invite. */
public final class JoinScreen extends Screen {
  private static final int SAVE_REQUEST = 1;
  private static final int OPEN_INVITE = 2;

  @Override
  protected void onCreate(@Nullable Bundle saved) {
    super.onCreate(saved);
    work(this::nextStep);
  }

  private Runnable nextStep() {
    Device device = home().device();
    if (device == null) {
      String given = home().choices().managedName();
      return () -> askName(given);
    }
    if (device.hasJoined()) {
      return () -> {
        go(ReportsScreen.class);
        finish();
      };
    }
    String request = device.enrolmentRequest();
    boolean isUnused = home().isUnused();
    return () -> showRequest(request, isUnused);
  }

  private void askName(String given) {
    Column column = column("Name this tablet");
    column.text("Use the name that your administrator gave you. Reports show it as their author.");
    EditText name = column.field("Name", given);
    column.button("Next", () -> create(name.getText().toString().trim()));
    column.button("Self-test", () -> go(SelfTestScreen.class));
  }

  private void create(String name) {
    work(
        () -> {
          if (home().device() == null) {
            home().create(name);
          }
          return nextStep();
        });
  }

  private void showRequest(String request, boolean isUnused) {
    OrganizationView.Request read = OrganizationView.readRequest(request);
    Column column = column("Join as " + read.name());
    column.text(
        "1. Give this tablet's request to an administrator, who will see this fingerprint:");
    column.code(read.fingerprint());
    column.button(
        "Save the request", () -> ask(SAVE_REQUEST, Documents.toCreate(read.name() + ".request")));
    column.button("Send the request", () -> share(request));
    column.text("2. Open the invite that comes back.");
    column.button("Open the invite", () -> ask(OPEN_INVITE, Documents.toOpen("*/*")));
    column.heading("Trouble");
    if (isUnused) {
      column.button("Choose another name", this::confirmStartingAgain);
    } else {
      column.text(
          "This tablet was salvaged, and still holds its work. Once it has joined and synced, salvage it again.");
    }
    column.button("Self-test", () -> go(SelfTestScreen.class));
  }

  private void confirmStartingAgain() {
    Column column = column("Choose another name?");
    column.text("The tablet gets new keys, so an invite for its present request will not work.");
    column.button(
        "Start again",
        () ->
            work(
                () -> {
                  home().startAgain();
                  return nextStep();
                }));
    column.button("Cancel", () -> work(this::nextStep));
  }

  @Override
  protected void onActivityResult(int code, int result, @Nullable Intent answer) {
    Uri file = chosen(result, answer);
    if (file != null && code == OPEN_INVITE) {
      work(() -> offer(Documents.readText(this, file)));
    } else if (file != null) {
      work(
          () -> {
            save(file, requireNonNull(home().device()).enrolmentRequest());
            return () -> tell("The request is in that file.");
          });
    }
  }

  /**
   * Every way by which an invite can arrive leads here. Anyone can make one, so the user checks.
   */
  private Runnable offer(String invite) {
    String fingerprint = OrganizationView.fingerprintOfInvite(invite);
    return () -> {
      Column column = column("Is this invite yours?");
      column.text("Join only if your administrator tells you this same fingerprint:");
      column.code(fingerprint);
      column.button("Join", () -> work(() -> accept(invite)));
      column.button("Cancel", () -> work(this::nextStep));
    };
  }

  private Runnable accept(String invite) {
    requireNonNull(home().device()).join(invite);
    return nextStep();
  }
}
