package org.blindrelay.tablet.pages;

import android.app.Activity;
import android.print.PrintManager;
import android.webkit.RenderProcessGoneDetail;
import android.webkit.WebResourceRequest;
import android.webkit.WebResourceResponse;
import android.webkit.WebView;
import android.webkit.WebViewClient;
import com.google.protobuf.ByteString;
import java.io.InputStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Hands pages to Android's printing, which can also make a PDF. Use it on the main thread. */
public final class Printing {
  /** Android stores a job's name, so that is no report's title. */
  private static final String JOB = "Inspection report";

  private static final String ADDRESS = PageView.ORIGIN + "/issued";

  private final Activity activity;

  /** It must live for as long as Android may draw it. */
  private @Nullable WebView issued;

  public Printing(Activity activity) {
    this.activity = activity;
  }

  public void print(WebView view) {
    activity
        .getSystemService(PrintManager.class)
        .print(JOB, view.createPrintDocumentAdapter(JOB), null);
  }

  /** Prints an issued report from memory, in a view that runs no script and has no bridge. */
  public void printIssued(ByteString html) {
    close();
    WebView view = new WebView(activity);
    issued = view;
    view.setWebViewClient(
        new WebViewClient() {
          private boolean isPrinted;

          @Override
          public @Nullable WebResourceResponse shouldInterceptRequest(
              WebView same, WebResourceRequest request) {
            String url = request.getUrl().toString();
            if (url.startsWith("data:")) {
              return null;
            }
            InputStream body = (url.equals(ADDRESS) ? html : ByteString.EMPTY).newInput();
            Map<String, String> headers = Map.of("Cache-Control", "no-store");
            return new WebResourceResponse("text/html", "utf-8", 200, "OK", headers, body);
          }

          @Override
          public void onPageFinished(WebView same, String url) {
            if (!isPrinted) {
              isPrinted = true;
              print(view);
            }
          }

          @Override
          public boolean onRenderProcessGone(WebView same, RenderProcessGoneDetail detail) {
            close();
            return true;
          }
        });
    view.loadUrl(ADDRESS);
  }

  public void close() {
    if (issued != null) {
      issued.destroy();
      issued = null;
    }
  }
}
