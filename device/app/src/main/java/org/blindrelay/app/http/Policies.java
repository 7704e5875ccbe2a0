package org.blindrelay.app.http;

import java.util.List;

/** Limits what a browser may do with an answer. */
final class Policies {
  private static final String PAGE_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:;"
          + " connect-src 'self'; base-uri 'none'; form-action 'none';"
          + " require-trusted-types-for 'script'; trusted-types keeper";
  private static final String DATA_POLICY = "default-src 'none'; frame-ancestors 'none'; sandbox";

  private Policies() {}

  /** Makes a response inert: it cannot run, be embedded elsewhere, or be kept in a cache. */
  static void markAsData(Exchange exchange) {
    exchange.setResponseHeader("Content-Security-Policy", DATA_POLICY);
    exchange.setResponseHeader("X-Content-Type-Options", "nosniff");
    exchange.setResponseHeader("Cross-Origin-Resource-Policy", "same-origin");
    exchange.setResponseHeader("Cross-Origin-Opener-Policy", "same-origin");
    exchange.setResponseHeader("Referrer-Policy", "no-referrer");
    exchange.setResponseHeader("Cache-Control", "no-store");
  }

  /** Lets one of our own pages run our own scripts, and nothing else. */
  static void markAsPage(Exchange exchange, List<String> parents, List<String> frames) {
    exchange.setResponseHeader(
        "Content-Security-Policy",
        PAGE_POLICY + "; frame-ancestors " + sources(parents) + "; frame-src " + sources(frames));
  }

  private static String sources(List<String> origins) {
    return origins.isEmpty() ? "'none'" : String.join(" ", origins);
  }
}
