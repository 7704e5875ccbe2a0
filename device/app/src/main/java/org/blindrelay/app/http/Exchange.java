package org.blindrelay.app.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** One request and its answer, whether it came over HTTP or from within the process. */
public interface Exchange {
  String method();

  URI target();

  @Nullable String requestHeader(String name);

  InputStream requestBody();

  void setResponseHeader(String name, String value);

  /** Sends the status and the headers. The length is 0 if it is unknown, and -1 for no body. */
  void respond(int status, long length) throws IOException;

  boolean hasResponded();

  OutputStream responseBody();
}
