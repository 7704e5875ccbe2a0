package org.blindrelay.tablet.screens;

import static android.Manifest.permission.POST_NOTIFICATIONS;

import android.content.Intent;
import android.content.pm.PackageManager;
import android.net.Uri;
import android.os.Build;
import android.os.Bundle;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.blindrelay.tablet.home.CameraRoll;
import org.blindrelay.tablet.home.Session;
import org.blindrelay.tablet.pages.Documents;
import org.blindrelay.tablet.pages.PageView;
import org.blindrelay.tablet.pages.Printing;
import org.blindrelay.tablet.pages.Prompts;
import org.jspecify.annotations.Nullable;

/** The first screen. It shows the pages, and does for them what needs another app. */
public final class ReportsScreen extends Screen {
  private static final int CHOOSE = 1;
  static final int CAMERA = 2;
  static final int SAVE = 3;
  private static final String SHOT = "shot";

  /** What the pages wait for, by code. A later process gets the answers but has none of these. */
  private final Map<Integer, CompletableFuture<Optional<Intent>>> awaited =
      new ConcurrentHashMap<>();

  private final Printing printing = new Printing(this);
  private final TabletRoutes routes = new TabletRoutes(this);
  private @Nullable PageView pages;
  private boolean isInFront;
  volatile @Nullable String shotInCamera;

  @Override
  protected void onCreate(@Nullable Bundle saved) {
    super.onCreate(saved);
    keepOutOfPictures();
    shotInCamera = saved == null ? null : saved.getString(SHOT);
    column("Opening…");
  }

  /** Android gives other apps' answers before this. */
  @Override
  protected void onResume() {
    super.onResume();
    isInFront = true;
    if (pages == null) {
      work(this::open, this::showTrouble);
    }
  }

  @Override
  protected void onSaveInstanceState(Bundle saved) {
    super.onSaveInstanceState(saved);
    saved.putString(SHOT, shotInCamera);
  }

  @Override
  protected void onPause() {
    isInFront = false;
    super.onPause();
  }

  private Runnable open() {
    if (!home().hasJoined()) {
      return () -> {
        if (!isFinishing()) {
          go(JoinScreen.class);
          finish();
        }
      };
    }
    Session session = home().session();
    CameraRoll roll = session.cameraRoll();
    try {
      roll.followWipe(session.device());
      roll.settle(null); // The camera may have had nobody to answer, as after a restart.
    } catch (IOException e) {
      // A full disk must not keep the reports from being read and sent.
      later(
          () ->
              tell(
                  "The last photo could not be added yet. Free some room. It is added when the app next starts."));
    }
    PageView.requireEngine();
    return this::showPages;
  }

  private void showTrouble(String problem) {
    Column column = column("The reports cannot be shown");
    column.text(problem);
    column.text("Do not uninstall the app or clear its storage: that destroys unsaved work.");
    column.button("Try again", () -> work(this::open, this::showTrouble));
    column.button("This tablet", () -> go(TabletScreen.class));
  }

  private void showPages() {
    if (pages != null) {
      return;
    }
    PageView view = new PageView(this, routes::forPath, this::pagesGone);
    pages = view;
    view.setWebChromeClient(new Prompts(this, request -> answerTo(CHOOSE, request)));
    show(view);
    view.open("/");
    if (Build.VERSION.SDK_INT >= 33
        && checkSelfPermission(POST_NOTIFICATIONS) != PackageManager.PERMISSION_GRANTED) {
      requestPermissions(new String[] {POST_NOTIFICATIONS}, 0);
    }
  }

  private void pagesGone() {
    closePages();
    if (isInFront) {
      work(this::open, this::showTrouble);
    }
  }

  private void closePages() {
    List.copyOf(awaited.values()).forEach(answer -> answer.complete(Optional.empty()));
    awaited.clear();
    printing.close();
    if (pages != null) {
      pages.destroy();
      pages = null;
    }
  }

  void printPages() {
    if (pages != null) {
      printing.print(pages);
    }
  }

  void printIssued(ByteString html) {
    printing.printIssued(html);
  }

  /** It is empty if the user gave none, or if another app is being asked already. */
  CompletableFuture<Optional<Intent>> answerTo(int code, Intent request) {
    CompletableFuture<Optional<Intent>> answer = new CompletableFuture<>();
    runOnUiThread(
        () -> {
          if (!isDestroyed() && awaited.isEmpty() && ask(code, request)) {
            awaited.put(code, answer);
          } else {
            answer.complete(Optional.empty());
          }
        });
    return answer;
  }

  @Override
  protected void onActivityResult(int code, int result, @Nullable Intent data) {
    CompletableFuture<Optional<Intent>> waiting = awaited.remove(code);
    Runnable answer =
        () -> {
          if (waiting != null) {
            waiting.complete(Optional.ofNullable(result == RESULT_OK ? data : null));
          }
        };
    Uri file = chosen(result, data);
    if (code == CAMERA) {
      String turnedDown = result == RESULT_OK ? null : shotInCamera;
      work(
          () -> {
            home().session().cameraRoll().settle(turnedDown);
            return answer;
          },
          problem -> {
            tell(problem);
            answer.run();
          });
    } else if (waiting != null) {
      answer.run();
    } else if (result == RESULT_OK) {
      work(
          () -> {
            if (code == SAVE && file != null) {
              Documents.deleteIfEmpty(this, file);
            }
            return () ->
                tell("Android closed the app while you chose the file. Do that step again.");
          });
    }
  }

  /** Back leads from a report to the list, and from there out of sight, with the pages alive. */
  @Override
  @SuppressWarnings("deprecation")
  public void onBackPressed() {
    if (pages != null && pages.canGoBack()) {
      pages.goBack();
    } else {
      moveTaskToBack(true);
    }
  }

  @Override
  protected void onDestroy() {
    closePages();
    super.onDestroy();
  }
}
