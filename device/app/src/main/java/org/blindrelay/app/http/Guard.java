package org.blindrelay.app.http;

import java.util.Objects;
import org.blindrelay.app.http.HttpError.Code;

/**
 * Decides who is answered.
 *
 * <p>The token travels in a header and never in a cookie, which a browser would send to every port
 * of this machine, and on any page's behalf.
 */
@DesktopOnly
final class Guard {
  private final String host;
  private final Credentials credentials;

  Guard(String host, Credentials credentials) {
    this.host = host;
    this.credentials = credentials;
  }

  /** A hostile site whose name has been pointed at this machine still sends its own name. */
  void requireOurHost(Exchange request) {
    if (!host.equals(request.requestHeader("Host"))) {
      throw new HttpError(Code.FORBIDDEN, "this server has one address; use http://" + host);
    }
  }

  void requireOurOrigin(Exchange request) {
    String origin = request.requestHeader("Origin");
    String site = request.requestHeader("Sec-Fetch-Site");
    if ((origin != null && !origin.equals("http://" + host))
        || (site != null && !site.equals("same-origin"))) {
      throw new HttpError(Code.FORBIDDEN, "other web pages may not call this API");
    }
  }

  void requireToken(Exchange request) {
    if (!credentials.admit(
        Objects.requireNonNullElse(request.requestHeader("Authorization"), ""))) {
      throw new HttpError(
          Code.UNAUTHORIZED,
          "the token is missing or out of date; send the line in the device's app/header file,"
              + " which changes at each start");
    }
  }
}
