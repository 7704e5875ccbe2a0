package org.blindrelay.tablet.screens;

import static org.robolectric.Shadows.shadowOf;

import android.content.Intent;
import android.net.Uri;
import android.os.SystemClock;
import android.print.PrintAttributes;
import android.print.PrintDocumentAdapter;
import android.print.PrintJob;
import android.print.PrintManager;
import android.webkit.ServiceWorkerClient;
import android.webkit.ServiceWorkerController;
import android.webkit.ServiceWorkerWebSettings;
import android.webkit.ValueCallback;
import android.webkit.WebChromeClient;
import android.webkit.WebResourceRequest;
import android.webkit.WebView;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.annotation.RealObject;
import org.robolectric.shadows.ShadowPausedSystemClock;
import org.robolectric.shadows.ShadowWebView;

/** The parts of Android that Robolectric lacks. */
public final class StandIns {
  private StandIns() {}

  /** Robolectric's own stands still, so no sync would ever dial again, or reach its timeout. */
  @Implements(SystemClock.class)
  public static class Clock extends ShadowPausedSystemClock {
    @Implementation
    protected static long elapsedRealtime() {
      return System.nanoTime() / 1_000_000;
    }
  }

  /** Keeps the scripts that the app would have its page run. */
  @Implements(WebView.class)
  public static class Web extends ShadowWebView {
    static volatile WebView latest;

    final BlockingQueue<String> scripts = new LinkedBlockingQueue<>();
    @RealObject private WebView view;

    @Override
    @Implementation
    protected void loadUrl(String url) {
      super.loadUrl(url);
      latest = view;
    }

    @Override
    @Implementation
    protected void evaluateJavascript(String script, ValueCallback<String> callback) {
      scripts.add(script);
    }

    static Web of(WebView view) {
      return (Web) shadowOf(view);
    }
  }

  @Implements(ServiceWorkerController.class)
  public static class Workers {
    static volatile ServiceWorkerClient client;

    @Implementation
    protected static ServiceWorkerController getInstance() {
      return new ServiceWorkerController() {
        @Override
        public ServiceWorkerWebSettings getServiceWorkerWebSettings() {
          throw new UnsupportedOperationException();
        }

        @Override
        public void setServiceWorkerClient(ServiceWorkerClient given) {
          client = given;
        }
      };
    }
  }

  @Implements(PrintManager.class)
  public static class Printer {
    static final AtomicInteger JOBS = new AtomicInteger();

    @Implementation
    protected PrintJob print(String name, PrintDocumentAdapter pages, PrintAttributes paper) {
      JOBS.incrementAndGet();
      return null;
    }
  }

  record Request(Uri getUrl, boolean isForMainFrame) implements WebResourceRequest {
    @Override
    public boolean isRedirect() {
      return false;
    }

    @Override
    public boolean hasGesture() {
      return false;
    }

    @Override
    public String getMethod() {
      return "GET";
    }

    @Override
    public Map<String, String> getRequestHeaders() {
      return Map.of();
    }
  }

  static final class PictureChooser extends WebChromeClient.FileChooserParams {
    @Override
    public int getMode() {
      return MODE_OPEN_MULTIPLE;
    }

    @Override
    public String[] getAcceptTypes() {
      return new String[] {"image/*"};
    }

    @Override
    public boolean isCaptureEnabled() {
      return false;
    }

    @Override
    public CharSequence getTitle() {
      return "";
    }

    @Override
    public String getFilenameHint() {
      return "";
    }

    @Override
    public Intent createIntent() {
      throw new UnsupportedOperationException();
    }
  }
}
