package org.blindrelay.tablet.screens;

import static java.util.Objects.requireNonNull;

import android.content.Intent;
import android.net.Uri;
import android.os.Bundle;
import android.widget.EditText;
import android.widget.TextView;
import org.blindrelay.client.Device;
import org.blindrelay.client.Invitations;
import org.blindrelay.client.JoinProgress;
import org.blindrelay.client.OrganizationView;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.tablet.background.SyncJob;
import org.blindrelay.tablet.pages.Documents;
import org.blindrelay.transport.Daemons;
import org.jspecify.annotations.Nullable;

/** Joins by an invitation. Or it names the tablet, hands out its request, and takes an invite. */
public final class JoinScreen extends Screen {
  private static final int SAVE_REQUEST = 1;
  private static final int OPEN_INVITE = 2;

  /** The words of the wait that is on screen. A wait ends once these are not its own. */
  private volatile @Nullable TextView waiting;

  @Override
  protected void onCreate(@Nullable Bundle saved) {
    super.onCreate(saved);
    column("Opening…");
    begin(saved == null ? getIntent().getDataString() : null);
  }

  @Override
  protected void onNewIntent(Intent intent) {
    super.onNewIntent(intent);
    begin(intent.getDataString());
  }

  @Override
  protected void onDestroy() {
    waiting = null;
    super.onDestroy();
  }

  private void begin(@Nullable String link) {
    work(
        () -> {
          home().takeManagedInvitation();
          return () -> {};
        });
    work(
        () -> link == null || home().isIn() ? nextStep() : offer(link),
        problem -> {
          tell(problem);
          work(this::nextStep);
        });
  }

  private Column page(String title) {
    waiting = null;
    return column(title);
  }

  private Runnable nextStep() {
    Device device = home().device();
    if (device == null) {
      String given = home().choices().managedName();
      return () -> askName(given);
    }
    if (home().isIn()) {
      return () -> {
        if (!isFinishing()) {
          go(ReportsScreen.class);
          finish();
        }
      };
    }
    Invitations.Offer offer = device.invitation().offer();
    if (offer == null) {
      return byFiles(device);
    }
    SyncJob.keepAsking(this);
    return () -> showWait(device, offer);
  }

  private Runnable byFiles(Device device) {
    String request = device.enrolmentRequest();
    boolean isUnused = home().isUnused();
    boolean isShutOut = device.hasJoined();
    return () -> showRequest(request, isUnused, isShutOut);
  }

  private void showWait(Device device, Invitations.Offer offer) {
    Column column = page("Joining " + offer.organization() + " as " + offer.device());
    TextView words = column.text("Asking…");
    column.text("You can leave the app meanwhile. It goes on asking.");
    column.heading("Trouble");
    column.button("Ask again", () -> work(this::nextStep));
    column.button("Paste an invitation", this::askLink);
    column.button("Join by files", () -> work(() -> byFiles(device)));
    waiting = words;
    Daemons.start("joining", () -> await(device, words));
  }

  private void await(Device device, TextView words) {
    try {
      JoinProgress end =
          device
              .invitation()
              .await(
                  progress -> {
                    later(() -> words.setText(progress.message()));
                    return words.equals(waiting);
                  });
      later(() -> words.setText(end.message()));
      if (end.state() == JoinProgress.State.JOINED) {
        work(this::nextStep);
      }
    } catch (BlindrelayException e) {
      later(() -> words.setText(sentence(e)));
    }
  }

  private void askLink() {
    Column column = page("Paste your invitation");
    EditText link = column.field(Invitations.LINK_PREFIX + "…", "");
    column.button(
        "Next",
        () -> {
          String text = link.getText().toString();
          work(() -> offerLink(text));
        });
    column.button("Cancel", () -> work(this::nextStep));
  }

  private void askName(String given) {
    Column column = page("Join your firm");
    column.text("Tap your invitation's link, or scan its QR code with the camera.");
    column.button("Paste an invitation", this::askLink);
    column.heading("Name this tablet, if you have no invitation");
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

  private void showRequest(String request, boolean isUnused, boolean isShutOut) {
    OrganizationView.Request read = OrganizationView.readRequest(request);
    Column column = page("Join as " + read.name());
    column.text(
        "1. Give this tablet's request to an administrator, who will see this fingerprint:");
    column.code(read.fingerprint());
    column.button(
        "Save the request", () -> ask(SAVE_REQUEST, Documents.toCreate(read.name() + ".request")));
    column.button("Send the request", () -> share(request));
    column.text("2. Open the invite that comes back.");
    column.button("Open the invite", () -> ask(OPEN_INVITE, Documents.toOpen("*/*")));
    column.heading("Trouble");
    column.button("Paste an invitation", this::askLink);
    if (isUnused) {
      column.button("Choose another name", this::confirmStartingAgain);
    } else if (isShutOut) {
      column.text(
          "This tablet is shut out. It keeps its work, and sends it once it has joined again.");
    } else {
      column.text(
          "This tablet was salvaged, and still holds its work. Once it has joined and synced, salvage it again.");
    }
    column.button("Self-test", () -> go(SelfTestScreen.class));
  }

  private void confirmStartingAgain() {
    Column column = page("Choose another name?");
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
    if (Invitations.isLink(invite)) {
      return offerLink(invite);
    }
    String fingerprint = OrganizationView.fingerprintOfInvite(invite);
    return () -> {
      Column column = page("Is this invite yours?");
      column.text("Join only if your administrator tells you this same fingerprint:");
      column.code(fingerprint);
      column.button("Join", () -> work(() -> accept(invite)));
      column.button("Cancel", () -> work(this::nextStep));
    };
  }

  private Runnable offerLink(String link) {
    Invitations.Offer offer = Invitations.read(link);
    return () -> {
      Column column = page("Join " + offer.organization() + " as " + offer.device() + "?");
      column.text("Join only if this invitation came from your firm. Its fingerprint is:");
      column.code(offer.fingerprint());
      column.button(
          "Join",
          () ->
              work(
                  () -> {
                    if (!home().isIn()) {
                      home().accept(link);
                    }
                    return nextStep();
                  }));
      column.button("Cancel", () -> work(this::nextStep));
    };
  }

  private Runnable accept(String invite) {
    requireNonNull(home().device()).join(invite);
    return nextStep();
  }
}
