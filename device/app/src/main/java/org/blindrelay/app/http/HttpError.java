package org.blindrelay.app.http;

import org.blindrelay.format.BlindrelayException;

/** A refusal with an HTTP status of its own. */
public final class HttpError extends BlindrelayException {
  private static final long serialVersionUID = 1;

  /** What went wrong. Programs see its name in lower case. */
  public enum Code {
    BAD_REQUEST(400),
    UNAUTHORIZED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    WRONG_METHOD(405),
    REFUSED(409),
    UNDO_REFUSED(409),
    UNCONFIRMED(409),
    DELETED(410),
    TOO_LARGE(413),
    BUG(500),
    BUSY(503),
    UNKNOWN_OUTCOME(503);

    final int status;

    Code(int status) {
      this.status = status;
    }
  }

  final Code code;

  public HttpError(Code code, String message) {
    super(message);
    this.code = code;
  }

  public static HttpError badRequest(String message) {
    return new HttpError(Code.BAD_REQUEST, message);
  }
}
