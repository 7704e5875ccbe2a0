package org.blindrelay.tablet.pages;

import android.app.Activity;
import android.content.pm.PackageInfo;
import android.net.Uri;
import android.view.ViewGroup;
import android.view.inputmethod.EditorInfo;
import android.view.inputmethod.InputConnection;
import android.webkit.JavascriptInterface;
import android.webkit.RenderProcessGoneDetail;
import android.webkit.ServiceWorkerClient;
import android.webkit.ServiceWorkerController;
import android.webkit.WebResourceRequest;
import android.webkit.WebResourceResponse;
import android.webkit.WebView;
import android.webkit.WebViewClient;
import java.io.ByteArrayInputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.blindrelay.app.http.Routes;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.tablet.bridge.Bridge;
import org.blindrelay.tablet.bridge.PageFile;
import org.jspecify.annotations.Nullable;

/**
 * A WebView that shows our pages and nothing else. The bridge reaches every frame and cannot check
 * an origin, so there is one origin, no frame, and no request that gets to the network.
 */
public final class PageView extends WebView {
  /** Android reserves this name for an app's own files. */
  static final String ORIGIN = "https://appassets.androidplatform.net";

  /** The pages use {@code Map.groupBy}. */
  private static final int OLDEST_ENGINE = 117;

  private final Bridge bridge;
  private boolean isDestroyed;

  /** After {@code onGone}, when Android has ended the pages' process, it can only be destroyed. */
  public PageView(Activity activity, Function<String, Routes> routesByPath, Runnable onGone) {
    super(activity);
    bridge = new Bridge(routesByPath, script -> activity.runOnUiThread(() -> run(script)));
    getSettings().setJavaScriptEnabled(true);
    getSettings().setDomStorageEnabled(true);
    getSettings().setAllowFileAccess(false);
    setImportantForAutofill(IMPORTANT_FOR_AUTOFILL_NO_EXCLUDE_DESCENDANTS);
    addJavascriptInterface(new Port(bridge), "tablet");
    ServiceWorkerController.getInstance().setServiceWorkerClient(new KeeperFiles());
    setWebViewClient(
        new WebViewClient() {
          @Override
          public @Nullable WebResourceResponse shouldInterceptRequest(
              WebView view, WebResourceRequest request) {
            if (request.isForMainFrame()) {
              bridge.abortAll();
            }
            return answer(request.getUrl());
          }

          @Override
          public boolean shouldOverrideUrlLoading(WebView view, WebResourceRequest request) {
            return !isOurs(request.getUrl());
          }

          @Override
          public boolean onRenderProcessGone(WebView view, RenderProcessGoneDetail detail) {
            onGone.run();
            return true;
          }
        });
  }

  /** Returns the version of Android's WebView, or throws if the pages cannot run on it. */
  public static String requireEngine() {
    PackageInfo engine = getCurrentWebViewPackage();
    String version = engine == null ? "missing" : String.valueOf(engine.versionName);
    if (Integer.parseInt("0" + version.replaceAll("\\D.*", "")) < OLDEST_ENGINE) {
      throw new BlindrelayException(
          ("update Android System WebView to version " + OLDEST_ENGINE + " or later;")
              + (" this tablet's is " + version));
    }
    return version;
  }

  public void open(String path) {
    loadUrl(ORIGIN + path);
  }

  private void run(String script) {
    if (!isDestroyed) {
      evaluateJavascript(script, null);
    }
  }

  /** A keyboard would otherwise store the words of reports, and may send them to its maker. */
  @Override
  public @Nullable InputConnection onCreateInputConnection(EditorInfo editor) {
    InputConnection connection = super.onCreateInputConnection(editor);
    editor.imeOptions |= EditorInfo.IME_FLAG_NO_PERSONALIZED_LEARNING;
    return connection;
  }

  @Override
  public void destroy() {
    isDestroyed = true;
    bridge.abortAll();
    if (getParent() instanceof ViewGroup parent) {
      parent.removeView(this);
    }
    super.destroy();
  }

  private static boolean isOurs(Uri url) {
    return url.toString().startsWith(ORIGIN + "/");
  }

  private static @Nullable WebResourceResponse answer(Uri url) {
    if ("blob".equals(url.getScheme()) || "data".equals(url.getScheme())) {
      return null; // The engine has these itself.
    }
    PageFile file = PageFile.read(isOurs(url) ? url.getEncodedPath() : "/elsewhere");
    Map<String, String> headers = new HashMap<>(file.headers());
    String type = String.valueOf(headers.remove("Content-Type")).replaceAll(";.*", "");
    return new WebResourceResponse(
        type, "utf-8", file.status(), "Answered", headers, new ByteArrayInputStream(file.bytes()));
  }

  /** All that a page can call. */
  public static final class Port {
    private final Bridge bridge;

    private Port(Bridge bridge) {
      this.bridge = bridge;
    }

    @JavascriptInterface
    public void post(String id, String word, String value) {
      bridge.post(id, word, value);
    }
  }

  /** The keeper of drafts is a service worker, whose requests do not reach the view's client. */
  private static final class KeeperFiles extends ServiceWorkerClient {
    @Override
    public @Nullable WebResourceResponse shouldInterceptRequest(WebResourceRequest request) {
      return answer(request.getUrl());
    }
  }
}
