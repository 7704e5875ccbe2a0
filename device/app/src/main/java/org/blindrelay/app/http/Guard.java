package org.blindrelay.app.http;

import com.sun.net.httpserver.Headers;
import java.util.List;
import java.util.Objects;
import org.blindrelay.app.http.HttpError.Code;

/**
 * Decides who is answered, and limits what a browser may do with an answer.
 *
 * <p>The token travels in a header and never in a cookie, which a browser would send to every port
 * of this machine, and on any page's behalf.
 */
final class Guard {
  private static final String PAGE_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:;"
          + " connect-src 'self'; base-uri 'none'; form-action 'none';"
          + " require-trusted-types-for 'script'; trusted-types keeper";
  private static final String DATA_POLICY = "default-src 'none'; frame-ancestors 'none'; sandbox";

  private final String host;
  private final Credentials credentials;

  Guard(String host, Credentials credentials) {
    this.host = host;
    this.credentials = credentials;
  }

  /** A hostile site whose name has been pointed at this machine still sends its own name. */
  void requireOurHost(Headers request) {
    if (!List.of(host).equals(request.get("Host"))) {
      throw new HttpError(Code.FORBIDDEN, "this server has one address; use http://" + host);
    }
  }

  void requireOurOrigin(Headers request) {
    String origin = request.getFirst("Origin");
    String site = request.getFirst("Sec-Fetch-Site");
    if ((origin != null && !origin.equals("http://" + host))
        || (site != null && !site.equals("same-origin"))) {
      throw new HttpError(Code.FORBIDDEN, "other web pages may not call this API");
    }
  }

  void requireToken(Headers request) {
    if (!credentials.admit(Objects.requireNonNullElse(request.getFirst("Authorization"), ""))) {
      throw new HttpError(
          Code.UNAUTHORIZED,
          "the token is missing or out of date; send the line in the device's app/header file,"
              + " which changes at each start");
    }
  }

  /** Makes a response inert: it cannot run, be embedded elsewhere, or be kept in a cache. */
  static void markAsData(Headers response) {
    response.set("Content-Security-Policy", DATA_POLICY);
    response.set("X-Content-Type-Options", "nosniff");
    response.set("Cross-Origin-Resource-Policy", "same-origin");
    response.set("Cross-Origin-Opener-Policy", "same-origin");
    response.set("Referrer-Policy", "no-referrer");
    response.set("Cache-Control", "no-store");
  }

  /** Lets one of our own pages run our own scripts, and nothing else. */
  static void markAsPage(Headers response, List<String> parents, List<String> frames) {
    response.set(
        "Content-Security-Policy",
        PAGE_POLICY + "; frame-ancestors " + sources(parents) + "; frame-src " + sources(frames));
  }

  private static String sources(List<String> origins) {
    return origins.isEmpty() ? "'none'" : String.join(" ", origins);
  }
}
