package org.blindrelay.tablet.pages;

import android.app.Activity;
import android.app.AlertDialog;
import android.content.ClipData;
import android.content.Intent;
import android.net.Uri;
import android.webkit.ConsoleMessage;
import android.webkit.JsResult;
import android.webkit.ValueCallback;
import android.webkit.WebChromeClient;
import android.webkit.WebView;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A page's questions to the user: its dialogs, and its choosers of files. */
public final class Prompts extends WebChromeClient {
  private final Activity activity;
  private final Function<Intent, CompletableFuture<Optional<Intent>>> ask;

  /** {@code ask} starts another app, and gives its answer on the main thread. */
  public Prompts(Activity activity, Function<Intent, CompletableFuture<Optional<Intent>>> ask) {
    this.activity = activity;
    this.ask = ask;
  }

  @Override
  public boolean onJsAlert(WebView view, String url, String message, JsResult result) {
    dialog(message, result).show();
    return true;
  }

  @Override
  public boolean onJsConfirm(WebView view, String url, String message, JsResult result) {
    dialog(message, result).setNegativeButton("Cancel", (dialog, which) -> result.cancel()).show();
    return true;
  }

  private AlertDialog.Builder dialog(String message, JsResult result) {
    return new AlertDialog.Builder(activity)
        .setMessage(message)
        .setPositiveButton("OK", (dialog, which) -> result.confirm())
        .setOnCancelListener(dialog -> result.cancel());
  }

  /** Android's log must not get what an error quotes of a report. */
  @Override
  public boolean onConsoleMessage(ConsoleMessage message) {
    return true;
  }

  @Override
  public boolean onShowFileChooser(
      WebView view, ValueCallback<Uri @Nullable []> answer, FileChooserParams wanted) {
    boolean isForPictures = Arrays.asList(wanted.getAcceptTypes()).contains("image/*");
    boolean isForMany = wanted.getMode() == FileChooserParams.MODE_OPEN_MULTIPLE;
    Intent chooser =
        Documents.toOpen(isForPictures ? "image/*" : "*/*")
            .putExtra(Intent.EXTRA_ALLOW_MULTIPLE, isForMany);
    var unused =
        ask.apply(chooser)
            .exceptionally(noChooser -> Optional.empty())
            .thenAccept(chosen -> answer.onReceiveValue(chosen.map(Prompts::filesIn).orElse(null)));
    return true;
  }

  private static Uri[] filesIn(Intent chosen) {
    ClipData many = chosen.getClipData();
    return many == null
        ? Stream.of(chosen.getData()).filter(Objects::nonNull).toArray(Uri[]::new)
        : IntStream.range(0, many.getItemCount())
            .mapToObj(at -> many.getItemAt(at).getUri())
            .toArray(Uri[]::new);
  }
}
