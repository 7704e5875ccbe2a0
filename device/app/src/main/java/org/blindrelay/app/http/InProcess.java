package org.blindrelay.app.http;

import java.io.IOException;
import java.util.function.Supplier;

/** Answers a page in this process. There is no port, and so no token. */
public final class InProcess {
  private InProcess() {}

  /** Throws if the answer broke off. A failure to get the routes is answered like a route's. */
  public static void call(Exchange exchange, Supplier<Routes> routes) throws IOException {
    Failure.answerOrRefuse(
        exchange, () -> routes.get().dispatch(exchange, exchange.target().getRawPath(), false));
  }

  public static void serve(Exchange exchange, Pages pages) throws IOException {
    Failure.answerOrRefuse(exchange, () -> pages.serve(exchange, exchange.target().getRawPath()));
  }
}
