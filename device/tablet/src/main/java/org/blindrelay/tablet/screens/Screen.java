package org.blindrelay.tablet.screens;

import static java.nio.charset.StandardCharsets.UTF_8;

import android.app.Activity;
import android.app.AlertDialog;
import android.content.ActivityNotFoundException;
import android.content.Intent;
import android.net.Uri;
import android.util.Log;
import android.view.View;
import android.view.WindowManager;
import android.widget.FrameLayout;
import android.widget.ScrollView;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.tablet.Tablet;
import org.blindrelay.tablet.home.Home;
import org.blindrelay.tablet.pages.Documents;
import org.blindrelay.transport.Daemons;
import org.jspecify.annotations.Nullable;

/** What all screens do: work off the main thread, ask other apps, and show what failed. */
abstract class Screen extends Activity {
  /** One for all screens, so that their steps keep their order. */
  private static final Executor WORKER =
      Executors.newSingleThreadExecutor(Daemons.named("screens"));

  /** A step off the main thread. It returns what is then to be done on it. */
  interface Work {
    Runnable run() throws IOException;
  }

  final Home home() {
    return Tablet.of(this).home();
  }

  /** Android stores a picture of each app's last screen, unless it is told not to. */
  final void keepOutOfPictures() {
    getWindow().addFlags(WindowManager.LayoutParams.FLAG_SECURE);
  }

  @Override
  protected void onStart() {
    super.onStart();
    Tablet.of(this).upkeep().screenShown();
  }

  @Override
  protected void onStop() {
    Tablet.of(this).upkeep().screenHidden();
    super.onStop();
  }

  final void work(Work work) {
    work(work, this::tell);
  }

  final void work(Work work, Consumer<String> onFailure) {
    WORKER.execute(
        () -> {
          try {
            later(work.run());
          } catch (IOException | RuntimeException | LinkageError | OutOfMemoryError e) {
            Log.w(Tablet.LOG, "a step failed with " + e.getClass());
            later(() -> onFailure.accept(sentence(e)));
          }
        });
  }

  final void later(Runnable task) {
    runOnUiThread(
        () -> {
          if (!isDestroyed()) {
            task.run();
          }
        });
  }

  static String sentence(Throwable failure) {
    String text = failure instanceof BlindrelayException ? failure.getMessage() : null;
    if (text == null || text.isEmpty()) {
      return "That failed: " + failure;
    }
    return Character.toUpperCase(text.charAt(0))
        + text.substring(1)
        + (text.endsWith(".") ? "" : ".");
  }

  final void tell(String message) {
    new AlertDialog.Builder(this).setMessage(message).setPositiveButton("OK", null).show();
  }

  /** Returns whether another app took the request. Its answer comes even to a later process. */
  final boolean ask(int code, Intent request) {
    try {
      startActivityForResult(request, code);
      return true;
    } catch (ActivityNotFoundException | SecurityException e) {
      tell("This tablet has no app for that, or its management does not allow it.");
      return false;
    }
  }

  /** The file that a picker answered with, or null if the user chose none. */
  static @Nullable Uri chosen(int result, @Nullable Intent answer) {
    return result == RESULT_OK && answer != null ? answer.getData() : null;
  }

  final void save(Uri file, String text) {
    Documents.write(this, file, () -> new ByteArrayInputStream(text.getBytes(UTF_8)));
  }

  final void share(String text) {
    Intent send =
        new Intent(Intent.ACTION_SEND).setType("text/plain").putExtra(Intent.EXTRA_TEXT, text);
    startActivity(Intent.createChooser(send, null));
  }

  final void go(Class<? extends Screen> screen) {
    startActivity(new Intent(this, screen));
  }

  /** Shows a new column, to be filled. */
  final Column column(String title) {
    Column column = new Column(this, title);
    ScrollView scroll = new ScrollView(this);
    scroll.addView(column);
    show(scroll);
    return column;
  }

  /** From Android 15 an app is drawn under the system's bars and the keyboard. */
  final void show(View view) {
    FrameLayout frame = new FrameLayout(this);
    frame.setFitsSystemWindows(true);
    frame.addView(view);
    setContentView(frame);
    frame.requestApplyInsets();
  }
}
