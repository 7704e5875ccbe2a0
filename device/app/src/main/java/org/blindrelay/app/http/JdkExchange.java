package org.blindrelay.app.http;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** An exchange of the JDK's server. */
@DesktopOnly
record JdkExchange(HttpExchange http) implements Exchange {
  @Override
  public String method() {
    return http.getRequestMethod();
  }

  @Override
  public URI target() {
    return http.getRequestURI();
  }

  @Override
  public @Nullable String requestHeader(String name) {
    return http.getRequestHeaders().getFirst(name);
  }

  @Override
  public InputStream requestBody() {
    return http.getRequestBody();
  }

  @Override
  public void setResponseHeader(String name, String value) {
    http.getResponseHeaders().set(name, value);
  }

  @Override
  public void respond(int status, long length) throws IOException {
    http.sendResponseHeaders(status, length);
  }

  @Override
  public boolean hasResponded() {
    return http.getResponseCode() >= 0;
  }

  @Override
  public OutputStream responseBody() {
    return http.getResponseBody();
  }
}
