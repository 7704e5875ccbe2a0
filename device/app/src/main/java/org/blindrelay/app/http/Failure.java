package org.blindrelay.app.http;

import java.io.IOException;
import java.util.Objects;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.blindrelay.app.http.HttpError.Code;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.store.UnknownOutcomeException;

/** What a caller is told when its call fails. */
record Failure(Code error, String message) {
  interface Answer {
    void send() throws IOException;
  }

  /** A failure after the answer has begun is thrown, so that no part passes for the whole. */
  static void answerOrRefuse(Exchange exchange, Answer answer) throws IOException {
    Policies.markAsData(exchange);
    try {
      answer.send();
    } catch (RuntimeException | Error e) {
      if (exchange.hasResponded()) {
        throw e;
      }
      Failure failure = describe(e, exchange.method().equals("GET"));
      Replies.sendJson(exchange, failure.error.status, failure);
    }
  }

  private static Failure describe(Throwable e, boolean isRead) {
    String message = Objects.requireNonNullElse(e.getMessage(), "");
    if (e instanceof OutOfMemoryError) {
      return isRead
          ? new Failure(Code.BUSY, "the app ran out of memory; try again")
          : new Failure(
              Code.UNKNOWN_OUTCOME,
              "the app ran out of memory; see whether the call took effect, and try again");
    }
    if (e instanceof HttpError error) {
      return new Failure(error.code, message);
    }
    if (e instanceof UnknownOutcomeException) {
      return new Failure(Code.UNKNOWN_OUTCOME, message);
    }
    if (e instanceof BlindrelayException) {
      return new Failure(e instanceof FormatException ? Code.BAD_REQUEST : Code.REFUSED, message);
    }
    Logger.getLogger(Failure.class.getName()).log(Level.SEVERE, "a request failed", e);
    return new Failure(Code.BUG, "this is a bug; please report it with what the app has logged");
  }
}
